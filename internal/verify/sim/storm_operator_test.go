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
				if !s.lostDisk.Load() {
					s.t.Error("no disk was lost, and yet some shards wait for an operator")
					return
				}
				_, err := call(machines[i], api.Vouch, &recantpb.VouchRequest{All: true, Reason: "the rebooted disks are the same"})
				s.logf("the operator vouches: %v", err)
			}
			waited = i >= 0
		}
	})
}

func (m *machine) suspectsMostDisks() bool {
	status, _ := m.status() // one that gives none has no advice
	return strings.Contains(strings.Join(status.GetAdvice(), " "), "empty or old")
}
