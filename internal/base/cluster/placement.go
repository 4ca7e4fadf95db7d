package cluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Defaults and limits for a new cluster.
const (
	DefaultShards   = 512
	MaxShards       = 4096
	DefaultReplicas = 3
	// groupsPerNode is enough to spread a lost node's leaders, and few enough that writes share entries.
	groupsPerNode = 2
	// DefaultReplaceAfter outlasts a reboot.
	DefaultReplaceAfter = 5 * time.Minute
	// MaxNodes counts removed nodes too.
	MaxNodes = 1 << 14

	maxLabelBytes = 255
	// From largeCluster nodes on, the control group has five seats, if they can be spread as well as three.
	largeCluster = 7
	// timePeers is how many clocks a node compares its own with, if its groups give it too few.
	timePeers = 4
)

var (
	nodeName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	label    = regexp.MustCompile(`^[!-~]*$`)
)

// NewLayout places shards on nodes. Zero shards, replicas or groups means the default.
func NewLayout(nodes []Node, shards, replicas, groups int) (*Layout, error) {
	shards = cmp.Or(shards, DefaultShards)
	groups = cmp.Or(groups, min(shards, groupsPerNode*len(nodes)))
	if replicas == 0 && len(nodes) < DefaultReplicas {
		replicas = 1
	}
	replicas = cmp.Or(replicas, DefaultReplicas)
	switch {
	case len(nodes) == 0:
		return nil, errors.New("a cluster needs at least one node")
	case shards < 1 || shards > MaxShards:
		return nil, fmt.Errorf("shards must be from 1 to %d, not %d", MaxShards, shards)
	case groups < 1 || groups > shards:
		return nil, fmt.Errorf("groups must be from 1 to the number of shards (%d), not %d", shards, groups)
	case replicas != 1 && replicas != 3 && replicas != 5:
		return nil, fmt.Errorf("replicas must be 1, 3 or 5, not %d", replicas)
	case replicas > len(nodes):
		return nil, fmt.Errorf("%d replicas need %d nodes, and there are %d", replicas, replicas, len(nodes))
	}

	l := &Layout{ID: rand.Text(), Version: 1, Shards: uint32(shards), Format: Supported.Newest, ReplaceAfter: DefaultReplaceAfter}
	l.Ranges = EvenRanges(l.Shards, groups)
	for _, n := range nodes {
		if _, err := l.Add(n); err != nil {
			return nil, err
		}
	}
	ring := interleave(interleave(l.Nodes, func(n Node) string { return n.Machine }), func(n Node) string { return n.Zone })
	for g := range groups {
		l.Groups = append(l.Groups, l.copyset(ring, g, groups, replicas))
	}
	l.Control = l.copyset(ring, 0, 1, l.ControlSeats())
	return l, nil
}

// ControlSeats returns how many replicas the control group should have.
func (l *Layout) ControlSeats() int {
	active := slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return n.State != Active || n.Standby })
	usable := slices.DeleteFunc(slices.Clone(active), func(n Node) bool { return !n.Usable() })
	switch {
	// A seat that no node can take over would keep its dead holder from ever being removed.
	case len(active) >= largeCluster && len(usable) >= 5 && l.suitsFiveSeats(active) && l.suitsFiveSeats(usable) || l.Replicas() == 5:
		return 5
	case len(usable) >= 3 || l.Replicas() > 1: // never fewer than a shard has, however many nodes are on their way out
		return 3
	case l.seatedAmong(active) >= 3: // a dead holder may come back, and gives up its seat when it is drained or removed
		return 3
	}
	return 1
}

// seatedAmong counts those of the nodes that hold a seat in the control group, and are not still joining it. One that is
// being replaced counts until its successor has the seat, unless that successor is on its way out: nothing else would end the move.
func (l *Layout) seatedAmong(nodes []Node) int {
	absent := func(id NodeID) bool { return !slices.Contains(nodes, l.Node(id)) }
	seated := l.Established(ControlGroup)
	if move := l.Moves[ControlGroup]; slices.ContainsFunc(move.Joining, absent) {
		seated = Without(seated, move.Leaving...)
	}
	return len(slices.DeleteFunc(seated, absent))
}

