package trace

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

const bytesPerSave = 2 << 20

// save makes the rows readable up to the watermark. If nothing has changed since the last save it does
// not write, so that looking at a quiet cluster leaves it quiet, and following costs no commits.
func (p *Part) save(ctx context.Context) error {
	if p.loan != nil {
		if err := p.copyPlan(ctx, p.saved); err != nil {
			return err
		}
		p.loan = nil
	}
	if p.backlog.spans > 0 {
		if err := p.saveSpans(ctx, p.saved.Through, p.progress.Through, p.backlog.spans, p.backlog.rows(p.pace(ctx))); err != nil {
			return err
		}
	}
	if p.atCut != nil && p.progress.Through >= p.Cut {
		// An heir that crosses the cut again may hold its parent's row, which counts its sibling's changes too.
		p.Pacer.Pause()
		if err := p.Rows.Save(ctx, []store.Row{*p.atCut}); err != nil {
			return err
		}
		p.atCut = nil
	}
	if p.backlog.spans > 0 || !p.progress.countsAs(p.saved) {
		if err := p.raise(ctx, store.Row{Key: checkpointRow, Value: p.progress.encode()}); err != nil {
			return err
		}
		p.backlog.clear()
		clear(p.histories)
	}
	if p.saved = p.progress.clone(); p.Marks != nil {
		p.Pacer.Pause()
		return p.Marks.Saved(ctx, p.saved.Through)
	}
	return nil
}

func (p *Part) raise(ctx context.Context, row store.Row) error {
	p.Pacer.Pause()
	return p.Rows.Raise(ctx, row)
}

// saveSpans saves the rows of about that many spans, which are all from one time up to another.
func (p *Part) saveSpans(ctx context.Context, after, through hlc.Timestamp, spans int, rows iter.Seq2[[]byte, []byte]) error {
	if p.Pacer.Pause(); p.Marks != nil {
		if err := p.Marks.Expect(ctx, through); err != nil {
			return err
		}
	}
	if p.SpansSaved != nil {
		defer p.SpansSaved()
	}
	if spans < p.PackFrom || len(p.packs) >= manyPacks && spans < largePack*p.PackFrom {
		return p.saveRows(ctx, loose(rows))
	}
	pack := packName(after, through)
	if err := p.saveRows(ctx, packed(pack, rows)); err != nil {
		return err
	}
	if !slices.Contains(p.packs, pack) {
		p.packs = append(p.packs, pack)
	}
	return p.raise(ctx, directoryRow(pack))
}

// saveRows encodes each part of the rows while the one before commits.
func (p *Part) saveRows(ctx context.Context, all iter.Seq[store.Row]) error {
	var saving errgroup.Group
	var rows []store.Row
	size := 0
	save := func() error {
		p.Pacer.Pause()
		if err := cmp.Or(saving.Wait(), ctx.Err()); err != nil {
			return err
		}
		full := rows
		rows, size = nil, 0
		saving.Go(func() error { return p.Rows.Save(ctx, full) })
		return nil
	}
	var err error
	for row := range all {
		rows = append(rows, row)
		if size += len(row.Key) + len(row.Value); size >= bytesPerSave {
			err = save()
		}
		if err = cmp.Or(err, p.Pacer.Step(ctx)); err != nil {
			break
		}
	}
	if err == nil {
		err = save()
	}
	p.Pacer.Pause()
	return cmp.Or(saving.Wait(), err)
}
