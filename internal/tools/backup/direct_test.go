package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/shelf/shelftest"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

const imagedKeys = 600

func smallSegments(o *node.Options) {
	o.Store.BlockBytes, o.Store.SegmentBytes, o.Fetch = 1<<10, 16<<10, backup.Fetch
}

func withGroups(groups int) node.InitFunc {
	return func(disk vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = groups
		return node.Init(disk, o)
	}
}

// runJobs rewrites every policy in the name of each of some jobs. The values are large enough to be kept as copies and deltas.
func (s *site) runJobs(firstJob, jobs int) {
	for job := firstJob; job < firstJob+jobs; job++ {
		var writes []client.Write
		for i := range imagedKeys {
			value := fmt.Appendf(nil, `{"premium":%d,"terms":%q}`, job, strings.Repeat(fmt.Sprint("clause ", i), 70))
			writes = append(writes, client.Write{Op: client.OpPut, Key: policy(i), Value: value, Overwrite: true, Actor: fmt.Sprint("job-", job)})
		}
		for _, result := range s.Write(s.t.Context(), writes) {
			must(result.Version, result.Err)
		}
	}
}

func (s *site) takeImages(to shelf.Shelf) *backup.Backup {
	b, _ := s.take(to)
	return must(backup.TakeImages(s.t.Context(), s.Backups(), b, true, &backup.Progress{}))
}

func direct(t *testing.T, b *backup.Backup, place string, nodes int, tune ...func(*node.Options)) *site {
	return startWith(t, nodes, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 0
		return b.RestoreDirect(t.Context(), o, place)
	}, append(tune, smallSegments)...)
}

func (s *site) advice() string {
	return strings.Join(must(s.Service().Status(s.t.Context(), &recantpb.StatusRequest{})).Advice, "\n")
}

func (s *site) await(what string, done func() bool) {
	s.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			s.t.Fatalf("still waiting for %s: %s", what, s.advice())
		}
	}
}

// uncopied adds up the alert's metric.
func (s *site) uncopied() (total float64) {
	for _, n := range s.Layout.Nodes {
		reply, err := http.Get(n.URL() + "/metrics")
		must(0, err)
		_, rest, _ := strings.Cut(string(must(io.ReadAll(reply.Body))), "\nrecant_archive_uncopied_bytes ")
		var own float64
		must(fmt.Sscan(rest, &own))
		must(0, reply.Body.Close())
		total += own
	}
	return total
}

func (s *site) archiveTo(place string, keepLocalS uint64) {
	must(s.Service().Configure(s.t.Context(), &recantpb.ConfigureRequest{Archive: place, KeepLocalS: keepLocalS}))
}

func (s *site) restartAll() {
	for i := range s.Layout.Nodes {
		s.Restart(i)
		s.AwaitReady(i)
	}
}

func glob(parts ...string) []string { return must(filepath.Glob(filepath.Join(parts...))) }

func filesIn(dir string) (files []string) {
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, fmt.Sprint(path, must(entry.Info()).ModTime()))
		}
		return err
	}))
	return files
}

