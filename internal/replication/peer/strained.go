package peer

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// ReportStrain has each hello say whether this node's jobs are far behind. It must be called before Run.
func (t *Transport) ReportStrain(strained func() bool) { t.strained = strained }

// StrainedAmong returns with how many nodes this one shares a group, if it or any of those is strained. Otherwise it returns zero.
func (t *Transport) StrainedAmong() int { return int(t.strainedAmong.Load()) }

// measureStrain works out what this round's hellos say, and what the peers' last ones did.
func (t *Transport) measureStrain() {
	own := t.strained != nil && t.strained()
	t.saysStrained.Store(own)
	if own || slices.ContainsFunc(t.sharesGroupsWith, func(id cluster.NodeID) bool { return t.Running(id) && t.speedOf(id).GetStrained() }) {
		t.strainedAmong.Store(int64(len(t.sharesGroupsWith)))
	} else {
		t.strainedAmong.Store(0)
	}
}
