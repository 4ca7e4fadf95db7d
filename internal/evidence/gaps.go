package evidence

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Gap is a cluster.Gap in a signed document.
type Gap struct {
	Epoch      uint64 `json:"epoch"`
	FirstShard uint32 `json:"first_shard"`
	LastShard  uint32 `json:"last_shard"`
	After      Stamp  `json:"after,omitzero"`
	UpTo       Stamp  `json:"up_to"`
}

func signedGaps(gaps []*recantpb.Gap) (signed []Gap) {
	for _, g := range gaps {
		signed = append(signed, Gap{g.Epoch, g.FirstShard, g.LastShard, Stamp(g.After), Stamp(g.UpTo)})
	}
	return signed
}

// GapsOf returns a document's gaps as a layout has them.
func GapsOf(signed []Gap) (gaps []cluster.Gap) {
	for _, g := range signed {
		gaps = append(gaps, cluster.Gap{Epoch: g.Epoch, FirstShard: g.FirstShard, LastShard: g.LastShard, After: hlc.Timestamp(g.After), UpTo: hlc.Timestamp(g.UpTo)})
	}
	return gaps
}

// beforeNewGaps returns the spans of one of the checkpoint's chains that no later recovery can have lost. The checkpoint that
// goes on from them lists the gaps, so it claims no more.
func (c *Checkpoint) beforeNewGaps(chain Chain, r cluster.Range, gaps []cluster.Gap) Chain {
	known := GapsOf(c.Gaps)
	for _, gap := range gaps {
		if gap.Meets(r.First, r.Last) && !slices.Contains(known, gap) {
			chain = slices.DeleteFunc(slices.Clone(chain), func(s span) bool { return hlc.Timestamp(s.UpTo) > gap.After })
		}
	}
	return chain
}
