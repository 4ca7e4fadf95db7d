package recovery

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// The model takes seeded walks through the life of five nodes, while two operators run recoveries that interleave and
// break off. It calls the real Make, for them and for every set of nodes at many points on the way. It requires that:
//
//  1. A plan keeps every acknowledged write, or has it in a gap, unless it names a disk to vouch for that was swapped.
//  2. After a plan with no gap, its old epoch acknowledges nothing that the plan lacks.
//  3. Of two plans with no gap that end one epoch, at most one is ever taken by a disk.
//  4. A plan's layout is sound, and its listed nodes can elect each group's source.
//  5. Nodes that have only rebooted, with none missing, get no gap.
//  6. Two sets of nodes that share none never both get a plan with no gap for one shard.

var (
	modelSeed  = flag.Uint64("model.seed", 0, "the first walk of the model of recovery")
	modelSeeds = flag.Uint64("model.seeds", 600, "how many walks it takes")
)

// mistake is an error that is planted, to show that the model can find one.
type mistake struct {
	// from is the first walk to take, for a mistake that few walks find.
	from uint64
	// report hides something from the planner, which is as if the planner ignored it. plan spoils its result.
	report func(*Replica)
	plan   func(*Plan, []Report)

	staysRunning, ignoresNonce, setsNoFloor, keepsUnseated, asksOnce, hidesFreezes bool
}

// operator is one run of the command.
type operator struct {
	toFreeze, toCommit []cluster.NodeID
	reports            []Report
	plan               *modelPlan
}

type modelPlan struct {
	*Plan
	// whole has the shards with no gap and no wrong vouch, and served those for which the new epoch has acknowledged a write.
	whole, served map[uint32]bool
	taken         bool
}

type model struct {
	world
	mistake
	operators [2]operator
	plans     map[Epoch]*modelPlan
	// frozen has each disk as it was when it drew a nonce.
	frozen   map[uint64]*modelDisk
	verdicts map[Verdict]int
}

func layoutFor(nodes, shards, replicas, groups int) *cluster.Layout {
	var members []cluster.Node
	for i := 1; i <= nodes; i++ {
		name := fmt.Sprint("n", i)
		members = append(members, cluster.Node{Name: name, HTTP: name + ":1", GRPC: name + ":2", Peer: name + ":3"})
	}
	layout, err := cluster.NewLayout(members, shards, replicas, groups)
	if err != nil {
		panic(err)
	}
	return layout
}

func newModel(seed uint64, planted mistake, verdicts map[Verdict]int) *model {
	layout := layoutFor(5, 3, 3, 1)
	m := &model{mistake: planted, plans: map[Epoch]*modelPlan{}, frozen: map[uint64]*modelDisk{}, verdicts: verdicts}
	m.world = world{Rand: rand.New(rand.NewPCG(seed, 0)), down: map[cluster.NodeID]bool{}, onAck: m.checkAck}
	first := modelReplica{term: 1, standing: Current}
	first.add(modelEntry{members: &Members{Version: 1, Layout: 1, Voters: layout.Wanted(0)}})
	first.commitTo(1)
	m.truths = map[Epoch]*truth{"": {layout: layout, committed: map[cluster.GroupID][]*modelEntry{0: first.log}}}
	for _, n := range layout.Nodes {
		d := &modelDisk{node: n.ID, layout: layout, replicas: map[cluster.GroupID]*modelReplica{}}
		m.disks, m.copies = append(m.disks, d), append(m.copies, d.clone())
		if slices.Contains(layout.Wanted(0), n.ID) {
			d.replicas[0] = new(first)
		}
	}
	return m
}

// walk leaves some kinds of trouble out of each run, so that the others get further.
func (m *model) walk() {
	swaps, recoveries := m.IntN(2) == 0, m.IntN(3) > 0
	for step := 0; step < 500 && m.failure == nil; step++ {
		switch d, roll := pick(&m.world, m.disks), m.IntN(200); {
		case roll < 130:
			m.work(d)
		case roll < 142:
			m.amend(d)
		case roll < 154:
			m.down[d.node] = m.IntN(4) == 0
		case roll < 156:
			m.reboot(d)
		case roll < 160:
			m.copies = append(m.copies, d.clone())
		case roll < 162 && swaps:
			m.swap()
		case roll < 165:
			m.planEverySet(!swaps && !recoveries)
		case roll < 175:
			m.meet(d, pick(&m.world, m.disks))
		case recoveries:
			m.operate(&m.operators[m.IntN(2)])
		}
	}
}

