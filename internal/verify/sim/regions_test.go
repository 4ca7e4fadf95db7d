package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// farAway is the time that a packet takes from one region to the other.
const farAway = 40 * time.Millisecond

// regions is a cluster with a standby. The world's machines are those that serve.
type regions struct {
	*scenario
	standby []*machine
	// amidShift, if it is set, begins a fault as the next plan is applied.
	amidShift func() (wait func())
}

func inRegions(t *testing.T, sh shape, test func(*regions)) {
	runScenario(t, sh, func(s *scenario) { test(s.addStandby(sh.nodes)) })
}

// longLogs is a shape whose logs last for as long as a standby needs them.
func longLogs(groups int) shape {
	sh := withGroups(oneGroup(3), 3, groups)
	sh.keptLogBytes, sh.retainBytes, sh.logFileBytes = 0, 256<<10, 64<<10
	return sh
}

func (s *scenario) addStandby(nodes int) *regions {
	r := s.newStandby(nodes)
	r.awaitWholeStandby()
	return r
}

func (s *scenario) newStandby(nodes int) *regions {
	r := &regions{scenario: s}
	s.t.Cleanup(func() {
		for _, m := range r.standby {
			m.kill()
			m.wait()
		}
	})
	for range nodes {
		r.growStandby()
	}
	return r
}

func (r *regions) growStandby() *machine {
	m := r.blankMachine(len(r.machines) + len(r.standby) + 1)
	for _, other := range r.machines {
		r.network.Lengthen(m.host, other.host, farAway)
		r.network.Lengthen(other.host, m.host, farAway)
	}
	m.joinsStandby = true
	m.vault.Store(r.machines[0].vault.Load())
	r.must(m.join(answer(r.scenario, api.CreateJoinToken, &recantpb.CreateJoinTokenRequest{}), ""))
	r.standby = append(r.standby, m)
	m.start()
	return m
}

// awaitStandby returns once it could take over with all that has been written.
func (r *regions) awaitStandby() {
	r.t.Helper()
	now := uint64(time.Now().UnixNano())
	r.await(func() error {
		status, err := r.machines[0].status()
		if s := status.GetStandby(); err != nil || !s.GetReady() || s.Cut < now {
			return errors.Join(err, fmt.Errorf("the standby is %v", s))
		}
		return nil
	})
}

// awaitWholeStandby also waits for every mirror, and for a lag of under 2 s.
func (r *regions) awaitWholeStandby() {
	r.t.Helper()
	r.awaitStandby()
	r.await(func() error {
		status, err := r.machines[0].status()
		if s := status.GetStandby(); err != nil || s.Incomplete != "" || s.LagS >= 2 {
			return errors.Join(err, fmt.Errorf("the standby is %v", s))
		}
		return nil
	})
}

// shift has the regions change places, as the command does.
func (r *regions) shift(via *machine, shift, tokens string) (*recantpb.RecoverResponse, error) {
	plan, err := call(via, api.PlanRecovery, &recantpb.PlanRecoveryRequest{Shift: shift})
	if err != nil {
		return nil, err
	}
	r.logf("plan: %v", plan)
	req := &recantpb.RecoverRequest{Plan: plan.Id, Shift: shift, Tokens: tokens, AcceptLoss: shift == recantpb.ShiftTakeover, Reason: "a test"}
	if r.amidShift != nil {
		defer r.amidShift()()
		r.amidShift = nil
	}
	reply, err := call(via, api.Recover, req)
	for try := 0; try < 20 && err != nil && recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID; try++ {
		r.logf("applying it: %v", err)
		time.Sleep(time.Second)
		reply, err = call(via, api.Recover, req)
	}
	if err == nil {
		r.machines, r.standby, r.token = r.standby, r.machines, cmp.Or(reply.Token, r.token)
	}
	return reply, err
}

func (r *regions) switchOver(via *machine) {
	r.t.Helper()
	reply, err := r.shift(via, recantpb.ShiftSwitch, "")
	if r.must(err); reply.Plan.Loses || reply.Plan.VoidsTokens {
		r.t.Fatalf("a switch gives %v", reply)
	}
}

// takeOver returns the cut, and the acknowledged writes after it, which it forgets.
func (r *regions) takeOver(via *machine, tokens string) (cut uint64, lost []*recantpb.Ref) {
	r.t.Helper()
	reply, err := r.shift(via, recantpb.ShiftTakeover, tokens)
	r.must(err)
	cut, lost = reply.Plan.Cut, slices.Clone(r.acked)
	r.acked = slices.DeleteFunc(r.acked, func(ref *recantpb.Ref) bool { return ref.Version > cut })
	return cut, slices.DeleteFunc(lost, func(ref *recantpb.Ref) bool { return ref.Version <= cut })
}

func powerOff(machines ...*machine) {
	for _, m := range machines {
		m.losePower(0)
	}
}

// across returns how many bytes have gone to the standby.
func (r *regions) across() (bytes int) {
	for _, from := range r.machines {
		for _, to := range r.standby {
			bytes += r.network.Sent(from.host, to.host)
		}
	}
	return bytes
}

// settleStandby empties the nodes that keep lost changes, as the runbook says, and waits for all to follow.
func (r *regions) settleStandby() {
	r.t.Helper()
	r.await(func() error {
		status, err := r.machines[0].status()
		for _, n := range status.GetNodes() {
			both := slices.Concat(r.machines, r.standby)
			if rightlyKeepsData(n) {
				giveUpHistoryOf(both[slices.IndexFunc(both, func(m *machine) bool { return m.name == n.Name })])
			}
			if !n.Up || n.Fenced != "" || n.Frozen || n.Epoch != status.Epoch {
				err = fmt.Errorf("a node has not settled: %v", n)
			}
		}
		return err
	})
	r.awaitStandby()
}
