package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// lossAhead is a cluster whose first group is going to lose all that one of its members misses.
type lossAhead struct {
	*scenario
	left *machine
	lost []*machine
	// apart is a group that shares no node with the first.
	apart  int
	status *recantpb.StatusResponse
}

func runRevival(t *testing.T, test func(r *lossAhead)) {
	simulate(t, withGroups(oneGroup(3), 7, 7), func(w *world) {
		s := &scenario{world: w}
		status := s.awaitRest()
		groups := status.Groups
		first := holders(groups[0], s.machines)
		s.machines = slices.Concat(s.except(first...), first) // calls go to nodes that stay
		apart := slices.IndexFunc(groups, func(g *recantpb.GroupStatus) bool { return len(holders(g, first)) == 0 })
		test(&lossAhead{s, first[0], first[1:], apart, status})
	})
}

// nameIn returns a name that puts the key prefix+name into a group.
func (w *world) nameIn(group int, prefix string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("x", i); int(w.layout.GroupOf(prefix+name)) == group {
			return name
		}
	}
}

func (r *lossAhead) keyIn(group int, prefix string) string { return prefix + r.nameIn(group, prefix) }

func (r *lossAhead) overwrite(actor, key, value string, reads ...*recantpb.Ref) *recantpb.Ref {
	r.t.Helper()
	w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(value), Actor: actor, Overwrite: true, Reads: reads}
	result := answer(r.scenario, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}}).Results[0]
	if result.Error != nil {
		r.t.Fatal(result.Error)
	}
	return &recantpb.Ref{Key: key, Version: result.Version}
}

// recoverWithLoss is recover, after time in which every group that can do without finds a leader.
func (s *scenario) recoverWithLoss(via *machine) *recantpb.RecoveryPlan {
	s.t.Helper()
	time.Sleep(10 * time.Second)
	return s.recover(via)
}

// whileAway runs missed with the survivor down, loses the other two, and recovers their groups.
func (r *lossAhead) whileAway(missed func()) {
	r.loseWhat(missed)
	r.recoverWithLoss(r.left)
	r.awaitHealth()
}

func (r *lossAhead) loseWhat(missed func()) {
	r.awaitHealth()
	r.left.stop()
	time.Sleep(3 * time.Second)
	missed()
	r.destroy(r.lost...)
	r.left.start()
	r.standIn(r.left, r.lost...)
}

func TestARepeatedRollbackThatEndsAtTheFirstCutSparesTheMendedJob(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		keys := []string{r.keyIn(0, "policy/"), r.keyIn(r.apart, "policy/")}
		sel := &recantpb.Selector{Actors: []string{"job"}}
		for _, key := range keys {
			sel.From = r.overwrite("ann", key, `"old"`).Version
		}
		writeAll := func(value string) {
			for _, key := range keys {
				r.overwrite("job", key, value)
			}
		}
		wantValues := func(want ...string) {
			t.Helper()
			for i, record := range answer(r.scenario, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: keys}).Records {
				if string(record.Value) != want[i] {
					t.Errorf("%s is %s, and should be %s", keys[i], record.Value, want[i])
				}
			}
		}
		writeAll(`"bad"`)
		var first *recantpb.Rollback
		r.whileAway(func() {
			first = r.planAndUndo(sel)
			writeAll(`"mended"`)
		})
		wantValues(`"bad"`, `"mended"`)

		sel.To = first.Cut + 1
		if again := r.planAndUndo(sel); again.Counts.Targets != first.Counts.Targets {
			t.Errorf("the repeat is %v, and the first was %v", again, first)
		}
		wantValues(`"old"`, `"mended"`)
	})
}
