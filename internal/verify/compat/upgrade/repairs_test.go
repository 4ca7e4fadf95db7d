package upgrade_test

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestRepairsThatHidBadValuesComeToLight(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, thirdRelease), compile(t)
	s := up(t, last)
	c, ctx := s.dial(s.Token), t.Context()
	heads, id := map[string]client.Ref{}, ""
	write := func(txn client.Transaction, keys ...string) {
		for _, key := range keys {
			txn.Resolves, txn.Writes = id, append(txn.Writes, client.Write{Op: client.OpPut, Key: key, Value: []byte(`{"n":9}`), IfVersion: heads[key].Version})
		}
		for i, version := range must(c.Commit(ctx, txn)).Versions {
			heads[keys[i]] = client.Ref{Key: keys[i], Version: version}
		}
	}
	reading := func(key string) client.Transaction { return client.Transaction{Reads: []client.Ref{heads[key]}} }
	write(client.Transaction{Run: "bad"}, "rate")
	for _, key := range []string{"source", "read", "member", "scan/1", "scan/2", "lookup/1", "lookup/2", "sound/1", "sound/2"} {
		write(reading("rate"), key)
	}
	id = must(c.Service().CreateRollback(ctx, &pb.CreateRollbackRequest{Select: &pb.Selector{Run: "bad"}})).Id
	must(c.WaitRollback(ctx, id, nil))
	scanning := func(prefix, field, equals string) client.Transaction {
		return client.Transaction{Scans: []client.ScanRange{{Prefix: prefix, Field: field, Equals: equals, AsOf: heads["sound/2"].Version}}}
	}
	write(reading("source"), "read")
	write(reading("source"), "member", "invoice")
	write(reading("invoice"), "payment")
	write(reading("read"), "bill")
	write(reading("rate"), "bill")
	must(c.Resolve(ctx, &pb.ResolveRequest{Id: id, Key: "bill", Action: pb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: uint64(heads["bill"].Version)}))
	write(reading("read"), "copy")
	copied := heads["copy"]
	write(reading("rate"), "copy")
	write(client.Transaction{Reads: []client.Ref{copied, must(c.GetMany(ctx, []string{"rate"}))[0].Ref()}}, "copy")
	write(reading("read"), "draft")
	drafted := heads["draft"]
	write(reading("rate"), "draft")
	write(client.Transaction{Scans: []client.ScanRange{{Prefix: "draft", AsOf: drafted.Version}}}, "draft")
	write(reading("rate"), "pair/1") // which the scan meets first, and its repair puts right
	write(reading("read"), "pair/2")
	paired := heads["pair/2"]
	write(reading("rate"), "pair/2")
	write(client.Transaction{Scans: []client.ScanRange{{Prefix: "pair/", AsOf: paired.Version}}}, "pair/1", "pair/2")
	write(scanning("scan/", "", ""), "scan/1")
	write(scanning("lookup/", "n", "9"), "lookup/1")
	write(scanning("sound/", "n", "9"), "sound/1", "sound/2", "receipt")
	write(client.Transaction{}, "source", "scan/2", "lookup/2")

	open := &pb.ListConflictsRequest{Id: id, State: pb.ConflictState_CONFLICT_STATE_OPEN}
	reviewed := must(c.ConflictsPage(ctx, open))
	if len(reviewed.Conflicts) > 0 {
		t.Fatalf("the release lists %v", reviewed.Conflicts)
	}
	s.upgrade(next)
	s.run(next, "cluster", "finalize")

	hidden := []string{"bill", "copy", "draft", "invoice", "lookup/1", "member", "pair/1", "pair/2", "payment", "read", "scan/1"}
	want := func(keys []string) {
		s.eventually("the open conflicts are marked", func() bool {
			for key := range heads {
				if r := must(c.GetMany(ctx, []string{key}))[0]; slices.Contains(r.OpenConflicts, id) != slices.Contains(keys, key) {
					return false
				}
			}
			return true
		})
		if got := must(c.ConflictsPage(ctx, open)).Conflicts; !slices.EqualFunc(got, keys, func(c *pb.Conflict, key string) bool { return c.Key == key }) {
			t.Fatalf("the open conflicts are %v, and should be %q", got, keys)
		}
	}
	keepAll := func() {
		job := must(c.CreateResolution(ctx, &pb.CreateResolutionRequest{Id: id, Action: pb.ResolveAction_RESOLVE_ACTION_KEEP}))
		must(c.WaitResolution(ctx, id, job.Id, nil))
	}
	want(hidden)
	for _, action := range []pb.ResolveAction{pb.ResolveAction_RESOLVE_ACTION_RESTORE, keep} { // that review showed none of them
		if _, err := c.CreateResolution(ctx, &pb.CreateResolutionRequest{Id: id, Action: action, AsOf: reviewed.AsOf}); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("%v by the old review got %v", action, err)
		}
	}
	s.killAll()
	s.run(next, "local", "up")
	s.awaitWhole(c, newestFormat)
	want(hidden)
	keepAll()
	want(nil)
}
