// Package compat_test holds every release to the data that earlier ones wrote.
//
// Each archive in testdata has a cluster's folders as a crash left them, a backup, and the answers that
// the cluster gave. A released archive never changes. Its keys and tokens guard nothing else.
//
// Nodes run on a fake clock and network, so no certificate or token expires, and no port is needed.
package compat_test

import (
	"archive/zip"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	pb "github.com/harbor-mutual/recant/recantpb"
)

var keep = flag.String("keep", "", "keep what this build writes as testdata/`NAME`.zip, which must not exist")

// The parts of an archive.
const (
	clusterDir = "cluster"
	backupDir  = "backup"
	notesFile  = "notes.json"
)

func TestEveryKeptFormatOpensWhole(t *testing.T) {
	slow.Test(t)
	archives := must(filepath.Glob("testdata/*.zip"))
	if len(archives) == 0 {
		t.Fatal("there is no archive")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) { checkArchive(t, archive) })
	}
}

func TestWhatThisBuildWritesOpensWhole(t *testing.T) {
	slow.Test(t)
	dir, archive := t.TempDir(), filepath.Join(t.TempDir(), "new.zip")
	inBubble(t, time.Now(), func(t *testing.T) {
		check(os.WriteFile(filepath.Join(dir, notesFile), must(json.Marshal(writeStory(t, dir))), 0o600))
	})
	if t.Failed() {
		return
	}
	file := must(os.Create(archive))
	packer := zip.NewWriter(file)
	check(errors.Join(packer.AddFS(os.DirFS(dir)), packer.Close(), file.Close()))
	if checkArchive(t, archive); *keep != "" && !t.Failed() {
		kept := must(os.OpenFile(filepath.Join("testdata", *keep+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
		must(kept.Write(must(os.ReadFile(archive))))
		check(kept.Close())
	}
}

func unpack(t *testing.T, archive string) (dir string, n *notes) {
	dir, n = t.TempDir(), new(notes)
	packed := must(zip.OpenReader(archive))
	check(errors.Join(os.CopyFS(dir, packed), packed.Close()))
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, notesFile))), n))
	return dir, n
}

func checkArchive(t *testing.T, archive string) {
	// with runs a test on a copy of its own, some time after the archive was written.
	with := func(name string, later time.Duration, test func(t *testing.T, dir string, n *notes)) {
		t.Run(name, func(t *testing.T) {
			dir, n := unpack(t, archive)
			inBubble(t, n.Time.Add(later), func(t *testing.T) { test(t, dir, n) })
		})
	}
	with("the stores end before the logs", 0, func(t *testing.T, dir string, n *notes) {
		for _, member := range members() {
			folder := filepath.Join(dir, clusterDir, member.Name)
			id := must(node.ReadIdentity(vfs.Default, folder))
			groups := id.Layout.AllGroups()
			s := must(store.Open(vfs.Default, node.StoreDir(folder), id.Layout.GroupsOn(id.Self), store.Options{CacheBytes: cacheBytes}))
			for _, g := range groups {
				if at := uint64(s.Group(g).Durable().Stamp); at < n.TailAfter || at >= n.TailFrom {
					t.Errorf("%s has group %d up to %x, and the tail should begin between %x and %x", member.Name, g, at, n.TailAfter, n.TailFrom)
				}
			}
			check(s.Close())
		}
	})
	with("the folders a minute later", time.Minute, func(t *testing.T, dir string, n *notes) {
		s := start(t, filepath.Join(dir, clusterDir), n.AdminToken, store.Options{})
		s.wantAsWritten(n)
		s.wantTokens(n)
		s.wantRepeatsRecognized(n)
		must(s.Evidence().CreateCheckpoint(t.Context(), &pb.CreateCheckpointRequest{Previous: n.Checkpoint}))
		s.carryOn(n)
		b := must(backup.Take(t.Context(), s.Backups(), backups(dir), false, new(backup.Progress)))
		check(b.Check(t.Context(), new(backup.Progress)))
	})
	with("the folders gain a live state", time.Hour, func(t *testing.T, dir string, n *notes) {
		parts := func() int {
			return len(must(filepath.Glob(filepath.Join(dir, clusterDir, "*", "data", "store", "history", "[0-9]", "live"))))
		}
		all := len(must(filepath.Glob(filepath.Join(dir, clusterDir, "*", "data", "store", "history", "[0-9]"))))
		had, began := 0, time.Now()
		if n.Format >= 5 { // the replicas that gave the images have one
			had = parts()
		}
		s := start(t, filepath.Join(dir, clusterDir), n.AdminToken, store.Options{SettleTime: time.Minute})
		if took := time.Since(began); took > 3*time.Second || parts() != had || had >= all {
			t.Errorf("the cluster was whole after %v, with %d live states for %d replicas", took, parts(), all)
		}
		for ; parts() < all; time.Sleep(time.Second) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("%d replicas of %d have a live state", parts(), all)
			}
		}
		s.wantAsWritten(n)
		s.carryOn(n)
	})
	with("the folders ten years later", 10*365*24*time.Hour, func(t *testing.T, dir string, n *notes) {
		id := must(node.ReadIdentity(vfs.Default, filepath.Join(dir, clusterDir, members()[0].Name)))
		token, _, err := auth.NewSigner(id.TokenKey, id.Layout.ID, time.Now).Issue(auth.Grant{Subject: "admin", Roles: auth.AllRoles, TTL: time.Hour})
		check(err)
		s := start(t, filepath.Join(dir, clusterDir), token, store.Options{})
		s.wantAsWritten(n)
		s.carryOn(n)
	})
	with("the backup, loaded by each node", time.Minute, func(t *testing.T, dir string, n *notes) {
		restored := t.TempDir()
		layout, token, err := must(backup.Open(t.Context(), backups(dir), 0, n.Key)).RestoreDirect(t.Context(), node.InitOptions{Dir: restored, Nodes: members()}, filepath.Join(dir, backupDir))
		check(err)
		s := start(t, restored, token, store.Options{})
		s.seam = layout.Seam
		s.wantAsWritten(n)
		s.wantRepeatsRecognized(n)
	})
	for name, groups := range map[string]int{"the backup": 0, "the backup in more groups": 14} {
		with(name, time.Minute, func(t *testing.T, dir string, n *notes) {
			s := restore(t, must(backup.Open(t.Context(), backups(dir), 0, n.Key)), groups)
			s.wantAsWritten(n)
			s.wantRepeatsRecognized(n)
			s.carryOn(n)
		})
	}
}

// restore starts a cluster from a backup, with its groups or else with so many.
func restore(t *testing.T, b *backup.Backup, groups int) *site {
	dir := t.TempDir()
	layout, token, err := b.Restore(t.Context(), node.InitOptions{Dir: dir, Nodes: members(), Groups: groups}, new(backup.Progress))
	check(err)
	s := start(t, dir, token, store.Options{})
	s.regrouped, s.seam = groups != 0, layout.Seam
	return s
}

func backups(dir string) shelf.Shelf {
	return must(shelf.Open(filepath.Join(dir, backupDir), shelf.S3Config{}))
}

// inBubble runs test on a fake clock that begins at a given moment.
func inBubble(t *testing.T, at time.Time, test func(t *testing.T)) {
	// Libraries pool channels, which belong to the bubble that made them. Two collections empty the pools.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at))
		test(t)
	})
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
