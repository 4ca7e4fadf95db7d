package capped_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/internal/verify/capped"
	pb "github.com/harbor-mutual/recant/recantpb"
)

var (
	badChanges = flag.Int("changes", 20_000, "the size of the bad job; Harbor's is 3000000")
	editEvery  = flag.Int("edit-every", 20, "a clerk edits one customer in so many")
	killEvery  = flag.Duration("kill-every", 0, "how often a node is killed during the undo")
)

const (
	// The job changes each customer's policies in one transaction, and moves them out of the ranges that reports look up.
	policies, rise = 4, 100_000_000
	reports        = 1000
)

func policy(i int) string { return fmt.Sprintf("policy/%08d/%d", i/policies, i%policies) }

// badDay has the conflicts that the undo must list.
type badDay struct {
	*client.Client
	t    *testing.T
	want map[string]pb.ConflictKind
}

// inChunks calls do for some numbers below n at a time, with a few calls under way.
func inChunks(n, size int, do func(from, to int) error) {
	var calls errgroup.Group
	calls.SetLimit(6)
	for from := 0; from < n; from += size {
		calls.Go(func() error { return do(from, min(from+size, n)) })
	}
	check(calls.Wait())
}

func (d *badDay) write(n int, nth func(int) client.Write) []client.Version {
	versions := make([]client.Version, n)
	inChunks(n, 1000, func(from, to int) error {
		var writes []client.Write
		for i := from; i < to; i++ {
			writes = append(writes, nth(i))
		}
		for i, result := range d.Write(d.t.Context(), writes) {
			if versions[from+i] = result.Version; result.Err != nil {
				return result.Err
			}
		}
		return nil
	})
	return versions
}

func (d *badDay) doDamage() {
	must(d.CreateIndex(d.t.Context(), "premiums", "policy/", "premium"))
	versions := d.write(*badChanges, func(i int) client.Write {
		return client.Write{Op: client.OpPut, Key: policy(i), Value: fmt.Appendf(nil, `{"premium":%d,"phone":0,"terms":%q}`, i, strings.Repeat("as agreed ", 20)), Actor: "import"}
	})
	inChunks(*badChanges/policies, 250, func(from, to int) error {
		all := make([]client.Transaction, to-from)
		for i := from * policies; i < to*policies; i++ {
			t := &all[i/policies-from]
			t.Writes = append(t.Writes, client.Write{Op: client.OpPatch, Key: policy(i), Value: fmt.Appendf(nil, `{"premium":%d}`, i+rise), IfVersion: versions[i], Actor: "rate-fix-7", Run: "bad"})
		}
		for i, result := range d.CommitEach(d.t.Context(), all) {
			if copy(versions[(from+i)*policies:], result.Versions); result.Err != nil {
				return result.Err
			}
		}
		return nil
	})
	d.want = map[string]pb.ConflictKind{}
	var later []client.Write
	for i := 0; i < *badChanges; i += *editEvery * policies {
		for sibling := range policies {
			d.want[policy(i+sibling)] = pb.ConflictKind_CONFLICT_KIND_LINKED
		}
		d.want[policy(i)] = pb.ConflictKind_CONFLICT_KIND_EDITED
		later = append(later, client.Write{Op: client.OpPatch, Key: policy(i), Value: []byte(`{"phone":1}`), IfVersion: versions[i], Actor: "clerk"})
	}
	for i := range reports {
		key, from := fmt.Sprint("report/", i), i**badChanges/reports
		if i%2 == 0 {
			d.want[key] = pb.ConflictKind_CONFLICT_KIND_DERIVED
		} else {
			from += rise / 2 // no premium was ever there
		}
		lookup := client.ScanRange{Prefix: "policy/", Field: "premium", From: fmt.Sprint(from), To: fmt.Sprint(from + 10), AsOf: d.After()}
		later = append(later, client.Write{Op: client.OpPut, Key: key, Value: []byte("0"), Scans: []client.ScanRange{lookup}, Actor: "reporter"})
	}
	d.write(len(later), func(i int) client.Write { return later[i] })
}

