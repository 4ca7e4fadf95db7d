package node_test

import (
	"fmt"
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
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// gate counts the reads that have come to it.
type gate struct {
	sync.RWMutex
	reads atomic.Int64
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
	f.gate.reads.Add(1)
	f.gate.RLock()
	defer f.gate.RUnlock()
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
	return c, gate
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

func TestANodeWhoseDiskStallsLeavesItsWorkToOthers(t *testing.T) {
	c, gate := startStalling(t, "")
	service := c.Dial().Service()
	leads := func(want bool) func() bool {
		return func() bool {
			got, err := service.Status(t.Context(), &recantpb.StatusRequest{})
			return err == nil && got.ShardsAvailable == got.Shards &&
				slices.ContainsFunc(got.Groups, func(g *recantpb.GroupStatus) bool { return g.Leader == "n1" }) == want
		}
	}
	eventually(t, "n1 to lead", leads(true))
	gate.Lock()
	defer gate.Unlock()
	eventually(t, "n1 to hand over", leads(false))

	page, err := audit(t, c, c.Conn(t, 0), time.Minute)
	if err != nil || len(page.Changes) != 10 {
		t.Errorf("an audit through n1 gave %v, %v", page, err)
	}
}
