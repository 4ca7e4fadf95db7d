package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// extremes makes transactions that are each at a few of the limits, over records that they share.
type extremes struct {
	*scenario
	rng *rand.Rand
	// Every key begins with prefix. The first so many fields of a value are indexed.
	prefix string
	fields int
	seed   *recantpb.Ref
}

// size is usually the least, and otherwise a part or all of a limit.
func (e *extremes) size(least, limit int) int {
	return pick(e.rng, least, least, least, max(limit/50, least), max(limit/8, least), limit)
}

func (e *extremes) transaction(run string) *recantpb.TransactRequest {
	t := &recantpb.TransactRequest{Run: run, Reason: strings.Repeat("r", e.size(0, recantpb.MaxReasonBytes))}
	writes := pick(e.rng, 2, 16, recantpb.MaxTransactionWrites)
	value := padded(e.fields, e.rng.IntN(1000), e.size(0, min(recantpb.MaxValueBytes, recantpb.MaxTransactionBytes/writes)-2000))
	for _, key := range shuffled(e.rng, keysUnder(e.prefix, 300))[:writes] {
		t.Writes = append(t.Writes, overwriting(key, value))
	}
	for _, key := range keysUnder(e.prefix+"c", e.size(0, recantpb.MaxTransactionChecks)) {
		t.Checks = append(t.Checks, &recantpb.Ref{Key: key})
	}
	kind := e.rng.IntN(3)
	for i, key := range keysUnder(e.prefix+"r", e.size(0, recantpb.MaxReads)) {
		switch kind {
		case 0:
			t.Reads = append(t.Reads, &recantpb.Ref{Key: key, Version: e.seed.Version})
		case 1:
			t.Scans = append(t.Scans, &recantpb.ScanRange{Prefix: key, AsOf: e.seed.Version})
		default:
			t.Scans = append(t.Scans, &recantpb.ScanRange{Prefix: "doc/", Field: "f0", Equals: fmt.Append(nil, i), AsOf: e.seed.Version})
		}
	}
	return t
}

// send tries some transactions at once, and returns the keys that they have written, each as often as it was.
func (e *extremes) send(run string, count int) (written []string) {
	batch := transactionsOf(count, func(int) *recantpb.TransactRequest { return e.transaction(run) })
	batch.Transactions = append(batch.Transactions, &recantpb.TransactRequest{Run: run, Writes: []*recantpb.Write{overwriting("doc/a", "1"), overwriting("doc/b", "1")}})
	for i, result := range answer(e.scenario, transactEach, batch).Results {
		if result.Error == nil {
			for _, w := range batch.Transactions[i].Writes {
				written = append(written, w.Key)
			}
		} else if result.Error.Code != recantpb.Code_CODE_TOO_LARGE {
			e.t.Errorf("a transaction got %v", result.Error)
		}
	}
	return written
}

// requireReadable returns how many changes there are, having read them in every way.
func (e *extremes) requireReadable() (changes int) {
	seen, fed := map[string]bool{}, 0
	e.pagesOf(&recantpb.AuditRequest{Prefix: "doc/", Before: true, Fields: true}, func(page *recantpb.AuditResponse) {
		if changes += len(page.Changes); page.Divided || seen[page.Changes[0].Txn] {
			e.t.Errorf("a page has divided a transaction, after %d changes", changes)
		}
		for _, c := range page.Changes {
			seen[c.Txn] = c.Txn != ""
		}
	})
	e.feedOf(&recantpb.AuditRequest{Prefix: "doc/", Limit: 1}, func(page *recantpb.AuditResponse) { fed += len(page.Changes) })
	if lines := e.exportedLines(&recantpb.ExportRequest{Prefix: "doc/", Before: true}); fed != changes || lines != changes {
		e.t.Errorf("an audit has %d changes, a feed %d and an export %d", changes, fed, lines)
	}
	return changes
}

// watchMemory fails the test if the nodes together come to hold so much more than they do now, beside their disks.
func (s *scenario) watchMemory(mostMiB int) (stop func()) {
	before, _ := memoryMiB()
	done := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ; {
			metrics.Read(sample)
			grown := int(sample[0].Value.Uint64()>>20) - before
			for i := 0; i < len(s.machines) && grown > mostMiB; i++ {
				grown -= int(s.machines[i].disk.HeapBytes() >> 20)
			}
			if grown > mostMiB {
				s.t.Errorf("the heap has grown by %d MiB", grown)
				return
			}
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	return sync.OnceFunc(func() { close(done); watcher.Wait() })
}

func TestLimitSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+14)/15; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runScenario(t, forLargeRecords(3, 3, 2), func(s *scenario) {
				stopWatching := s.watchMemory(1024)
				defer stopWatching()
				rng := rand.New(rand.NewPCG(seed, 46))
				e := &extremes{scenario: s, rng: rng, prefix: "doc/{1}/" + strings.Repeat("k", pick(rng, 0, 100, recantpb.MaxKeyBytes-13)), fields: pick(rng, 1, 8, 64)}
				if rng.IntN(2) == 0 {
					s.must(declare(s.machines[0], "doc/"))
				}
				s.indexFields("doc/", e.fields)
				s.write(s.machines[0], 1)
				e.seed = s.acked[0]
				good, bad := e.send("good", 6), e.send("bad", 12)
				changes := len(good) + len(bad)
				slices.Sort(bad)
				bad = slices.Compact(bad)
				answer(s, ofAnySize(api.Read), &recantpb.ReadRequest{Keys: bad, Fields: keysUnder(strings.Repeat("f.", e.size(0, 510)), e.size(1, recantpb.MaxFields))})

				req := undoOfRun("bad")
				req.Reason, req.SplitLargeUnits = strings.Repeat("r", e.size(0, recantpb.MaxReasonBytes)), true
				undo := s.carryOut(req)
				req.Select = &recantpb.Selector{Rollback: undo.Id}
				redo := s.carryOut(req)
				if changes += 2 * len(bad); int(undo.Counts.Reverted) != len(bad) || int(redo.Counts.Reverted) != len(bad) {
					t.Errorf("of %d keys, the undo has %v, and its own undo %v", len(bad), undo.Counts, redo.Counts)
				}

				changes += len(e.send("later", 3))
				req.Select, req.SplitLargeUnits = &recantpb.Selector{Rollback: redo.Id}, false
				last := s.carryOut(req)
				for _, alone := range []bool{false, true} {
					job := answer(s, api.CreateResolution, &recantpb.CreateResolutionRequest{Id: last.Id, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, Reason: req.Reason, Alone: alone})
					s.await(func() error {
						if job = answer(s, api.GetResolution, &recantpb.GetResolutionRequest{Id: last.Id, Job: job.Id}); job.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
							return fmt.Errorf("the resolution is %v", job)
						}
						return nil
					})
				}
				counts := s.atItsEnd(last.Id).Counts
				if changes += int(counts.Reverted + counts.Resolved); counts.Open > 0 || e.requireReadable() != changes {
					t.Errorf("history should have %d changes and no open conflict, after %v", changes, counts)
				}
				t.Logf("%d changes, to %d keys of %d bytes under %d indexes; %v", changes, len(bad), len(e.prefix), e.fields, undo.Units)

				taken := s.backUpVia(s.machines[0])
				stopWatching()
				s.restoreAll(taken, 0)
				if restored := e.requireReadable(); restored != changes {
					t.Errorf("a restore has %d of %d changes", restored, changes)
				}
			})
		})
	}
}