// amidSaves does something while people save other records, each after a lookup. All their saves must succeed.
func (d *badDay) amidSaves(what string, do func()) {
	ctx, stop := context.WithCancel(d.t.Context())
	var people sync.WaitGroup
	var waits [8][]time.Duration
	for i := range waits {
		people.Go(func() {
			for ok := true; ok; ok = wait.Sleep(ctx, 20*time.Millisecond) {
				w := client.Write{Key: fmt.Sprint("note/", what, i, "/", len(waits[i])), Value: []byte("1"), Actor: "ann"}
				if i == 0 {
					w.Scans = []client.ScanRange{{Prefix: "policy/", Field: "premium", Equals: "-1", AsOf: d.After()}}
				}
				began := time.Now()
				if _, err := d.Put(d.t.Context(), w); err != nil {
					d.t.Errorf("during %s, a save got %v", what, err)
				}
				waits[i] = append(waits[i], time.Since(began))
			}
		})
	}
	defer func(began time.Time) {
		stop()
		people.Wait()
		all := slices.Sorted(slices.Values(slices.Concat(waits[:]...)))
		d.t.Logf("%s took %v; of %d saves, the p99 took %v and the slowest %v", what, time.Since(began), len(all), all[len(all)*99/100], all[len(all)-1])
	}(time.Now())
	do()
}

// killInTurn kills and restarts one node after another, if the flag asks for that.
func killInTurn(t *testing.T, cluster *local.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var killer sync.WaitGroup
	killer.Go(func() {
		for i := 0; *killEvery > 0 && wait.Sleep(ctx, *killEvery); i++ {
			name := cluster.Nodes[i%len(cluster.Nodes)].Name
			if !must(cluster.Running(name)) {
				t.Errorf("%s has died", name)
			}
			check(cluster.Kill(name))
			check(cluster.Start(t.Context(), name, 0))
		}
	})
	return func() { cancel(); killer.Wait() }
}

func TestABadDayWithTransactionsAndLookups(t *testing.T) {
	slow.Test(t)
	cluster := capped.Up(t, compile(t))
	d := &badDay{Client: dial(t, cluster), t: t}
	d.doDamage()

	var undo *pb.Rollback
	d.amidSaves("the undo", func() {
		defer killInTurn(t, cluster)()
		undo = must(d.CreateRollback(t.Context(), &pb.CreateRollbackRequest{Select: &pb.Selector{Run: "bad"}}))
		began, logged := time.Now(), time.Now()
		undo = must(d.WaitRollback(t.Context(), undo.Id, func(r *pb.Rollback) {
			if time.Since(logged) > 10*time.Second {
				logged = time.Now()
				t.Logf("after %.0f s: %v; %v; %v", time.Since(began).Seconds(), r.Units, r.Counts, r.Tracing)
			}
		}))
	})
	left := len(d.want) - reports/2
	if int(undo.Counts.Reverted) != *badChanges-left || int(undo.Counts.Open) != len(d.want) {
		t.Errorf("with %d conflicts, the counts are %v; %v", len(d.want), undo.Counts, undo.Warnings)
	}
	d.amidSaves("the list", func() {
		listed := map[string]pb.ConflictKind{}
		for c, err := range d.Conflicts(t.Context(), &pb.ListConflictsRequest{Id: undo.Id, Limit: 1000}) {
			listed[must(c, err).Key] = c.Kind
		}
		if !maps.Equal(listed, d.want) {
			t.Errorf("the %d listed conflicts are not the %d that were made", len(listed), len(d.want))
		}
	})
	d.amidSaves("the mergeable list", func() {
		mergeable := 0
		for _, err := range d.Conflicts(t.Context(), &pb.ListConflictsRequest{Id: undo.Id, Limit: 1000, Mergeable: new(true)}) {
			check(err)
			mergeable++
		}
		if mergeable != left {
			t.Errorf("%d of %d conflicts are mergeable", mergeable, left)
		}
	})
	d.amidSaves("a lookup", func() {
		stillBad := 0
		for _, err := range d.Query(t.Context(), client.Query{Index: "premiums", From: rise, Limit: 1000}) {
			check(err)
			stillBad++
		}
		if stillBad != left {
			t.Errorf("a lookup finds %d bad premiums, and %d were left", stillBad, left)
		}
	})
}
