package backup_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store/live"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnImagesObjectsStaySmallWhereLargeRecordsFollowSmallOnes(t *testing.T) {
	const recordBytes = 20 << 10
	s, place := startWith(t, 1, withGroups(1), smallSegments), t.TempDir()
	s.put("loader", 20)
	for i := range 40 {
		scan := make([]byte, recordBytes/2)
		must(rand.Read(scan))
		must(s.Put(t.Context(), client.Write{Key: fmt.Sprint("claim/", i), Value: fmt.Appendf(nil, `"%x"`, scan)}))
	}
	b := s.takeImages(folderShelf(place))
	decoder := must(zstd.NewReader(nil))
	defer decoder.Close()
	for _, p := range b.Groups[0].Image.Kits {
		stored := must(os.ReadFile(glob(place, "images/*", p.SHA256.String()+".zst")[0]))
		if size := len(must(decoder.DecodeAll(stored, nil))); size > 2*recordBytes {
			t.Errorf("an object has %d bytes", size)
		}
	}
	direct(t, b, place, 1).wantCopyOf(s, b)
}

func TestNoBackupListsAnImageWithALostBundle(t *testing.T) {
	s, ctx, place := startWith(t, 1, withGroups(1), smallSegments), t.Context(), t.TempDir()
	to := folderShelf(place)
	s.runJobs(0, 1)
	imaged := s.takeImages(to)
	must(0, os.Remove(glob(place, "bundles/*/*")[0]))
	nodes := []cluster.Node{{Name: "n1", HTTP: "127.0.0.1:1", GRPC: "127.0.0.1:2", Peer: "127.0.0.1:3"}}
	if _, _, err := imaged.RestoreDirect(ctx, node.InitOptions{Dir: t.TempDir(), Nodes: nodes}, place); !strings.Contains(fmt.Sprint(err), "without --direct") {
		t.Errorf("a direct restore gives %v", err)
	}
	final := must(backup.TakeFinal(ctx, s.Backups(), to, false, &backup.Progress{}))
	if err := final.Check(ctx, &backup.Progress{}); err != nil || len(final.ImageFolders()) == 0 {
		t.Errorf("the final backup has the images %q, and gives %v", final.ImageFolders(), err)
	}
	must(0, os.Remove(glob(place, "bundles/*/*")[0]))
	if plain, _ := s.take(to); plain.Check(ctx, &backup.Progress{}) != nil {
		t.Error("a backup with no new images does not pass its check")
	}
}

func TestANodeServesNothingThatItLoadedFromAnAlteredManifest(t *testing.T) {
	s, foreign, place := startWith(t, 1, withGroups(1)), startWith(t, 1, withGroups(1)), t.TempDir()
	s.put("clerk", 2)
	s.take(folderShelf(place))
	foreign.put("forger", 1)
	other, _ := foreign.take(folderShelf(place + "/other"))
	for _, path := range glob(place, "other/pieces/*") {
		must(0, os.Rename(path, strings.Replace(path, "/other/", "/", 1)))
	}
	s.put("clerk", 3)
	b, _ := s.take(folderShelf(place))
	f, forged := newFetcher(t, b, place, 1), must(backup.Open(t.Context(), folderShelf(place), b.Cut(), b.Key()))
	forged.Groups[0].History[0] = other.Groups[0].History[0]
	for _, manifest := range []*backup.Backup{forged, b} {
		manifest.Save(t)
		if _, err := f.fetch(0, allReads); !strings.Contains(fmt.Sprint(err), "has been altered") {
			t.Errorf("loading gives %v", err)
		}
	}
}

func TestImagesHaveTheBackupsKeyWhileNodesSignWithTwo(t *testing.T) {
	slow.Test(t)
	s, next := startWith(t, 3, withGroups(3)), must(cluster.NewAuthority("next"))
	s.put("loader", 20)
	s.takeStep((*cluster.Identity).Trust, next, 0, 1, 2)
	s.takeStep((*cluster.Identity).Use, next, 0)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+s.Token)
	via, to := recantpb.NewBackupsClient(s.Conn(t, 0)), folderShelf(t.TempDir())
	for range 2 { // the second goes on from the first
		b := must(backup.Take(ctx, via, to, false, &backup.Progress{}))
		if _, err := backup.TakeImages(ctx, via, b, true, &backup.Progress{}); err != nil {
			t.Fatal(err)
		}
	}
}

// Any replica may make the image, so each is forged, and no two alike.
func TestNoImageIsSignedOnOneReplicasWord(t *testing.T) {
	settle := 100 * time.Millisecond
	s := startWith(t, 3, withGroups(1), func(o *node.Options) { o.Store.SettleTime = settle })
	version := hlc.Timestamp(must(s.Put(t.Context(), client.Write{Key: policy(0), Value: []byte(`"premium-0"`)})))
	to := folderShelf(t.TempDir())
	s.wantCopyOf(s, s.takeImages(to)) // its verification makes the history durable, for which a sweep waits
	for i := range 3 {
		s.await("a kit", func() bool {
			files := must(live.Open(vfs.Default, evidencetest.HistoryDir(s.NodeDir(i), 0)))
			defer files.Close()
			return files.Covers(version)
		})
	}
	for i := range 3 {
		s.Stop(i)
		evidencetest.ForgeKits(t, s.NodeDir(i), 0, "premium-0", fmt.Sprint("premium-", i+1))
	}
	settle = -1 // so no sweep mends them
	for i := range 3 {
		s.Restart(i)
	}
	for i := range 3 {
		s.AwaitReady(i)
	}
	b, _ := s.take(to)
	if _, err := backup.TakeImages(t.Context(), s.Backups(), b, true, &backup.Progress{}); !strings.Contains(fmt.Sprint(err), "run recant verify") {
		t.Errorf("images give %v", err)
	}
}
