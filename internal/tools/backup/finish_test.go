package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// unstarted describes a cluster that is only restored.
func unstarted(dir string, nodes int) node.InitOptions {
	o := node.InitOptions{Dir: dir}
	for i := range nodes {
		at := func(port int) string { return fmt.Sprint("127.0.0.1:", 3*i+port) }
		o.Nodes = append(o.Nodes, cluster.Node{Name: fmt.Sprint("n", i+1), HTTP: at(1), GRPC: at(2), Peer: at(3)})
	}
	return o
}

func TestAPreparedRestoreGoesOnFromABackupThatOverlappedAnotherOrIsFull(t *testing.T) {
	original, ctx, to := start(t, 1), t.Context(), folderShelf(t.TempDir())
	original.put("loader", 300)
	byHand := must(backup.Take(ctx, troubled{original.Backups(), func() {}, sync.OnceFunc(func() {
		original.put("job", 300)
		original.take(to)
	})}, to, false, &backup.Progress{}))
	original.put("staff", 300)
	next, _ := original.take(to)
	original.put("clerk", 300)
	last := must(backup.Take(ctx, original.Backups(), to, true, &backup.Progress{}))
	startWith(t, 3, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 8
		if err := errors.Join(byHand.Prepare(ctx, o, &backup.Progress{}), next.Prepare(ctx, o, &backup.Progress{})); err != nil {
			return nil, "", err
		}
		return last.Restore(ctx, o, &backup.Progress{})
	}).wantCopyOf(original, last)
}

func TestDamageToPreparedHistoryFailsTheLastStep(t *testing.T) {
	original, ctx, o := start(t, 1), t.Context(), unstarted(t.TempDir(), 1)
	original.putNoise(45)
	b, _ := original.take(folderShelf(t.TempDir()))
	if err := b.Prepare(ctx, o, &backup.Progress{}); err != nil {
		t.Fatal(err)
	}
	// The largest file is a sealed segment, which opening the store does not read.
	largest, size := "", int64(0)
	err := filepath.Walk(o.Dir, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Size() > size {
			largest, size = path, info.Size()
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	flipABit(t, largest)
	if _, _, err := b.Restore(ctx, o, &backup.Progress{}); err == nil || !strings.Contains(err.Error(), "start afresh") {
		t.Errorf("with a bad bit in %s: %v", largest, err)
	}
}

func TestARestoreThatStopsAmongItsRenamesGoesOn(t *testing.T) {
	original, ctx := start(t, 1), t.Context()
	original.put("loader", 100)
	to := &interposed{Shelf: folderShelf(t.TempDir())}
	b, _ := original.take(to)
	startWith(t, 3, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		obstacle := filepath.Join(o.Dir, "n2", "obstacle")
		to.beforeGet = func() { _ = os.MkdirAll(obstacle, 0o700) } // its absence fails the test
		_, _, err := b.Restore(ctx, o, &backup.Progress{})
		if _, first := os.Stat(filepath.Join(o.Dir, "n1")); err == nil || first != nil {
			t.Fatalf("the restore did not stop at its second node: %v", errors.Join(err, first))
		}
		if err := os.RemoveAll(filepath.Dir(obstacle)); err != nil {
			t.Fatal(err)
		}
		layout, token, err := b.Restore(ctx, o, &backup.Progress{})
		if saved, _ := os.ReadFile(filepath.Join(o.Dir, "admin.token")); string(saved) != token+"\n" {
			t.Errorf("admin.token holds %q", saved)
		}
		return layout, token, err
	}).wantCopyOf(original, b)
}

func TestARestoreKeepsFiveReplicas(t *testing.T) {
	original := startWith(t, 5, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Replicas, o.Groups = 5, 1
		return node.Init(fs, o)
	})
	b, _ := original.take(folderShelf(t.TempDir()))
	if layout, _, err := b.Restore(t.Context(), unstarted(t.TempDir(), 5), &backup.Progress{}); err != nil || layout.Replicas() != 5 {
		t.Errorf("on five nodes: %v, %v", layout, err)
	}
	fewer := unstarted(t.TempDir(), 3)
	if _, _, err := b.Restore(t.Context(), fewer, &backup.Progress{}); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("on three nodes: %v", err)
	}
	fewer.Replicas = 3
	if _, _, err := b.Restore(t.Context(), fewer, &backup.Progress{}); err != nil {
		t.Errorf("with three replicas asked for: %v", err)
	}
}

func TestARevocationInTheBackupDoesNotCoverTheNewToken(t *testing.T) {
	ahead := func(o *node.Options) { o.ClockOffset = 10 * time.Minute }
	original, ctx := startWith(t, 1, node.Init, ahead), t.Context()
	original.Token = must(original.Service().IssueToken(ctx, &recantpb.IssueTokenRequest{Subject: "olga", Roles: []string{"auditor", "operator"}})).Token
	olga := &site{t, original.Cluster, original.Dial()}
	must(olga.Service().Revoke(ctx, &recantpb.RevokeRequest{Subject: "admin"}))
	b, _ := olga.take(folderShelf(t.TempDir()))
	restored := startWith(t, 1, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		return b.Restore(ctx, o, &backup.Progress{})
	}, ahead)
	restored.put("staff", 1)
}
