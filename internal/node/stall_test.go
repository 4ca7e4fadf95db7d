package node_test

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// gate counts the reads that have come to it.
type gate struct {
	sync.RWMutex
	reads atomic.Int64
	// within, if set, is a function's name. Only its reads come to the gate.
	within string
}

// stallingFS holds up every read of the files with a suffix, while its gate is locked.
type stallingFS struct {
	vfs.FS
	suffix string
	gate   *gate
}

func (fs stallingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, fs.suffix) {
		return file, err
	}
	return stallingFile{file, fs.gate}, nil
}

type stallingFile struct {
	vfs.File
	gate *gate
}

func (f stallingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.gate.within == "" || strings.Contains(string(debug.Stack()), f.gate.within) {
		f.gate.reads.Add(1)
		f.gate.RLock()
		defer f.gate.RUnlock()
	}
	return f.File.ReadAt(data, offset)
}

// startStalling returns a cluster with history on its disks, and the gate of n1's files with a suffix.
func startStalling(t *testing.T, suffix string) (*nodetest.Cluster, *gate) {
	gate := new(gate)
	c := nodetest.StartWith(t, 3, node.Init, func(o *node.Options) {
		if strings.HasSuffix(o.Dir, "n1") {
			o.FS = stallingFS{vfs.Default, suffix, gate}
		}
	})
	putHistoryOnDisks(t, c)
	return c, gate
}

func putHistoryOnDisks(t *testing.T, c *nodetest.Cluster) {
	db := c.Dial()
	var writes []client.Write
	for i := range 5000 {
		writes = append(writes, client.Write{Op: client.OpPut, Key: fmt.Sprint("policy/", i), Value: []byte("1")})
	}
	for _, result := range db.Write(t.Context(), writes) {
		succeed(t, result.Err)
	}
	checkpoint, err := db.Evidence().CreateCheckpoint(t.Context(), &recantpb.CreateCheckpointRequest{})
	succeed(t, err)
	_, err = db.Evidence().Verify(t.Context(), &recantpb.VerifyRequest{Checkpoint: checkpoint.Document}) // which puts history on the disks
	succeed(t, err)
}

func audit(t *testing.T, c *nodetest.Cluster, conn *grpc.ClientConn, patience time.Duration) (*recantpb.AuditResponse, error) {
	ctx, cancel := wait.WithPatience(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token), patience)
	defer cancel()
	return recantpb.NewRecantClient(conn).Audit(ctx, &recantpb.AuditRequest{Prefix: "policy/", Limit: 10})
}

// Only segments stall here, so every read begins before the node knows of a stall.
func TestAnAuditLeavesAReadThatHangs(t *testing.T) {
	c, gate := startStalling(t, ".seg")
	gate.Lock()
	defer gate.Unlock()
	conn, before := c.Conn(t, 0), gate.reads.Load()
	eventually(t, "an audit to choose n1's own replicas", func() bool {
		if page, err := audit(t, c, conn, 2*time.Second); err != nil || len(page.Changes) != 10 {
			t.Fatalf("two sound replicas could answer, and the audit gave %v, %v", page, err)
		}
		return gate.reads.Load() > before
	})
}

// leads returns a test that all shards serve, and that n1 leads some or none.
func leads(t *testing.T, c *nodetest.Cluster, want bool) func() bool {
	service := c.Dial().Service()
	return func() bool {
		got, err := service.Status(t.Context(), &recantpb.StatusRequest{})
		return err == nil && got.ShardsAvailable == got.Shards &&
			slices.ContainsFunc(got.Groups, func(g *recantpb.GroupStatus) bool { return g.Leader == "n1" }) == want
	}
}

func TestANodeWhoseDiskStallsLeavesItsWorkToOthers(t *testing.T) {
	c, gate := startStalling(t, "")
	eventually(t, "n1 to lead", leads(t, c, true))
	gate.Lock()
	defer gate.Unlock()
	eventually(t, "n1 to hand over", leads(t, c, false))

	page, err := audit(t, c, c.Conn(t, 0), time.Minute)
	if err != nil || len(page.Changes) != 10 {
		t.Errorf("an audit through n1 gave %v, %v", page, err)
	}
}

