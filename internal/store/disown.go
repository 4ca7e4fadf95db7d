package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// disownedFile, beside a group's segments, makes Disown outlast a restart.
const disownedFile = "disowned"

// evidenceDir is in the store's folder.
const evidenceDir = "diverged"

var errDisowned = codec.Damaged("this replica's history differs from the other replicas'")

// SetDisputed has Disowned return an error while nobody knows whose history is right. Unlike Disown, it starts no repair.
func (g *Group) SetDisputed(disputed bool) { g.disputed.Store(disputed) }

// Disputed returns what SetDisputed was last given.
func (g *Group) Disputed() bool { return g.disputed.Load() }

// Disowned returns an error that wraps ErrDamaged from Disown until the next Import. Meanwhile reads
// succeed, but what they return must not be served.
func (g *Group) Disowned() error {
	if g.disowned.Load() || g.disputed.Load() {
		return errDisowned
	}
	return nil
}

// Ancestry returns the last entry, and the hash chain that any copy must have there. A disowned history has none.
func (g *Group) Ancestry() (Position, []byte) {
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	if g.disowned.Load() {
		return g.applied, nil
	}
	return g.applied, bytes.Clone(g.chain.sum[:])
}

// Disown declares that the history is not the group's, although its checksums hold. The group
// becomes Damaged, gives no copy, and keeps none of its files at the next Import.
//
// First it saves the evidence in a new folder, keepIn: hard links to the segments, the state row
// that describes them, and the reason. If that is on another volume, the links go in the store's
// evidenceDir, under the same name. The group is disowned even if that fails.
func (g *Group) Disown(keepIn, reason string) error {
	if g.disowned.Swap(true) {
		return nil
	}
	err := errors.Join(g.keepEvidence(keepIn, reason), g.inFolder(func() error {
		return durable.Write(g.store.fs, g.store.fs.PathJoin(g.dir, disownedFile), []byte(reason))
	}))
	_ = g.notice(errDisowned) // only now, because the repair deletes the files
	return err
}

func (g *Group) keepEvidence(dir, reason string) error {
	files := g.store.fs
	if err := errors.Join(g.store.Checkpoint(), files.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	state, err := g.store.db.Get(g.space(), stateKey)
	if err != nil {
		return err
	}
	if err = g.linkFiles(dir); errors.Is(err, syscall.EXDEV) {
		inStore := files.PathJoin(g.store.dir, evidenceDir, files.PathBase(dir))
		err, reason = g.linkFiles(inStore), fmt.Sprintf("%s\nThe segments are in %s.\n", reason, inStore)
	}
	parent := files.PathDir(dir)
	return errors.Join(err,
		durable.Write(files, files.PathJoin(dir, "state"), []byte(state)),
		durable.Write(files, files.PathJoin(dir, "reason.txt"), []byte(reason)),
		durable.SyncDir(files, parent), durable.SyncDir(files, files.PathDir(parent)))
}

func (g *Group) linkFiles(dir string) error {
	files := g.store.fs
	if err := durable.MakeDir(files, dir); err != nil {
		return err
	}
	names, err := files.List(g.dir)
	for _, name := range names {
		err = errors.Join(err, files.Link(files.PathJoin(g.dir, name), files.PathJoin(dir, name)))
	}
	return errors.Join(err, durable.SyncDir(files, dir))
}

func (g *Group) recallDisowned() error {
	_, err := g.store.fs.Stat(g.store.fs.PathJoin(g.dir, disownedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	g.disowned.Store(true)
	_ = g.notice(errDisowned) // it returns its argument
	return nil
}

// reclaim ends Disown, once a copy is installed.
func (g *Group) reclaim() error {
	if !g.disowned.Load() {
		return nil
	}
	files := g.store.fs
	if err := errors.Join(files.RemoveAll(files.PathJoin(g.dir, disownedFile)), durable.SyncDir(files, g.dir)); err != nil {
		return fmt.Errorf("group %d: %w", g.id, err)
	}
	g.disowned.Store(false)
	return nil
}
