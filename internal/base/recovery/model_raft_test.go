package recovery

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// This half of the model is a cluster in ordinary life: Raft, moves, splits, voters that are away, reboots and bad disks.
// Each step is one exchange of messages, and does nothing unless its conditions hold. model_test.go adds the recoveries.

// modelEntry is a write if it has a stamp, and otherwise a change of members or a leader's first entry.
type modelEntry struct {
	Entry
	stamp   hlc.Timestamp
	shard   uint32
	members *Members
}

type modelReplica struct {
	log      []*modelEntry
	commit   int
	term     uint64
	standing Standing
	floor    Entry
	known    Members
	dropped  bool
	// match is set while it leads.
	match map[cluster.NodeID]int
	// wentBack is what no node can see: it comes of an older copy, and has not left doubt since.
	wentBack bool
}

type modelDisk struct {
	node            cluster.NodeID
	epoch, fencedBy Epoch
	nonce           uint64
	layout          *cluster.Layout
	fencedSince     hlc.Timestamp
	replicas        map[cluster.GroupID]*modelReplica
	// swapped says that the node has been given another disk in this epoch, so an operator would be wrong to vouch for it.
	swapped bool
	freezes []Freeze
}

// truth is what has really happened in one epoch.
type truth struct {
	layout    *cluster.Layout
	acked     []*modelEntry
	committed map[cluster.GroupID][]*modelEntry
}

type world struct {
	*rand.Rand
	disks   []*modelDisk
	copies  []*modelDisk
	down    map[cluster.NodeID]bool
	truths  map[Epoch]*truth
	clock   hlc.Timestamp
	onAck   func(Epoch, *modelEntry)
	failure error
}

func (w *world) fail(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf(format, args...)
	}
}

func endOf(log []*modelEntry) Entry {
	if len(log) == 0 {
		return Entry{}
	}
	return log[len(log)-1].Entry
}

func changesIn(log []*modelEntry) (changes []Members) {
	for _, e := range log {
		if e.members != nil {
			changes = append(changes, *e.members)
		}
	}
	return changes
}

func membersAfter(log []*modelEntry) Members {
	for _, e := range slices.Backward(log) {
		if e.members != nil {
			return *e.members
		}
	}
	return Members{}
}

func (m Members) all() []cluster.NodeID { return slices.Concat(m.Voters, m.Outgoing) }

func (m Members) hasQuorum(counts func(cluster.NodeID) bool) bool {
	most := func(set []cluster.NodeID) bool { return len(filter(set, counts)) > len(set)/2 }
	return most(m.Voters) && (m.Outgoing == nil || most(m.Outgoing))
}

func (r *modelReplica) applied() Members { return membersAfter(r.log[:r.commit]) }

func (r *modelReplica) add(e modelEntry) {
	e.Entry = Entry{r.term, uint64(len(r.log) + 1)}
	if e.members != nil {
		e.members.Entry = e.Entry
	}
	r.log = append(slices.Clip(r.log), &e)
}

func (r *modelReplica) commitTo(index int) {
	r.commit = max(r.commit, index)
	if m := r.applied(); m.Version > r.known.Version {
		r.known = m
	}
}

func (d *modelDisk) groups() []cluster.GroupID { return slices.Sorted(maps.Keys(d.replicas)) }

func (d *modelDisk) clone() *modelDisk {
	c := *d
	c.replicas, c.freezes = map[cluster.GroupID]*modelReplica{}, slices.Clone(d.freezes)
	for g, r := range d.replicas {
		c.replicas[g] = new(*r)
		c.replicas[g].match = nil
	}
	return &c
}

func pick[T any](w *world, items []T) T { return items[w.IntN(len(items))] }

// reaches reports whether a node takes part in a disk's epoch just now.
func (w *world) reaches(d *modelDisk, id cluster.NodeID) bool {
	other := w.disks[id-1]
	return !w.down[id] && other.epoch == d.epoch && other.nonce == 0 && other.fencedBy == ""
}

// peer returns a node's replica, if it can be reached and is not in doubt.
func (w *world) peer(d *modelDisk, id cluster.NodeID, g cluster.GroupID) *modelReplica {
	if r := w.disks[id-1].replicas[g]; r != nil && r.standing == Current && w.reaches(d, id) {
		return r
	}
	return nil
}

// work gives a node a turn at all that it does by itself. Each part may fail to happen.
func (w *world) work(d *modelDisk) {
	if !w.reaches(d, d.node) {
		return
	}
	if other := pick(w, w.disks); w.reaches(d, other.node) && other.layout.Version > d.layout.Version {
		d.layout = other.layout
	}
	for _, g := range d.layout.SeatsOn(d.node) {
		if r := d.replicas[g]; g != cluster.ControlGroup && (r == nil || r.dropped) {
			d.replicas[g] = &modelReplica{}
		}
	}
	for _, g := range d.groups() {
		for _, step := range []func(*modelDisk, cluster.GroupID, *modelReplica){w.settle, w.elect, w.propose, w.replicate, w.commit, w.divide, w.drop} {
			if r := d.replicas[g]; !r.dropped && w.IntN(5) > 0 {
				step(d, g, r)
			}
		}
	}
}