// suitsFiveSeats is false if most of five would be in one zone or on one machine, where three need not be.
func (l *Layout) suitsFiveSeats(nodes []Node) bool {
	return !l.MoreFragile(l.copyset(nodes, 0, 1, 5), l.copyset(nodes, 0, 1, 3))
}

// MoreFragile reports whether some replicas would lose their majority with one zone, or with one machine, and others would not.
func (l *Layout) MoreFragile(replicas, than []NodeID) bool {
	for _, place := range []func(Node) string{func(n Node) string { return n.Zone }, func(n Node) string { return n.Machine }} {
		if l.hangOnOne(replicas, place) && !l.hangOnOne(than, place) {
			return true
		}
	}
	return false
}

func (l *Layout) hangOnOne(replicas []NodeID, place func(Node) string) bool {
	held := map[string]int{}
	for _, id := range replicas {
		if held[place(l.Node(id))]++; 2*held[place(l.Node(id))] >= len(replicas) {
			return true
		}
	}
	return false
}

// Add gives a draft a new, active node. By default a node is a zone of its own, and its machine is the host in its address.
func (l *Layout) Add(n Node) (Node, error) {
	n = Node{
		ID: NodeID(len(l.Nodes) + 1), Name: n.Name, Zone: n.Zone, Machine: n.Machine,
		HTTP: n.HTTP, GRPC: n.GRPC, Peer: n.Peer, Key: n.Key, JoinToken: n.JoinToken, Standby: n.Standby,
	}.WithDefaults()
	if err := n.check(); err != nil {
		return n, err
	}
	if len(l.Nodes) == MaxNodes {
		return n, recantpb.Invalidf("a cluster takes at most %d nodes in its life", MaxNodes)
	}
	for _, other := range l.Nodes {
		if other.Name == n.Name {
			return n, recantpb.Invalidf("the name %s is taken; not even a removed node's name is used again", n.Name)
		}
		for _, address := range n.addresses() {
			// Peers check a certificate's name, so nobody takes the new node for the dead one.
			if other.State != Removed && !other.Dead && slices.Contains(other.addresses(), address) {
				return n, recantpb.Invalidf("%s is the address of node %s; another node can take it once that one is removed, or has been down for long enough to be dead",
					address, other.Name)
			}
		}
	}
	l.Nodes = append(l.Nodes, n)
	return n, nil
}

// WithDefaults makes a node a zone of its own, on the machine at its address, unless it names those.
func (n Node) WithDefaults() Node {
	host, _, _ := net.SplitHostPort(n.Peer) // Add checks it
	n.Zone, n.Machine = cmp.Or(n.Zone, n.Name), cmp.Or(n.Machine, host)
	return n
}

func (n Node) addresses() []string { return []string{n.HTTP, n.GRPC, n.Peer} }

func (n Node) check() error {
	if !nodeName.MatchString(n.Name) {
		return recantpb.Invalidf("node name %.100q must be up to 63 lower-case letters, digits and inner hyphens", n.Name)
	}
	for _, address := range n.addresses() {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return recantpb.Invalidf("node %s: %.200q is not host:port", n.Name, address)
		}
	}
	if n.HTTP == n.GRPC || n.HTTP == n.Peer || n.GRPC == n.Peer {
		return recantpb.Invalidf("node %s needs three different addresses", n.Name)
	}
	for _, text := range append(n.addresses(), n.Zone, n.Machine) {
		if len(text) > maxLabelBytes || !label.MatchString(text) {
			return recantpb.Invalidf("node %s: %.100q must be up to %d ASCII characters, with no spaces", n.Name, text, maxLabelBytes)
		}
	}
	return nil
}

