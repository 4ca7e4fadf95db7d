package rollback_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// BenchmarkUnits undoes a job's changes to four records of each customer, which it made singly or in transactions. A clerk
// has since made a skewed 3,000 edits. The ways take turns on one cluster, and the first has it before any transaction.
func BenchmarkUnits(b *testing.B) {
	const customers, records, edits = 75_000, 4, 3000
	h := newHarness(b)
	c, err := client.Dial(b.Context(), client.Config{Addrs: []string{h.Layout.Nodes[0].GRPC}, Token: h.Token})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	call(h, api.DeclarePartition, &recantpb.DeclarePartitionRequest{Prefix: "partition"})
	for turn, way := range slices.Repeat([]string{"single", "across", "partition"}, 3) {
		b.Run(way, func(b *testing.B) {
			job := fmt.Sprint(way, turn)
			key := func(i int) string { return fmt.Sprintf("%s/%d/{%07d}", job, i%records, i/records) }
			good := h.write(customers*records, func(i int) *recantpb.Write { return put("import", key(i), (&badDay{}).good(i)) })
			bad := func(i int) *recantpb.Write { return upon(good[i], patch(job, key(i))) }
			if way == "single" {
				h.write(len(good), bad)
			} else {
				h.transact(c, customers, records, bad)
			}
			busiest := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, customers-1)
			h.write(edits, func(int) *recantpb.Write { return patch("clerk", key(records*int(busiest.Uint64()))) })
			cpu, began, stop := cpuTime(b), time.Now(), h.timePeople(b)
			counts := h.await(h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: job}}), complete).GetCounts()
			b.ReportMetric(float64(time.Since(began)), "ns/op")
			b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(len(good)), "cpu-µs/target")
			stop()
			b.ReportMetric(100*float64(counts.GetReverted())/float64(len(good)), "%reverted")
			if edited := counts.GetConflict() - counts.GetLinked(); counts.GetReverted()+counts.GetConflict() != customers*records || way != "single" && counts.GetLinked() != edited*(records-1) {
				b.Fatalf("the counts are %v", counts)
			}
		})
	}
}

// timePeople has one person edit another record and one audit it, and reports their slowest calls once it is stopped.
func (h *harness) timePeople(b *testing.B) (stop func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var people sync.WaitGroup
	var slowest [2]time.Duration
	for i, call := range []func(){
		func() {
			_, _ = h.nodes[0].Write(ctx, &recantpb.WriteRequest{Writes: []*recantpb.Write{put("ann", fmt.Sprint("note/", rand.IntN(100)), "1")}})
		},
		func() { _, _ = h.nodes[1].Audit(ctx, &recantpb.AuditRequest{Actors: []string{"ann"}, Limit: 10}) },
	} {
		people.Go(func() {
			for wait.Sleep(ctx, 50*time.Millisecond) {
				began := time.Now()
				call()
				slowest[i] = max(slowest[i], time.Since(began))
			}
		})
	}
	return func() {
		cancel()
		people.Wait()
		b.ReportMetric(float64(slowest[0].Milliseconds()), "edit-ms")
		b.ReportMetric(float64(slowest[1].Milliseconds()), "audit-ms")
	}
}

// transact makes n transactions of so many writes each, all of which must commit.
func (h *harness) transact(c *client.Client, n, each int, nth func(i int) *recantpb.Write) {
	all := make([]client.Transaction, n)
	for i := range all {
		for j := range each {
			w := nth(i*each + j)
			all[i].Writes = append(all[i].Writes, client.Write{Op: w.Op, Key: w.Key, Value: w.Value, IfVersion: client.Version(w.IfVersion), Actor: w.Actor, Run: w.Run})
		}
	}
	for some := range slices.Chunk(all, 500) {
		for _, result := range c.CommitEach(h.t.Context(), some) {
			if result.Err != nil {
				h.t.Fatal(result.Err)
			}
		}
	}
}
