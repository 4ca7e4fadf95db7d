package cluster

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Seam is where a cluster went on from a copy of another's history, which may lack the end of it. It counts as a recovery that
// lost everything after Cut: it has an epoch's number, and a gap in every shard.
//
// The gap ends at the new cluster's first start, by its agreed time, so the first layout cannot have it. That layout has the seam,
// and no node serves callers while its layout has the one without the other. So every caller's change lies above the gap,
// no answer leaves it out, and a recovery that loses it only has it made again.
type Seam struct {
	Epoch uint64        `json:"epoch"`
	Cut   hlc.Timestamp `json:"cut"`
}

// OpenSeam notes in a first layout, after Inherit, that changes above a cut may be lost.
func (l *Layout) OpenSeam(cut hlc.Timestamp) {
	l.InheritedEpochs++
	l.Seam = Seam{Epoch: l.InheritedEpochs, Cut: cut}
}

// CloseSeam gives a draft the seam's gap, unless it has that or has no seam.
func (l *Layout) CloseSeam(now hlc.Timestamp) {
	if l.CheckSeam() != nil {
		gap := Gap{Epoch: l.Seam.Epoch, LastShard: l.Shards - 1, After: l.Seam.Cut, UpTo: max(now, l.Seam.Cut+1)}
		l.Gaps = append(slices.Clip(l.Gaps), gap)
	}
}

// SeamGap returns the seam's gap, or the zero Gap.
func (l *Layout) SeamGap() Gap {
	if l.Seam.Epoch != 0 {
		for _, gap := range l.Gaps[l.InheritedGaps:] {
			if gap.Epoch == l.Seam.Epoch {
				return gap
			}
		}
	}
	return Gap{}
}

// CheckSeam fails while the layout has a seam and not its gap.
func (l *Layout) CheckSeam() error {
	if l.SeamGap().Epoch != l.Seam.Epoch {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the cluster has yet to put on record what its restore may have lost; a new cluster needs all of its nodes to start, and \"recant cluster status\" says what it waits for")
	}
	return nil
}

// Seams returns the seam as the recovery that it counts as, or nothing if it has no gap.
func (l *Layout) Seams() []Recovery {
	gap := l.SeamGap()
	if gap.Epoch == 0 {
		return nil
	}
	return []Recovery{{Epoch: gap.Epoch, At: gap.UpTo, Actor: Actor, Reason: "restored from backup " + gap.After.String() + ", which is not known to be final"}}
}