func (w *world) elect(d *modelDisk, g cluster.GroupID, r *modelReplica) {
	led := slices.ContainsFunc(w.disks, func(o *modelDisk) bool { p := w.peer(d, o.node, g); return p != nil && p.match != nil })
	if r.standing != Current || endOf(r.log).Compare(r.floor) < 0 || led && w.IntN(12) > 0 {
		return
	}
	if changes := changesIn(r.log[r.commit:]); len(changes) > 1 {
		r.commitTo(int(changes[len(changes)-2].Entry.Index))
	}
	m, term := r.applied(), r.term+1
	voters := filter(m.all(), func(id cluster.NodeID) bool {
		p := w.peer(d, id, g)
		return p != nil && p.term < term && endOf(p.log).Compare(endOf(r.log)) <= 0 && p.floor.Compare(endOf(r.log)) <= 0
	})
	if !slices.Contains(voters, d.node) {
		return
	}
	for _, id := range voters {
		p := w.peer(d, id, g)
		p.term, p.match = term, nil
	}
	if m.hasQuorum(func(id cluster.NodeID) bool { return slices.Contains(voters, id) }) {
		r.match = map[cluster.NodeID]int{}
		r.add(modelEntry{})
	}
}

// propose adds a write, and the next change of members that the leader's layout calls for.
func (w *world) propose(d *modelDisk, g cluster.GroupID, r *modelReplica) {
	if r.match == nil || endOf(r.log[:r.commit]).Term != r.term || membersAfter(r.log).Sealed {
		return
	}
	shards := d.layout.RangeOf(g)
	w.clock++
	r.add(modelEntry{stamp: w.clock, shard: shards.First + w.Uint32N(shards.Last-shards.First+1)})

	m := r.applied()
	next := &Members{Version: m.Version + 1, Layout: d.layout.Version, Voters: m.Voters, Away: m.Away}
	move, moving := d.layout.Moves[g]
	silent := filter(m.Voters, func(id cluster.NodeID) bool { return !w.reaches(d, id) })
	switch wanted := d.layout.Wanted(g); {
	case membersAfter(r.log).Version != m.Version || d.layout.Version < m.Layout:
		return
	case m.Outgoing != nil && !slices.Contains(m.Voters, d.node):
		r.match = nil
		return
	case m.Outgoing != nil:
	case m.Away != 0 && (d.layout.Ended(g) || w.reaches(d, m.Away)):
		next.Voters, next.Away = append(slices.Clip(m.Voters), m.Away), 0
	case d.layout.Ended(g):
		next.Sealed = true
	case moving && !cluster.SameNodes(wanted, m.Voters):
		if slices.ContainsFunc(cluster.Without(wanted, m.Voters...), func(id cluster.NodeID) bool { return id != m.Away && r.match[id] == 0 }) {
			return
		}
		next.Voters, next.Outgoing, next.Away = wanted, m.Voters, 0
	case !moving && m.Away == 0 && len(silent) == 1 && w.IntN(4) == 0:
		next.Voters, next.Outgoing, next.Away = cluster.Without(m.Voters, silent...), m.Voters, silent[0]
	case !moving || m.Layout >= move.Since:
		return
	}
	r.add(modelEntry{members: next})
}

func (w *world) replicate(d *modelDisk, g cluster.GroupID, r *modelReplica) {
	for _, id := range slices.Concat(r.applied().all(), d.layout.Moves[g].Joining) {
		p := w.peer(d, id, g)
		if r.match == nil || p == nil || p == r || w.IntN(4) == 0 {
			continue
		}
		if p.term > r.term {
			r.term, r.match = p.term, nil
			return
		}
		upTo := max(1, len(r.log)-w.IntN(2)*w.IntN(3))
		if len(p.log) < upTo || p.log[upTo-1].Entry != r.log[upTo-1].Entry {
			if p.commit > 0 && (p.commit > upTo || p.log[p.commit-1].Entry != r.log[p.commit-1].Entry) {
				w.fail("node %d overwrites what node %d has committed", d.node, id)
				return
			}
			p.log = r.log[:upTo]
		}
		p.term, p.match, r.match[id] = r.term, nil, max(r.match[id], upTo)
		p.commitTo(min(r.commit, upTo))
	}
}

func (w *world) commit(d *modelDisk, g cluster.GroupID, r *modelReplica) {
	for index := len(r.log); r.match != nil && index > r.commit && r.log[index-1].Term == r.term; index-- {
		if r.applied().hasQuorum(func(id cluster.NodeID) bool { return id == d.node || r.match[id] >= index }) {
			r.commitTo(index)
			t := w.truths[d.epoch]
			for _, e := range r.log[min(index, len(t.committed[g])):index] {
				if t.committed[g] = r.log[:index]; e.stamp != 0 {
					t.acked = append(t.acked, e)
					w.onAck(d.epoch, e)
				}
			}
		}
	}
}

