package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/recantpb"
)

// TestRecoveringSeeds has disasters strike while groups move and split, and an operator recover from each, under load.
// Every acknowledged write must be served, or lie in a reported gap, or be on a disk that has yet to return. That last is
// allowed only after a vouch for an old disk. In the end all disks return, and whatever is not served must be in a gap and in their salvage.
func TestRecoveringSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+4)/5; seed++ {
		fmt.Printf("seed %d: replay with RECOVERING=1 internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRecoveringSeed(t, seed) })
	}
}

// disasters is a scenario in which s.machines are the ones that run.
type disasters struct {
	*scenario
	rng *rand.Rand
	// away has the machines whose disks have yet to return. Another may have the name meanwhile.
	away []*machine
	// misled is how many writes had been acknowledged by the last disaster after which the operator vouched for an old disk.
	misled   int
	salvaged string
	verdicts map[string]int
}

func runRecoveringSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 2))
	sh := randomShape(rng, seed)
	sh.nodes, sh.groups = sh.replicas+rng.IntN(9-sh.replicas)/2, 1+rng.IntN(2)
	simulate(t, sh, func(w *world) {
		w.logf("%+v", w.shape)
		d := &disasters{scenario: &scenario{world: w}, rng: rng, verdicts: map[string]int{}}
		for range 1 + rng.IntN(3) {
			stop := d.load()
			token := d.recoverFrom(d.strike())
			stop()
			d.token = cmp.Or(token, d.token)
			d.write(pick(rng, d.machines...), 3)
			d.account(false)
			for _, m := range shuffled(rng, d.away)[:rng.IntN(len(d.away)+1)] {
				d.bringBack(m)
			}
		}
		for _, m := range shuffled(rng, d.away) {
			d.bringBack(m)
		}
		d.awaitRest()
		acked := len(d.acked)
		d.acked = d.account(true)
		for _, m := range d.machines {
			d.requireAcked(m)
		}
		t.Logf("%d of %d writes served, verdicts %v, %.1f s, fingerprint %016x",
			len(d.acked), acked, d.verdicts, time.Since(w.began).Seconds(), fingerprint(w, &history.History{}))
	})
}

