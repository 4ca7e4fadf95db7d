package restart

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

type model struct {
	*rand.Rand
	setup
	first *wire.Membership
	nodes []*modelNode
	// frail are the nodes whose disks may be old.
	ids, frail []cluster.NodeID
	// images are old disks. machines are the disks that were left behind with a mark that matches them.
	images, machines map[cluster.NodeID][]modelDisk
	inFlight         []modelMessage
	committed        []modelEntry
	// committedIn is the term of the leader that first committed each.
	committedIn []uint64
	serial      int
	changes     bool

	violation string
	seen      map[string]bool
	steps     [][]any
}

func newModel(s setup, seed uint64) *model {
	m := &model{
		Rand: rand.New(rand.NewPCG(seed, 0)), setup: s, seen: map[string]bool{}, first: &wire.Membership{Version: 1, Term: 1, Index: 1},
		images: map[cluster.NodeID][]modelDisk{}, machines: map[cluster.NodeID][]modelDisk{},
	}
	for id := range uint32(s.size) {
		m.first.Voters = append(m.first.Voters, id+1)
	}
	spares := 0
	if m.changes = m.IntN(2) == 0 || s.strands; m.changes {
		spares = 2
	}
	m.changes = m.changes || s.away
	for id := range cluster.NodeID(s.size + spares) {
		m.nodes, m.ids = append(m.nodes, &modelNode{id: id + 1}), append(m.ids, id+1)
		disk := modelDisk{Record{Term: 1, Known: m.first}, modelLog{{1, 0, m.first}}}
		if int(id) >= s.size {
			disk = emptyModelDisk()
		}
		m.start(m.nodes[id], disk)
	}
	return m
}

func runModel(s setup, seed uint64) *model {
	m := newModel(s, seed)
	frail, optional := s.size/2, []func(){m.restart, m.reboot, m.oldDisk, m.oldDisk, m.forgetAtOnce, m.deliverOne, m.calm}
	if s.anyDiskIsLost {
		frail = len(m.nodes)
	} else {
		optional = append(optional, m.move, m.goBack)
	}
	for _, i := range m.Perm(len(m.nodes))[:frail] {
		m.frail = append(m.frail, m.ids[i])
	}
	// Each seed has its own mix of steps, as a few kinds meet each other more often than all would.
	steps := []func(){m.campaign, m.propose, m.propose, m.tick, m.tick}
	for _, step := range optional {
		if m.IntN(2) == 0 {
			steps = append(steps, step)
		}
	}
	if s.strands {
		steps = append(steps, m.tick, m.calm, m.strandNewcomer, m.strandNewcomer)
	}
	if s.away {
		steps = append(steps, m.calm, m.moveAmidAChange, m.forgetAReseating)
	}
	for range 150 {
		steps[m.IntN(len(steps))]()
		m.exchange(m.Uint32()|m.Uint32(), 1+m.IntN(4))
		if m.overthrow(); m.violation != "" {
			break
		}
	}
	return m
}

// saw notes an event if it has happened, and reports that.
func (m *model) saw(event string, happened bool) bool {
	if happened {
		m.seen[event] = true
	}
	return happened
}

func (m *model) note(what ...any) { m.steps = append(m.steps, what) }

func (m *model) trace() (lines []string) {
	for _, step := range m.steps {
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(step...)))
	}
	return lines
}

func (m *model) anyNode() *modelNode   { return m.nodes[m.IntN(len(m.nodes))] }
func (m *model) frailNode() *modelNode { return m.nodes[m.frail[m.IntN(len(m.frail))]-1] }

// unwitting returns the nodes that may not know their disks to be old.
func (m *model) unwitting() []cluster.NodeID {
	if m.anyDiskIsLost && !m.fewCannotTell {
		return nil
	}
	return m.frail[:m.size/2]
}

func (m *model) unwittingNode() *modelNode { return m.nodes[m.unwitting()[m.IntN(m.size/2)]-1] }

func (m *model) restart() {
	n := m.anyNode()
	m.note("restart", n.id)
	m.start(n, n.disk())
}

func (m *model) startInDoubt(n *modelNode, disk modelDisk) {
	disk.Doubtful = true
	m.start(n, disk)
}

