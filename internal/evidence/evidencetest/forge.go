// Package evidencetest alters a stopped node's history as a careful forger would, so that tests can
// show that the forgery is found.
package evidencetest

import (
	"bytes"
	"errors"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/store"
)

// Forge rewrites the store in a node's folder with each `from` in its history replaced by `to`,
// which has the same length. Every checksum, index and kept hash agrees with the new history. The
// cluster must have been idle when the node stopped, so that all of its log is committed.
func Forge(t testing.TB, nodeDir, from, to string) {
	t.Helper()
	ForgeOn(t, vfs.Default, nodeDir, from, to)
}

// ForgeOn is Forge on any file system.
func ForgeOn(t testing.TB, fs vfs.FS, nodeDir, from, to string) {
	t.Helper()
	if err := forge(fs, nodeDir, []byte(from), []byte(to)); err != nil {
		t.Fatal(err)
	}
}

func forge(fs vfs.FS, nodeDir string, from, to []byte) error {
	id, err := node.ReadIdentity(fs, nodeDir)
	if err != nil {
		return err
	}
	groups, data := id.Layout.GroupsOn(id.Self), filepath.Join(nodeDir, "data")
	log, logged, err := wal.Open(wal.Options{
		FS: fs, Dir: filepath.Join(data, "log"), MarkFS: vfs.NewMem(), MarkPath: "mark", FileBytes: 64 << 20,
	})
	if err != nil {
		return err
	}
	realDir, forgedDir := filepath.Join(data, "store"), filepath.Join(data, "forged")
	err = withStore(fs, realDir, groups, func(honest *store.Store) error {
		return withStore(fs, forgedDir, groups, func(forged *store.Store) (err error) {
			for _, g := range groups {
				err = errors.Join(err, rewrite(honest.Group(g), forged.Group(g), logged[g], from, to))
			}
			return errors.Join(err, forged.Checkpoint())
		})
	})
	names, errList := fs.List(realDir)
	for _, name := range names {
		if strings.HasPrefix(name, store.LabelFile) {
			err = errors.Join(err, fs.Rename(filepath.Join(realDir, name), filepath.Join(forgedDir, name)))
		}
	}
	return errors.Join(err, errList, log.Close(), fs.RemoveAll(realDir), fs.Rename(forgedDir, realDir))
}

func withStore(fs vfs.FS, dir string, groups []cluster.GroupID, use func(*store.Store) error) error {
	s, err := store.Open(fs, dir, groups, store.Options{CacheBytes: 1 << 20})
	if err != nil {
		return err
	}
	return errors.Join(use(s), s.Close())
}

// rewrite leaves the tables out.
func rewrite(honest, forged *store.Group, logged *wal.Group, from, to []byte) error {
	for _, e := range logged.Entries {
		if e.Index > honest.Applied().Index {
			if err := honest.Apply(e.Index, e.Term, e.Data); err != nil {
				return err
			}
		}
	}
	at := honest.Applied()
	if at.Stamp == 0 {
		return forged.ApplyMembers(at.Index, at.Term, honest.Members())
	}
	if err := forged.ApplyMembers(1, 1, honest.Members()); err != nil {
		return err
	}
	history, _, err := honest.History(store.Range{UpTo: at.Stamp}, math.MaxInt, math.MaxInt, func() error { return nil })
	if err != nil {
		return err
	}
	return forged.Apply(at.Index, at.Term, bytes.ReplaceAll(history, from, to))
}
