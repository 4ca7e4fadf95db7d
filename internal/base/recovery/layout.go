package recovery

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// lastLayout returns the last one in the control group's best log, if that follows from the newest that is known to be
// committed. A lost leader may have acknowledged it, and told nobody.
func lastLayout(reports []Report) *cluster.Layout {
	committed := newestLayout(reports)
	logged := slices.MaxFunc(reports, func(a, b Report) int { return a.controlEnd().Compare(b.controlEnd()) }).Logged
	parted := func(l *cluster.Layout) bool {
		return l.Epoch != committed.Epoch || l.Version == committed.Version && digest(l) != digest(committed)
	}
	if len(logged) == 0 || logged[len(logged)-1].Version <= committed.Version || slices.ContainsFunc(logged, parted) {
		return committed
	}
	return logged[len(logged)-1]
}

func (r Report) controlEnd() Entry {
	for _, replica := range r.Replicas {
		if replica.Group == cluster.ControlGroup {
			return replica.Log.End()
		}
	}
	return Entry{}
}
