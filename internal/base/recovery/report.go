package recovery

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// ErrEarlierRelease is why a node that runs can give no report.
var ErrEarlierRelease = errors.New("runs an earlier release")

// Report is what one node says of its disk.
type Report struct {
	Node  cluster.NodeID `json:"node"`
	Epoch Epoch          `json:"epoch,omitempty"`
	// FencedBy is the later epoch that has fenced the disk, if one has.
	FencedBy Epoch `json:"fenced_by,omitempty"`
	// FencedSince is then below the version of every change that the later epochs have made or lost.
	FencedSince hlc.Timestamp `json:"fenced_since,omitempty"`
	// Contradicted says that it is fenced because a group has gone on without entries that it holds as committed.
	Contradicted bool `json:"contradicted,omitempty"`
	// Freezes has one for each run of a recovery that holds the node frozen. It takes only a plan that lists its Nonce,
	// which is set only in the answer to a freeze.
	Freezes []Freeze `json:"freezes,omitempty"`
	Nonce   uint64   `json:"nonce,omitempty"`
	// Latest is at least the node's time, and every stamp in its logs and its sign-in policy.
	Latest hlc.Timestamp `json:"latest"`
	// Time is its region's agreed time, in a cluster with a standby.
	Time time.Time `json:"time,omitzero"`
	// FarTime is the serving region's time, as far as a node of the standby knows it.
	FarTime hlc.Timestamp `json:"far_time,omitempty"`
	// NewestFormat is its build's. Release 0.3.0 neither gives nor reads it.
	NewestFormat cluster.Format `json:"newest_format,omitempty"`
	// SignIn is its copy of the sign-in policy, which Make does not read.
	SignIn json.RawMessage `json:"sign_in,omitempty"`
	// Layout is the newest that the node knows.
	Layout *cluster.Layout `json:"layout"`
	// Logged has the layouts in its replica of the control group, from the last that it has applied.
	Logged []*cluster.Layout `json:"logged,omitempty"`
	// Replicas has every trace of a group: also parents that were split, replicas that the layout no longer lists, and tombstones.
	Replicas []Replica `json:"replicas,omitempty"`
	// Holdings are a standby node's.
	Holdings []Holding `json:"holdings,omitempty"`
}

// Frozen reports whether the node's replicas are kept from changing.
func (r Report) Frozen() bool { return len(r.Freezes) > 0 }

// Freeze is a node's part in one run of a recovery.
type Freeze struct {
	// First is the run's first disk. No other takes the run's plan unless that one has.
	First Disk `json:"first"`
	// Rebooted says that the node's disk may be a copy that was taken since the freeze.
	Rebooted bool `json:"rebooted,omitempty"`
}

// Replica is a node's part in one group. An empty one has no Log, and a tombstone has only Known.
type Replica struct {
	Group    cluster.GroupID `json:"group"`
	Standing Standing        `json:"standing,omitempty"`
	// Term is the highest that the replica has heard of.
	Term uint64 `json:"term,omitempty"`
	Log  Log    `json:"log,omitzero"`
	// Led, in a cluster with a standby, is the term in which it leads, or did when its process was frozen.
	Led uint64 `json:"led,omitempty"`
	// Floor bounds what the replica may have acknowledged and then forgotten.
	Floor Entry `json:"floor,omitzero"`
	// Firm, since format 4, is as much of that as is known to be committed, if the log has yet to reach it.
	Firm Entry `json:"firm,omitzero"`
	// Known is the newest membership that it knows to be committed. Its log need not have that.
	Known Members `json:"known,omitzero"`
	// Logged has the membership that it has applied, and then all later ones in its log.
	Logged []Members `json:"logged,omitempty"`
	// Stamp is the last that it has applied.
	Stamp hlc.Timestamp `json:"stamp,omitempty"`
	// Locked, since format 4, is the stamp of its oldest lock, if that is earlier. That transaction may have committed at any time since.
	Locked hlc.Timestamp `json:"locked,omitempty"`
	// Lacks is zero for a whole replica. One that is healing or damaged lacks some history, but none after this stamp.
	Lacks hlc.Timestamp `json:"lacks,omitempty"`
}

// Standing says how far a replica can be trusted to remember what it has acknowledged.
type Standing uint8

// The standings, worst first.
const (
	// Lost is a replica that is empty, dropped, or known to have forgotten something.
	Lost Standing = iota
	// Rebooted is one that is in doubt only because it cannot tell its disk from an older copy.
	Rebooted
	// Current is one that is not in doubt.
	Current
)

// Entry names an entry of a log.
type Entry struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders the ends of logs as Raft's elections do.
func (e Entry) Compare(other Entry) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// Log outlines a replica's log, with what it has applied.
type Log struct {
	// Committed is the last entry that it holds and knows to be committed.
	Committed Entry `json:"committed"`
	// Tail has the last entry of each term after that.
	Tail []Entry `json:"tail,omitempty"`
}

// End returns the last entry, which is zero for an empty replica.
func (l Log) End() Entry {
	if len(l.Tail) == 0 {
		return l.Committed
	}
	return l.Tail[len(l.Tail)-1]
}

// Holds reports whether the log has an entry that is known to be committed.
func (l Log) Holds(e Entry) bool {
	if e.Index < l.Committed.Index {
		return e.Term <= l.Committed.Term
	}
	i := slices.IndexFunc(l.Tail, func(last Entry) bool { return last.Index >= e.Index })
	return e == l.Committed || e.Index > l.Committed.Index && i >= 0 && l.Tail[i].Term == e.Term
}

// Members outlines a membership.
type Members struct {
	Version uint64 `json:"version"`
	// Entry made the change, following that version of the Layout.
	Entry  Entry  `json:"entry"`
	Layout uint64 `json:"layout"`
	// A joint membership has Outgoing voters too.
	Voters   []cluster.NodeID `json:"voters"`
	Outgoing []cluster.NodeID `json:"outgoing,omitempty"`
	// Away is a third replica, whose vote the other two have taken away for now.
	Away cluster.NodeID `json:"away,omitempty"`
	// Sealed says that it ends a group that is being split.
	Sealed bool `json:"sealed,omitempty"`
}

// seats returns the voters, and the replica that is away.
func (m Members) seats() []cluster.NodeID {
	return cluster.Without(append(slices.Clip(m.Voters), m.Away), 0)
}

func (r Replica) hasLog() bool { return r.Log.End().Index > 0 }

// lastMembers returns the newest membership in the log, committed or not.
func (r Replica) lastMembers() Members {
	if len(r.Logged) == 0 {
		return Members{}
	}
	return r.Logged[len(r.Logged)-1]
}

func (r Replica) hasShards() bool { return r.hasLog() && r.Group != cluster.ControlGroup }

func (r Report) hasData() bool { return slices.ContainsFunc(r.Replicas, Replica.hasShards) }
