package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/archive"
)

// A row cannot be deleted by itself, so a bundle that has been put back keeps its row, with another value.
const isBad, wasBad = "1", "0"

// ArchiveFindings are what one call of ScrubArchive has learned. They are kept in rows, so that a new leader
// goes on from them and every replica knows which bundles are bad.
type ArchiveFindings struct {
	// Bad says what is wrong with each bundle that was not known to be bad, and Mended names those that are sound again.
	Bad    []error
	Mended []string
	// More says that the pass is not finished.
	More bool
	rows []Row
}

// Empty reports whether there is nothing to record.
func (f *ArchiveFindings) Empty() bool { return len(f.rows) == 0 }

// RecordFindings keeps what ScrubArchive has learned.
func (w *Writer) RecordFindings(f *ArchiveFindings) {
	for _, row := range f.rows {
		w.SetRow(Archive, row.Key, row.Value)
	}
}

// bundlesFrom returns up to a number of bundles, from a key on.
func (g *Group) bundlesFrom(from string, limit int) (bundles []Bundle, _ error) {
	for row, err := range g.Rows(Archive, bundleRows, from) {
		var b Bundle
		if err == nil {
			b, err = decodeBundle(row.Key, row.Value)
		}
		if err != nil {
			return nil, g.notice(err)
		}
		if bundles = append(bundles, b); len(bundles) == limit {
			break
		}
	}
	return bundles, nil
}

// BadBundles returns the bundles that were missing, altered or unreadable when they were last read.
func (g *Group) BadBundles() (bad []Bundle, _ error) {
	for row, err := range g.Rows(Archive, badRows, "") {
		if err != nil {
			return nil, err
		}
		if string(row.Value) != isBad {
			continue
		}
		found, err := g.bundlesFrom(row.Key[len(badRows):], 1)
		if err != nil {
			return nil, err
		}
		bad = append(bad, found...)
	}
	return bad, nil
}

// BundleNames returns the names of those bundles that the group lists under some keys.
func (g *Group) BundleNames(keys [][]byte) (names []string, _ error) {
	for _, key := range keys {
		found, err := g.bundlesFrom(string(key), 1)
		if err != nil {
			return nil, err
		}
		if len(found) > 0 && found[0].key() == string(key) {
			names = append(names, found[0].Name())
		}
	}
	return names, nil
}

// ScrubArchive reads the next few bundles whole, if a pass is under way or the last began long enough ago. Even with an
// error, it returns what it has learned. Unless it is nil, elsewhere gives the BundleNames of a group to which those are left.
func (g *Group) ScrubArchive(ctx context.Context, job archive.Job, now hlc.Timestamp, every time.Duration, elsewhere func(keys [][]byte) []string) (*ArchiveFindings, error) {
	f := &ArchiveFindings{}
	row, err := g.Row(Archive, scrubRow)
	var began hlc.Timestamp
	var from string
	if len(row) >= versionBytes {
		began, from = versionOf(string(row[:versionBytes])), string(row[versionBytes:])
	}
	setBack := now.Add(time.Minute) < began // by more than two leaders' times differ
	if err != nil || from == "" && now < began.Add(every) && !setBack {
		return f, err
	}
	if from == "" {
		began = now
	}
	bundles, err := g.bundlesFrom(from, segmentsPerCall+1)
	if len(bundles) == 0 {
		return f, err
	}
	batch, left := bundles[:min(len(bundles), segmentsPerCall)], []string(nil)
	if elsewhere != nil {
		keys := make([][]byte, len(batch))
		for i, b := range batch {
			keys[i] = []byte(b.key())
		}
		left = elsewhere(keys)
	}
	done, err := g.checkBundles(ctx, job, batch, left, f)
	if done > 0 {
		if from, f.More = "", done < len(bundles); f.More {
			from = bundles[done].key()
		}
		f.rows = append(f.rows, Row{scrubRow, []byte(versionText(began) + from)})
	}
	return f, err
}

// RecheckArchive reads the bundles that were bad, in case they have been put back.
func (g *Group) RecheckArchive(ctx context.Context, job archive.Job) (*ArchiveFindings, error) {
	f := &ArchiveFindings{}
	bundles, err := g.BadBundles()
	if err == nil {
		_, err = g.checkBundles(ctx, job, bundles, nil, f)
	}
	return f, err
}

// checkBundles stops if the whole archive is out of use. It goes on past a bundle that alone cannot be read, which
// is not uploaded again: a locked bucket would keep each such upload, and refuse it too.
func (g *Group) checkBundles(ctx context.Context, job archive.Job, bundles []Bundle, except []string, f *ArchiveFindings) (done int, _ error) {
	for done, b := range bundles {
		if slices.Contains(except, b.Name()) {
			continue
		}
		found := checkBundle(ctx, job, g, b)
		unreadable := errors.Is(found, archive.ErrUnreadable)
		if found != nil && !unreadable && !errors.Is(found, archive.ErrBad) {
			return done, found
		}
		bad := unreadable || found != nil && g.uploadAgain(ctx, job, b) != nil
		key := badRows + b.key()
		before, err := g.Row(Archive, key)
		switch {
		case err != nil:
			return done, err
		case bad && string(before) != isBad:
			f.Bad, f.rows = append(f.Bad, found), append(f.rows, Row{key, []byte(isBad)})
		case !bad && string(before) == isBad:
			f.Mended, f.rows = append(f.Mended, b.Name()), append(f.rows, Row{key, []byte(wasBad)})
		case !bad && found != nil:
			f.Mended = append(f.Mended, b.Name())
		}
	}
	return len(bundles), nil
}

// uploadAgain puts a bundle back, if its segment is still on this disk.
func (g *Group) uploadAgain(ctx context.Context, job archive.Job, b Bundle) error {
	e, err := g.columns[b.column].Entry(b.Number)
	if err != nil {
		return g.notice(err)
	}
	to, err := g.store.opts.Archive.Present(ctx, job)
	if err == nil {
		_, err = g.upload(ctx, job, to, b.column, e, &b)
	}
	return g.notice(err)
}

// CheckArchiveMarker fails unless the place to which history goes is still the one that was set.
func (g *Group) CheckArchiveMarker(ctx context.Context, job archive.Job) error {
	_, err := g.store.opts.Archive.Present(ctx, job)
	return err
}
