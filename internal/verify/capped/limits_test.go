package capped_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/capped"
	pb "github.com/harbor-mutual/recant/recantpb"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 2, "how many seeds")
)

// extremes makes transactions that are each at a few of the limits, over records that they share.
type extremes struct {
	*client.Client
	t   *testing.T
	rng *rand.Rand
	// Every key begins with prefix. The first so many fields of a value are indexed.
	prefix string
	fields int
}

func (e *extremes) pick(from ...int) int { return from[e.rng.IntN(len(from))] }

// size is usually the least, and otherwise a part or all of a limit.
func (e *extremes) size(limit int) int { return e.pick(0, 0, 0, limit/50, limit/8, limit) }

func (e *extremes) key(kind string, i int) string { return fmt.Sprintf("%s%s%04d", e.prefix, kind, i) }

func (e *extremes) reason() string { return strings.Repeat("r", e.size(pb.MaxReasonBytes)) }

func (e *extremes) transaction(run string) client.Transaction {
	t, writes := client.Transaction{Run: run, Reason: e.reason()}, e.pick(2, 16, pb.MaxTransactionWrites)
	value := fmt.Appendf(nil, `{"text":%q`, strings.Repeat("x", e.size(min(pb.MaxValueBytes, pb.MaxTransactionBytes/writes)-2000)))
	for i := range e.fields {
		value = fmt.Appendf(value, `,"f%d":%d`, i, e.rng.IntN(1000))
	}
	value = append(value, '}')
	for _, i := range e.rng.Perm(300)[:writes] {
		t.Writes = append(t.Writes, client.Write{Op: client.OpPut, Key: e.key("w", i), Value: value, Overwrite: true})
	}
	for i := range e.size(pb.MaxTransactionChecks) {
		t.Checks = append(t.Checks, client.Ref{Key: e.key("c", i)})
	}
	kind := e.rng.IntN(3)
	for i := range e.size(pb.MaxReads) {
		switch kind {
		case 0:
			t.Reads = append(t.Reads, client.Ref{Key: e.key("r", i), Version: e.After()})
		case 1:
			t.Scans = append(t.Scans, client.ScanRange{Prefix: e.key("r", i), AsOf: e.After()})
		default:
			t.Scans = append(t.Scans, client.ScanRange{Prefix: "doc/", Field: fmt.Sprint("f", i), Equals: "0", AsOf: e.After()})
		}
	}
	return t
}

// send has some callers each try a transaction at once, and returns the keys that they have written, each as often as it was.
func (e *extremes) send(run string, count int) (written []string) {
	all, errs := make([]client.Transaction, count), make([]error, count)
	for i := range all {
		all[i] = e.transaction(run)
	}
	var callers sync.WaitGroup
	for i, t := range all {
		callers.Go(func() { _, errs[i] = e.Commit(e.t.Context(), t) })
	}
	callers.Wait()
	for i, t := range all {
		if client.CodeOf(errs[i]) == client.CodeTooLarge {
			continue
		}
		for _, w := range must(t, errs[i]).Writes {
			written = append(written, w.Key)
		}
	}
	return written
}

func (e *extremes) undo(sel *pb.Selector, split bool) *pb.Rollback {
	id := must(e.CreateRollback(e.t.Context(), &pb.CreateRollbackRequest{Select: sel, Reason: e.reason(), SplitLargeUnits: split})).Id
	return must(e.WaitRollback(e.t.Context(), id, nil))
}

// This is the simulation's test of that name, with more callers at once, and nodes that really run out of memory.
func TestLimitSeeds(t *testing.T) {
	slow.Test(t)
	build := compile(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cluster, ctx := capped.Up(t, build), t.Context()
			e := &extremes{Client: dial(t, cluster), t: t, rng: rand.New(rand.NewPCG(seed, 0))}
			e.prefix, e.fields = "doc/{1}/"+strings.Repeat("k", e.pick(0, 100, pb.MaxKeyBytes-13)), e.pick(1, 8, 64)
			if e.rng.IntN(2) == 0 {
				check(e.Partition(ctx, "doc/"))
			}
			inChunks(e.fields, 1, func(i, _ int) error {
				_, err := e.CreateIndex(ctx, fmt.Sprint("f", i), "doc/", fmt.Sprint("f", i))
				return err
			})
			must(e.Put(ctx, client.Write{Key: "first", Value: []byte("1")}))
			good, bad := e.send("good", 20), e.send("bad", 40)
			changes := len(good) + len(bad)
			slices.Sort(bad)
			bad = slices.Compact(bad)
			fields, path := make([]string, e.size(pb.MaxFields-1)), strings.Repeat("f.", e.size(510))
			for i := range fields {
				fields[i] = fmt.Sprint(path, i)
			}
			must(e.Fields("f0", fields...).Read(ctx, bad, 0))

			undo := e.undo(&pb.Selector{Run: "bad"}, true)
			redo := e.undo(&pb.Selector{Rollback: undo.Id}, true)
			if changes += 2 * len(bad); int(undo.Counts.Reverted) != len(bad) || int(redo.Counts.Reverted) != len(bad) {
				t.Errorf("of %d keys, the undo has %v, and its own undo %v", len(bad), undo.Counts, redo.Counts)
			}
			changes += len(e.send("later", 6))
			last := e.undo(&pb.Selector{Rollback: redo.Id}, false).Id
			for _, alone := range []bool{false, true} {
				job := must(e.CreateResolution(ctx, &pb.CreateResolutionRequest{Id: last, Action: client.Restore, Reason: e.reason(), Alone: alone}))
				must(e.WaitResolution(ctx, last, job.Id, nil))
			}
			open := must(e.ConflictsPage(ctx, &pb.ListConflictsRequest{Id: last, State: pb.ConflictState_CONFLICT_STATE_OPEN})).Conflicts
			counts := must(e.Rollback(ctx, last)).Counts
			changes += int(counts.Reverted + counts.Resolved)
			if read, divided := capped.ReadEveryWay(t, e.Client, "doc/"); read != changes || divided > 0 || len(open) > 0 {
				t.Errorf("history has %d of %d changes, with %d divided pages, after %v", read, changes, divided, counts)
			}
			t.Logf("%d changes, to %d keys of %d bytes under %d indexes; %v", changes, len(bad), len(e.prefix), e.fields, undo.Units.GetLargeKeys())

			place := t.TempDir()
			for _, args := range [][]string{{"backup", "create", place, "--dir", cluster.Dir}, {"backup", "check", place, "--any-signer"}} {
				if out, err := exec.Command(capped.Program(t, build), args...).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
			}
		})
	}
}
