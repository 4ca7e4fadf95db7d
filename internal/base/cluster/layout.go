// Package cluster describes a cluster: its nodes, which of them hold which shards, and the keys
// and certificates by which they know each other.
package cluster

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/recantpb"
)

// NodeID numbers the nodes from 1. Zero means "none".
type NodeID uint32

// GroupID numbers the groups from 0. A group is a run of shards that share one replicated log
// and one history, and so live on the same nodes.
type GroupID uint32

// ControlGroup keeps the layout. It has no shards, and no other group is given its number.
const ControlGroup GroupID = MaxShards

// MaxGroups is above every group's number. Splits of one group into MaxShards use all those below it.
const MaxGroups = 2 * MaxShards

// State is what an operator wants of a node.
type State string

// The states. Only an active node is given replicas.
const (
	Active   State = ""
	Draining State = "draining"
	// Removing turns into Removed, for good, once no group needs the node.
	Removing State = "removing"
	Removed  State = "removed"
)

// Node is a member of the cluster, or a former one.
type Node struct {
	ID   NodeID `json:"id"`
	Name string `json:"name"`
	// Nodes in one zone, and even more so on one machine, may fail together.
	Zone    string `json:"zone"`
	Machine string `json:"machine"`
	// The addresses, as host:port, at which others reach the node.
	HTTP string `json:"http"`
	GRPC string `json:"grpc"`
	Peer string `json:"peer"`

	State State `json:"state,omitempty"`
	// Standby says that the node is in the region that only mirrors the other.
	Standby bool `json:"standby,omitempty"`
	// Dead says that the node has been silent for the layout's ReplaceAfter.
	Dead bool `json:"dead,omitempty"`
	// Key is the fingerprint of the key with which it joined, and JoinToken the ID of its token. Founders have neither.
	Key       string `json:"key,omitempty"`
	JoinToken string `json:"join_token,omitempty"`
	// Changed is the version of the layout that last changed the node, or zero for the first.
	Changed uint64 `json:"changed,omitempty"`
}

// Usable reports whether the node should hold replicas.
func (n Node) Usable() bool { return n.State == Active && !n.Dead && !n.Standby }

