package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/evidence"
)

// A cluster's gaps are only ever added to. So one that lacks a gap which a backup of it has was left behind by that recovery, as a
// region is by a takeover. It may still serve, and have a later cut, but the writes that count are in the other history.

func (b *Backup) supersedes(c *evidence.Checkpoint) bool {
	return b.Checkpoint.Cluster == c.Cluster && slices.ContainsFunc(b.Checkpoint.Gaps, func(gap evidence.Gap) bool { return !slices.Contains(c.Gaps, gap) })
}

// findSuperseding returns the newest of a shelf's backups that supersedes a checkpoint, or nil. Unless key is "", that must have signed it.
// A new gap begins a series, so it reads only the manifests at either side of each series' start, and the last.
func findSuperseding(ctx context.Context, s shelf.Shelf, c *evidence.Checkpoint, key string) (*Backup, error) {
	labels, err := readLabels(ctx, s)
	if err != nil {
		return nil, err
	}
	ids, err := List(ctx, s)
	if err != nil {
		return nil, err
	}
	telling := map[int]bool{len(ids) - 1: true}
	for _, start := range labels.starts {
		i, _ := slices.BinarySearch(ids, start)
		telling[i-1], telling[i] = true, true
	}
	for i, id := range slices.Backward(ids) {
		if !telling[i] || id == hlc.Timestamp(c.Cut) {
			continue
		}
		text, err := s.Get(ctx, manifestName(id), maxManifestBytes)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // old ones may be deleted at any time
			return nil, err
		}
		// A damaged manifest must not keep a full backup from mending the place.
		if b := new(Backup); b.decode(text, id, key) == nil && b.supersedes(c) {
			return b, nil
		}
	}
	return nil, nil
}
