package standby

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// This is a model of a standby, with the real count and decide. Tallies come late, and a mirror acts on one long after it has decided.
// The serving region has bursts and outages, lets its log go, and splits a group. Nodes pause and restart, and disks fill or fail to copy.
//
// At every step, a standby that could once take over still can, and no line outgrows its memory.
// After any number of steps the faults end, and the cut must then reach the present, with every mirror in step.

var modelSeeds = flag.Uint64("model.seeds", 25, "how many seeds of the model to run for each setup")

type setup struct {
	replicas, nodes int
	// silences lets nodes go unheard. The one that keeps the only cut may be among them, so that cut is checked only with wantsCut.
	silences, wantsCut bool
	// broken has the first node fail at every copy, for good.
	broken bool
	// planted changes what decide has said.
	planted func(situation, *step)
}

func TestTheStandbyAlwaysCatchesUpAndKeepsACut(t *testing.T) {
	for name, s := range map[string]setup{
		"three": {replicas: 3, nodes: 3}, "four nodes": {replicas: 3, nodes: 4}, "five": {replicas: 5, nodes: 5}, "one": {replicas: 1, nodes: 2, silences: true},
		"silences": {replicas: 3, nodes: 4, silences: true}, "one cannot copy": {replicas: 3, nodes: 3, broken: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *modelSeeds {
				if err := explore(s, seed); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestTheOldCutOutlastsCopiesWithOneMirrorOrASilentNode(t *testing.T) {
	for _, s := range []setup{{replicas: 1, nodes: 2}, {replicas: 3, nodes: 3, silences: true, wantsCut: true}} {
		var broken error
		for seed := uint64(0); seed < 1000 && broken == nil; seed++ {
			if broken = explore(s, seed); broken != nil && !strings.Contains(broken.Error(), "no cut") {
				t.Fatalf("seed %d: %v", seed, broken)
			}
		}
		knownbug.Shows(t, "old-cut-can-be-lost-amid-copies", broken)
	}
}

// The first three are the rules of release 0.5.0.
func TestTheModelFindsPlantedMistakes(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		planted func(situation, *step)
		finds   string
	}{
		"a line that has applied nothing lately waits": {func(s situation, next *step) {
			next.pull = next.pull && (!s.overflows || s.own.Applied.Add(fresh) >= s.cut)
		}, "stands still"},
		"a copy waits for any earlier mirror": {func(s situation, next *step) {
			next.copy = next.copy && (s.earlier == 0 || len(s.copySources()) > 0)
		}, "stands still"},
		"a mirror copies as soon as it must": {func(s situation, next *step) { next.copy = s.own.needsCopy && !s.leaving }, "no cut"},
		"a mirror leaves before it has been counted": {func(s situation, next *step) {
			if next.away && s.own.away == 0 {
				s.own.away, s.counted.away = 1, 1
				*next = s.decide()
			}
		}, "no cut"},
		"a line pulls whenever it has nothing to apply": {func(s situation, next *step) { next.pull = next.pull || s.due > s.front.limit }, "outgrown"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20000) {
				if err := explore(setup{replicas: 3, nodes: 3, planted: c.planted}, seed); err != nil && strings.Contains(err.Error(), c.finds) {
					return
				}
			}
			t.Fatal("it went unnoticed")
		})
	}
}

// modelLog is a group's log in the serving region. Its first entry is where it begins, and it no longer goes on from those before gone.
type modelLog struct {
	stamps    []hlc.Timestamp
	straddles map[int][2]hlc.Timestamp
	gone      int
	sealed    bool
}

// modelLine has places in its group's log, or -1.
type modelLine struct {
	node                    *modelNode
	group                   cluster.GroupID
	kept, applied, received int
	lacks                   hlc.Timestamp
	stranded                bool
	away                    uint64
	failures                uint32
	// doing is what its applier has decided, and has yet to do.
	doing func()
}

type modelNode struct {
	id                   cluster.NodeID
	lines                map[cluster.GroupID]*modelLine
	view, coming         *tallied
	paused, full, broken bool
}

type model struct {
	setup
	rng    *rand.Rand
	layout *cluster.Layout
	now    hlc.Timestamp
	logs   map[cluster.GroupID]*modelLog
	nodes  []*modelNode
	heard  map[cluster.NodeID][]mirror
	// room is how many entries may wait in a line, and batch how many a reply has.
	room, batch int
	wasReady    bool
}

// The parent is split into the two groups after it.
const modelParent, longestBurst = 1, 6

func explore(s setup, seed uint64) error {
	m := newModel(s, seed)
	for range m.rng.IntN(3) * 25 { // most runs begin with a standby that is whole
		m.round()
	}
	for range m.rng.IntN(1500) {
		switch {
		case m.rng.IntN(25) == 0:
			m.fault()
		case m.rng.IntN(20) == 0:
			m.tick()
		default:
			actions := m.actions()
			actions[m.rng.IntN(len(actions))]()
		}
		if err := m.check(); err != nil {
			return fmt.Errorf("%w\n%s", err, m)
		}
	}
	for _, n := range m.nodes {
		n.paused, n.full, n.broken = false, false, s.broken && n.id == 1
	}
	present := m.now
	for range 600 {
		m.round()
		if err := m.check(); err != nil {
			return fmt.Errorf("%w\n%s", err, m)
		}
		if t := m.nodes[0].view; t.lacking == "" && min(t.cut, t.last) > present && (t.straggler == "" || s.broken) {
			return nil
		}
	}
	return fmt.Errorf("the cut stands still\n%s", m)
}

func newModel(s setup, seed uint64) *model {
	m := &model{setup: s, rng: rand.New(rand.NewPCG(seed, 1)), now: 10 * cut, logs: map[cluster.GroupID]*modelLog{}, heard: map[cluster.NodeID][]mirror{}}
	m.room, m.batch = m.rng.IntN(8), 1+m.rng.IntN(4)
	m.layout = &cluster.Layout{Shards: 4, Ranges: cluster.EvenRanges(4, 2), Groups: make([][]cluster.NodeID, 4), Mirrors: map[cluster.GroupID][]cluster.NodeID{}}
	m.layout.Groups[0] = make([]cluster.NodeID, s.replicas)
	for i := range s.nodes {
		m.nodes = append(m.nodes, &modelNode{id: cluster.NodeID(i + 1), lines: map[cluster.GroupID]*modelLine{}, view: unheard})
		m.layout.Nodes = append(m.layout.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Standby: true})
	}
	for _, g := range m.layout.AllGroups() {
		m.logs[g] = &modelLog{stamps: []hlc.Timestamp{m.now}, straddles: map[int][2]hlc.Timestamp{}}
		for _, i := range m.rng.Perm(s.nodes)[:s.replicas] {
			m.layout.Mirrors[g] = append(m.layout.Mirrors[g], m.nodes[i].id)
			m.nodes[i].want(g, -1)
		}
	}
	return m
}