// Layout is one version of a cluster's membership and placement. It never changes; Amend makes the next.
//
// It says where replicas are wanted. Who votes is decided in each group's own log, which follows
// it. But every member of a group is among the group's Holders in the newest layout.
type Layout struct {
	ID      string `json:"id,omitzero"`
	Version uint64 `json:"version"`
	Shards  uint32 `json:"shards,omitzero"`
	// Epoch is the recovery.Epoch to which the layout belongs. Versions of different epochs are never compared.
	Epoch string `json:"epoch,omitempty"`
	// Format is zero in a cluster that began in format 1, until its first finalize. See ActiveFormat.
	Format Format `json:"format,omitempty"`
	// ReplaceAfter is how long a node may be silent before its replicas are rebuilt elsewhere.
	ReplaceAfter time.Duration `json:"replace_after_ns"`
	Archive      Archive       `json:"archive,omitzero"`
	// LeastGroups has groups split beyond what growth calls for.
	LeastGroups uint32 `json:"least_groups,omitempty"`
	// Configured is the version that last changed those three settings, or zero for the first.
	Configured uint64 `json:"configured,omitempty"`
	// Nodes[i] has the ID i+1.
	Nodes []Node `json:"nodes,omitzero"`
	// Ranges says which shards each group holds.
	Ranges Ranges `json:"ranges,omitzero"`
	// Partitions, with Ranges, say which group holds a key. Declaring is set while the groups are agreeing on more.
	Partitions recantpb.Partitions `json:"partitions,omitempty"`
	Declaring  Declaration         `json:"declaring,omitzero"`
	// PartitionedAt says when, for the prefixes that this cluster has partitioned since format 4. It is replaced and never changed.
	PartitionedAt map[string]hlc.Timestamp `json:"partitioned_at,omitempty"`
	// Planned has the heirs of the splits that are being prepared.
	Planned Ranges `json:"planned,omitempty"`
	// Former has the groups that splits have ended, and Dividing those of them that are kept until their heirs have started.
	Former   Ranges    `json:"former,omitempty"`
	Dividing []GroupID `json:"dividing,omitempty"`
	// Groups lists each group's wanted replicas, the preferred leader first, and Control the control group's.
	// It is by number, so it has the former groups too, with their last replicas.
	Groups  [][]NodeID `json:"groups,omitzero"`
	Control []NodeID   `json:"control,omitzero"`
	// Placed has the version that last changed each group's list, unless that was the first.
	Placed map[GroupID]uint64 `json:"placed,omitempty"`
	// Moves has the groups whose members are not yet known to be the wanted ones.
	Moves map[GroupID]Move `json:"moves,omitempty"`
	// Mirrors has, for each present group, the standby's nodes that copy it. It is replaced and never changed.
	Mirrors map[GroupID][]NodeID `json:"mirrors,omitempty"`
	// Relief is empty unless some node is away or slow.
	Relief Relief `json:"relief,omitzero"`
	// Recoveries and Gaps are only ever appended to. A gap may be found long after its recovery.
	Recoveries []Recovery `json:"recoveries,omitempty"`
	Gaps       []Gap      `json:"gaps,omitempty"`
	// InheritedGaps counts the first of those, which came with a restored history and are of another cluster's epochs.
	InheritedGaps int `json:"inherited_gaps,omitempty"`
	// Seam is set, for good, in a cluster whose history may lack the end of the one that it was restored from.
	Seam Seam `json:"seam,omitzero"`
	// InheritedEpochs is the highest of that history's epochs and the seam's. The first recovery takes the next number. Before format 4 it is zero.
	InheritedEpochs uint64 `json:"inherited_epochs,omitempty"`
	// UntailedEpochs is the highest that had a gap before format 6.
	UntailedEpochs uint64 `json:"untailed_epochs,omitempty"`
	// LogEnds, since format 4, has the spans of unconfirmed changes that Recoveries do not show: those in inherited gaps, and in
	// the wider gaps of a recovery that went back to fenced disks. Like Recoveries, it changes only with the epoch.
	LogEnds []Gap `json:"log_ends,omitempty"`
	// Branches and BranchTerm are left by vouches in format 2, and are only passed on.
	Branches   Branches `json:"branches,omitempty"`
	BranchTerm uint64   `json:"branch_term,omitempty"`
}

// UnmarshalJSON refuses a layout with a field that it does not know, or with a gap in its ranges.
func (l *Layout) UnmarshalJSON(text []byte) error {
	type plain Layout
	if err := strict.JSON(text, (*plain)(l)); err != nil {
		return err
	}
	if l.Ranges == nil { // format 1 left them to be worked out
		l.Ranges = EvenRanges(l.Shards, len(l.Groups))
	}
	return l.checkRanges()
}

// Declaration is one attempt to partition a prefix. With no prefix, it only has the layout and all groups agree.
type Declaration struct {
	// At orders the attempts, even across a recovery.
	At     hlc.Timestamp `json:"at"`
	Prefix string        `json:"prefix,omitempty"`
}

// Move is a change of a group's replicas that is under way.
type Move struct {
	// Since is the version that last changed which replicas are wanted.
	Since   uint64   `json:"since"`
	Joining []NodeID `json:"joining,omitempty"`
	Leaving []NodeID `json:"leaving,omitempty"`
}

// Node returns the node with the given ID. One that joined after this version has only a name.
func (l *Layout) Node(id NodeID) Node {
	if !l.HasNode(id) {
		return Node{ID: id, Name: fmt.Sprint("#", id)}
	}
	return l.Nodes[id-1]
}

// HasNode reports whether a node had joined by this version.
func (l *Layout) HasNode(id NodeID) bool { return id > 0 && int(id) <= len(l.Nodes) }

// Named returns the node with the given name. Names are never reused.
func (l *Layout) Named(name string) (Node, error) {
	if i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return l.Nodes[i], nil
	}
	return Node{}, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no node named %.100q", name)
}

// Members returns the nodes that have not been removed.
func (l *Layout) Members() []Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return n.State == Removed })
}

