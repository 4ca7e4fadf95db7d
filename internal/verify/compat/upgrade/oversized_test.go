package upgrade_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/capped"
	pb "github.com/harbor-mutual/recant/recantpb"
)

var documents = flag.Int("documents", 72, "the megabytes of each oversized transaction, up to 999; no reply holds 68")

func undo(t *testing.T, c *client.Client, req *pb.CreateRollbackRequest) *pb.Rollback {
	return must(c.WaitRollback(t.Context(), must(c.CreateRollback(t.Context(), req)).Id, nil))
}

// Release 0.3.0 writes transactions that its own audits and traces never get past.
func TestOversizedHistoryIsReadTracedAndBackedUp(t *testing.T) {
	slow.Test(t)
	const invoices = 85
	last, next := compileRelease(t, thirdRelease), build(capped.Program(t, string(compile(t))))
	s := up(t, last, "--node-arg", capped.CacheFlag)
	c := s.dial(s.Token)
	claim := must(c.Put(t.Context(), client.Write{Key: "policy/1", Value: []byte(`{"number":999}`), Run: "claims"}))
	document := fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", 1_000_000))
	for i := range *documents {
		must(c.Commit(t.Context(), client.Transaction{Run: "filing", Writes: []client.Write{
			{Op: client.OpPut, Key: fmt.Sprint("doc/", i), Value: document}, {Op: client.OpPut, Key: "filed", Value: fmt.Append(nil, i), Overwrite: true},
		}}))
	}
	unfiled := undo(t, c, &pb.CreateRollbackRequest{Select: &pb.Selector{Run: "filing"}})
	refiled := undo(t, c, &pb.CreateRollbackRequest{Select: &pb.Selector{Rollback: unfiled.Id}})
	var billing client.Transaction
	for i := range invoices {
		billing.Writes = append(billing.Writes, client.Write{Op: client.OpPut, Key: fmt.Sprint("invoice/", i), Value: []byte("1")})
	}
	for i := range pb.MaxReads {
		billing.Scans = append(billing.Scans, client.ScanRange{Prefix: "policy/", Field: "number", Equals: fmt.Sprint(i), AsOf: claim})
	}
	must(c.Commit(t.Context(), billing))

	s.killAll()
	for _, n := range s.Nodes {
		check(s.upgrading().restart(n.Name, next))
	}
	for _, format := range []uint32{lastFormat, newestFormat} {
		if format == newestFormat {
			s.run(next, "cluster", "finalize")
		}
		s.awaitWhole(c, format)
		if changes, divided := capped.ReadEveryWay(t, c, "doc/"); changes != 3**documents || divided == 0 {
			t.Errorf("in format %d, history has %d changes, with %d divided pages", format, changes, divided)
		}
		if changes, _ := capped.ReadEveryWay(t, c, "invoice/"); changes != invoices {
			t.Errorf("in format %d, history has %d invoices", format, changes)
		}
		if plan := undo(t, c, &pb.CreateRollbackRequest{Select: &pb.Selector{Run: "claims"}, DryRun: true}); plan.Counts.Derived != invoices {
			t.Errorf("in format %d, a plan has %v", format, plan.Counts)
		}
		place := t.TempDir()
		s.run(next, "backup", "create", place)
		s.run(next, "backup", "check", place, "--any-signer")
	}
	if again := undo(t, c, &pb.CreateRollbackRequest{Select: &pb.Selector{Rollback: refiled.Id}, SplitLargeUnits: true}); int(again.Counts.Reverted) != *documents+1 {
		t.Errorf("undoing the oversized transaction gave %v", again.Counts)
	}
	s.awaitWhole(c, newestFormat)
}
