package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A write was acknowledged only once a majority of some committed membership held it. A witness is a listed replica
// that has forgotten nothing that the source lacks. If the witnesses meet every majority of the newest membership that is
// known to be committed, one of them has each entry committed under it, and so has the best log. That includes the next
// membership, if there was one, and the argument repeats for each in the source's log. Frozen witnesses also keep
// the other replicas from committing anything more.
//
// A joint membership counts as two, as a leader goes on counting by the old voters until it has applied the change.
//
// A replica that is away counts as a voter. Either of the other two has every write, but each could be in a plan of its own.
// With that, any two plans with no gap share a witness, and rivals.go lets only one of them be taken.

// line is what the listed disks have of one range, in its group and in that group's ancestors.
type line struct {
	*survey
	shards cluster.Range
	// groups has the range's group, and then its ancestors, nearest first.
	groups []cluster.GroupID
	// logs are the replicas that have data, in the first of those groups that has any. source is the best.
	logs   []trace
	source trace
}

func (s *survey) lineOf(r cluster.Range) (*line, error) {
	l := &line{survey: s, shards: r, groups: []cluster.GroupID{r.Group}}
	for _, former := range slices.Backward(s.layout.Former) {
		if former.Span().Covers(r.Span()) {
			l.groups = append(l.groups, former.Group)
		}
	}
	for i := 0; i < len(l.groups) && len(l.logs) == 0; i++ {
		l.logs = filter(s.traces[l.groups[i]], trace.hasLog)
	}
	if len(l.logs) == 0 {
		return nil, refuse("no node in reach has a copy of %s; start one of %s on its own disk, or restore from a backup", r, s.names(s.layout.Holders(r.Group)...))
	}

	// A log with a later term may still be a dead end, that lacks an entry which was committed afterwards.
	furthest := slices.MaxFunc(l.logs, func(a, b trace) int { return cmp.Compare(a.Log.Committed.Index, b.Log.Committed.Index) })
	l.source = l.best(filter(l.logs, func(t trace) bool { return t.Log.Holds(furthest.Log.Committed) }))
	for _, t := range l.logs {
		if !l.source.Log.Holds(t.Log.Committed) {
			return nil, refuse("%s and %s hold different histories of %s; leave out the node whose history is not to go on", s.names(l.source.node), s.names(t.node), r)
		}
	}
	// A whole replica catches up only from one that has the history in between.
	if _, found := l.supplier(); !found {
		if i := slices.IndexFunc(l.logs, func(t trace) bool { return t.Lacks == 0 && slices.Contains(s.layout.Holders(r.Group), t.node) }); i >= 0 {
			return nil, refuse("%s has the later writes of %s and only %s the earlier ones, and some in between are on neither; start a node that has them all, leave out %[1]s, or restore from a backup",
				s.names(l.source.node), r, s.names(l.logs[i].node))
		}
	}
	return l, nil
}

// best prefers, of equal logs, a voter's, then a whole one, and then the one on the node that the layout wants most.
func (l *line) best(logs []trace) trace {
	voters, wanted := l.committedMembers().Voters, slices.Clone(l.layout.Wanted(l.shards.Group))
	slices.Reverse(wanted)
	votes := func(t trace) int { return min(0, slices.Index(voters, t.node)) }
	return slices.MaxFunc(logs, func(a, b trace) int {
		return cmp.Or(a.Log.End().Compare(b.Log.End()), cmp.Compare(votes(a), votes(b)), cmp.Compare(b.Lacks, a.Lacks),
			cmp.Compare(slices.Index(wanted, a.node), slices.Index(wanted, b.node)))
	})
}

func (l *line) judge() Group {
	g := Group{Range: l.shards, Source: l.source.node, From: l.source.Group, Log: l.source.Log}
	for _, t := range l.logs {
		g.Since = max(g.Since, cmp.Or(t.Locked, t.Stamp))
	}
	if _, found := l.supplier(); !found {
		g.Lacks = l.source.Lacks
	}
	switch short, trusted := l.shortOfWitnesses(Rebooted), l.trusted(); {
	case l.missedSplit():
		g.Verdict, g.Why = Gap, "the group was split after the best copy was written"
	case l.missedMove():
		g.Verdict, g.Why = Gap, "the group changed its members after the best copy was written"
	case short != nil:
		g.Verdict, g.Why = Gap, fmt.Sprintf("a write may have reached only %s", l.names(short...))
	case slices.ContainsFunc(l.traces[l.source.Group], func(t trace) bool { return l.source.Log.End().Compare(t.Firm) < 0 }):
		g.Verdict, g.Why = Gap, "a write that is known to have been committed is on none of the disks"
	case len(l.firsts.with(Lost)) > 0:
		g.Verdict, g.Why = Gap, "an interrupted recovery may have gone on at "+l.names(l.firsts.with(Lost)...)
	case len(trusted) > 0:
		g.Verdict, g.Trusted = Vouched, trusted
	default:
		g.Verdict = Proved
	}
	return g
}