// Replicas returns how many replicas each shard should have.
func (l *Layout) Replicas() int { return len(l.Groups[0]) }

// Wanted returns the nodes that should hold a group, the preferred leader first. There are none for a later layout's group.
func (l *Layout) Wanted(g GroupID) []NodeID {
	switch {
	case g == ControlGroup:
		return l.Control
	case !l.HasGroup(g):
		return nil
	}
	return l.Groups[g]
}

// Holders returns the nodes that keep a replica of a group: the wanted ones, and then those that are leaving.
func (l *Layout) Holders(g GroupID) []NodeID {
	return append(slices.Clip(l.Wanted(g)), l.Moves[g].Leaving...)
}

// Established returns the holders that had the group before the move that is under way, if any.
func (l *Layout) Established(g GroupID) []NodeID { return Without(l.Holders(g), l.Moves[g].Joining...) }

// IsJoining reports whether any group is moving to a node.
func (l *Layout) IsJoining(id NodeID) bool {
	for _, move := range l.Moves {
		if slices.Contains(move.Joining, id) {
			return true
		}
	}
	return false
}

// ShardOf returns the shard that holds key.
func (l *Layout) ShardOf(key string) uint32 { return l.Partitions.ShardOf(key, l.Shards) }

// GroupOf returns the group that holds key.
func (l *Layout) GroupOf(key string) GroupID {
	return l.Ranges.Holding(l.ShardOf(key)).Group
}

// EndDeclaration gives a draft the partitions that the groups have agreed on.
func (l *Layout) EndDeclaration(agreed recantpb.Partitions, now hlc.Timestamp) {
	if prefix := l.Declaring.Prefix; slices.Contains(agreed, prefix) {
		dates := map[string]hlc.Timestamp{prefix: now}
		maps.Copy(dates, l.PartitionedAt)
		l.PartitionedAt = dates
	}
	l.Declaring, l.Partitions = Declaration{}, agreed
}

// PlaceOfRow returns the position of the range that takes a row about a key when a group is divided, or -1. A write
// that was rejected before its prefix was partitioned has left its row where the whole key hashes.
func (rs Ranges) PlaceOfRow(key string, shards uint32, partitions recantpb.Partitions) int {
	holding := func(shard uint32) int {
		return slices.IndexFunc(rs, func(r Range) bool { return r.Span().Has(shard) })
	}
	if at := holding(partitions.ShardOf(key, shards)); at >= 0 {
		return at
	}
	return holding(recantpb.ShardOf(key, shards))
}

// RangeOf returns the range of a present or former group. Any other has only its number.
func (l *Layout) RangeOf(g GroupID) Range {
	r, found := l.Ranges.find(g)
	if !found {
		r, _ = l.Former.find(g)
	}
	return r
}

// ShardRange returns a group's first and last shard.
func (l *Layout) ShardRange(g GroupID) (first, last uint32) {
	r := l.RangeOf(g)
	return r.First, r.Last
}

// ShardCount returns how many shards a group holds. A former one holds none.
func (l *Layout) ShardCount(g GroupID) uint32 {
	if r, found := l.Ranges.find(g); found {
		return r.Last - r.First + 1
	}
	return 0
}

// Describe names a group as users know it, such as "shards 43-85".
func (l *Layout) Describe(g GroupID) string {
	switch {
	case g == ControlGroup:
		return "the control group"
	case !l.HasGroup(g):
		return fmt.Sprint("group ", g)
	}
	return l.RangeOf(g).String()
}

// AllGroups returns the groups that together hold every shard, in the order of their shards.
func (l *Layout) AllGroups() []GroupID { return l.Ranges.Groups() }

// WithControl returns the control group's ID and then AllGroups.
func (l *Layout) WithControl() []GroupID { return append([]GroupID{ControlGroup}, l.AllGroups()...) }

// Private reports whether an address is on loopback, where callers need no TLS.
func Private(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// URL returns the base URL of the node's HTTP interface.
func (n Node) URL() string {
	if Private(n.HTTP) {
		return "http://" + n.HTTP
	}
	return "https://" + n.HTTP
}
