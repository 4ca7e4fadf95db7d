package store

// A group that was restored from an image finds that image's bundles in the backup's place, which is the last of the archive's
// locations and is never written to. Its leader copies them to the cluster's own archive.

import (
	"cmp"
	"context"
	"errors"

	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// CopyScope says for whom bundles count as copied. It is zero in a row from before format 6.
type CopyScope struct {
	// Marker is that of the archive from which they were read back.
	Marker string
	// Nodes is how many the cluster had ever had when the copying began. Each region that had one of them has read them back.
	Nodes int
}

// restoredBundles is the restoredRow.
type restoredBundles struct {
	counts SegmentCounts
	scope  CopyScope
	// All those below the key from have been copied. left is the size of the rest.
	from string
	left int64
}

// scopeFollows begins no bundle's key.
const scopeFollows = 0

func (r restoredBundles) has(b Bundle) bool { return b.Number < r.counts[b.column] }

func (r restoredBundles) encode() (row []byte) {
	for _, count := range r.counts {
		row = codec.AppendUvarints(row, uint64(count))
	}
	if row = codec.AppendUvarints(row, uint64(r.left)); r.scope != (CopyScope{}) {
		row = codec.AppendBytes(codec.AppendUvarints(append(row, scopeFollows), uint64(r.scope.Nodes)), r.scope.Marker)
	}
	return append(row, r.from...)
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
	restored.left = int64(r.Uvarint())
	rest, failed := r.Rest(), r.Failed()
	if len(rest) > 0 && rest[0] == scopeFollows {
		r = codec.NewReader(rest[1:])
		restored.scope = CopyScope{Nodes: int(r.Uvarint()), Marker: string(r.Bytes())}
		rest = r.Rest()
	}
	if restored.from = string(rest); failed || r.Failed() {
		return restored, codec.Damaged("the row of restored bundles is malformed")
	}
	return restored, nil
}

// Uncopied returns about the size of the history that a group is not known to have outside the place of the backup that it was
// restored from. It is above zero if there is any. holds says whether what was copied in a scope still counts.
func Uncopied(g *Group, holds func(CopyScope) bool) (bytes int64, _ error) {
	restored, err := readRestored(g)
	if restored.counts != (SegmentCounts{}) && !holds(restored.scope) {
		return max(restored.left, 1), err
	}
	return restored.left, err
}

// CopyTerms say when a restored bundle counts as copied.
type CopyTerms struct {
	// The copying begins again in Scope, unless the scope that it has Holds.
	Scope CopyScope
	Holds func(CopyScope) bool
	// Confirm fails unless the others too can have a bundle that this node has read back from a place.
	Confirm func(archive.Present, Bundle) error
}

// CopyRestored copies the next few of those bundles. Even with an error, it returns what is to be recorded. Done says that this
// ends the copying. A bundle that cannot be had or confirmed keeps it from ending, but holds up the copying of no other.
func (a *Archiving) CopyRestored(ctx context.Context, job archive.Job, terms CopyTerms) (f *ArchiveFindings, done bool, _ error) {
	f = &ArchiveFindings{}
	restored, err := readRestored(a.group)
	if err != nil || restored.counts == (SegmentCounts{}) {
		return f, false, err
	}
	if !terms.Holds(restored.scope) {
		a.copiedAhead = ""
		return f, false, a.beginCopying(job, restoredBundles{counts: restored.counts, scope: terms.Scope}, f)
	}
	if restored.left == 0 {
		return f, false, nil
	}
	to, err := a.archive.Present(ctx, job)
	if err != nil {
		return f, false, err
	} else if to.Marker != cmp.Or(restored.scope.Marker, to.Marker) {
		return f, false, ErrArchiveSetAnew
	}
	was := restored
	bundles, err := a.group.bundlesFrom(restored.from, segmentsPerCall)
	for _, b := range bundles {
		if restored.has(b) {
			if err = to.Bring(ctx, job, b.Bundle); err == nil {
				err = terms.Confirm(to, b)
			}
			if err != nil {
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

// beginCopying gives f a row in which all the restored bundles are left.
func (a *Archiving) beginCopying(job archive.Job, restored restoredBundles, f *ArchiveFindings) error {
	for from := ""; ; {
		bundles, err := a.group.bundlesFrom(from, PrefetchBatch)
		if err := cmp.Or(err, job.Step()); err != nil {
			return err
		}
		if len(bundles) == 0 {
			f.More, f.rows = true, []Row{{restoredRow, restored.encode()}}
			return nil
		}
		for _, b := range bundles {
			if from = b.key() + "\x00"; restored.has(b) {
				restored.left += b.Bytes()
			}
		}
	}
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