func (m *model) reportOf(d *modelDisk) Report {
	report := Report{Node: d.node, Epoch: d.epoch, FencedBy: d.fencedBy, FencedSince: d.fencedSince, Nonce: d.nonce, Freezes: slices.Clone(d.freezes), Layout: d.layout}
	for _, g := range d.groups() {
		r := d.replicas[g]
		said := Replica{Group: g, Standing: r.standing, Term: r.term, Floor: r.floor, Known: r.known, Log: Log{Committed: endOf(r.log[:r.commit])}}
		if r.commit > 0 {
			said.Logged = append([]Members{r.applied()}, changesIn(r.log[r.commit:])...)
		}
		for i, e := range r.log {
			if i < r.commit {
				said.Stamp = max(said.Stamp, e.stamp)
			} else if i == len(r.log)-1 || r.log[i+1].Term != e.Term {
				said.Log.Tail = append(said.Log.Tail, e.Entry)
			}
		}
		if m.report != nil {
			m.report(&said)
		}
		report.Replicas = append(report.Replicas, said)
	}
	if m.hidesFreezes {
		report.Freezes = nil
	}
	return report
}

func (m *model) reports() (all []Report) {
	for _, d := range m.disks {
		all = append(all, m.reportOf(d))
	}
	return all
}

func (m *model) planEverySet(unharmed bool) {
	all, plans := m.reports(), make([]*modelPlan, 1<<len(m.disks))
	for set := 1; set < 1<<len(all); set++ {
		reports := filter(all, func(r Report) bool { return set>>(r.Node-1)&1 == 1 })
		p, _ := m.makePlan(reports, func(d Disk) *modelDisk { return m.disks[d.Node-1] })
		if unharmed && len(reports) == len(all) && (p == nil || p.Loses()) {
			m.fail("every disk is there and intact, and the plan is refused or has a gap")
		}
		plans[set] = p
		for other, rival := range plans[:set] {
			if set&other == 0 && p.rivals(rival) {
				m.fail("nodes %v and %v each get a plan with no gap", p.Nodes(), rival.Nodes())
			}
		}
	}
}

// rivals reports whether two plans end one epoch, and each claims all the writes to some shard.
func (p *modelPlan) rivals(other *modelPlan) bool {
	if p == nil || other == nil || p == other || p.After != other.After {
		return false
	}
	for shard, whole := range p.whole {
		if whole && other.whole[shard] {
			return true
		}
	}
	return false
}

// makePlan checks a plan against the truth, and returns the truth with which its epoch would begin.
func (m *model) makePlan(reports []Report, diskOf func(Disk) *modelDisk) (*modelPlan, *truth) {
	made, err := Make(Order{At: m.clock}, reports)
	if err != nil {
		return nil, nil
	}
	if m.plan != nil {
		m.plan(made, reports)
	}
	p := &modelPlan{Plan: made, whole: map[uint32]bool{}, served: map[uint32]bool{}}
	disks, next := map[cluster.NodeID]*modelDisk{}, &truth{layout: p.Layout, committed: map[cluster.GroupID][]*modelEntry{}}
	for _, d := range p.Disks {
		disks[d.Node] = diskOf(d)
	}
	owed := m.truths[p.From].acked
	if p.After != p.From {
		owed = slices.Concat(owed, m.truths[p.After].acked)
	}
	for _, g := range p.Groups {
		m.verdicts[g.Verdict]++
		voters, kept := p.Layout.Wanted(g.Range.Group), disks[g.Source].replicas[g.From].log
		if len(slices.Compact(slices.Sorted(slices.Values(voters)))) != 3 || !slices.Contains(voters, g.Source) || len(cluster.Without(voters, p.Nodes()...)) > 1 {
			m.fail("nodes %v cannot elect %d among %v", p.Nodes(), g.Source, voters)
		}
		wrong := slices.ContainsFunc(g.Trusted, func(id cluster.NodeID) bool { return disks[id].swapped })
		for shard := g.Range.First; shard <= g.Range.Last; shard++ {
			p.whole[shard] = g.Verdict != Gap && !wrong
		}
		for _, e := range owed {
			switch inGap := func(gap cluster.Gap) bool { return gap.HasShard(e.shard) && gap.Spans(e.stamp) }; {
			case !g.Range.Span().Has(e.shard):
			case int(e.Index) <= len(kept) && kept[e.Index-1] == e:
				next.acked = append(next.acked, e)
			case !wrong && (g.Verdict != Gap || !slices.ContainsFunc(p.Layout.Gaps, inGap)):
				m.fail("nodes %v lose the write %+v in silence: %+v", p.Nodes(), *e, g)
			}
		}
		source := modelReplica{log: kept, term: p.Term}
		source.add(modelEntry{members: &Members{Version: p.MembersVersion, Layout: p.Layout.Version, Voters: voters}})
		next.committed[g.Range.Group] = source.log
	}
	return p, next
}

