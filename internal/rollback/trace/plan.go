package trace

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// Up to the cut, a rollback's real pass has the same events as its plan, and so the same spans. A plan's
// part keeps its checkpoint at the cut, and the real one begins there.

// adoptPlan returns the plan's checkpoint at the cut, or with none, the part's own. It copies the spans up to there or, for
// want of room, takes them on loan. settled is the driver's watermark.
func (p *Part) adoptPlan(ctx context.Context, own checkpoint, settled hlc.Timestamp) (checkpoint, error) {
	atCut, err := readCheckpoint(p.Plan, cutRow)
	if err != nil || atCut.Through == 0 {
		return own, err
	}
	if err = p.copyPlan(ctx, atCut); p.Rows.LacksRoom(err) {
		p.loan, err = &loan{p.Plan, atCut.Through, max(own.Through, settled)}, nil
	}
	return atCut, err
}

// copyPlan can be repeated from any point.
func (p *Part) copyPlan(ctx context.Context, atCut checkpoint) error {
	var readErr error
	rows := func(yield func(name, value []byte) bool) {
		var runs runEncoder
		for h, err := range Histories(p.Plan, "", "", Moment{At: atCut.Through}) {
			if readErr = cmp.Or(err, p.Pacer.Step(ctx)); readErr != nil || !runs.each(h, yield) {
				return
			}
		}
	}
	// A pack that ended early must not be listed, nor end in a block that the whole one would not have.
	whole, stop := context.WithCancel(ctx)
	defer stop()
	err := p.saveSpans(whole, 0, atCut.Through, int(min(atCut.Targets+atCut.Derived, uint64(p.PackFrom))), func(yield func(name, value []byte) bool) {
		if rows(yield); readErr != nil {
			stop()
		}
	})
	if err := cmp.Or(readErr, err); err != nil {
		return err
	}
	return p.raise(ctx, store.Row{Key: checkpointRow, Value: atCut.encode()})
}

// loan is a plan's spans up to the cut, which are read where they are until the part's next save has copied them. It never changes.
type loan struct {
	plan Rows
	// ownThrough is how far the part's own rows go. A driver must hear of no more, or the next leader would not adopt the plan.
	cut, ownThrough hlc.Timestamp
}

// under returns a part's rows with the loan's, if there is one, in place of its loose spans.
func (l *loan) under(own Rows) Rows {
	if l == nil {
		return own
	}
	return lent{own, l}
}

// spans returns rows that have every span up to saved.Through.
func (p *Part) spans() Rows { return p.loan.under(p.Rows) }

// durable returns the watermark that another leader could go on from.
func (p *Part) durable() hlc.Timestamp {
	if p.loan != nil {
		return p.loan.ownThrough
	}
	return p.saved.Through
}

type lent struct {
	Rows
	*loan
}

func (l lent) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	if !strings.HasPrefix(prefix, spanRows) {
		return l.Rows.Scan(prefix, from)
	}
	return func(yield func(store.Row, error) bool) {
		packs, err := listPacks(l.plan)
		if err != nil {
			yield(store.Row{}, err)
			return
		}
		key, _, _ := strings.Cut(from, "\x00") // a key's runs are cut from its first span on
		wanted := func(name, value []byte) bool {
			return string(name) < from || yield(store.Row{Key: string(name), Value: bytes.Clone(value)}, nil)
		}
		var runs runEncoder
		for h, err := range histories(l.plan, packs, []byte(prefix), []byte(max(prefix, key)), Moment{At: l.cut}, false) {
			if err != nil {
				yield(store.Row{}, err)
			}
			if err != nil || !runs.each(h, wanted) {
				return
			}
		}
	}
}
