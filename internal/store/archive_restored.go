package store

// A group that was restored from an image finds that image's bundles in the backup's place, which is the last of the archive's
// locations and is never written to. Its leader copies them to the cluster's own archive.

import (
	"context"
	"errors"

	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// restoredBundles is the restoredRow.
type restoredBundles struct {
	counts SegmentCounts
	// All those below the key from have been copied. left is the size of the rest.
	from string
	left int64
}

func (r restoredBundles) has(b Bundle) bool { return b.Number < r.counts[b.column] }

func (r restoredBundles) encode() (row []byte) {
	for _, count := range r.counts {
		row = codec.AppendUvarints(row, uint64(count))
	}
	return append(codec.AppendUvarints(row, uint64(r.left)), r.from...)
}

func readRestored(g *Group) (restored restoredBundles, _ error) {
	row, err := g.Row(Archive, restoredRow)
	if row == nil {
		return restored, err
	}
	r := codec.NewReader(row)
	for i := range restored.counts {
		restored.counts[i] = int(r.Uvarint())
	}
	if restored.left, restored.from = int64(r.Uvarint()), string(r.Rest()); r.Failed() {
		return restored, codec.Damaged("the row of restored bundles is malformed")
	}
	return restored, nil
}

// Uncopied returns the size of the history that a group is not known to have outside the place of the backup that it was restored from.
func Uncopied(g *Group) (bytes int64, _ error) {
	restored, err := readRestored(g)
	return restored.left, err
}

// CopyRestored copies the next few of those bundles. Even with an error, it returns what is to be recorded. Done says that this
// ends the copying. A bundle that cannot be had keeps it from ending, but holds up no other.
func (a *Archiving) CopyRestored(ctx context.Context, job archive.Job) (f *ArchiveFindings, done bool, _ error) {
	f = &ArchiveFindings{}
	restored, err := readRestored(a.group)
	if err != nil || restored.left == 0 {
		return f, false, err
	}
	to, err := a.archive.Present(ctx, job)
	if err != nil {
		return f, false, err
	}
	was := restored
	bundles, err := a.group.bundlesFrom(restored.from, segmentsPerCall)
	for _, b := range bundles {
		if restored.has(b) {
			if err = to.Bring(ctx, job, b.Bundle); err != nil {
				a.copiedAhead = max(a.copiedAhead, b.key()+"\x00")
				f.More = a.copyAhead(ctx, job, to, restored)
				break
			}
			restored.left -= b.Bytes()
		}
		restored.from = b.key() + "\x00"
	}
	if restored != was {
		f.More, f.rows = true, []Row{{restoredRow, restored.encode()}}
	}
	return f, restored.left == 0, err
}

// copyAhead goes on past a bundle that has failed, and reports whether there may be more. What it copies is found there later.
func (a *Archiving) copyAhead(ctx context.Context, job archive.Job, to archive.Present, restored restoredBundles) (more bool) {
	bundles, _ := a.group.bundlesFrom(a.copiedAhead, segmentsPerCall) // CopyRestored meets any failure again
	for _, b := range bundles {
		if restored.has(b) {
			if err := to.Bring(ctx, job, b.Bundle); err != nil && !errors.Is(err, archive.ErrBad) {
				return false
			}
		}
		a.copiedAhead = b.key() + "\x00"
	}
	return len(bundles) > 0
}

// checkBundle is Archive.Check. Once the restored bundles have been copied, the backup's place no longer stands in
// for one that the archive has lost, but is used to put it back.
func checkBundle(ctx context.Context, job archive.Job, g *Group, b Bundle) error {
	from := g.store.opts.Archive
	restored, err := readRestored(g)
	if err != nil {
		return err
	}
	copied := restored.has(b) && restored.left == 0
	if err = from.Check(ctx, job, b.Bundle, !copied); copied && errors.Is(err, archive.ErrBad) {
		if to, absent := from.Present(ctx, job); absent == nil && to.Bring(ctx, job, b.Bundle) == nil {
			g.store.opts.Log.Warn("the archive had lost a bundle, which has been put back from the backup", "bundle", b.Name())
			return nil
		}
	}
	return err
}
