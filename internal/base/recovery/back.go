package recovery

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// wayBack is a takeover's view of a standby that a later epoch has fenced, and that has nothing of that epoch. To go on from it
// gives that epoch up, as a recovery from any fenced disks does.
type wayBack struct {
	// reports are those of the newest fenced data, as if they were not fenced.
	reports []Report
	// after is the newest epoch that any has heard of, and since is below every change that the later epochs have made or lost.
	after Epoch
	since hlc.Timestamp
}

// wayBackTo returns the zero wayBack if no disk is fenced, or some other has a copy.
func wayBackTo(standby []Report) (w wayBack) {
	fenced := filter(standby, func(r Report) bool { return r.FencedBy != "" && r.hasCopy() })
	if len(fenced) == 0 || slices.ContainsFunc(standby, func(r Report) bool { return r.FencedBy == "" && r.hasCopy() }) {
		return w
	}
	from := slices.MaxFunc(fenced, func(a, b Report) int { return cmp.Compare(a.Epoch.Number(), b.Epoch.Number()) }).Epoch
	w.since = hlc.Max
	for _, r := range standby {
		if heard := cmp.Or(r.FencedBy, r.Epoch); heard.Descends(w.after) {
			w.after = heard
		}
		if r.Epoch == from && r.FencedBy != "" {
			w.since, r.FencedBy = min(w.since, r.FencedSince), ""
			w.reports = append(w.reports, r)
		}
	}
	return w
}

func (r Report) hasCopy() bool {
	return slices.ContainsFunc(r.Holdings, func(h Holding) bool { return h.Received > 0 })
}

// GoesOnWithout reports whether the node has data in an epoch that a plan would give up.
func (r Report) GoesOnWithout(p *Plan) bool {
	return r.Epoch != p.From && !p.From.Descends(r.Epoch) && r.FencedBy == "" && r.hasData()
}
