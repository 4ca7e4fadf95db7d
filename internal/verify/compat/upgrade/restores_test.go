package upgrade_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// Release 0.3.0 takes a repair of the factor that read the bad rate, so its restores bring back what was built on that.
func TestARestoreUnderWayAtTheUpgradeHidesNoBadValue(t *testing.T) {
	slow.Test(t)
	const reviewers, policies, good = 4, 600, `"good"`
	old, this := compileRelease(t, thirdRelease), compile(t)
	s := up(t, old)
	c, ctx := s.dial(s.Token), t.Context()
	put := func(w client.Write) client.Ref { return client.Ref{Key: w.Key, Version: must(c.Put(ctx, w))} }
	rate := put(client.Write{Key: "rate", Value: []byte("9"), Run: "bad"})
	factor := put(client.Write{Key: "factor", Value: []byte("9"), Reads: []client.Ref{rate}})
	id := s.undo(c, &pb.Selector{Run: "bad"})
	factor = put(client.Write{Key: "factor", Value: []byte("9"), IfVersion: factor.Version, Resolves: id, Reads: []client.Ref{rate}})

	// Every other policy is linked to an invoice.
	todo := make(chan client.Ref, policies)
	for i := range policies {
		keys, versions := []string{fmt.Sprint("policy/", i), fmt.Sprint("policy/", i, "/invoice")}[:1+i%2], make([]client.Version, 2)
		for _, step := range []struct {
			value string
			reads []client.Ref
		}{{good, nil}, {`"from the factor"`, []client.Ref{factor}}, {`"from the rate"`, []client.Ref{rate}}} {
			txn := client.Transaction{Reads: step.reads}
			for k, key := range keys {
				txn.Writes = append(txn.Writes, client.Write{Op: client.OpPut, Key: key, Value: []byte(step.value), IfVersion: versions[k]})
			}
			versions = must(c.Commit(ctx, txn)).Versions
		}
		todo <- client.Ref{Key: keys[0], Version: versions[0]}
	}
	close(todo)

	reviewing, stop := context.WithCancel(ctx)
	var restored atomic.Int32
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	for range reviewers {
		all.Go(func() {
			for head := range todo {
				if _, err := c.Resolve(reviewing, &pb.ResolveRequest{Id: id, Key: head.Key, IfVersion: uint64(head.Version), Action: pb.ResolveAction_RESOLVE_ACTION_RESTORE}); err == nil {
					restored.Add(1)
				}
			}
		})
	}
	s.eventually("some restores have ended", func() bool { return restored.Load() > 20 })
	s.upgrade(this)
	s.run(this, "cluster", "finalize")
	all.Wait()

	open, tainted := map[string]bool{}, 0
	for conflict, err := range c.Conflicts(ctx, &pb.ListConflictsRequest{Id: id, State: pb.ConflictState_CONFLICT_STATE_OPEN}) {
		open[must(conflict, err).Key] = true
	}
	for record, err := range c.Scan(ctx, client.ScanQuery{Prefix: "policy/"}) {
		if value := string(must(record, err).Value); value != good && !open[record.Key] {
			t.Errorf("%s is %s, and not open", record.Key, value)
		} else if value == `"from the factor"` {
			tainted++
		}
	}
	if tainted == 0 {
		t.Error("the earlier release brought back no bad value")
	}
}
