package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each edit rests on its record's first value. Those lie in another order, over about twice what the node's cache of the archive holds.
func TestExportsOfArchivedEditsReadAFewTimesTheirSize(t *testing.T) {
	slow.Test(t)
	const exports, rows, size = 64, 500, 2000
	const pageRows = 50 // as one group of many gives to a full page
	sh := oneGroup(1)
	sh.blockBytes, sh.segmentBytes, sh.openSegments, sh.logFileBytes, sh.settleTime = 4<<10, 1<<20, 256, 0, time.Hour
	runScenario(t, sh, func(s *scenario) {
		m := s.machines[0]
		value := func(record, round int) []byte {
			return fmt.Appendf(nil, `{"round":%d,"scan":%s}`, round, scanValue(record, 0, size))
		}
		save := func(actor string, round int, records []int) {
			req := &recantpb.WriteRequest{}
			for _, i := range records {
				req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("scan/", i), Value: value(i, round), Actor: actor, Overwrite: true})
			}
			mustCall(m, recantpb.RecantClient.Write, req)
		}
		order := rand.New(rand.NewPCG(1, 1)).Perm(exports * rows)
		for records := range slices.Chunk(slices.Sorted(slices.Values(order)), rows) {
			save("load", 0, records)
		}
		for job := range exports {
			save(fmt.Sprint("job-", job), 1, order[job*rows:][:rows])
			save("clerk", 2, order[job*rows:][:rows]) // or the live state would have the job's values
		}
		vault := s.useArchive(time.Second)
		time.Sleep(2 * time.Second)
		s.awaitEviction(4, m)
		mustCall(m, recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{KeepLocalS: 3600}) // so that no scrub reads
		time.Sleep(time.Second)
		m.stop()
		m.start()
		s.awaitHealth()
		sent := int64(-1)
		for ; sent != vault.Sent(); time.Sleep(5 * time.Second) { // a scrub's pass may have been under way
			sent = vault.Sent()
		}
		patiently := func(c recantpb.RecantClient, ctx context.Context, req *recantpb.AuditRequest, _ ...grpc.CallOption) (*recantpb.AuditResponse, error) {
			return c.Audit(context.WithoutCancel(ctx), req)
		}
		var all sync.WaitGroup
		for job := range exports {
			all.Go(func() {
				req := &recantpb.AuditRequest{Actors: []string{fmt.Sprint("job-", job)}, Limit: pageRows}
				for records := range slices.Chunk(order[job*rows:][:rows], pageRows) {
					page, err := call(m, patiently, req)
					if !slices.EqualFunc(page.GetChanges(), records, func(c *recantpb.Change, i int) bool { return bytes.Equal(c.Value, value(i, 1)) }) {
						t.Errorf("job %d's %d rows are not its edits: %v", job, len(page.GetChanges()), err)
						return
					}
					req.Cursor = page.Cursor
				}
			})
		}
		all.Wait()
		times := float64(vault.Sent()-sent) / (exports * rows * size)
		if t.Logf("the exports read %.1f times their size", times); times < 0.5 || times > 5 {
			t.Fail()
		}
	})
}