func (m *model) operate(o *operator) {
	switch {
	case m.IntN(15) == 0:
		*o = operator{}
	case len(o.toFreeze) > 0:
		o.reports, o.toFreeze = append(o.reports, m.freeze(m.disks[o.toFreeze[0]-1], o.reports)), o.toFreeze[1:]
		if len(o.toFreeze) == 0 {
			m.decide(o)
		}
	case len(o.toCommit) > 0:
		if d := m.disks[o.toCommit[0]-1]; m.ignoresNonce || o.plan.Lists(Disk{d.node, d.nonce}) {
			m.take(d, o.plan)
		}
		if o.toCommit = o.toCommit[1:]; !o.plan.taken {
			*o = operator{}
		}
	case m.IntN(8) == 0:
		*o = operator{}
		for _, i := range m.Perm(len(m.disks))[:2+m.IntN(4)] {
			o.toFreeze = append(o.toFreeze, m.disks[i].node)
		}
		putLowestFirst(o.toFreeze)
	}
}

// putLowestFirst is all the order that a real run keeps, in its freezes and in its commits.
func putLowestFirst(nodes []cluster.NodeID) {
	i := slices.Index(nodes, slices.Min(nodes))
	nodes[0], nodes[i] = nodes[i], nodes[0]
}

func (m *model) freeze(d *modelDisk, earlier []Report) Report {
	d.nonce = m.Uint64()
	first := Disk{d.node, d.nonce}
	if len(earlier) > 0 {
		first = Disk{earlier[0].Node, earlier[0].Nonce}
	}
	d.freezes = append(d.freezes, Freeze{First: first})
	m.frozen[d.nonce] = d.clone()
	report := m.reportOf(d)
	if m.staysRunning {
		d.nonce, d.freezes = 0, nil
	}
	return report
}

func (m *model) decide(o *operator) {
	if !m.asksOnce && slices.ContainsFunc(o.reports, func(r Report) bool { return m.disks[r.Node-1].nonce == 0 }) {
		return
	}
	m.clock++
	p, next := m.makePlan(o.reports, func(d Disk) *modelDisk { return m.frozen[d.Nonce] })
	if p == nil || p.Disks[0].Node != o.reports[0].Node {
		return
	}
	text, _ := json.Marshal(p.Plan)
	if stored := new(Plan); json.Unmarshal(text, stored) != nil || stored.Epoch() != p.Epoch() {
		m.fail("a node could not read this plan back: %s", text)
	}
	m.plans[p.Epoch()], m.truths[p.Epoch()], o.plan, o.toCommit = p, next, p, p.Nodes()
	m.Shuffle(len(o.toCommit), func(i, j int) { o.toCommit[i], o.toCommit[j] = o.toCommit[j], o.toCommit[i] })
	putLowestFirst(o.toCommit)
}

// take commits a plan on one disk. From a peer, a disk takes the plan of any run that has frozen it.
func (m *model) take(d *modelDisk, p *modelPlan) {
	frozen := slices.ContainsFunc(d.freezes, func(f Freeze) bool { return f.First == p.Disks[0] })
	if admitted := frozen || m.ignoresNonce && d.epoch == p.From; !admitted || !slices.Contains(p.Nodes(), d.node) {
		return
	}
	p.taken = true
	for _, other := range m.plans {
		if other.taken && p.rivals(other) {
			m.fail("the plans of nodes %v and %v had no gap, and both are taken", p.Nodes(), other.Nodes())
		}
	}
	rebooted := len(d.freezes) == 0 || d.freezes[len(d.freezes)-1].Rebooted
	d.epoch, d.fencedBy, d.nonce, d.freezes, d.layout, d.fencedSince = p.Epoch(), "", 0, nil, p.Layout, 0
	for _, r := range d.replicas {
		if !m.keepsUnseated {
			r.standing, r.match = Lost, nil
		}
	}
	for _, g := range p.Groups {
		if !slices.Contains(p.Layout.Wanted(g.Range.Group), d.node) {
			continue
		}
		log := m.truths[d.epoch].committed[g.Range.Group][:g.Log.End().Index+1]
		r := &modelReplica{term: p.Term, standing: Current}
		if rebooted { // it may be a copy that was taken while the node was frozen
			r.standing, r.wentBack = Rebooted, d.swapped
		}
		if old := d.replicas[g.Range.Group]; old != nil {
			r.log, r.commit = old.log, old.commit
		}
		if !m.setsNoFloor {
			r.floor, r.known = endOf(log), membersAfter(log)
		}
		if d.replicas[g.Range.Group] = r; d.node == g.Source {
			r.log = log
			r.commitTo(len(log))
		}
	}
}