func (n *modelNode) want(g cluster.GroupID, from int) {
	if n.lines[g] == nil {
		n.lines[g] = &modelLine{node: n, group: g, kept: from, applied: -1, received: from}
	}
}

// round is a fair one, in which the standby is several times as quick as the serving region.
func (m *model) round() {
	m.tick()
	for range 8 {
		actions := m.actions()
		for _, i := range m.rng.Perm(len(actions)) {
			actions[i]()
		}
	}
}

// tick takes the serving region to the next cut. A group may have a write before that, or one that straddles it.
func (m *model) tick() {
	m.now += cut
	for _, g := range m.layout.AllGroups() {
		switch log := m.logs[g]; m.rng.IntN(8) {
		case 0:
			log.straddles[len(log.stamps)] = [2]hlc.Timestamp{m.now - 1, m.now}
			log.stamps = append(log.stamps, m.now+1)
		case 1, 2:
			log.stamps = append(log.stamps, m.now-cut/2, m.now)
		default:
			log.stamps = append(log.stamps, m.now)
		}
	}
}

func (m *model) fault() {
	n, groups := m.nodes[m.rng.IntN(len(m.nodes))], m.layout.AllGroups()
	switch log := m.logs[groups[m.rng.IntN(len(groups))]]; m.rng.IntN(10) {
	case 0: // an outage
		m.now = m.now.Add(2 * maxAhead)
		m.tick()
	case 1: // a burst
		for range longestBurst {
			log.stamps = append(log.stamps, log.stamps[len(log.stamps)-1]+2)
		}
		m.tick()
	case 2, 3:
		for range m.rng.IntN(5) {
			m.tick()
		}
		log.gone = len(log.stamps) - 1
	case 4:
		m.split()
	case 5:
		n.full = m.rng.IntN(3) == 0
	case 6:
		n.broken = m.rng.IntN(2) == 0
	case 7:
		if n.paused = m.silences && m.rng.IntN(2) == 0; n.paused {
			delete(m.heard, n.id)
		}
	case 8: // a restart
		n.view, n.coming = unheard, nil
		for _, l := range n.lines {
			l.stranded, l.away, l.failures, l.doing = false, 0, 0, nil
		}
	case 9: // a new hub
		if m.silences {
			clear(m.heard)
		}
	}
}

