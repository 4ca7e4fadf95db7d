package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// CheckpointFile is the backup's signed checkpoint, beside a restored cluster's nodes.
	CheckpointFile = "checkpoint.json"
	// stagingDir holds the nodes' folders until they are whole, and keeps a second restore out.
	stagingDir = ".restoring"
)

// Restore is node.Init for a cluster that starts with everything in the backup. It has the backup's
// shards, on any nodes, and new keys. It has the backup's groups too, unless o asks for more.
//
// It goes on from the history that Prepare, or a Restore that failed, has loaded in the same folder from
// this backup or an earlier one. If it fails, it leaves no node's folder.
func (b *Backup) Restore(ctx context.Context, o node.InitOptions, progress *Progress) (_ *cluster.Layout, token string, err error) {
	r, err := b.restore(ctx, o, progress, func(r *restoration) error { return r.finish(ctx) })
	if err != nil {
		return nil, "", err
	}
	return r.layout, r.token, nil
}

// Prepare is the long part of Restore: it loads the history into PreparedDir.
func (b *Backup) Prepare(ctx context.Context, o node.InitOptions, progress *Progress) error {
	_, err := b.restore(ctx, o, progress, func(*restoration) error { return nil })
	return err
}

// restoration is one run of Restore or Prepare.
type restoration struct {
	loader
	dir, staging, prepared string
	token                  string
	// made names what staging holds of the new cluster.
	made []fs.DirEntry
}

func (b *Backup) restore(ctx context.Context, o node.InitOptions, progress *Progress, afterHistory func(*restoration) error) (_ *restoration, err error) {
	r := &restoration{loader: loader{Backup: b}, dir: o.Dir, staging: filepath.Join(o.Dir, stagingDir), prepared: filepath.Join(o.Dir, PreparedDir)}
	o.Dir, o.Shards, o.Groups = r.staging, int(b.Checkpoint.Shards), cmp.Or(o.Groups, len(b.Groups))
	if o.Ranges, r.heirs, err = b.heirsIn(o.Groups); err != nil {
		return nil, err
	}
	if err := durable.MakeDir(vfs.Default, r.dir); err != nil {
		return nil, err
	}
	if err := os.Mkdir(r.staging, 0o700); err != nil {
		return nil, fmt.Errorf("%w; if no other restore is running, delete it", err)
	}
	defer func() {
		if err = errors.Join(err, r.close(), os.RemoveAll(r.staging)); errors.Is(err, errAltered) {
			err = errors.Join(err, os.RemoveAll(r.prepared))
		}
	}()
	if err := r.initialize(o); err != nil {
		return nil, err
	}
	if err := r.openPrepared(r.prepared, r.staging); err != nil {
		return nil, err
	}
	if err := r.loadHistory(ctx, progress); ctx.Err() != nil {
		return nil, fmt.Errorf("the restore was interrupted (%w); run it again to go on from %s", cmp.Or(err, ctx.Err()), r.prepared)
	} else if err != nil {
		return nil, err
	}
	return r, afterHistory(r)
}

// heirsIn returns the ranges of a cluster with so many groups, and what each of the backup's groups becomes there.
func (b *Backup) heirsIn(groups int) (cluster.Ranges, [][]cluster.GroupID, error) {
	var ranges cluster.Ranges
	switch shards := b.Checkpoint.Shards; {
	case b.Checkpoint.Ranges != nil && groups != len(b.Groups):
		return nil, nil, recantpb.Invalidf("the backup's %d groups come of splits, and are restored as they are; they split again as the cluster grows", len(b.Groups))
	case b.Checkpoint.Ranges != nil:
		for g, r := range b.Checkpoint.Ranges {
			r.Group, r.Epoch = cluster.GroupID(g), 1
			ranges = append(ranges, r)
		}
	case groups > 0 && groups <= int(shards):
		ranges = cluster.EvenRanges(shards, groups)
	}
	if heirs, ok := ranges.Heirs(b.Checkpoint.GroupRanges()); ok {
		return ranges, heirs, nil
	}
	return nil, nil, recantpb.Invalidf("the backup's groups can be divided but not joined, so there cannot be %d; choose a multiple of its %d up to %d, or %[3]d, which is one for each shard",
		groups, len(b.Groups), b.Checkpoint.Shards)
}

// initialize makes an empty cluster in staging, and checks that it can be moved out.
func (r *restoration) initialize(o node.InitOptions) (err error) {
	if r.layout, r.token, err = node.Init(vfs.Default, o); err != nil {
		return err
	}
	if err := durable.ReplacePrivate(filepath.Join(r.staging, CheckpointFile), append(r.Signed.Clone(), '\n')); err != nil {
		return err
	}
	if r.made, err = os.ReadDir(r.staging); err != nil {
		return err
	}
	for _, entry := range r.made {
		path := filepath.Join(r.dir, entry.Name())
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s is in the way; a restored cluster needs a new folder", path)
		}
	}
	return nil
}

// finish adds the rows, gives the stores their identities, and shows the nodes' folders.
func (r *restoration) finish(ctx context.Context) error {
	if err := errors.Join(r.loadRows(ctx), r.close()); err != nil {
		return err
	}
	if err := r.moveStores(r.prepared, r.staging); err != nil {
		return err
	}
	for _, entry := range r.made {
		if err := rename(filepath.Join(r.staging, entry.Name()), filepath.Join(r.dir, entry.Name())); err != nil {
			return err
		}
	}
	return os.RemoveAll(r.prepared)
}