// The images come partly from the old archive, and are a parent's. The restored cluster has neither that archive nor, in the end, the backup.
func TestADirectRestoreServesFromThePlaceUntilItsArchiveHasAll(t *testing.T) {
	slow.Test(t)
	original, ctx, place, oldArchive := startWith(t, 3, withGroups(2), smallSegments), t.Context(), t.TempDir(), t.TempDir()
	to := folderShelf(place)
	original.runJobs(0, 4)
	original.archiveTo(oldArchive, 1)
	original.await("history to leave", func() bool {
		return len(glob(oldArchive, "bundles/*/*")) > 0 && len(glob(original.Dir, "*/data/store/history/*/meta-000000-*")) == 0
	})
	original.takeImages(to)
	first := filesIn(filepath.Join(place, "bundles"))
	original.runJobs(4, 2)
	original.splitInto(4)
	original.runJobs(6, 2)
	original.takeImages(to)
	if now := filesIn(filepath.Join(place, "bundles")); len(now) <= len(first) || slices.ContainsFunc(first, func(file string) bool { return !slices.Contains(now, file) }) {
		t.Errorf("the second images did not only add to the first's %d bundles: %d", len(first), len(now))
	}
	original.runJobs(8, 1)
	original.splitInto(8)
	original.runJobs(9, 1)
	b, _ := original.take(to)
	if same := must(backup.TakeImages(ctx, original.Backups(), b, false, &backup.Progress{})); same != b {
		t.Error("images were taken that were not due")
	}
	must(0, b.Check(ctx, &backup.Progress{}))
	for _, folder := range glob(place, "images/*") {
		if !slices.Contains(b.ImageFolders(), strings.TrimPrefix(folder, place+"/")) {
			must(0, os.RemoveAll(folder))
		}
	}

	stored := filesIn(place)
	restored := direct(t, b, place, 4)
	if local := glob(restored.Dir, "*/data/store/history/*/meta-000000-*"); len(local) > 0 {
		t.Errorf("old history is on the disks: %v", local)
	}
	restored.wantCopyOf(original, b)
	if advice := restored.advice(); restored.uncopied() == 0 || !strings.Contains(advice, "depends on the backup at "+place) || !strings.Contains(advice, "cluster set --archive") {
		t.Errorf("the status says %q", advice)
	}
	if page := must(restored.AuditPage(ctx, &recantpb.AuditRequest{Actors: []string{"job-0"}, Limit: 1000})); len(page.Changes) != imagedKeys || len(page.Gaps) != 1 {
		t.Errorf("the oldest job has %d changes, and the gaps %v", len(page.Changes), page.Gaps)
	}
	undo := must(restored.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: strings.Fields("job-1 job-2 job-3 job-4 job-5 job-6 job-7 job-8 job-9"), AllTime: true}}))
	wantFirstValues := func() bool {
		for i := range imagedKeys {
			if !strings.HasPrefix(string(must(restored.Get(ctx, policy(i))).Value), `{"premium":0,`) {
				return false
			}
		}
		return true
	}
	restored.await("the rollback "+undo.Id, wantFirstValues)
	if _, err := restored.Service().Configure(ctx, &recantpb.ConfigureRequest{Archive: place}); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("the backup's place as the archive: %v", err)
	}

	for i := 1; i < 4; i++ {
		restored.Kill(i)
	}
	restored.await("the shards to be down", func() bool {
		return must(restored.Service().Status(ctx, &recantpb.StatusRequest{})).ShardsAvailable == 0
	})
	if advice := restored.advice(); !strings.Contains(advice, "depends on the backup") {
		t.Errorf("with no leaders, the status says %q", advice)
	}
	for i := 1; i < 4; i++ {
		restored.Restart(i)
	}
	restored.AwaitReady(0)
	restored.archiveTo(t.TempDir(), 3600)
	restored.await("the copy", func() bool { return restored.uncopied() == 0 && restored.advice() == "" })
	if !slices.Equal(filesIn(place), stored) {
		t.Error("the restored cluster has written to the backup's place")
	}
	must(0, os.RemoveAll(place))
	restored.Stop(0)
	must(0, os.RemoveAll(filepath.Join(restored.NodeDir(0), "data")))
	restored.restartAll()
	restored.await("the emptied node", func() bool { return restored.advice() == "" })
	restored.wantCopyOf(original, b)
	if !wantFirstValues() {
		t.Error("the reverts are lost")
	}
	again := t.TempDir()
	second := restored.takeImages(folderShelf(again))
	direct(t, second, again, 1).wantCopyOf(restored, second)
}

// fetcher loads nodes of a direct restore without starting them.
type fetcher struct {
	t      *testing.T
	dir    string
	order  node.BackupOrder
	layout *cluster.Layout
}

