package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

var errAltered = errors.New("the backup has been altered")

// Check reads the whole backup, and checks each piece against its name and the history against the signed chains.
func (b *Backup) Check(ctx context.Context, progress *Progress) error {
	var read sync.Map
	first := func(name string) bool { _, again := read.LoadOrStore(name, true); return !again }
	return eachGroup(ctx, b.Groups, func(ctx context.Context, g int) error {
		if b.Groups[g].Image != nil {
			if err := b.checkImage(ctx, g, first); err != nil {
				return fmt.Errorf("%w (only a direct restore needs that)", err)
			}
		}
		if err := b.readHistory(ctx, g, 0, progress, func([]*store.Packed, hlc.Timestamp) error { return nil }); err != nil {
			return err
		}
		return b.readRows(ctx, g, func(page []byte) error {
			return store.EachRow(page, func(store.Table, store.Row) error { return nil })
		})
	})
}

// readHistory visits a group's runs that end above a stamp. Each leads to the chain that the manifest
// lists for it, and the last of those is the signed one.
func (b *Backup) readHistory(ctx context.Context, g int, after hlc.Timestamp, progress *Progress, visit func(changes []*store.Packed, upTo hlc.Timestamp) error) error {
	if end := b.Groups[g].end(); end.Chain != b.Checkpoint.Groups[g].End().Chain || end.Stamp > b.Cut() {
		return astray(g)
	}
	var at store.Place
	for _, r := range b.Groups[g].History {
		start := at
		if at = r.end(); at.Stamp <= start.Stamp {
			return astray(g)
		} else if at.Stamp <= after {
			continue
		}
		changes, err := b.readRun(ctx, g, start, r)
		if err != nil {
			return err
		}
		if err := visit(changes, at.Stamp); err != nil {
			return err
		}
		progress.Changes.Add(r.Changes)
	}
	return nil
}

// readRun returns a run's changes, if they lead from start to its end.
func (b *Backup) readRun(ctx context.Context, g int, start store.Place, r run) ([]*store.Packed, error) {
	fragments, err := b.read(ctx, r.Piece)
	if err != nil {
		return nil, err
	}
	changes, reached, err := store.Unpack(fragments, start.Stamp)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.Piece.name(), err)
	}
	if (store.Place{Stamp: reached, Chain: start.Chain.Extend(changes, nil)}) != r.end() {
		return nil, astray(g)
	}
	return changes, nil
}

func astray(g int) error {
	return fmt.Errorf("the history of group %d does not lead to the hash chain that the cluster signed; %w", g, errAltered)
}

// readRows visits a group's pages of rows, in order.
func (b *Backup) readRows(ctx context.Context, g int, visit func(page []byte) error) error {
	for _, p := range b.Groups[g].Rows {
		page, err := b.read(ctx, p)
		if err != nil {
			return err
		}
		if page, err = store.UnmarkRows(page); err == nil {
			err = visit(page)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.name(), err)
		}
	}
	return nil
}
