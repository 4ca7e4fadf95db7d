package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/durable"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// CheckpointFile is the backup's signed checkpoint, beside a restored cluster's nodes.
	CheckpointFile = "checkpoint.json"
	// stagingDir holds the nodes' folders until they are whole, so that no part of a backup is ever started.
	stagingDir = ".restoring"
	// restoreKeyPrefix begins the system record that says where a cluster came from.
	restoreKeyPrefix = recantpb.SystemPrefix + "restore/"
	// maxDirtyBytes of heads and indexes gather for each node between checkpoints.
	maxDirtyBytes = 128 << 20
)

// Check reads the whole backup, and checks each piece against its name and the history against the signed chains.
func (b *Backup) Check(ctx context.Context, progress *Progress) error {
	return eachGroup(ctx, b.Groups, func(ctx context.Context, g int) error { return b.load(ctx, g, nil, progress) })
}

// load reads and checks one group, and loads it into each of the stores.
func (b *Backup) load(ctx context.Context, g int, stores []*store.Store, progress *Progress) error {
	toEach := func(load func(*store.Group) error) (err error) {
		for _, s := range stores {
			if err = errors.Join(err, load(s.Group(cluster.GroupID(g)))); err == nil && s.DirtyBytes() > maxDirtyBytes {
				err = s.Checkpoint()
			}
		}
		return errors.Join(err, ctx.Err())
	}
	var at store.Place
	for _, r := range b.Groups[g].History {
		fragments, err := b.read(ctx, r.Piece)
		if err != nil {
			return err
		}
		if at, _, err = progress.follow(at, fragments); err != nil {
			return fmt.Errorf("%s: %w", r.Piece.name(), err)
		}
		if err := toEach(func(replica *store.Group) error { return replica.Load(fragments) }); err != nil {
			return err
		}
	}
	if at.Chain != b.Checkpoint.Groups[g].End().Chain || at.Stamp > b.Cut() {
		return fmt.Errorf("the history of group %d does not lead to the hash chain that the cluster signed; the backup has been altered", g)
	}
	for _, p := range b.Groups[g].Rows {
		page, err := b.read(ctx, p)
		if err != nil {
			return err
		}
		if err := toEach(func(replica *store.Group) error { return replica.LoadRows(page, b.Cut()) }); err != nil {
			return fmt.Errorf("%s: %w", p.name(), err)
		}
	}
	// Even a group with no rows must be past the cut, or it could take a change that the checkpoint denies.
	return toEach(func(replica *store.Group) error { return replica.LoadRows(nil, b.Cut()) })
}

// Restore is node.Init for a cluster that starts with everything in the backup. It has the backup's shards
// and groups, on any nodes, and new keys. If Restore fails, it leaves no node's folder.
func (b *Backup) Restore(ctx context.Context, o node.InitOptions, progress *Progress) (_ *cluster.Layout, token string, err error) {
	dir := o.Dir
	o.Dir, o.Shards, o.Groups = filepath.Join(dir, stagingDir), int(b.Checkpoint.Shards), len(b.Groups)
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return nil, "", err
	}
	if err := os.Mkdir(o.Dir, 0o700); err != nil {
		return nil, "", fmt.Errorf("%w; if no other restore is running, delete it", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.Dir)) }()
	layout, token, err := node.Init(vfs.Default, o)
	if err != nil {
		return nil, "", err
	}
	if err := durable.ReplacePrivate(filepath.Join(o.Dir, CheckpointFile), append(b.Signed.Clone(), '\n')); err != nil {
		return nil, "", err
	}
	made, err := os.ReadDir(o.Dir)
	if err != nil {
		return nil, "", err
	}
	for _, entry := range made {
		path := filepath.Join(dir, entry.Name())
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, "", fmt.Errorf("%s is in the way; a restored cluster needs a new folder", path)
		}
	}
	if err := b.fill(ctx, o.Dir, layout, progress); err != nil {
		return nil, "", err
	}
	for _, entry := range made {
		if err := os.Rename(filepath.Join(o.Dir, entry.Name()), filepath.Join(dir, entry.Name())); err != nil {
			return nil, "", err
		}
	}
	return layout, token, durable.SyncDir(vfs.Default, dir)
}

// fill gives all of a group's replicas the same entries, so they start level.
func (b *Backup) fill(ctx context.Context, dir string, layout *cluster.Layout, progress *Progress) (err error) {
	var stores []*store.Store
	replicas := make([][]*store.Store, len(b.Groups))
	defer func() {
		for _, s := range stores {
			if err == nil {
				err = s.Checkpoint()
			}
			err = errors.Join(err, s.Close())
		}
	}()
	for _, n := range layout.Nodes {
		s, err := store.Open(vfs.Default, node.StoreDir(filepath.Join(dir, n.Name)), layout.GroupsOn(n.ID), store.Options{CacheBytes: 16 << 20})
		if err != nil {
			return err
		}
		stores = append(stores, s)
	}
	for g := range replicas {
		for _, id := range layout.Groups[g] {
			replicas[g] = append(replicas[g], stores[id-1])
		}
	}
	if err := eachGroup(ctx, b.Groups, func(ctx context.Context, g int) error { return b.load(ctx, g, replicas[g], progress) }); err != nil {
		return err
	}
	key := restoreKeyPrefix + layout.ID
	return b.recordOrigin(key, layout.GroupOf(key), replicas[layout.GroupOf(key)])
}

// recordOrigin puts the restore in history, so that an auditor can see the seam and find the old key.
func (b *Backup) recordOrigin(key string, g cluster.GroupID, stores []*store.Store) error {
	value, err := json.Marshal(map[string]string{"cluster": b.Checkpoint.Cluster, "backup": b.Cut().String(), "key": b.Key()}, json.Deterministic(true))
	if err != nil {
		return err
	}
	w := stores[0].Group(g).NewWriter()
	w.Begin(0)
	if err := w.Append(&change.Change{Key: key, Op: change.Put, Actor: "admin"}, store.Content{Value: value}); err != nil {
		return err
	}
	fragment, _ := w.Commit()
	for _, s := range stores {
		err = errors.Join(err, s.Group(g).Load(fragment))
	}
	return err
}
