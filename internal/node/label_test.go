package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func initOptions(dir string, names ...string) node.InitOptions {
	o := node.InitOptions{Dir: dir, Shards: 4, Groups: 1, Replicas: 1}
	for i, name := range names {
		host := fmt.Sprint("127.0.0.", i+1)
		o.Nodes = append(o.Nodes, cluster.Node{Name: name, HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"})
	}
	return o
}

// usedFolders returns the folders of a new cluster's two nodes, each of which has been started once.
func usedFolders(t *testing.T) (n1, n2 string) {
	dir := t.TempDir()
	_, _, err := node.Init(vfs.Default, initOptions(dir, "n1", "n2"))
	n1, n2 = filepath.Join(dir, "n1"), filepath.Join(dir, "n2")
	succeed(t, err, startAndStop(n1), startAndStop(n2))
	return n1, n2
}

// startAndStop runs a node that reaches no peer, and that ends as soon as it has started.
func startAndStop(dir string) error { return startAndStopOn(vfs.Default, dir, io.Discard) }

func startAndStopOn(disk vfs.FS, dir string, log io.Writer) error {
	crash := make(chan struct{})
	close(crash)
	return node.Run(context.Background(), node.Options{
		FS: disk, Dir: dir, Crash: crash, CacheBytes: 8 << 20, MarkFS: vfs.NewMem(), MarkDir: "/", Log: slog.New(slog.NewTextHandler(log, nil)),
		Listen: func(string) (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") },
		Dial:   func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	succeed(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func swap(t *testing.T, a, b string) {
	succeed(t, os.Rename(a, a+".held"), os.Rename(b, a), os.Rename(a+".held", b))
}

func removeLabels(t *testing.T, dir string) {
	removeStamps(t, dir)
	for _, part := range []string{"data", "data/store", "data/log"} {
		succeed(t, os.RemoveAll(filepath.Join(dir, part, "owner")))
	}
}

func wantRefused(t *testing.T, dir, reason string) {
	t.Helper()
	before := filesIn(t, dir)
	if err := startAndStop(dir); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("the start gave %v, want %q", err, reason)
	}
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Error("the folder was changed")
	}
}

func TestANodeOpensOnlyItsOwnData(t *testing.T) {
	n1, n2 := usedFolders(t)
	foreign, _ := usedFolders(t)
	for _, part := range []string{"data", "data/store", "data/log"} {
		for other, owner := range map[string]string{n2: "n2", foreign: "n1"} {
			id, err := node.ReadIdentity(vfs.Default, other)
			succeed(t, err)
			swap(t, filepath.Join(n1, part), filepath.Join(other, part))
			wantRefused(t, n1, fmt.Sprintf("holds the data of node %s of cluster %s", owner, id.Layout.ID))
			swap(t, filepath.Join(n1, part), filepath.Join(other, part))
		}
	}

	label := filepath.Join(n1, "data", "store", "owner")
	sound := filesIn(t, n1)[label]
	succeed(t, os.WriteFile(label, []byte(strings.Replace(sound, "n1", "n3", 1)), 0o600), startAndStop(n1))
	if got := filesIn(t, n1)[label]; got != sound {
		t.Errorf("a damaged label became %q, want %q", got, sound)
	}

	succeed(t, os.Remove(label))
	wantRefused(t, n1, "no sound label")
	succeed(t, os.WriteFile(label, []byte(sound), 0o600), os.Remove(filepath.Join(n1, "data", "log", "owner")))
	format1 := filepath.Join(n1, "data", "log", "0000000000000000.log")
	succeed(t, os.WriteFile(format1, []byte("sum.size\x01"), 0o600))
	wantRefused(t, n1, "no sound label")
	succeed(t, os.Remove(format1), startAndStop(n1))

	removeLabels(t, n1)
	wantRefused(t, n1, "no sound label")
	succeed(t, os.RemoveAll(filepath.Join(n1, "data")), startAndStop(n1), startAndStop(n1))
}

func TestNoFlippedBitChangesAnIdentity(t *testing.T) {
	disk := vfs.NewMem()
	_, _, err := node.Init(disk, initOptions("/", "n1", "n2"))
	succeed(t, err)
	want, err := node.ReadIdentity(disk, "/n1")
	succeed(t, err)
	file, err := disk.OpenReadWrite("/n1/node.json", vfs.WriteCategoryUnspecified)
	succeed(t, err)
	defer file.Close()
	for at, b := int64(0), make([]byte, 1); ; at++ {
		if n, _ := file.ReadAt(b, at); n == 0 {
			return
		}
		_, err := file.WriteAt([]byte{b[0] ^ 1<<(at%3)}, at)
		succeed(t, err)
		if got, err := node.ReadIdentity(disk, "/n1"); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("a flipped bit in byte %d was believed", at)
		}
		_, err = file.WriteAt(b, at)
		succeed(t, err)
	}
}

func TestOnlyItsOwnerMayReadAnIdentity(t *testing.T) {
	dir, _ := usedFolders(t)
	path := filepath.Join(dir, "node.json")
	for name, step := range map[string]func() error{
		"an edit": func() error { return node.EditIdentity(vfs.Default, dir, func(*cluster.Identity) error { return nil }) },
		"a start": func() error { return startAndStop(dir) },
	} {
		succeed(t, os.Chmod(path, 0o644), step())
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
			t.Errorf("after %s: mode %v, %v", name, info.Mode(), err)
		}
	}
}

func TestInitKeepsAnotherClustersCredentials(t *testing.T) {
	for _, name := range []string{"ca.pem", "admin.token"} {
		dir := t.TempDir()
		succeed(t, os.WriteFile(filepath.Join(dir, name), []byte("in use"), 0o600))
		if _, _, err := node.Init(vfs.Default, initOptions(dir, "n4")); err == nil || !strings.Contains(err.Error(), name+" is in the way") {
			t.Errorf("beside %s, Init gave %v", name, err)
		}
		if files := filesIn(t, dir); len(files) != 1 || files[filepath.Join(dir, name)] != "in use" {
			t.Errorf("beside %s, Init left %d files", name, len(files))
		}
	}
}

// asFromFormat1 makes a folder look like one that has only just been upgraded.
func asFromFormat1(t *testing.T, dir string) {
	path := filepath.Join(dir, "node.json")
	var members map[string]json.RawMessage
	succeed(t, json.Unmarshal([]byte(filesIn(t, dir)[path]), &members))
	delete(members, "checksum")
	delete(members, "format")
	text, err := json.Marshal(members)
	succeed(t, err, os.WriteFile(path, text, 0o600), os.WriteFile(filepath.Join(dir, "data", "upgraded"), nil, 0o600))
	removeLabels(t, dir)
}

type sharedLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *sharedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *sharedLog) has(words string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(l.text.String(), words)
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("waited in vain for ", what)
		}
	}
}

