package node_test

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// mostRunning makes a crowd of calls, and returns the most goroutines that it saw inside a function at once.
func mostRunning(t *testing.T, function string, call func() error) (most int) {
	t.Helper()
	var crowd errgroup.Group
	for range 24 {
		crowd.Go(call)
	}
	done := make(chan error)
	go func() { done <- crowd.Wait() }()
	for stacks := make([]byte, 32<<20); ; {
		most = max(most, bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(function+"(")))
		select {
		case err := <-done:
			if err != nil {
				t.Fatal(err)
			}
			return most
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestFewCopiesOfALargeFilterAreUnpackedAtOnce(t *testing.T) {
	slow.Test(t)
	// The largest pool has room for 26 requests of a megabyte.
	const nodes, keys, mostOnANode = 3, 100, 26
	ctx, c := t.Context(), nodetest.Start(t, nodes).Dial()
	writes, actors := make([]client.Write, keys), megabyteOfActors()
	for i := range writes {
		writes[i] = client.Write{Op: client.OpPut, Key: fmt.Sprint("k", i), Value: []byte("1"), Run: "bad"}
	}
	for _, result := range c.Write(ctx, writes) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	page, err := c.AuditPage(ctx, &recantpb.AuditRequest{Run: "bad"})
	if err != nil {
		t.Fatal(err)
	}
	actors[0] = page.Changes[0].Actor

	most := mostRunning(t, ".searchGroup", func() error {
		page, err := c.AuditPage(ctx, &recantpb.AuditRequest{Actors: actors, Limit: 2 * keys})
		if err == nil && len(page.Changes) != keys {
			err = fmt.Errorf("an audit has %d changes of %d", len(page.Changes), keys)
		}
		return err
	})
	if most == 0 || most > nodes*mostOnANode {
		t.Errorf("%d groups were searched at once", most)
	}

	plan, err := c.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: actors, Run: "bad"}, DryRun: true})
	if err == nil {
		_, err = c.WaitRollback(ctx, plan.Id, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	most = mostRunning(t, ".handleSample", func() error {
		_, err := c.Preview(ctx, plan.Id)
		return err
	})
	if most == 0 || most > nodes*mostOnANode {
		t.Errorf("%d groups were sampled at once", most)
	}
}

func liveHeapMiB() int {
	runtime.GC()
	runtime.GC() // the first only ages what pools hold
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

func TestANodeKeepsOneCopyOfAPlansSelector(t *testing.T) {
	const groups, plans = 48, 3
	ctx := t.Context()
	c := nodetest.StartWith(t, 2, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Replicas, o.Groups = 1, groups
		return node.Init(fs, o)
	}).Dial()
	plan := func(actors []string) {
		t.Helper()
		made, err := c.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: actors, Run: "bad"}, DryRun: true})
		if err == nil {
			_, err = c.WaitRollback(ctx, made.Id, nil)
		}
		succeed(t, err)
	}
	_, err := c.Put(ctx, client.Write{Key: "k", Value: []byte("1"), Run: "bad"})
	succeed(t, err)
	plan(nil)
	before := liveHeapMiB()
	for range plans {
		plan(megabyteOfActors())
	}
	// Half of the groups are on the node that does not drive the trace, and each gets its own copy.
	if grown := liveHeapMiB() - before; grown > plans*groups/4 {
		t.Errorf("%d plans with selectors of a megabyte hold %d MiB", plans, grown)
	}
}

func megabyteOfActors() []string {
	actors := make([]string, 3900)
	for i := range actors {
		actors[i] = fmt.Sprintf("%0250d", i)
	}
	return actors
}
