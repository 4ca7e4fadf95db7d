package sim

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// forLargeRecords is a cluster whose files suit large records.
func forLargeRecords(replicas, nodes, groups int) shape {
	s := withGroups(oneGroup(replicas), nodes, groups)
	s.blockBytes, s.retainBytes, s.segmentBytes, s.logFileBytes, s.keptLogBytes = 0, 0, 0, 0, 0
	return s
}

func overwriting(key, value string) *recantpb.Write {
	return &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(value), Overwrite: true}
}

// tinyWrites returns a transaction with so many writes under a prefix, and so many scans of 3 KB.
func tinyWrites(prefix string, writes, scans int) *recantpb.TransactRequest {
	t := &recantpb.TransactRequest{}
	for i := range writes {
		t.Writes = append(t.Writes, overwriting(fmt.Sprint(prefix, i), "1"))
	}
	for i := range scans {
		long := fmt.Sprintf("%04d%s", i, strings.Repeat("x", 1000))
		t.Scans = append(t.Scans, &recantpb.ScanRange{Prefix: long, After: long + "a", Through: long + "z", AsOf: uint64(time.Now().Add(-time.Second).UnixNano())})
	}
	return t
}

func transactionsOf(count int, nth func(i int) *recantpb.TransactRequest) *recantpb.TransactBatch {
	batch := &recantpb.TransactBatch{}
	for i := range count {
		batch.Transactions = append(batch.Transactions, nth(i))
	}
	return batch
}

// transactEach is a method, by way of a stream.
var transactEach = func(c api, ctx context.Context, batch *recantpb.TransactBatch, _ ...grpc.CallOption) (*recantpb.WriteResponse, error) {
	stream, err := c.Stream(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(&recantpb.StreamRequest{Id: 1, Call: &recantpb.StreamRequest_Transact{Transact: batch}}) // Recv reports a failure
	resp, err := stream.Recv()
	if resp.GetError() != nil {
		return nil, resp.GetError()
	}
	return resp.GetWrite(), err
}

// memoryMiB returns what the process has in use, and what it has ever allocated.
func memoryMiB() (live, total int) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int((stats.HeapAlloc + stats.StackInuse) >> 20), int(stats.TotalAlloc >> 20)
}

func TestATransactionWithTooManyScansIsRefusedBeforeItIsBuilt(t *testing.T) {
	runScenario(t, forLargeRecords(1, 2, 2), func(s *scenario) {
		s.must(declare(s.machines[0], "near/"))
		for _, prefix := range []string{"near/{1}/", "far/"} {
			for _, via := range s.machines {
				_, before := memoryMiB()
				_, err := call(via, api.Transact, tinyWrites(prefix, recantpb.MaxTransactionWrites, 500))
				if _, after := memoryMiB(); recantpb.AsError(err, 0).GetCode() != recantpb.Code_CODE_TOO_LARGE || after-before > 100 {
					t.Errorf("under %s, %s took %d MiB to answer %v", prefix, via, after-before, err)
				}
			}
		}
	})
}

func TestWaitingTransactionsStayWithinTheirCallersShare(t *testing.T) {
	slow.Test(t)
	const batches, mostMiB = 8, 400
	for name, batchOf := range map[string]func(prefix string) *recantpb.TransactBatch{
		"tiny": func(prefix string) *recantpb.TransactBatch {
			return transactionsOf(5000, func(i int) *recantpb.TransactRequest { return tinyWrites(fmt.Sprint(prefix, i, "/"), 2, 0) })
		},
		"reasons": func(prefix string) *recantpb.TransactBatch {
			return transactionsOf(78, func(i int) *recantpb.TransactRequest {
				one := tinyWrites(fmt.Sprint(prefix, i, "/"), recantpb.MaxTransactionWrites, 0)
				one.Reason = strings.Repeat("r", recantpb.MaxReasonBytes)
				return one
			})
		},
		"scans": func(prefix string) *recantpb.TransactBatch {
			return transactionsOf(78, func(i int) *recantpb.TransactRequest {
				return tinyWrites(fmt.Sprint(prefix, i, "/"), recantpb.MaxTransactionWrites, 7)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, forLargeRecords(1, 2, 2), func(s *world) {
				before, _ := memoryMiB()
				s.isolate(s.machines[1])
				var calls sync.WaitGroup
				var refused atomic.Int32
				for b := range batches {
					calls.Go(func() {
						if _, err := call(s.machines[0], transactEach, batchOf(fmt.Sprint(b, "/"))); recantpb.CodeOf(err) == recantpb.Code_CODE_OVERLOADED {
							refused.Add(1)
						}
					})
					time.Sleep(50 * time.Millisecond)
				}
				if after, _ := memoryMiB(); after-before > mostMiB || refused.Load() == 0 || refused.Load() == batches {
					t.Errorf("%d of %d batches were refused, and the others hold %d MiB", refused.Load(), batches, after-before)
				}
				s.machines[0].kill()
				calls.Wait()
			})
		})
	}
}

func TestEachGroupsCopyOfAReadsFieldsCountsInTheShare(t *testing.T) {
	const reads = 12
	simulate(t, forLargeRecords(1, 2, 16), func(w *world) {
		req := &recantpb.ScanRequest{Prefix: "doc/", Fields: keysUnder(strings.Repeat("f", 1000), recantpb.MaxFields)}
		w.isolate(w.machines[1])
		var calls sync.WaitGroup
		var refused atomic.Int32
		for range reads {
			calls.Go(func() {
				if _, err := call(w.machines[0], api.Scan, req); recantpb.AsError(err, 0).GetCode() == recantpb.Code_CODE_OVERLOADED {
					refused.Add(1)
				}
			})
		}
		if calls.Wait(); refused.Load() == 0 || refused.Load() == reads {
			t.Errorf("%d of %d reads were refused", refused.Load(), reads)
		}
	})
}