// startOnOldDisk may have a mark that gives the disk away.
func (m *model) startOnOldDisk(n *modelNode, disk modelDisk) {
	disk.Lost = disk.Lost || !slices.Contains(m.unwitting(), n.id) || m.IntN(2) == 0
	m.note("old disk", n.id, disk.log.end(), "known as such", disk.Lost)
	m.startInDoubt(n, disk)
}

func (m *model) reboot() {
	n := m.anyNode()
	m.note("reboot", n.id)
	m.startInDoubt(n, n.disk())
}

func (m *model) oldDisk() {
	n := m.frailNode()
	m.images[n.id] = append(m.images[n.id], emptyModelDisk(), n.disk())
	m.startOnOldDisk(n, m.images[n.id][m.IntN(len(m.images[n.id]))])
}

func (m *model) move() {
	n := m.unwittingNode()
	m.note("move", n.id)
	m.machines[n.id] = append(m.machines[n.id], n.disk())
	m.startInDoubt(n, n.disk())
}

func (m *model) goBack() {
	n := m.unwittingNode()
	if left := m.machines[n.id]; len(left) > 0 {
		i := m.IntN(len(left))
		m.note("go back", n.id, "to machine", i)
		disk := left[i]
		left[i] = n.disk()
		m.start(n, disk)
	}
}

func (m *model) tick() {
	for _, n := range m.nodes {
		for _, to := range m.ids {
			if n.match != nil && n.progress[to] > 0 {
				m.send(n, "heartbeat", to, n.progress[to])
			}
		}
		m.act(n, n.Tick())
	}
}

// exchange lets some nodes, given as bits, talk among themselves for a while. What they send the others stays in flight, or is lost.
func (m *model) exchange(side uint32, rounds int) {
	for range rounds {
		batch := m.inFlight
		m.inFlight = nil
		for _, message := range batch {
			if m.violation != "" {
				return
			}
			if side>>message.from&(side>>message.to)&1 == 1 {
				m.deliver(message)
			} else if m.IntN(3) > 0 {
				m.inFlight = append(m.inFlight, message)
			}
		}
	}
}

func (m *model) deliverOne() {
	if len(m.inFlight) > 0 {
		m.deliver(m.inFlight[m.IntN(len(m.inFlight))]) // and it may come again
	}
}

// overthrow cuts off the holders of the last committed entry, if the rest might be a majority, and has the rest elect a leader.
func (m *model) overthrow() {
	var side uint32
	var rest []*modelNode
	last := len(m.committed) - 1
	for _, n := range m.nodes {
		if len(n.log) <= last || n.log[last].serial != m.committed[last].serial {
			side, rest = side|1<<n.id, append(rest, n)
		}
	}
	if len(rest) <= m.size/2 || m.IntN(3) > 0 {
		return
	}
	m.tick()
	m.exchange(side, 2)
	for _, n := range append(rest, rest...) {
		m.campaignOf(n)
		m.exchange(side, 2)
	}
}

// calm lets all but one node work for long enough to change the members.
func (m *model) calm() {
	side := ^uint32(1 << m.anyNode().id)
	for range m.IntN(10) {
		if !slices.ContainsFunc(m.nodes, func(n *modelNode) bool { return n.match != nil }) {
			m.campaign()
		}
		m.tick()
		m.exchange(side, 3)
		m.propose()
		m.exchange(side, 2)
	}
}

// forgetAtOnce has a node acknowledge an entry that the others have yet to get, lose it, and poll.
func (m *model) forgetAtOnce() {
	n, leader := m.frailNode(), slices.IndexFunc(m.nodes, func(n *modelNode) bool { return n.match != nil })
	before := n.disk()
	m.propose()
	m.exchange(1<<n.id|1<<(leader+1), 2)
	m.startOnOldDisk(n, before)
	m.tick()
	m.exchange(^uint32(1<<(leader+1)), 2)
}

func (m *model) campaign() { m.campaignOf(m.anyNode()) }

// seatLearner returns the joint membership in which the learner takes some voter's place.
func (m *model) seatLearner(now *wire.Membership) *wire.Membership {
	voters := slices.Clone(now.Voters)
	if now.Away != 0 {
		voters = append(voters, now.Away)
	}
	voters[m.IntN(len(voters))] = now.Learners[0].Node
	return &wire.Membership{Voters: voters, Outgoing: now.Voters}
}

