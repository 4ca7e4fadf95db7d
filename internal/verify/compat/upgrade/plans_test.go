package upgrade_test

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// A repair for run b scans a value of run a back in. The release's trail makes no jump there, so its before is run b's bad value.
func TestAPlanOfTheThirdReleaseIsTracedAgain(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, thirdRelease), compile(t)
	s := up(t, last)
	c, ctx := s.dial(s.Token), t.Context()
	put := func(w client.Write, value string) client.Version {
		w.Key, w.Value, w.IfVersion = "k", []byte(value), must(c.GetMany(ctx, []string{"k"}))[0].Version
		return must(c.Put(ctx, w))
	}
	good := put(client.Write{}, `{"p":1,"q":1}`)
	bad := put(client.Write{Run: "a"}, `{"p":900,"q":1}`)
	s.undo(c, &pb.Selector{Run: "a"})
	put(client.Write{Run: "b"}, `{"p":1,"q":900}`)
	put(client.Write{}, `{"p":1,"q":900,"note":1}`)
	put(client.Write{Resolves: s.undo(c, &pb.Selector{Run: "b"}), Scans: []client.ScanRange{{Prefix: "k", AsOf: bad}}}, `{"p":900,"q":1}`)

	plan := func() string {
		return undo(t, c, &pb.CreateRollbackRequest{Select: &pb.Selector{Run: "a"}, DryRun: true}).Id
	}
	start := func(id string) string {
		must(c.ControlRollback(ctx, id, pb.RollbackAction_ROLLBACK_ACTION_START))
		return must(c.WaitRollback(ctx, id, nil)).Id
	}
	checkBefore := func(id string) error {
		if before := must(c.Service().GetConflict(ctx, &pb.GetConflictRequest{Id: id, Key: "k"})).Before; before.GetVersion() != uint64(good) {
			return fmt.Errorf("a restore would write %s", before.GetValue())
		}
		return nil
	}
	early, late := plan(), plan()
	s.upgrade(next)
	start(early)
	s.run(next, "cluster", "finalize")
	s.awaitWhole(c, newestFormat)

	if err := checkBefore(late); err != nil {
		t.Errorf("for an old plan, %v", err)
	}
	for name, id := range map[string]string{
		"an old plan, started before the finalize": early, "an old plan, started after it": start(late), "a new plan": plan(), "a new plan, started": start(plan()),
	} {
		if err := checkBefore(id); err != nil {
			t.Errorf("for %s, %v", name, err)
		}
	}
}