// settle stands for the rules of doubt, which have a model of their own. It asks all the other voters, and
// refuses where most disks have gone back together, as nothing can tell that from a power cut.
func (w *world) settle(d *modelDisk, g cluster.GroupID, r *modelReplica) {
	m := membersAfter(w.truths[d.epoch].committed[g])
	intact := func(id cluster.NodeID) bool {
		p := w.disks[id-1].replicas[g]
		return p != nil && p.standing != Lost && !p.wentBack
	}
	if r.standing == Current || !m.hasQuorum(intact) || len(filter(m.all(), func(id cluster.NodeID) bool { return !w.reaches(d, id) })) > 0 {
		return
	}
	for _, other := range w.disks {
		if p := other.replicas[g]; p != nil && other.epoch == d.epoch {
			r.term, r.floor, p.match = max(r.term, p.term), slices.MaxFunc([]Entry{r.floor, p.floor, endOf(p.log)}, Entry.Compare), nil
		}
	}
	r.standing, r.wentBack, r.known = Current, false, m
}

func (w *world) divide(d *modelDisk, g cluster.GroupID, r *modelReplica) {
	seal := r.applied()
	if !seal.Sealed || !slices.Contains(d.layout.Dividing, g) {
		return
	}
	for _, heir := range d.layout.HeirsOf(g) {
		if d.replicas[heir.Group] != nil {
			continue
		}
		h := &modelReplica{log: r.log[:seal.Entry.Index-1], term: seal.Entry.Term, standing: r.standing, wentBack: d.swapped}
		if d.swapped {
			h.standing = min(h.standing, Rebooted)
		}
		h.add(modelEntry{members: &Members{Version: 1, Layout: heir.Epoch, Voters: seal.Voters}})
		h.commitTo(len(h.log))
		if d.replicas[heir.Group] = h; w.truths[d.epoch].committed[heir.Group] == nil {
			w.truths[d.epoch].committed[heir.Group] = h.log
		}
	}
}

func (w *world) drop(d *modelDisk, g cluster.GroupID, r *modelReplica) {
	if !slices.Contains(d.layout.GroupsOn(d.node), g) && d.layout == w.truths[d.epoch].layout && w.IntN(3) == 0 {
		*r = modelReplica{dropped: true, known: r.known}
		for _, other := range w.disks {
			if leader := other.replicas[g]; leader != nil {
				delete(leader.match, d.node) // to join again, it needs a new seat
			}
		}
	}
}

// amend is the control group: it ends what has been done, and begins, redirects or calls off a move, or begins a split.
func (w *world) amend(d *modelDisk) {
	t := w.truths[d.epoch]
	keepers := filter(t.layout.Control, func(id cluster.NodeID) bool { return w.reaches(d, id) })
	if len(keepers) <= len(t.layout.Control)/2 {
		return
	}
	t.layout, _ = t.layout.Amend(func(l *cluster.Layout) error {
		g := pick(w, l.Ranges).Group
		m := membersAfter(t.committed[g])
		move, moving := l.Moves[g]
		switch parent, newborn := l.Newborn(g); {
		case newborn:
			lacking := filter(l.Wanted(g), func(id cluster.NodeID) bool { return w.disks[id-1].replicas[g] == nil })
			if len(lacking) == 0 || len(lacking) == 1 && !w.reaches(d, lacking[0]) {
				l.FinishSplit(parent)
			}
		case moving && m.Layout >= move.Since && m.Outgoing == nil && cluster.SameNodes(m.Voters, l.Wanted(g)):
			delete(l.Moves, g)
		case !moving && l.ShardCount(g) > 1 && w.IntN(4) == 0:
			l.PlanSplit(g)
			l.Split(g)
		case w.IntN(6) == 0 || !moving && w.IntN(2) == 0:
			var wanted []cluster.NodeID
			for _, i := range w.Perm(len(w.disks))[:l.Replicas()] {
				wanted = append(wanted, w.disks[i].node)
			}
			l.Place(g, wanted)
		}
		return nil
	})
	w.disks[pick(w, keepers)-1].layout = t.layout
}

func (w *world) reboot(d *modelDisk) {
	for i := range d.freezes {
		d.freezes[i].Rebooted = true
	}
	for _, r := range d.replicas {
		r.standing, r.match = min(r.standing, Rebooted), nil
	}
}

// swap gives some node an older copy of its disk. The first copies are empty.
func (w *world) swap() {
	d := pick(w, w.copies).clone()
	d.swapped, w.disks[d.node-1] = true, d
	w.reboot(d)
	for _, r := range d.replicas {
		r.wentBack = true
	}
}