// plainFS hides its segments' descriptors, so that every read of them goes through ReadAt.
type plainFS struct{ vfs.FS }

func (fs plainFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".seg") {
		return file, err
	}
	return plainFile{file}, nil
}

type plainFile struct{ vfs.File }

func (plainFile) Fd() uintptr { return vfs.InvalidFd }

func TestAGetLeavesAReadThatHangs(t *testing.T) {
	slow.Test(t)
	segments, label := new(gate), new(gate)
	c := nodetest.StartWith(t, 3, node.Init, func(o *node.Options) {
		if strings.HasSuffix(o.Dir, "n1") {
			o.FS = stallingFS{stallingFS{plainFS{vfs.Default}, ".seg", segments}, store.LabelFile, label}
		}
	})
	get := &recantpb.GetRequest{}
	for i := range 200 {
		get.Keys = append(get.Keys, fmt.Sprint("policy/", i))
	}
	putHistoryOnDisks(t, c)
	hangGet(t, c, get, segments, label)
}

func TestAGetLeavesALookUpOfMarksThatHangs(t *testing.T) {
	slow.Test(t)
	tables, label := &gate{within: "index.lookUpMarks"}, new(gate)
	c := nodetest.StartWith(t, 3, node.Init, func(o *node.Options) {
		if strings.HasSuffix(o.Dir, "n1") {
			o.FS = stallingFS{stallingFS{vfs.Default, ".sst", tables}, store.LabelFile, label}
			o.ConflictMarkBytes, o.Store.CacheBytes = 1, 16<<10
		}
	})
	db, get := c.Dial(), &recantpb.GetRequest{}
	var bad, edits []client.Write
	for i := range 200 {
		key := fmt.Sprint("policy/", i)
		get.Keys = append(get.Keys, key)
		bad = append(bad, client.Write{Op: client.OpPut, Key: key, Value: []byte(`{"rate":0}`), Run: "bad"})
		edits = append(edits, client.Write{Op: client.OpPatch, Key: key, Value: []byte(`{"tax":1}`), Unconditional: true})
	}
	for _, result := range slices.Concat(db.Write(t.Context(), bad), db.Write(t.Context(), edits)) {
		succeed(t, result.Err)
	}
	undo, err := db.CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}})
	succeed(t, err)
	_, err = db.WaitRollback(t.Context(), undo.Id, nil)
	succeed(t, err)
	for _, record := range hangGet(t, c, get, tables, label) {
		if !slices.Equal(record.OpenConflicts, []string{undo.Id}) {
			t.Fatalf("a conflict was read as %v", record)
		}
	}
}

// hangGet has n1's disk hang at a get's read through a gate, and returns what that get is answered.
func hangGet(t *testing.T, c *nodetest.Cluster, get *recantpb.GetRequest, files, label *gate) (records []*recantpb.Record) {
	c.Restart(0) // which empties its caches
	c.AwaitReady(0)
	eventually(t, "n1 to lead", leads(t, c, true))

	files.Lock()
	defer files.Unlock()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token)
	first, before, stalled := make(chan error, 1), files.reads.Load(), recantpb.NewRecantClient(c.Conn(t, 0))
	go func() {
		reply, err := stalled.Get(ctx, get)
		records = reply.GetRecords()
		for _, record := range records {
			if record.Error != nil {
				err = record.Error
			}
		}
		first <- err
	}()
	eventually(t, "the call to read the disk", func() bool { return files.reads.Load() > before })
	label.Lock()
	defer label.Unlock()
	eventually(t, "n1 to hand over", leads(t, c, false))
	_, err := recantpb.NewRecantClient(c.Conn(t, 1)).Get(ctx, get)
	succeed(t, err)
	select {
	case err := <-first:
		succeed(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("the new leaders answer, and the first call still waits")
	}
	return records
}