// trusted returns the nodes whose disks must not be older copies, if there is to be no gap.
func (l *line) trusted() []cluster.NodeID {
	nodes := l.firsts.with(Rebooted)
	if l.shortOfWitnesses(Current) != nil {
		nodes = append(nodes, filter(slices.Concat(l.voterSets()...), func(id cluster.NodeID) bool { return l.standingOf(id) == Rebooted })...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// supplier returns a whole replica that has what the source lacks. That is the source, if it lacks nothing.
func (l *line) supplier() (trace, bool) {
	for _, t := range append([]trace{l.source}, l.logs...) {
		if t.Lacks == 0 && t.Stamp >= l.source.Lacks {
			return t, true
		}
	}
	return trace{}, false
}

// committedMembers returns the newest membership of the source's group that any listed disk knows to be committed.
func (l *line) committedMembers() (newest Members) {
	for _, t := range l.traces[l.logs[0].Group] {
		// The first has been applied, and a change is proposed only once the last is committed.
		committed := t.Logged[:min(len(t.Logged), max(1, len(t.Logged)-1))]
		for _, m := range append([]Members{t.Known}, committed...) {
			if m.Version > newest.Version {
				newest = m
			}
		}
	}
	return newest
}

// missedSplit reports whether the source is an ancestor, and some disk shows that its heirs have been started.
func (l *line) missedSplit() bool {
	heirs := l.groups[:slices.Index(l.groups, l.source.Group)]
	return len(heirs) > 0 && (!slices.Contains(l.layout.Dividing, l.source.Group) ||
		slices.ContainsFunc(l.traces[heirs[0]], func(t trace) bool { return t.Known.Version > 0 }))
}

// missedMove reports whether some disk shows a membership that the source lacks. Every voter is among a later layout's holders.
func (l *line) missedMove() bool {
	last := l.source.lastMembers()
	return !l.source.Log.Holds(l.committedMembers().Entry) ||
		l.layout.Version >= last.Layout && len(cluster.Without(slices.Concat(last.Voters, last.Outgoing), l.layout.Holders(l.source.Group)...)) > 0
}

// voterSets returns each set of voters of which a majority may have committed something last.
func (l *line) voterSets() [][]cluster.NodeID {
	committed, last := l.committedMembers(), l.source.lastMembers()
	return filter([][]cluster.NodeID{committed.seats(), committed.Outgoing, last.seats(), last.Outgoing}, func(set []cluster.NodeID) bool { return len(set) > 0 })
}

// shortOfWitnesses returns a majority of some voters in which none has the given standing, or nil.
func (l *line) shortOfWitnesses(least Standing) []cluster.NodeID {
	for _, voters := range l.voterSets() {
		if others := filter(voters, func(id cluster.NodeID) bool { return l.standingOf(id) < least }); len(others) > len(voters)/2 {
			return others
		}
	}
	return nil
}

// standingOf returns how good a witness a node is, going by its trace of the latest group in the line.
//
// A floor beyond the source's log matters only if the disk had forgotten something when it took that floor.
//
// A node that has only a parent says that it never started the heirs. But it could have, and then have been given an older
// disk, whose parent leaves doubt as usual. So wherever there may be heirs, a parent's word is never proof.
func (l *line) standingOf(node cluster.NodeID) Standing {
	for _, g := range l.groups {
		i := slices.IndexFunc(l.traces[g], func(t trace) bool { return t.node == node })
		if i < 0 {
			continue
		}
		t := l.traces[g][i]
		unreached := g == l.source.Group && l.source.Log.End().Compare(t.Floor) < 0
		switch {
		case !t.hasLog() && (t.Standing != Current || unreached):
			return Lost
		case unreached || g != l.source.Group || l.source.lastMembers().Sealed:
			return min(t.Standing, Rebooted)
		default:
			return t.Standing
		}
	}
	return Lost
}
