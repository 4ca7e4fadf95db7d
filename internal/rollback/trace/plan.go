package trace

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/store"
)

// Up to the cut, a rollback's real pass has the same events as its plan, and so the same spans. A plan's
// part keeps its checkpoint at the cut, and the real one begins there.

// adoptPlan copies the plan's spans up to the cut, and returns its checkpoint there, or with none, the part's own.
// It can be repeated from any point.
func (p *Part) adoptPlan(ctx context.Context, own checkpoint) (checkpoint, error) {
	atCut, err := readCheckpoint(p.Plan, cutRow)
	if err != nil || atCut.Through == 0 {
		return own, err
	}
	var readErr error
	marks := marker{Marks: p.Marks, through: atCut.Through}
	rows := func(yield func(name, value []byte) bool) {
		var runs runEncoder
		for h, err := range Histories(p.Plan, "", "", Moment{At: atCut.Through}) {
			if readErr = cmp.Or(err, p.Pacer.Step(ctx)); readErr != nil || !runs.each(h, yield) {
				return
			}
			if h.Open(atCut.Through) {
				marks.note([]byte(h.Key), h.at(atCut.Through))
			}
		}
	}
	// A pack that ended early must not be listed, nor end in a block that the whole one would not have.
	whole, stop := context.WithCancel(ctx)
	defer stop()
	err = p.saveSpans(whole, &marks, 0, int(min(atCut.Targets+atCut.Derived, uint64(p.PackFrom))), func(yield func(name, value []byte) bool) {
		if rows(yield); readErr != nil {
			stop()
		}
	})
	if err := cmp.Or(readErr, err); err != nil {
		return checkpoint{}, err
	}
	return atCut, p.raise(ctx, store.Row{Key: checkpointRow, Value: atCut.encode()})
}