func newFetcher(t *testing.T, b *backup.Backup, place string, nodes int) *fetcher {
	f := &fetcher{t: t, dir: t.TempDir(), order: node.BackupOrder{Place: place, Backup: b.Cut().String(), Key: b.Key()}}
	o := node.InitOptions{Dir: f.dir}
	for i := range nodes {
		host := fmt.Sprint("127.0.0.", i+1)
		o.Nodes = append(o.Nodes, cluster.Node{Name: fmt.Sprint("n", i+1), HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"})
	}
	var err error
	if f.layout, _, err = b.RestoreDirect(t.Context(), o, place); err != nil {
		t.Fatal(err)
	}
	return f
}

// metered fails each read after the first few, and notes the names and sizes of the others.
type metered struct {
	shelf.Shelf
	left  atomic.Int64
	sizes sync.Map
}

var errCutOff = errors.New("cut off")

func (s *metered) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	if s.left.Add(-1) < 0 {
		return nil, errCutOff
	}
	data, err := s.Shelf.Get(ctx, name, limit)
	s.sizes.Store(name, len(data))
	return data, err
}

func (s *metered) bytes(prefix string) (total int) {
	for name, size := range s.sizes.Range {
		if strings.HasPrefix(name.(string), prefix) {
			total += size.(int)
		}
	}
	return total
}

func (f *fetcher) fetch(i int, reads int64) (*metered, error) {
	from := &metered{Shelf: folderShelf(f.order.Place)}
	from.left.Store(reads)
	o := node.Options{FS: vfs.Default, Dir: filepath.Join(f.dir, f.layout.Nodes[i].Name), Log: slog.New(slog.DiscardHandler), OpenShelf: func(string) (shelf.Shelf, error) { return from, nil }}
	smallSegments(&o)
	return from, backup.Fetch(f.t.Context(), o, must(node.ReadIdentity(o.FS, o.Dir)), f.order)
}

// state describes a node's replicas, as far as they must be alike.
func (f *fetcher) state(i int) (text string) {
	s := must(store.Open(vfs.Default, node.StoreDir(filepath.Join(f.dir, f.layout.Nodes[i].Name)), nil, store.Options{CacheBytes: 1 << 20, BlockBytes: 1 << 10, Unpaced: true}))
	defer s.Close()
	for _, g := range s.Groups() {
		text += fmt.Sprintln(g.ID(), g.Applied(), must(g.Chain(g.Applied().Stamp)), g.Floor(), must(g.ArchiveMarks()), all(g.Keys("", "")))
	}
	return fmt.Sprint(text, s.LiveBytes())
}

const allReads = 1 << 40

func TestEachNodeLoadsOnlyItsOwnLiveDataAndGoesOnAfterABreak(t *testing.T) {
	original, place := startWith(t, 1, withGroups(2), smallSegments), t.TempDir()
	original.runJobs(0, 3)
	original.take(folderShelf(place))
	old := glob(place, "pieces/*")
	original.takeImages(folderShelf(place))
	original.splitInto(4)
	original.runJobs(3, 1)
	b, _ := original.take(folderShelf(place))

	t.Run("its share", func(t *testing.T) {
		images, _ := b.Imaged()
		read := must(newFetcher(t, b, place, 12).fetch(0, allReads))
		if got := int64(read.bytes("images/")); got == 0 || got > images*6/10 || read.bytes("bundles/") > 0 {
			t.Errorf("the node of one group read %d bytes of %d in images, and %d of bundles", got, images, read.bytes("bundles/"))
		}
		if len(old) == 0 || slices.ContainsFunc(old, func(path string) bool {
			return must(os.Stat(path)).Size() > 4<<10 && read.bytes(strings.TrimPrefix(path, place+"/")) > 0
		}) {
			t.Errorf("it read some of the history from before the images: %v", old)
		}
	})
	t.Run("breaks", func(t *testing.T) {
		f := newFetcher(t, b, place, 3)
		whole := allReads - must(f.fetch(0, allReads)).left.Load()
		var reads int64
		for err := errCutOff; err != nil; reads++ {
			if _, err = f.fetch(1, reads); err != nil && !strings.Contains(err.Error(), errCutOff.Error()) {
				t.Fatal(err)
			}
		}
		if reads >= whole {
			t.Errorf("the last run took %d reads, and one from the start %d", reads, whole)
		}
		must(f.fetch(1, allReads))
		if got, want := f.state(1), f.state(0); got != want {
			t.Errorf("a load that was broken off has\n%.2000s\nand a whole one\n%.2000s", got, want)
		}
	})
	t.Run("a build that cannot load", func(t *testing.T) {
		f := newFetcher(t, b, place, 1)
		if err := node.Run(t.Context(), node.Options{Dir: filepath.Join(f.dir, "n1"), MarkFS: vfs.NewMem(), MarkDir: "/"}); err == nil || !strings.Contains(err.Error(), "yet to load") {
			t.Error(err)
		}
	})
}

func flipByte(path string) (undo func()) {
	data := must(os.ReadFile(path))
	altered := slices.Clone(data)
	altered[len(altered)/3] ^= 1
	must(0, os.WriteFile(path, altered, 0o600))
	return func() { must(0, os.WriteFile(path, data, 0o600)) }
}

func TestNothingDamagedOrForgedIsLoaded(t *testing.T) {
	original, ctx, place := startWith(t, 1, withGroups(2), smallSegments), t.Context(), t.TempDir()
	to := folderShelf(place)
	original.runJobs(0, 2)
	older := original.takeImages(to)
	original.runJobs(2, 1)
	b := original.takeImages(to)
	original.runJobs(3, 1)
	later := original.takeImages(to)
	stranger := startWith(t, 1, withGroups(2), smallSegments)
	stranger.runJobs(0, 1)
	foreign := stranger.takeImages(folderShelf(t.TempDir()))

	wantRefused := func(t *testing.T, f *fetcher, want string) {
		_, err := f.fetch(0, allReads)
		checkErr := must(backup.Open(ctx, to, b.Cut(), b.Key())).Check(ctx, &backup.Progress{})
		if err == nil || checkErr == nil || !strings.Contains(err.Error(), want) || !strings.Contains(checkErr.Error(), want) {
			t.Errorf("loading: %v; checking: %v", err, checkErr)
		}
	}
	for name, forge := range map[string]func(b *backup.Backup){
		"another group's image":   func(b *backup.Backup) { b.Groups[0].Image = b.Groups[1].Image },
		"another cluster's":       func(b *backup.Backup) { b.Groups[0].Image = foreign.Groups[0].Image },
		"one from after the cut":  func(b *backup.Backup) { b.Groups[0].Image = later.Groups[0].Image },
		"older kits":              func(b *backup.Backup) { b.Groups[0].Image.Kits = older.Groups[0].Image.Kits },
		"fewer kits":              func(b *backup.Backup) { b.Groups[0].Image.Kits = b.Groups[0].Image.Kits[1:] },
		"an older copy":           func(b *backup.Backup) { b.Groups[0].Image.Copy = older.Groups[0].Image.Copy },
		"another group's bundles": func(b *backup.Backup) { b.Groups[0].Image.Bundles = b.Groups[1].Image.Bundles },
	} {
		t.Run(name, func(t *testing.T) {
			f, forged := newFetcher(t, b, place, 1), must(backup.Open(ctx, to, b.Cut(), b.Key()))
			forge(forged)
			forged.Save(t)
			defer b.Save(t)
			wantRefused(t, f, "has been altered")
		})
	}
	t.Run("a bad byte", func(t *testing.T) {
		f := newFetcher(t, b, place, 1)
		pieces := glob(place, b.ImageFolders()[0], "*")
		for _, path := range []string{pieces[0], pieces[len(pieces)/2], pieces[len(pieces)-1]} {
			undo := flipByte(path)
			wantRefused(t, newFetcher(t, b, place, 1), "is damaged")
			undo()
		}
		must(f.fetch(0, allReads))
	})
	t.Run("what the place has lost is sent again", func(t *testing.T) {
		for _, lost := range []string{"bundles/*/*", "images/*/*"} {
			newest, _ := original.take(to)
			paths := glob(place, lost)
			must(0, os.Remove(paths[len(paths)-1]))
			if mended := must(backup.TakeImages(ctx, original.Backups(), newest, false, &backup.Progress{})); mended == newest {
				t.Errorf("no images were due without one of %s", lost)
			} else if err := mended.Check(ctx, &backup.Progress{}); err != nil {
				t.Error(err)
			}
		}
	})
}

// Until one of them takes a write, two heirs have the same history, and other heads.
func TestASiblingsImageIsNotLoaded(t *testing.T) {
	original, place := startWith(t, 1, withGroups(2), smallSegments), t.TempDir()
	original.runJobs(0, 1)
	original.splitInto(4)
	b := original.takeImages(folderShelf(place))
	g := 0
	if b.Checkpoint.Groups[0].End() != b.Checkpoint.Groups[1].End() { // one has the record of the settings
		g = 2
	}
	f := newFetcher(t, b, place, 1)
	b.Groups[g].Image = b.Groups[g+1].Image
	b.Save(t)
	if _, err := f.fetch(0, allReads); err == nil || !strings.Contains(err.Error(), "not one that the cluster signed for it") {
		t.Error(err)
	}
}

func TestABadBundleIsNeverServedAndHoldsUpNoOther(t *testing.T) {
	slow.Test(t)
	original, ctx, place, archive := startWith(t, 1, withGroups(1), smallSegments), t.Context(), t.TempDir(), t.TempDir()
	original.runJobs(0, 4)
	b := original.takeImages(folderShelf(place))
	bundles := glob(place, "bundles/*/*")
	undo := flipByte(bundles[0])
	if err := b.Check(ctx, &backup.Progress{}); err == nil || !strings.Contains(err.Error(), filepath.Base(bundles[0])) {
		t.Errorf("checking: %v", err)
	}
	restored := direct(t, b, place, 1)
	if v, err := restored.Evidence().Verify(ctx, &recantpb.VerifyRequest{Checkpoint: b.Signed, Key: b.Key()}); v.GetIntact() || !strings.Contains(fmt.Sprint(v, err), "missing or altered") {
		t.Errorf("verifying: %v, %v", v, err)
	}
	restored.archiveTo(archive, 3)
	copied := func(path string) bool { return len(glob(archive, strings.TrimPrefix(path, place))) == 1 }
	restored.await("the other bundles", func() bool { return !slices.ContainsFunc(bundles[1:], func(path string) bool { return !copied(path) }) })
	if advice := restored.advice(); copied(bundles[0]) || !strings.Contains(advice, "depends on the backup") {
		t.Errorf("the bad bundle has been copied, or the status says %q", advice)
	}
	undo()
	restored.await("the copy", func() bool { return restored.advice() == "" })
	restored.wantCopyOf(original, b)

	must(0, os.Remove(filepath.Join(archive, strings.TrimPrefix(bundles[1], place))))
	restored.await("a lost bundle to be put back", func() bool { return copied(bundles[1]) })
}

// losing calls a function before some page of an image.
type losing struct {
	recantpb.BackupsClient
	pages  *atomic.Int64
	before func()
}

func (c losing) ReadBackupImage(ctx context.Context, req *recantpb.ReadBackupImageRequest, _ ...grpc.CallOption) (*recantpb.BackupImage, error) {
	if c.pages.Add(-1) == 0 {
		c.before()
	}
	if req.Cursor != "" { // the reply is lost
		_, _ = c.BackupsClient.ReadBackupImage(ctx, req)
	}
	return c.BackupsClient.ReadBackupImage(ctx, req)
}

// overtaking has the groups split just before the last one's image begins.
type overtaking struct {
	recantpb.BackupsClient
	images *atomic.Int64
	split  func()
}

func (c overtaking) ReadBackupImage(ctx context.Context, req *recantpb.ReadBackupImageRequest, _ ...grpc.CallOption) (*recantpb.BackupImage, error) {
	if req.Cursor == "" && c.images.Add(-1) == 0 {
		c.split()
	}
	return c.BackupsClient.ReadBackupImage(ctx, req)
}

func TestImagesOutlastASplit(t *testing.T) {
	slow.Test(t)
	const groups = 5 // more than are read at once, so one image is whole by then
	original, place := startWith(t, 1, withGroups(groups), smallSegments), t.TempDir()
	original.runJobs(0, 2)
	b, _ := original.take(folderShelf(place))
	split := overtaking{original.Backups(), new(atomic.Int64), func() { original.splitInto(2 * groups) }}
	split.images.Store(groups)
	b, err := backup.TakeImages(t.Context(), split, b, true, &backup.Progress{})
	if err != nil {
		t.Fatal(err)
	}
	if folders := b.ImageFolders(); len(folders) != 2 {
		t.Errorf("the images from before the split and after it are in %q", folders)
	}
	must(0, b.Check(t.Context(), &backup.Progress{}))
	direct(t, b, place, 1).wantCopyOf(original, b)
}

func TestImagesInS3OutlastLostRepliesAndNodes(t *testing.T) {
	slow.Test(t)
	config, ctx := shelftest.StartSeaweed(t, "backups"), t.Context()
	inS3 := func(o *node.Options) {
		o.OpenShelf = func(location string) (shelf.Shelf, error) { return shelf.Open(location, config) }
	}
	original, place := startWith(t, 3, withGroups(2), smallSegments), "s3://backups/harbor"
	original.runJobs(0, 3)
	b, _ := original.take(must(shelf.Open(place, config)))
	lose := losing{original.Backups(), new(atomic.Int64), original.restartAll}
	lose.pages.Store(20)
	b = must(backup.TakeImages(ctx, lose, b, true, &backup.Progress{}))
	must(0, b.Check(ctx, &backup.Progress{}))

	restored := direct(t, b, place, 3, inS3)
	restored.wantCopyOf(original, b)
	restored.archiveTo("s3://backups/archive", 3600)
	restored.await("the copy", func() bool { return restored.uncopied() == 0 && restored.advice() == "" })
}
