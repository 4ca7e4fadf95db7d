package sim

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// operatorsRound is long enough for a cluster that has healed to end every doubt that it can end unaided.
const operatorsRound = 4 * time.Second

// putOperatorOnCall ends the one wait that a storm may leave: that of a group in which a disk was lost while others rebooted.
// No node can tell those from older copies. The operator only vouches, which gives up no write, and the checks get no more time.
func (s *storm) putOperatorOnCall() {
	machines := slices.SortedFunc(maps.Keys(s.busy), func(a, b *machine) int { return strings.Compare(a.name, b.name) })
	var operator sync.WaitGroup
	s.t.Cleanup(operator.Wait)
	operator.Go(func() {
		for waited, end := false, time.Now().Add(healPatience); wait.Sleep(s.t.Context(), operatorsRound) && time.Now().Before(end); {
			i := slices.IndexFunc(machines, (*machine).suspectsMostDisks)
			if i >= 0 && waited {
				if g := s.waitsWithoutCause(machines[i]); g != nil {
					s.t.Errorf("no replica lost its disk while another rebooted, and yet a group waits for an operator: %v", g)
					return
				}
				_, err := call(machines[i], api.Vouch, &recantpb.VouchRequest{All: true, Reason: "the rebooted disks are the same"})
				s.logf("the operator vouches: %v", err)
			}
			waited = i >= 0
		}
	})
}

// waitsWithoutCause returns a group that asks for an operator, if any does without this reason: most of its replicas are in doubt
// on machines that have lost power or a disk, and one of those has lost a disk.
func (s *storm) waitsWithoutCause(via *machine) *recantpb.GroupStatus {
	status, _ := via.status() // one that gives none takes no vouch either
	diary := s.diary.String()
	for _, g := range append(status.GetGroups(), status.GetControl()) {
		asks, lost, struck := false, false, 0
		for _, r := range g.GetReplicas() {
			_, victim := s.victims.Load(r.Node)
			if asks = asks || r.NeedsVouch; r.State == "doubtful" && (victim || strings.Contains(diary, " "+r.Node+": power lost")) {
				lost, struck = lost || victim, struck+1
			}
		}
		if asks && g.Leader == "" && (!lost || struck <= s.replicas/2) {
			return g
		}
	}
	return nil
}

func (m *machine) suspectsMostDisks() bool {
	status, _ := m.status() // one that gives none has no advice
	return strings.Contains(strings.Join(status.GetAdvice(), " "), "empty or old")
}