func without(voters []uint32, id cluster.NodeID) []uint32 {
	return slices.DeleteFunc(slices.Clone(voters), func(voter uint32) bool { return voter == uint32(id) })
}

func (m *model) propose() {
	for _, n := range m.nodes {
		if n.match != nil {
			m.append(n, m.nextMembers(n))
		}
	}
}

// nextMembers returns nil for an ordinary entry.
func (m *model) nextMembers(n *modelNode) *wire.Membership {
	now := n.applied
	ready := n.match[learnerOf(now)] > 0 && len(now.Voters) <= m.size
	switch {
	case !m.mayChange(n) || m.IntN(2) == 0:
		return nil
	case now.Joint() && slices.Contains(now.Staying(), n.id):
		return &wire.Membership{Voters: now.Voters, Away: now.Away, Learners: now.Learners}
	case now.Joint(): // another leader must end it
		return nil
	case ready && m.IntN(4) > 0:
		return m.seatLearner(now)
	case now.Away != 0 && m.IntN(4) == 0:
		delete(n.progress, cluster.NodeID(now.Away))
		return Reseat(now)
	case now.Away != 0:
		return nil
	case m.away && len(now.Voters) == m.size && m.IntN(4) > 0:
		next := SetAside(now, cluster.Without(now.Staying(), n.id)[m.IntN(m.size-1)])
		if m.planted == awayInOneStep {
			next.Outgoing = nil
		}
		return next
	case ready: // as in a log of format 1
		return &wire.Membership{Voters: append(slices.Clone(now.Voters), now.Learners[0].Node)}
	case len(now.Voters) > m.size:
		others := cluster.Without(now.Staying(), n.id)
		return &wire.Membership{Voters: without(now.Voters, others[m.IntN(len(others))])}
	}
	return &wire.Membership{Voters: now.Voters} // and the learner, if there is one, loses its seat
}

// strandNewcomer has a node lead, seat its learner, send it alone one entry more, and lose both.
func (m *model) strandNewcomer() {
	n := m.frailNode()
	for _, step := range []func(){m.tick, func() { m.campaignOf(n) }, m.tick, m.propose} {
		step()
		m.exchange(^uint32(0), 4)
	}
	newcomer, before := learnerOf(n.applied), n.disk()
	if !m.mayChange(n) || n.match[newcomer] == 0 || len(n.applied.Voters) != m.size {
		return
	}
	m.append(n, m.seatLearner(n.applied))
	m.exchange(m.Uint32()|1<<n.id|1<<newcomer, 1+m.IntN(2))
	if n.match != nil {
		m.append(n, nil)
		m.exchange(1<<n.id|1<<newcomer, 1+m.IntN(2))
	}
	m.inFlight = slices.DeleteFunc(m.inFlight, func(message modelMessage) bool { return message.from == n.id })
	m.startOnOldDisk(n, before)
	for range 4 {
		m.tick()
		m.exchange(^uint32(0), 2)
	}
}

// moveAmidAChange has a node leave its machine with an entry that it does not know to be committed, work elsewhere, and go back.
// One node hears of none of that.
func (m *model) moveAmidAChange() {
	if m.anyDiskIsLost {
		return
	}
	side := ^uint32(1 << m.anyNode().id)
	for _, step := range []func(){m.propose, m.move, m.tick, m.tick, m.propose, m.propose} {
		step()
		m.exchange(side, 2)
	}
	m.inFlight = nil
	m.goBack()
}

// forgetAReseating has a leader give a vote back, work with that node alone, and then meet the other voter on a disk from before.
func (m *model) forgetAReseating() {
	n := m.frailNode()
	back, before := cluster.NodeID(n.applied.GetAway()), n.disk()
	if !m.mayChange(n) || back == 0 || n.applied.Joint() {
		return
	}
	delete(n.progress, back)
	m.append(n, Reseat(n.applied))
	m.exchange(^uint32(0), 1+m.IntN(2))
	m.propose()
	m.exchange(1<<n.id|1<<back, 2)
	m.inFlight = nil
	m.startOnOldDisk(n, before)
	m.tick()
	m.exchange(^uint32(1<<back), 2)
}