// load writes through every address, with the token of the moment.
func (d *disasters) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	for _, m := range d.machines {
		via := &machine{world: &world{callers: d.callers, token: d.token}, host: m.host}
		pause := time.Duration(20+d.rng.IntN(200)) * time.Millisecond
		writers.Go(func() {
			for wait.Sleep(ctx, pause) {
				_, _ = d.tryWrite(via) // only those that are acknowledged count
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	d.t.Cleanup(stop)
	return stop
}

func (d *disasters) pause(most time.Duration) { time.Sleep(time.Duration(d.rng.Int64N(int64(most)))) }

// reshape may start a split and a move. The cluster may refuse either.
func (d *disasters) reshape() {
	via := d.machines[0]
	if status, err := via.status(); err == nil && len(status.Groups) < 4 && d.rng.IntN(2) == 0 {
		_, _ = call(via, api.Configure, &recantpb.ConfigureRequest{LeastGroups: 2 * uint32(len(status.Groups))})
	}
	if d.nodes > d.replicas {
		action := pick(d.rng, recantpb.NodeAction_NODE_ACTION_DRAIN, recantpb.NodeAction_NODE_ACTION_DRAIN, recantpb.NodeAction_NODE_ACTION_UNDRAIN)
		_, _ = call(via, api.ChangeNode, &recantpb.ChangeNodeRequest{Node: fmt.Sprint("n", 1+d.rng.IntN(d.nodes-d.replicas)), Action: action})
	}
}

// strike takes some machines away. Of the others, one may have been down for a while, any may reboot, and the one that it returns has an old disk.
func (d *disasters) strike() (old *machine) {
	all := shuffled(d.rng, d.machines)
	missing := all[len(all)-pick(d.rng, 1, 1+d.rng.IntN(len(all)-1)):]
	left, image := d.except(missing...), all[0].disk.Snapshot()
	laggard := pick(d.rng, nil, pick(d.rng, left...))
	d.pause(time.Second)
	d.reshape()
	if laggard != nil {
		laggard.kill()
	}
	d.pause(pick(d.rng, time.Second, 5*time.Second))
	d.destroy(missing...)
	d.away = append(d.away, missing...)
	for _, m := range left {
		switch {
		case m == all[0] && d.rng.IntN(3) == 0:
			old = m
			m.swapDisk(image)
			m.disk.LosePower(0) // and with it the mark that would give the disk away
		case d.rng.IntN(2) == 0:
			m.losePower(d.rng.IntN(101))
		case m != laggard:
			continue
		}
		m.start()
	}
	return old
}

// recoverFrom is an operator who does what each refusal says, while nodes crash in the middle of it. It returns any new token.
func (d *disasters) recoverFrom(old *machine) (token string) {
	time.Sleep(time.Second) // for the last replies
	d.mu.Lock()
	struck := len(d.acked)
	d.mu.Unlock()
	var err error
	for range 20 {
		time.Sleep(time.Second)
		d.pause(3 * time.Second)
		via := pick(d.rng, d.machines...)
		var plan *recantpb.RecoveryPlan
		if plan, err = call(via, api.PlanRecovery, &recantpb.PlanRecoveryRequest{}); err != nil {
			d.logf("no plan: %v", err)
			d.addMachine(via, strings.Contains(err.Error(), "restore from a backup"))
			continue
		}
		d.logf("plan: %v", plan)
		var reply *recantpb.RecoverResponse
		reply, err = d.apply(via, plan)
		// A call that fails may have committed the plan.
		if old != nil && slices.ContainsFunc(plan.Groups, func(g *recantpb.GroupPlan) bool { return slices.Contains(g.Trusted, old.name) }) {
			d.misled = struck
		}
		if err == nil {
			for _, g := range reply.Plan.Groups {
				d.verdicts[g.Verdict]++
			}
			return reply.Token
		}
	}
	d.t.Fatalf("the operator gives up: %v", err)
	return ""
}

// apply repeats the command a few times, unless it succeeds or is refused.
func (d *disasters) apply(via *machine, plan *recantpb.RecoveryPlan) (reply *recantpb.RecoverResponse, err error) {
	var crash sync.WaitGroup
	if d.rng.IntN(2) == 0 {
		victim, delay := pick(d.rng, d.machines...), time.Duration(d.rng.Int64N(int64(30*d.latency+10*d.syncTime)))
		end := pick(d.rng, victim.kill, func() { victim.losePower(0) })
		d.diary.watch(func(line string) {
			if strings.Contains(line, "frozen for a recovery") {
				d.diary.watcher = nil
				crash.Go(func() { time.Sleep(delay); end(); victim.start() })
			}
		})
	}
	for range 3 {
		reply, err = call(via, api.Recover, &recantpb.RecoverRequest{Plan: plan.Id, AcceptLoss: plan.Loses})
		d.logf("applying %s through %s: %v", plan.Id, via, err)
		d.diary.watch(nil)
		if crash.Wait(); err == nil || recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID {
			break
		}
		time.Sleep(time.Second)
		via = pick(d.rng, d.machines...)
	}
	time.Sleep(3 * time.Second) // for a node that crashed after the reply
	return reply, err
}

// addMachine starts a stand-in for a node that is missing. If that cannot help, a disk turns up.
func (d *disasters) addMachine(from *machine, needsData bool) {
	for _, m := range slices.Backward(d.away) {
		switch running := d.running(m.name); {
		case needsData && (running == nil || !running.hasHistory()):
			d.putInPlace(m)
			return
		case !needsData && running == nil:
			d.standIn(from, m)
			return
		}
	}
}

func (m *machine) hasHistory() bool { return m.replicaOf(m).AppliedIndex > 0 }

func (d *disasters) running(name string) *machine {
	if i := slices.IndexFunc(d.machines, func(m *machine) bool { return m.name == name }); i >= 0 {
		return d.machines[i]
	}
	return nil
}

func (d *disasters) putInPlace(m *machine) {
	if standIn := d.running(m.name); standIn != nil {
		d.salvaged += standIn.salvage()
		d.destroy(standIn)
	}
	d.away = slices.DeleteFunc(d.away, func(other *machine) bool { return other == m })
	d.machines = append(d.machines, m)
	m.start()
}

// bringBack returns a disk, and then follows the runbook if that is fenced and keeps its data.
// To replace a stand-in is to lose a disk, so the cluster is first made whole.
func (d *disasters) bringBack(m *machine) {
	for d.running(m.name) != nil && len(d.machines) < d.nodes {
		d.addMachine(d.machines[0], false)
	}
	d.settle()
	d.putInPlace(m)
	d.settle()
	d.write(m, 1)
}

// rightlyKeepsData has the runbook's two reasons. A fenced node that has neither must empty itself.
func rightlyKeepsData(n *recantpb.NodeStatus) bool {
	hasOrders, _, _ := strings.Cut(salvage.Orders([]string{"_key"}), "_key")
	return strings.Contains(n.Fenced, "holds committed writes") || strings.Contains(n.Fenced, hasOrders)
}

// settle waits until every running machine serves in the newest epoch, and has all its history.
func (d *disasters) settle() {
	d.await(func() error {
		status, err := d.machines[0].status()
		for _, n := range status.GetNodes() {
			m := d.running(n.Name)
			if m != nil && rightlyKeepsData(n) {
				giveUpHistoryOf(m)
			}
			if m != nil && (!n.Up || n.Fenced != "" || n.Epoch != status.Epoch) {
				err = fmt.Errorf("a node has not settled: %v", n)
			}
		}
		for _, g := range append(status.GetGroups(), status.GetControl()) {
			if g.GetLeader() == "" || slices.ContainsFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool {
				return !slices.Contains([]string{"leader", "follower", "down", "left"}, r.State)
			}) {
				err = cmp.Or(err, fmt.Errorf("a group has not settled: %v", g))
			}
		}
		return err
	})
}

// account returns the acknowledged writes that are served, and requires an excuse for each of the others.
func (d *disasters) account(allBack bool) (served []*recantpb.Ref) {
	d.settle()
	via := pick(d.rng, d.machines...)
	gaps := mustCall(via, api.Audit, &recantpb.AuditRequest{Limit: 1}).Gaps
	for _, m := range d.machines {
		d.salvaged += m.salvage()
	}
	for refs := range slices.Chunk(d.acked, 500) {
		req := &recantpb.ReadRequest{}
		for _, ref := range refs {
			req.Keys = append(req.Keys, ref.Key)
		}
		for i, record := range mustCall(via, api.Read, req).Records {
			ref, shard := refs[i], recantpb.ShardOf(refs[i].Key, d.layout.Shards)
			inGap := slices.ContainsFunc(gaps, func(g *recantpb.Gap) bool {
				return g.FirstShard <= shard && shard <= g.LastShard && g.After < ref.Version && ref.Version <= g.UpTo
			})
			switch {
			case record.Version == ref.Version:
				served = append(served, ref)
			case !inGap && (allBack || slices.Index(d.acked, ref) >= d.misled):
				d.t.Fatalf("%v, in shard %d, was acknowledged. It reads as %v, and the gaps are %v", ref, shard, record, gaps)
			case allBack && !strings.Contains(d.salvaged, string(valueOf(ref.Key))):
				d.t.Fatalf("%v, in shard %d, is lost, and no disk that returned has salvaged it", ref, shard)
			}
		}
	}
	return served
}