func (m *model) split() {
	parent, l := m.logs[modelParent], m.layout
	if parent.sealed {
		return
	}
	for range m.rng.IntN(4) {
		m.tick()
	}
	parent.sealed, parent.gone = true, max(parent.gone, m.rng.IntN(2)*len(parent.stamps))
	l.Former, l.Ranges = cluster.Ranges{l.Ranges[1]}, cluster.Ranges{l.Ranges[0], {Group: 2, First: 2, Last: 2, Epoch: 2}, {Group: 3, First: 3, Last: 3, Epoch: 2}}
	for _, g := range []cluster.GroupID{2, 3} {
		m.logs[g] = &modelLog{stamps: []hlc.Timestamp{parent.stamps[len(parent.stamps)-1]}, straddles: map[int][2]hlc.Timestamp{}}
		l.Mirrors[g] = slices.Clone(l.Mirrors[modelParent])
		m.rng.Shuffle(m.replicas, func(i, j int) { l.Mirrors[g][i], l.Mirrors[g][j] = l.Mirrors[g][j], l.Mirrors[g][i] })
	}
	delete(l.Mirrors, modelParent)
}

func (m *model) actions() (actions []func()) {
	actions = append(actions, func() {})
	for _, n := range m.nodes {
		if n.paused {
			continue
		}
		m.arrange(n)
		actions = append(actions, func() { m.tally(n) })
		for _, l := range n.sortedLines() {
			actions = append(actions, func() { m.pull(l) }, func() { m.apply(l) }, func() { m.heal(l) })
		}
	}
	return actions
}

func (n *modelNode) sortedLines() (lines []*modelLine) {
	for _, g := range slices.Sorted(maps.Keys(n.lines)) {
		lines = append(lines, n.lines[g])
	}
	return lines
}

func (m *model) atSeal(l *modelLine, place int) bool {
	return m.logs[l.group].sealed && place == len(m.logs[l.group].stamps)-1
}

func (m *model) arrange(n *modelNode) {
	parent := n.lines[modelParent]
	if parent == nil || !m.logs[modelParent].sealed {
		return
	}
	for _, g := range []cluster.GroupID{2, 3} {
		if parent.stranded || parent.applied < 0 {
			n.want(g, -1)
		} else if m.atSeal(parent, parent.received) {
			n.want(g, 0)
		}
	}
	if n.lines[2] != nil && (parent.applied < 0 || n.lines[2].applied >= 0 && n.lines[3].applied >= 0) {
		delete(n.lines, modelParent)
	}
}

func (m *model) stamp(g cluster.GroupID, place int) hlc.Timestamp {
	if place < 0 {
		return 0
	}
	return m.logs[g].stamps[place]
}

func (m *model) mirrorOf(l *modelLine) mirror {
	g, parent, from := l.group, l.node.lines[modelParent], max(l.applied, l.kept)
	told := mirror{
		Holding:   recovery.Holding{Node: l.node.id, Group: g, Applied: m.stamp(g, from), Received: m.stamp(g, l.received), Lacks: l.lacks},
		keptAfter: m.stamp(g, l.kept), needsCopy: l.stranded || l.received < 0, away: l.away, failures: l.failures,
	}
	if l.applied < 0 {
		if told.Lacks = hlc.Max; g > modelParent && parent != nil {
			told.Lacks, told.needsCopy = parent.lacks, told.needsCopy || parent.stranded
		}
	}
	for place := from + 1; place <= l.received; place++ {
		if span, ok := m.logs[g].straddles[place]; ok {
			told.Straddled = append(told.Straddled, span)
		}
	}
	if l.node.full {
		told.failures = noRoom
	}
	return told
}

// tally takes the answer that is on its way, or else asks.
func (m *model) tally(n *modelNode) {
	if n.coming != nil {
		n.view, n.coming = n.coming, nil
		m.wasReady = m.wasReady || n.view.lacking == ""
		return
	}
	m.heard[n.id] = nil
	for _, l := range n.sortedLines() {
		m.heard[n.id] = append(m.heard[n.id], m.mirrorOf(l))
	}
	var mirrors []mirror
	for _, other := range m.nodes {
		mirrors = append(mirrors, m.heard[other.id]...)
	}
	t := count(m.layout, mirrors, len(m.heard))
	n.coming = &tallied{t, byGroup(mirrors)}
}

func (m *model) decide(l *modelLine) (situation, step) {
	s := l.node.view.situationOf(m.mirrorOf(l), m.layout, func(cluster.NodeID) bool { return false })
	from := max(l.applied, l.kept)
	if s.due = hlc.Max; from < l.received {
		s.due = m.stamp(l.group, from+1)
	}
	s.overflows = l.received-from > m.room || l.applied >= 0 && s.own.Received > s.own.Applied.Add(maxAhead)
	next := s.decide()
	if m.planted != nil {
		m.planted(s, &next)
	}
	return s, next
}