// meet is a handshake. A fenced disk is kept, or emptied by itself or by an operator.
func (m *model) meet(d, peer *modelDisk) {
	if m.down[d.node] || m.down[peer.node] || !peer.epoch.Descends(d.epoch) {
		return
	}
	if m.take(d, m.plans[peer.epoch]); d.epoch == peer.epoch {
		return
	}
	if d.fencedBy, d.fencedSince = peer.epoch, PartedAt(peer.layout, d.epoch.Number()); m.IntN(2) == 0 {
		*d = modelDisk{node: d.node, epoch: peer.epoch, layout: peer.layout, replicas: map[cluster.GroupID]*modelReplica{}, swapped: true}
	}
}

func (m *model) checkAck(epoch Epoch, e *modelEntry) {
	for _, p := range m.plans {
		if p.From == epoch && p.whole[e.shard] && !slices.Contains(m.truths[p.Epoch()].committed[p.Holding(e.shard).Range.Group], e) {
			m.fail("epoch %q acknowledges a write after a plan of nodes %v that had no gap", epoch, p.Nodes())
		}
	}
	if own := m.plans[epoch]; own != nil {
		own.served[e.shard] = true
	}
}

func explore(planted mistake, seeds uint64) (verdicts map[Verdict]int, served int, _ error) {
	verdicts = map[Verdict]int{}
	for seed := planted.from; seed < planted.from+seeds; seed++ {
		m := newModel(seed, planted, verdicts)
		if m.walk(); m.failure != nil {
			text, _ := json.Marshal(m.reports())
			return nil, 0, fmt.Errorf("seed %d: %w\n%s", seed, m.failure, text)
		}
		for _, p := range m.plans {
			served += min(1, len(p.served))
		}
	}
	return verdicts, served, nil
}

func TestTheModelLosesNothingInSilence(t *testing.T) {
	slow.Test(t)
	verdicts, served, err := explore(mistake{from: *modelSeed}, *modelSeeds)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("verdicts %v, and %d new epochs that served", verdicts, served)
	if least := int(*modelSeeds) / 4; min(verdicts[Proved], verdicts[Vouched], verdicts[Gap], served) < least {
		t.Errorf("each should be at least %d", least)
	}
}

func TestTheModelFindsPlantedMistakes(t *testing.T) {
	slow.Test(t)
	for name, planted := range map[string]mistake{
		"a rebooted disk is taken for proof":   {report: func(r *Replica) { r.Standing = min(2*r.Standing, Current) }},
		"an empty disk is a witness":           {report: func(r *Replica) { r.Standing = max(r.Standing, Current-2*min(r.Standing, 1)) }},
		"floors are ignored":                   {report: func(r *Replica) { r.Floor = Entry{} }},
		"only applied memberships count":       {report: func(r *Replica) { r.Logged = r.Logged[:min(1, len(r.Logged))] }},
		"a joint membership counts as the new": {from: 400, report: forgetOutgoing},
		"a gap begins one write late":          {plan: shortenGaps},
		"other runs are ignored":               {hidesFreezes: true},
		"a replica that is away is ignored":    {report: forgetAway},
		"a node that has reported goes on":     {staysRunning: true, asksOnce: true},
		"any disk of a listed node goes on":    {from: 5700, ignoresNonce: true},
		"a replica that has no seat goes on":   {from: 2300, keepsUnseated: true},
		"nobody checks that all are frozen":    {from: 2500, asksOnce: true},
		"a new voter is given no floor":        {setsNoFloor: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _, err := explore(planted, 30_000)
			if err == nil {
				t.Fatal("the model found nothing")
			}
			t.Logf("%.150s", err)
		})
	}
}

func forgetOutgoing(r *Replica) {
	r.Known.Outgoing = nil
	for i := range r.Logged {
		r.Logged[i].Outgoing = nil
	}
}

func shortenGaps(p *Plan, _ []Report) {
	p.Layout.Gaps = slices.Clone(p.Layout.Gaps)
	for i := range p.Layout.Gaps {
		p.Layout.Gaps[i].After++
	}
}

func forgetAway(r *Replica) {
	r.Known.Away = 0
	for i := range r.Logged {
		r.Logged[i].Away = 0
	}
}
