// Package warnings words the warnings of a rollback's status.
package warnings

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/recantpb"
)

// Hidden is for a status that Hide has been through.
const Hidden = "This rollback may reach keys outside your token's prefixes, so its reason, counts and other warnings are hidden. Its conflict list has the keys that you may see."

// Of puts in words what a status's counts would let an operator overlook.
func Of(r *recantpb.Rollback) (warnings []string) {
	warnf := func(format string, args ...any) { warnings = append(warnings, fmt.Sprintf(format, args...)) }
	if r.GetBehind() {
		warnf("The trace has not reached the present, so there may be more conflicts than are counted. It has more to read, or a shard is unavailable. Ask again.")
	}
	if gaps := r.GetGaps(); len(gaps) > 0 && r.GetState() == recantpb.RollbackState_ROLLBACK_STATE_PAUSED {
		warnf("Recovery %d may have lost some of this rollback's reverts. The counts are of what is left. Resuming it makes those again, with the same cut.", gaps[len(gaps)-1].GetEpoch())
	}
	if r.GetMatchedNothing() {
		warnf("No change matches the selector, so there is nothing to undo. Check its names and times against an audit.")
	}
	warnings = append(warnings, ofUnits(r.GetUnits())...)
	for _, earlier := range r.GetBeforeFrom() {
		if earlier.GetChanges() == 0 {
			warnf("The archive did not answer, so not all of the hour before the selector's from was checked for changes that this rollback misses. Audit that hour when it is back.")
			continue
		}
		warnf("%s also wrote just before the selector's from: %s since %s, which this rollback does not undo. If the job began earlier, or a clock was behind, use an earlier from.",
			earlier.GetName(), names.Counted(earlier.GetChanges(), "change"), hlc.Timestamp(earlier.GetFirst()).Time().UTC().Format(time.RFC3339Nano))
	}
	if actors := r.GetUnconditionalActors(); len(actors) > 0 {
		warnf("These actors wrote to targeted keys with no condition since the first target: %s. The trace cannot see what they had read, so check their changes for bad values.",
			names.Listed(actors, "write"))
	}
	if n := r.GetResolvesLeft(); n > 0 {
		warnf("This undoes only the reverts of %s, and leaves %s in place. To undo those too, roll back their run or list them as changes.",
			r.GetSelect().GetRollback(), names.Counted(n, "resolve"))
	}
	others, archived := without(r.GetBringsBack(), names.Archived)
	if archived > 0 {
		warnf("The archive did not answer, so for %s it is not known whether the plan brings back a value that another rollback targeted.", names.Counted(archived, "key"))
	}
	if len(others) > 0 {
		warnf("As planned, this brings back values that another rollback targeted: %s.", names.Listed(others, "key"))
	}
	undoers, unchecked := without(r.GetUndoneBy(), names.Unchecked)
	if unchecked > 0 {
		warnf("Reverts of this rollback have since been undone on %s. A shard or the archive did not answer in time, so it is not known which of those have been put back.", names.Counted(unchecked, "key"))
	}
	if len(undoers) > 0 {
		var advice string
		if r.GetCounts().GetOpen() > 0 {
			advice = " Its conflicts stay open, and mark their records. If the targets were good after all, close those with the action keep."
		}
		warnf("Reverts of this rollback have since been undone by %s, which brought its targets back. The counts do not allow for that.%s", names.Listed(undoers, "key"), advice)
	}
	return warnings
}

func ofUnits(u *recantpb.Units) (warnings []string) {
	if why := u.GetRefusal(); why != "" {
		warnings = append(warnings, "The cluster cancelled this rollback. "+why)
	}
	if n := u.GetAdded(); n > 0 {
		warnings = append(warnings, fmt.Sprintf("A transaction is undone whole, so the targets include %s that the selector does not name.", names.Counted(n, "change")))
	}
	if u.GetLargeKeys() == 0 {
		return warnings
	}
	large := fmt.Sprintf("Transactions that share a key are undone as one, which may have %s. Units that are larger have %s.",
		footprint.UnitLimits(), names.Counted(u.GetLargeKeys(), "key"))
	if key := u.GetSharedKey(); key != "" {
		large += fmt.Sprintf(" The largest is joined most by %.100q.", key)
	}
	if u.GetSplitLarge() {
		return append(warnings, large+" As was asked, these are undone key by key. Readers can see a part of that, and any conflict among them leaves a transaction half undone until it is resolved.")
	}
	return append(warnings, large+" They are left untouched, and listed as conflicts. To undo them, divide the range with from and to and take the newest part first. "+
		"Or set split_large_units (--split-large-units) to undo them key by key, during which records may not add up.")
}

// Hide returns the parts of a status that tell nothing of any key: what it selects, who runs it, and how far it has come.
func Hide(r *recantpb.Rollback) *recantpb.Rollback {
	bare := &recantpb.Rollback{
		Id: r.Id, State: r.State, Select: r.Select, StartedBy: r.StartedBy, PlannedBy: r.PlannedBy, Cut: r.Cut, SuspendActor: r.SuspendActor, Mark: r.Mark,
		ShardsDone: r.ShardsDone, Shards: r.Shards, TracedTo: r.TracedTo, Behind: r.Behind,
	}
	for _, g := range r.Groups {
		bare.Groups = append(bare.Groups, &recantpb.GroupProgress{FirstShard: g.FirstShard, LastShard: g.LastShard, Done: g.Done})
	}
	bare.Warnings = append(Of(bare), Hidden)
	return bare
}

// without takes a name out of a list, and returns its count.
func without(list []*recantpb.NameCount, name string) (rest []*recantpb.NameCount, count uint64) {
	i := slices.IndexFunc(list, func(n *recantpb.NameCount) bool { return n.GetName() == name })
	if i < 0 {
		return list, 0
	}
	return slices.Concat(list[:i], list[i+1:]), list[i].GetCount()
}
