package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/index"
)

// Shrink takes the next step to make what indexes evicted history small, and reports whether there was one. It packs
// rows, or moves a part of the index of reads to the archive. Both are derived, so no other replica has a say.
func (a *Archiving) Shrink(ctx context.Context, job archive.Job) (worked bool, _ error) {
	g := a.group
	if g.EvictedUpTo() == 0 || !g.store.hasRoom() {
		return false, nil
	}
	if packed, err := a.packRows(job.Step); packed || err != nil {
		return packed, g.notice(err)
	}
	return g.index.Archive(g.EvictedUpTo(), func(part io.Reader) ([]byte, error) {
		to, err := a.archive.Present(ctx, job)
		if err != nil {
			return nil, err
		}
		return to.PutDerived(ctx, job, part)
	})
}

// archivedPart is index.Options.Archived.
func (s *Store) archivedPart(ticket []byte) func(buf []byte, offset int64) error {
	if s.opts.Archive == nil {
		return func([]byte, int64) error { return errors.New("this store was opened without its archive") }
	}
	file := s.opts.Archive.OpenDerived(ticket)
	return func(buf []byte, offset int64) error {
		err := file.ReadAt(buf, offset)
		if errors.Is(err, archive.ErrBad) {
			return fmt.Errorf("%w: %s", index.ErrLost, err.Error())
		}
		return err
	}
}
