package apijson

import "github.com/harbor-mutual/recant/recantpb"

// gap has its span twice: as versions, and as the times that an audit's filter would take.
type gap struct {
	Epoch      uint64  `json:"epoch"`
	FirstShard uint32  `json:"first_shard"`
	LastShard  uint32  `json:"last_shard"`
	After      version `json:"after,omitzero"`
	UpTo       version `json:"up_to"`
	From       instant `json:"from"`
	To         instant `json:"to"`
}

func gapForm(g *recantpb.Gap) gap {
	return gap{g.Epoch, g.FirstShard, g.LastShard, version(g.After), version(g.UpTo), instant(g.After + 1), instant(g.UpTo + 1)}
}

func (g gap) proto() *recantpb.Gap {
	return &recantpb.Gap{Epoch: g.Epoch, FirstShard: g.FirstShard, LastShard: g.LastShard, After: uint64(g.After), UpTo: uint64(g.UpTo)}
}