func (m *model) on(node cluster.NodeID, g cluster.GroupID) *modelLine {
	if n := m.nodes[node-1]; !n.paused {
		return n.lines[g]
	}
	return nil
}

func (m *model) pull(l *modelLine) {
	s, next := m.decide(l)
	if !next.pull || l.received < 0 || m.atSeal(l, l.received) {
		return
	}
	take := func(end int) {
		l.received, l.stranded = max(l.received, min(end, l.received+m.batch)), l.stranded && end <= l.received
	}
	takeFrom := func(node cluster.NodeID) bool {
		near := m.on(node, l.group)
		if near != nil && near.kept >= 0 && near.kept <= l.received {
			take(near.received)
			return true
		}
		return false
	}
	if near := s.feeder(m.now); near != 0 && takeFrom(near) {
		return
	}
	if log := m.logs[l.group]; l.received >= log.gone {
		take(len(log.stamps) - 1)
	} else if !slices.ContainsFunc(s.lastFeeders(), takeFrom) {
		l.stranded = true
	}
}

func (m *model) apply(l *modelLine) {
	if l.node.lines[l.group] != l {
		return
	} else if doing := l.doing; doing != nil {
		l.doing = nil
		doing()
		return
	}
	s, next := m.decide(l)
	if !next.away {
		l.away = 0
	} else if l.away == 0 {
		l.away = 1 + m.rng.Uint64N(1<<60)
	}
	if next.copy {
		l.doing = m.copy(l, s.copySources())
	} else if l.applied >= 0 {
		l.doing = func() { m.applyUpTo(l, next.applyUpTo) }
	}
}

func (m *model) applyUpTo(l *modelLine, limit hlc.Timestamp) {
	for l.applied < l.received && m.stamp(l.group, l.applied+1) <= limit {
		l.applied++
	}
	if l.kept = max(l.kept, l.applied-m.room/4); l.lacks == 0 && !l.stranded {
		l.failures = 0
	}
	if m.atSeal(l, l.applied) {
		for _, g := range []cluster.GroupID{2, 3} {
			l.node.want(g, 0)
			if heir := l.node.lines[g]; heir.applied < 0 {
				heir.kept, heir.applied, heir.received, heir.lacks = 0, 0, max(0, heir.received), l.lacks
			}
		}
	}
}

// copy is of the source as it is when the copy begins.
func (m *model) copy(l *modelLine, near []cluster.NodeID) (land func()) {
	place := len(m.logs[l.group].stamps) - 1
	if turn := int(l.failures) % (len(near) + m.replicas); turn < len(near) {
		if place = -1; m.on(near[turn], l.group) != nil {
			place = m.on(near[turn], l.group).applied
		}
	}
	return func() {
		if place < max(0, l.applied) || l.node.broken || l.node.full {
			l.failures++
			return
		}
		if l.applied < 0 && m.rng.IntN(2) == 0 {
			l.lacks = m.stamp(l.group, place)
		}
		l.kept, l.applied, l.received, l.stranded, l.failures = place, place, max(place, l.received), false, 0
	}
}

func (m *model) heal(l *modelLine) {
	s, _ := m.decide(l)
	if _, waits := s.healSources(); l.lacks == 0 || waits || m.rng.IntN(10) > 0 {
		return
	}
	if l.node.broken || l.node.full {
		l.failures++
	} else {
		l.lacks = 0
	}
}

func (m *model) check() error {
	var holdings []recovery.Holding
	for _, n := range m.nodes {
		for _, l := range n.lines {
			if holdings = append(holdings, m.mirrorOf(l).Holding); l.received-max(l.applied, l.kept) > m.room+m.batch+8*longestBurst {
				return fmt.Errorf("n%d's line of group %d has outgrown its memory", n.id, l.group)
			}
		}
	}
	if _, lacking := recovery.TakeStock(m.layout, holdings).Takeover(m.setup.nodes); m.wasReady && lacking != "" && (!m.silences || m.wantsCut) {
		return fmt.Errorf("it has no cut any more: %s", lacking)
	}
	return nil
}

func (m *model) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "at %d, with room for %d and %v\n", m.now, m.room, m.layout.Mirrors)
	for _, n := range m.nodes {
		fmt.Fprintf(&text, "n%d goes by %+v\n", n.id, n.view.tally)
		for _, l := range n.sortedLines() {
			s, next := m.decide(l)
			fmt.Fprintf(&text, "  group %d has %d to %d, lacks %d, needs a copy %v, failures %d, spare %v, scout %v: %+v\n",
				l.group, s.own.Applied, s.own.Received, s.own.Lacks, s.own.needsCopy, s.own.failures, s.counted.spare, s.counted.scout, next)
		}
	}
	return strings.ReplaceAll(text.String(), "00000000 ", "e8 ")
}
