package sim

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// The driver's node gets stuck in the middle of a long search, and cannot learn that another has taken over.
func TestAStuckFormerLeaderDoesNotHoldUpATrace(t *testing.T) {
	slow.Test(t)
	const hops = 700
	sh := oneGroup(3)
	sh.seed, sh.groups, sh.latency = 1, 3, 10*time.Millisecond // a seed that always searches
	sh.segmentBytes, sh.logFileBytes, sh.keptLogBytes = 8<<20, 8<<20, 0
	sh.settleTime = -1 // the live state would wait for the hung write, on a mutex, which stops the simulated time
	simulate(t, sh, func(w *world) {
		via := w.machines[0]
		time.Sleep(3 * time.Second) // each preferred leader takes its group
		for hop, read := 0, via.overwrite("job", "bad"); hop < hops; hop++ {
			read = via.overwrite("clerk", fmt.Sprint("hop/", hop), read)
		}
		id := via.startUndo()
		groups := mustCall(via, recantpb.RecantClient.Status, &recantpb.StatusRequest{}).Groups
		shard := recantpb.ShardOf("_rollback/"+id, w.layout.Shards)
		driving := groups[slices.IndexFunc(groups, func(g *recantpb.GroupStatus) bool { return g.LastShard >= shard })]
		i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.name == driving.Leader })
		via = w.machines[(i+1)%len(w.machines)]

		thawed := make(chan struct{})
		defer close(thawed)
		w.machines[i].disk.Trap(func(op simdisk.Op) error {
			if strings.Contains(op.Path, historyDir) {
				<-thawed
			}
			return nil
		})
		noise := make([]byte, 512<<10) // which does not compress
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		value := fmt.Appendf(nil, `%q`, base64.StdEncoding.EncodeToString(noise))
		for n := range 80 { // one group's buffers hold 32 MiB
			write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "large", Value: value, Overwrite: true, IdempotencyKey: fmt.Append(nil, n)}
			mustCall(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}})
		}
		for began := time.Now(); ; time.Sleep(time.Second) {
			status, err := call(via, recantpb.RecantClient.GetRollback, &recantpb.GetRollbackRequest{Id: id})
			if status.GetCounts().GetDerived() == hops {
				return
			}
			if time.Since(began) > 3*time.Minute {
				t.Fatalf("the trace has not ended: %v, %v", status, err)
			}
		}
	})
}