func TestSwappedVolumesWithNoLabelsLoseNothing(t *testing.T) {
	slow.Test(t)
	log := new(sharedLog)
	c := nodetest.StartWith(t, 2, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Replicas, o.Groups = 1, 2
		return node.Init(fs, o)
	}, func(o *node.Options) { o.Log = slog.New(slog.NewTextHandler(log, nil)) })
	db := c.Dial()
	for i := range 20 {
		_, err := db.Put(t.Context(), client.Write{Key: fmt.Sprint("policy/", i), Value: []byte("1")})
		succeed(t, err)
	}
	swapVolumes := func(prepare func(dir string)) {
		for i := range 2 {
			c.Stop(i)
			prepare(c.NodeDir(i))
		}
		swap(t, filepath.Join(c.NodeDir(0), "data"), filepath.Join(c.NodeDir(1), "data"))
		c.Restart(0)
		c.Restart(1)
	}

	swapVolumes(func(dir string) {
		asFromFormat1(t, dir)
		acceptData(t, dir) // it is the cluster's, though not the node's
	})
	eventually(t, "the nodes to judge the replicas", func() bool { return log.has("keeps a replica") || log.has("dropping a replica") })
	if log.has("dropping a replica") {
		t.Fatal("a replica that no other node has was dropped")
	}

	swapVolumes(func(string) {})
	for i := range 20 {
		_, err := db.Get(t.Context(), fmt.Sprint("policy/", i))
		succeed(t, err)
	}
	for i := range 2 {
		eventually(t, "the folder to be claimed", func() bool {
			text, _ := os.ReadFile(filepath.Join(c.NodeDir(i), "node.json"))
			return strings.Contains(string(text), "checksum")
		})
	}
}
