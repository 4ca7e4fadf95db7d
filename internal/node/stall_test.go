package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// stallingFS holds up every read of a file while its gate is locked.
type stallingFS struct {
	vfs.FS
	gate *sync.RWMutex
}

func (fs stallingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return stallingFile{file, fs.gate}, nil
}

type stallingFile struct {
	vfs.File
	gate *sync.RWMutex
}

func (f stallingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return f.File.ReadAt(data, offset)
}

func TestANodeWhoseDiskStallsLeavesItsWorkToOthers(t *testing.T) {
	gate := new(sync.RWMutex)
	c := nodetest.StartWith(t, 3, node.Init, func(o *node.Options) {
		if strings.HasSuffix(o.Dir, "n1") {
			o.FS = stallingFS{vfs.Default, gate}
		}
	})
	db := c.Dial()
	service := db.Service()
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
	leads := func(want bool) func() bool {
		return func() bool {
			status, err := service.Status(t.Context(), &recantpb.StatusRequest{})
			return err == nil && status.ShardsAvailable == status.Shards &&
				slices.ContainsFunc(status.Groups, func(g *recantpb.GroupStatus) bool { return g.Leader == "n1" }) == want
		}
	}
	eventually(t, "n1 to lead", leads(true))
	gate.Lock()
	defer gate.Unlock()
	eventually(t, "n1 to hand over", leads(false))

	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token), time.Minute)
	defer cancel()
	page, err := recantpb.NewRecantClient(c.Conn(t, 0)).Audit(ctx, &recantpb.AuditRequest{Prefix: "policy/", Limit: 10})
	if err != nil || len(page.Changes) != 10 {
		t.Errorf("an audit through n1 gave %v, %v", page, err)
	}
}
