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

// chainsIn returns, for each of a layout's groups, the checkpoint's spans that no later recovery can have lost. The checkpoint that
// goes on from them lists the gaps, so it claims no more. It returns nil if some group's history goes on from none of the checkpoint's.
func (c *Checkpoint) chainsIn(layout *cluster.Layout) map[cluster.GroupID]Chain {
	chains, known, earlier := map[cluster.GroupID]Chain{}, GapsOf(c.Gaps), c.GroupRanges()
	for _, r := range layout.Ranges {
		kept := hlc.Max
		for _, gap := range layout.Gaps {
			if gap.Meets(r.First, r.Last) && !slices.Contains(known, gap) {
				kept = min(kept, gap.After)
			}
		}
		// A gap may have lost a split. Up to there, each heir's chain is its parent's.
		i := slices.IndexFunc(earlier, func(e cluster.Range) bool {
			return e.Stored() == r.Stored() && (e.Span().Covers(r.Span()) || kept < hlc.Max && e.Span().Has(r.First))
		})
		if i < 0 {
			return nil
		}
		chains[r.Group] = slices.DeleteFunc(slices.Clone(c.Groups[i]), func(s span) bool { return hlc.Timestamp(s.UpTo) > kept })
	}
	return chains
}
