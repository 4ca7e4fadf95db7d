package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// twoTrios has the control group and half the shards on the first three nodes, and the other half on the last three.
func twoTrios() shape { return withGroups(oneGroup(3), 6, 2) }

// copyDisks returns a function that kills the machines and puts those copies back. It forgets the writes since, and returns them.
func (s *scenario) copyDisks(machines ...*machine) (putBack func() (since []*recantpb.Ref)) {
	s.awaitRest()
	before := len(s.acked)
	var images []simdisk.Image
	for _, m := range machines {
		images = append(images, m.disk.Snapshot())
	}
	return func() (since []*recantpb.Ref) {
		for i, m := range machines {
			m.swapDisk(images[i])
			m.losePower(100) // so that no mark gives it away
		}
		s.acked, since = slices.Clip(s.acked[:before]), s.acked[before:]
		return since
	}
}

// killSettled first gives the layout and what is committed the time to reach the disks.
func killSettled(machines ...*machine) {
	time.Sleep(time.Second)
	for _, m := range machines {
		m.kill()
	}
}

func startAll(machines ...*machine) {
	for _, m := range machines {
		m.start()
	}
}

// startForVouch requires the last of the machines to ask for a recovery.
func (s *scenario) startForVouch(machines ...*machine) {
	s.t.Helper()
	startAll(machines...)
	time.Sleep(5 * time.Second) // so that all of them wait, and not only the first
	s.requireAdviceToRecover(machines[len(machines)-1])
}

func (s *scenario) requireAdviceToRecover(via *machine) {
	s.t.Helper()
	if advice := s.adviceOf(via); !strings.Contains(advice, "recant cluster recover") {
		s.t.Fatalf("the status gives the advice %q", advice)
	}
}

// recover applies the plan that a machine makes, whatever it loses. All shards then serve.
func (s *scenario) recover(via *machine, leaveOut ...string) *recantpb.RecoveryPlan {
	s.t.Helper()
	plan := mustCall(via, api.PlanRecovery, &recantpb.PlanRecoveryRequest{LeaveOut: leaveOut})
	s.logf("recovering: %v", plan)
	reply := mustCall(via, api.Recover, &recantpb.RecoverRequest{Plan: plan.Id, LeaveOut: leaveOut, AcceptLoss: plan.Loses, Reason: "machines burned"})
	s.token = cmp.Or(reply.Token, s.token)
	return reply.Plan
}

// awaitKept waits until the status names exactly those machines as fenced, each for writes that the cluster lacks.
func (s *scenario) awaitKept(machines ...*machine) {
	s.t.Helper()
	s.await(func() error {
		status, err := s.except(machines...)[0].status()
		advice := strings.Join(status.GetAdvice(), " ")
		for _, m := range s.machines {
			if strings.Contains(advice, m.name+" is fenced") != slices.Contains(machines, m) || strings.Count(advice, "holds committed writes") != len(machines) {
				return errors.Join(err, fmt.Errorf("the advice is %q", advice))
			}
		}
		return err
	})
}

// requireSalvaged fails unless each write is served, or else is in a reported gap and in a machine's salvage. It returns how many are not served.
func (s *scenario) requireSalvaged(via, holder *machine, writes []*recantpb.Ref) (lost int) {
	s.t.Helper()
	salvaged, gaps := holder.salvage(), mustCall(via, api.Audit, &recantpb.AuditRequest{}).Gaps
	for _, ref := range writes {
		if s.missingVia(via, []*recantpb.Ref{ref}) == nil {
			continue
		}
		if lost++; !strings.Contains(salvaged, string(valueOf(ref.Key))) || !s.inGap(ref, gaps) {
			s.t.Fatalf("%v is lost, the gaps are %v, and %s has salvaged %s", ref, gaps, holder, salvaged)
		}
	}
	return lost
}

func (s *scenario) inGap(ref *recantpb.Ref, gaps []*recantpb.Gap) bool {
	shard := recantpb.ShardOf(ref.Key, s.layout.Shards)
	return slices.ContainsFunc(gaps, func(g *recantpb.Gap) bool {
		return g.FirstShard <= shard && shard <= g.LastShard && g.After < ref.Version && ref.Version <= g.UpTo
	})
}

// salvage returns all the salvaged history in the machine's folder.
func (m *machine) salvage() string {
	var text strings.Builder
	folder, _ := m.disk.Mount()
	names, _ := folder.List("/salvage") // there may be none
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name[0] == '.' || !strings.HasSuffix(name, ".history.jsonl") }) {
		file, err := folder.Open("/salvage/" + name)
		succeed(m.world.t, err)
		_, err = io.Copy(&text, file)
		succeed(m.world.t, errors.Join(err, file.Close()))
	}
	return text.String()
}

// giveUpHistoryOf follows the runbook.
func giveUpHistoryOf(machines ...*machine) {
	for _, m := range machines {
		m.lose(dataDir)
	}
	startAll(machines...)
}

// missingVia names the first of some writes that a node answers without. A read that fails, fails the test.
func (s *scenario) missingVia(via *machine, writes []*recantpb.Ref) error {
	s.t.Helper()
	for _, ref := range writes {
		record, err := get(via, ref.Key)
		if err != nil {
			s.t.Fatal(err)
		}
		if record.Version != ref.Version {
			return fmt.Errorf("%v was acknowledged, and %s returns %v", ref, via, record)
		}
	}
	return nil
}

func (s *scenario) adviceOf(via *machine) string {
	s.t.Helper()
	status, err := via.status()
	if err != nil {
		s.t.Fatal(err)
	}
	return strings.Join(status.Advice, " ")
}
