package sim

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wal"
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
			via, status := firstToAskForAnOperator(machines)
			if via != nil && waited {
				if g := s.waitsWithoutCause(status); g != nil {
					s.t.Errorf("no replica lost its disk while another rebooted, and yet a group waits for an operator: %v", g)
					return
				}
				_, err := call(via, api.Vouch, &recantpb.VouchRequest{All: true, Reason: "the rebooted disks are the same"})
				s.logf("the operator vouches: %v", err)
			}
			waited = via != nil
		}
	})
}

func firstToAskForAnOperator(machines []*machine) (*machine, *recantpb.StatusResponse) {
	for _, m := range machines {
		if status, err := m.status(); err == nil && strings.Contains(strings.Join(status.Advice, " "), "recant cluster vouch") &&
			!slices.ContainsFunc(append(status.Groups, status.Control), awaitsANode) {
			return m, status
		}
	}
	return nil, nil
}

func awaitsANode(g *recantpb.GroupStatus) bool {
	return slices.ContainsFunc(g.GetReplicas(), func(r *recantpb.ReplicaStatus) bool { return r.NeedsVouch && len(r.WaitingFor) > 0 })
}

// waitsWithoutCause returns a group that asks for an operator, if any does without this reason: most of its replicas have
// yet to get over a reboot or a loss, and for one of them it is a loss. The faults that were made decide that, and not the nodes' word.
func (s *storm) waitsWithoutCause(status *recantpb.StatusResponse) *recantpb.GroupStatus {
	for _, g := range append(status.Groups, status.Control) {
		asks, anyLost, struck := false, false, 0
		for _, r := range g.GetReplicas() {
			lost, rebooted := s.unsettledFaults(r.Node)
			if asks = asks || r.NeedsVouch; (r.State == "doubtful" || r.State == "catching_up") && (lost || rebooted) {
				anyLost, struck = anyLost || lost, struck+1
			}
		}
		if asks && g.Leader == "" && (!anyLost || struck <= s.replicas/2) {
			return g
		}
	}
	return nil
}

func (s *storm) unsettledFaults(name string) (lost, rebooted bool) {
	from, _ := s.settledAt.LoadOrStore(name, 0)
	return faultsIn(s.diary.String(), from.(int), name)
}

// faultsIn reads what has struck a node from a place in a diary on. A flipped bit in the rows is a loss only once it has cost
// the node its store, which may be long after the flip. It takes both: a store that is given up with no flip excuses nothing.
func faultsIn(diary string, from int, name string) (lost, rebooted bool) {
	since := func(from int, faults string) bool {
		return regexp.MustCompile(" " + name + ": (" + faults + ")").MatchString(diary[from:])
	}
	givenUp := `will be rebuilt from the other replicas" node=` + name + " "
	storeBegan := max(0, strings.LastIndex(diary[:from], givenUp))
	lostStore := strings.Contains(diary[from:], givenUp) && since(storeBegan, "a bit flips in "+rowsDir)
	return lostStore || since(from, "old disk|goes back|.* is gone|a bit flips in "+logDir), since(from, "power lost|moves to")
}

func TestOnlyAFlipThatCostsTheStoreCountsAsALoss(t *testing.T) {
	const flip, givenUp = " n1: a bit flips in " + rowsDir + "/4.sst\n", ` msg="the store is damaged, and will be rebuilt from the other replicas" node=n1 error` + "\n"
	for name, c := range map[string]struct {
		settled, after string
		lost           bool
	}{
		"both":                      {"", flip + givenUp, true},
		"a flip that is found late": {flip, givenUp, true},
		"a flip that is not found":  {"", flip, false},
		"no flip":                   {"", givenUp, false},
		"a flip in another store":   {flip + givenUp, givenUp, false},
		"a loss that is made good":  {flip + givenUp, "", false},
	} {
		if lost, _ := faultsIn(c.settled+c.after, len(c.settled), "n1"); lost != c.lost {
			t.Errorf("%s: lost is %v", name, lost)
		}
	}
}

// noteIfSettled looks at the log that a process has left. If it shows no doubt or loss, that process got over all before its start.
func (s *storm) noteIfSettled(m *machine) {
	diary := s.diary.String()
	opened := max(0, strings.LastIndex(diary, "msg=serving node="+m.name+" "))
	started := max(0, strings.LastIndex(diary[:opened], " start "+m.name+"\n"))
	if strings.LastIndex(diary, " "+m.name+": goes back") > strings.LastIndex(diary, `may be out of date" node=`+m.name+" ") {
		return // a stale log looks sound until a peer says otherwise
	}
	groups, _, err := wal.Read(wal.Options{FS: m.disk.Snapshot().Files(), Dir: logDir, MarkFS: vfs.NewMem(), MarkPath: "none"})
	unsettled := func(g *wal.Group) bool {
		return g.State.Doubtful || g.State.Lost || g.State.LastIndex < g.State.FloorIndex
	}
	if err == nil && len(groups) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(groups)), unsettled) {
		s.settledAt.Store(m.name, started)
	}
}
