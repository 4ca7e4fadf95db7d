package trace

import (
	"context"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// Overlay has the rows that a part had no room to save. It never changes. The watermarks that drivers and new
// leaders go by leave it out, so its loss costs only the work of tracing again.
type Overlay struct {
	// Through is the moment up to which it and the saved rows together lack no span.
	Through hlc.Timestamp
	rows    []store.Row
	loan    *loan
}

// saveOrHold is save, which also publishes an overlay unless it fails for another reason than room.
func (p *Part) saveOrHold(ctx context.Context) error {
	err, overlay := p.save(ctx), &Overlay{Through: p.progress.Through}
	switch {
	case err == nil:
	case !p.Rows.LacksRoom(err):
		return err
	case p.overlay != nil && p.overlay.Through == overlay.Through:
		overlay = p.overlay
	default:
		overlay.loan = p.loan
		overlay.rows = slices.Collect(loose(p.backlog.rows(p.pace(ctx))))
	}
	p.publish(overlay)
	return err
}

func (p *Part) publish(overlay *Overlay) {
	if p.overlay = overlay; p.Publish != nil {
		p.Publish(overlay)
	}
}

// Over returns the saved rows with the overlay's among them.
func (o *Overlay) Over(saved Rows) Rows { return overlaid{o.loan.under(saved), o.rows} }

type overlaid struct {
	Rows
	held []store.Row
}

func (o overlaid) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	return func(yield func(store.Row, error) bool) {
		held := o.held[sort.Search(len(o.held), func(i int) bool { return o.held[i].Key >= max(prefix, from) }):]
		held = held[:sort.Search(len(held), func(i int) bool { return !strings.HasPrefix(held[i].Key, prefix) })]
		for row, err := range o.Rows.Scan(prefix, from) {
			for ; err == nil && len(held) > 0 && held[0].Key <= row.Key; held = held[1:] {
				if held[0].Key != row.Key && !yield(held[0], nil) { // a name always has the same content
					return
				}
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
		for _, row := range held {
			if !yield(row, nil) {
				return
			}
		}
	}
}
