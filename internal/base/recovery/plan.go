package recovery

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Verdict says what a plan knows of the writes that a group had acknowledged.
type Verdict string

// The verdicts, best first.
const (
	// Proved says that all of them are kept.
	Proved Verdict = "proved"
	// Vouched says that they are, if the operator is right that some disks are not older copies.
	Vouched Verdict = "vouched"
	// Gap says that some may be lost.
	Gap Verdict = "gap"
)

// WorseThan orders the verdicts.
func (v Verdict) WorseThan(other Verdict) bool {
	order := []Verdict{Proved, Vouched, Gap}
	return slices.Index(order, v) > slices.Index(order, other)
}

// Order is an operator's request for a recovery.
type Order struct {
	Actor  string `json:"actor,omitempty"`
	Via    string `json:"via,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Request tells a repeat of the call from another. It is zero for a call with no idempotency key.
	Request uint64 `json:"request,omitempty"`
	// Shift is empty unless the standby is to serve.
	Shift Shift `json:"shift,omitempty"`
	// At is the time. A plan raises it to every report's.
	At hlc.Timestamp `json:"at"`
}

// Plan is all that the nodes need to begin an epoch.
type Plan struct {
	Order Order `json:"order"`
	// Agreed is the ID of the plan that the operator read, once the frozen nodes have given this one, which is no worse.
	Agreed string `json:"agreed,omitempty"`
	// From is the epoch of the data that goes on, and After the one that the new epoch follows. They differ
	// only if fenced disks are recovered, and the new epoch must then fence the disks that had fenced those.
	From  Epoch `json:"from,omitempty"`
	After Epoch `json:"after,omitempty"`
	// Skipped counts the numbers above After's that a restored history has used, or one that a takeover had overruled.
	Skipped uint64 `json:"skipped,omitempty"`
	// Disks go on, and are in the order of their nodes. Fenced has the other members that the layout knows.
	Disks  []Disk           `json:"disks"`
	Fenced []cluster.NodeID `json:"fenced,omitempty"`
	// Layout is the epoch's first. Its wanted replicas are each group's new voters, of which most are listed. It has no group
	// that is being divided. Its only moves have no newcomer, and keep a whole replica until the voters have healed from it.
	Layout *cluster.Layout `json:"layout"`
	// Groups has one for each of the layout's ranges, in their order.
	Groups []Group `json:"groups"`
	// Cut, in a shift, is the stamp up to which the standby applies what it has logged.
	Cut hlc.Timestamp `json:"cut,omitempty"`
	// Term is above every term, and MembersVersion above every membership, that a listed disk knows in any group.
	Term           uint64 `json:"term"`
	MembersVersion uint64 `json:"members_version"`
	// SignIn is the sign-in policy with which the epoch starts. Make leaves it to its caller.
	SignIn json.RawMessage `json:"sign_in,omitempty"`

	// layoutAbove is the highest version of a layout that a listed disk has heard of.
	layoutAbove uint64
}

// Disk is a node's folder as it was frozen. An older copy lacks the nonce.
type Disk struct {
	Node  cluster.NodeID `json:"node"`
	Nonce uint64         `json:"nonce,omitempty"`
}

// Group says how one group goes on.
type Group struct {
	Range cluster.Range `json:"range"`
	// Source is the voter that commits its whole Log of the group From. That is the group itself, or else
	// an ancestor, sealed or not, from which the source must then cut the range.
	Source cluster.NodeID  `json:"source"`
	From   cluster.GroupID `json:"from"`
	Log    Log             `json:"log"`

	Verdict Verdict `json:"verdict"`
	// Why gives the reason for a Gap, and Trusted the disks that Vouched rests on.
	Why     string           `json:"why,omitempty"`
	Trusted []cluster.NodeID `json:"trusted,omitempty"`
	// Since is the last stamp that is known to be committed. No write up to it is lost.
	Since hlc.Timestamp `json:"since"`
	// Lacks is set if the source lacks some history up to that stamp, and no listed disk is known to have it.
	Lacks hlc.Timestamp `json:"lacks,omitempty"`
}

// GapOf returns where a group's writes may be missing, if its verdict is Gap or turns into that.
func (p *Plan) GapOf(g Group) cluster.Gap {
	return cluster.Gap{Epoch: p.Epoch().Number(), FirstShard: g.Range.First, LastShard: g.Range.Last, After: g.Since, UpTo: p.Order.At}
}

// Loses reports whether an operator must accept a loss.
func (p *Plan) Loses() bool {
	return slices.ContainsFunc(p.Groups, func(g Group) bool { return g.Verdict == Gap || g.Lacks != 0 })
}

// Epoch returns the one that the plan begins. The nonces make it unlike any other.
func (p *Plan) Epoch() Epoch {
	return p.After + Epoch(strings.Repeat("0.", int(p.Skipped))+digest(p.After, p.Disks, uint64(p.Order.At))+".")
}

// Lists reports whether a disk goes on.
func (p *Plan) Lists(d Disk) bool { return slices.Contains(p.Disks, d) }

// Nodes returns those whose disks go on.
func (p *Plan) Nodes() (nodes []cluster.NodeID) {
	for _, d := range p.Disks {
		nodes = append(nodes, d.Node)
	}
	return nodes
}

// First returns the disk that is frozen first, and takes the plan first. In a switch it is one that is to serve.
// So a takeover never parts from a switch that only the lost region has taken.
func (p *Plan) First() Disk {
	if p.Order.Shift == Switch {
		return p.Disks[slices.IndexFunc(p.Disks, func(d Disk) bool { return !p.Layout.IsStandby(d.Node) })]
	}
	return p.Disks[0]
}

// Trusted returns the nodes on whose disks some verdict of Vouched rests.
func (p *Plan) Trusted() (nodes []cluster.NodeID) {
	for _, g := range p.Groups {
		nodes = append(nodes, g.Trusted...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Holding returns the group that has a shard.
func (p *Plan) Holding(shard uint32) Group {
	i, _ := slices.BinarySearchFunc(p.Groups, shard, func(g Group, shard uint32) int { return int(g.Range.Last) - int(shard) })
	return p.Groups[i]
}

// ID names what an operator agrees to: the epoch that ends, the nodes that go on, the disks to vouch for, and what each shard may lose.
// It stays the same while healthy groups take writes, move or split.
func (p *Plan) ID() string {
	var losses [][3]uint64
	for shard := range p.Layout.Shards {
		if g := p.Holding(shard); g.Verdict == Gap {
			losses = append(losses, [3]uint64{uint64(shard), uint64(g.Since) + 1, uint64(min(g.Lacks, 1))})
		} else if g.Lacks != 0 {
			losses = append(losses, [3]uint64{uint64(shard), 0, 1})
		}
	}
	return cmp.Or(p.Agreed, digest(p.Layout.ID+string(p.Order.Shift), p.From, p.After, p.Nodes(), p.Trusted(), losses))
}

// WorseThan reports whether an operator who has agreed to another plan must be asked again.
func (p *Plan) WorseThan(agreed *Plan) bool {
	trusted := agreed.Trusted()
	for shard := range p.Layout.Shards {
		now, then := p.Holding(shard), agreed.Holding(shard)
		if now.Verdict.WorseThan(then.Verdict) || now.Verdict == Gap && now.Since < then.Since || now.Lacks != 0 && then.Lacks == 0 ||
			then.Verdict == Vouched && len(cluster.Without(now.Trusted, trusted...)) > 0 {
			return true
		}
	}
	return p.From != agreed.From || p.After != agreed.After || !slices.Equal(p.Nodes(), agreed.Nodes())
}

func digest(parts ...any) string {
	text, _ := json.Marshal(parts) // they are numbers and strings
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}