// interleave orders the nodes so that neighbours are in different places where possible.
func interleave(nodes []Node, place func(Node) string) []Node {
	count, order, rank := map[string]int{}, map[string]int{}, map[NodeID]int{}
	for i, n := range nodes {
		if rank[n.ID] = count[place(n)]; rank[n.ID] == 0 {
			order[place(n)] = i
		}
		count[place(n)]++
	}
	position := func(n Node) float64 { return (float64(rank[n.ID]) + 0.5) / float64(count[place(n)]) }
	ring := slices.Clone(nodes)
	slices.SortStableFunc(ring, func(x, y Node) int {
		return cmp.Or(cmp.Compare(position(x), position(y)), cmp.Compare(order[place(x)], order[place(y)]))
	})
	return ring
}

// copyset takes a group's replicas from one stretch of the ring, so a node has few peers and few
// sets of failures lose a shard. A node leads neighbouring groups, which together have their share of
// the shards even where groups differ in size. The followers' order rotates, to spread a lost node's leaders.
func (l *Layout) copyset(ring []Node, g, groups, replicas int) []NodeID {
	first := g * len(ring) / groups
	var set []NodeID
	for len(set) < replicas {
		best, least := NodeID(0), Crowding(math.MaxInt)
		for step := 0; step < len(ring) && least > 0; step++ {
			id := ring[(first+step)%len(ring)].ID
			if crowding := l.CrowdingWith(set, id); crowding < least && !slices.Contains(set, id) {
				best, least = id, crowding
			}
		}
		set = append(set, best)
	}
	turn := 1 + g*len(ring)%groups/len(ring)%max(1, replicas-1)
	return slices.Concat(set[:1], set[turn:], set[1:turn])
}

// Crowding scores how likely some replicas are to fail together. It counts the pairs in one zone,
// and any pair on one machine outweighs all of those.
type Crowding int

const sameMachine Crowding = 100

// SharesMachine reports whether two of the replicas are on one machine.
func (c Crowding) SharesMachine() bool { return c >= sameMachine }

// LeastCrowding returns a score that no placement on so many machines and zones can beat.
func LeastCrowding(replicas, machines, zones int) (c Crowding) {
	for i := range replicas {
		c += sameMachine*Crowding(i/machines) + Crowding(i/zones)
	}
	return c
}

// CrowdingWith returns what a node adds to the crowding of others.
func (l *Layout) CrowdingWith(others []NodeID, id NodeID) (c Crowding) {
	n := &l.Nodes[id-1]
	for _, other := range others {
		if l.Nodes[other-1].Machine == n.Machine {
			c += sameMachine
		}
		if l.Nodes[other-1].Zone == n.Zone {
			c++
		}
	}
	return c
}

// Crowding scores a set of replicas.
func (l *Layout) Crowding(replicas []NodeID) (c Crowding) {
	for i, id := range replicas {
		c += l.CrowdingWith(replicas[:i], id)
	}
	return c
}

// GroupsOn returns the groups of which a node is a holder, the control group and those that are being divided included.
func (l *Layout) GroupsOn(id NodeID) []GroupID {
	return slices.DeleteFunc(append(l.WithControl(), l.Dividing...), func(g GroupID) bool { return !slices.Contains(l.Holders(g), id) })
}

// PeersOf returns the nodes with which a node keeps in touch: those that share a group with it and,
// if they are too few to outvote a wrong clock, the next living ones by ID.
func (l *Layout) PeersOf(id NodeID) []NodeID {
	var peers []NodeID
	for _, g := range l.GroupsOn(id) {
		peers = append(peers, l.Holders(g)...)
	}
	for _, g := range l.MirroredOn(id) {
		peers = append(peers, l.Mirrors[g]...)
	}
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(peer NodeID) bool { return peer == id })
	if len(peers) >= 2 {
		return peers
	}
	for step := 0; step < len(l.Nodes) && len(peers) < timePeers; step++ {
		n := l.Nodes[(int(id)+step)%len(l.Nodes)]
		if n.ID != id && n.State != Removed && !n.Dead && n.Standby == l.IsStandby(id) && !slices.Contains(peers, n.ID) {
			peers = append(peers, n.ID)
		}
	}
	return peers
}
