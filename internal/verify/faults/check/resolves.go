package check

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	keep    = pb.ResolveAction_RESOLVE_ACTION_KEEP
	restore = pb.ResolveAction_RESOLVE_ACTION_RESTORE
	merge   = pb.ResolveAction_RESOLVE_ACTION_MERGE
)

// resolve is a resolve in the ledger, with what was asked of it.
type resolve struct {
	*entry
	action pb.ResolveAction
	// given is the value of a set.
	given []byte
	// mayReplace is the version that its request was conditional on.
	mayReplace uint64
	// begin and end bound when it took effect.
	begin, end int64
	// leads is set for one resolve of each transaction: that of the key which was asked for, if one was.
	leads, alone bool
	// others is the action for linked conflicts, and reviewed the as_of.
	others   pb.ResolveAction
	reviewed uint64
}

// resolves returns the changes that the rollback's requests made.
func (u *undo) resolves() (all []resolve) {
	for _, r := range u.Resolves {
		i := slices.IndexFunc(r.Attempts, history.Attempt.MayHaveApplied)
		if i < 0 {
			continue
		}
		end := int64(never)
		if j := slices.IndexFunc(r.Attempts, func(a history.Attempt) bool { return a.Err == nil }); j >= 0 {
			end = r.Attempts[j].End.Seq
		}
		req, others := r.Request, cmp.Or(r.Request.Others, r.Request.Action)
		for _, e := range u.byReason[req.Reason] {
			made := resolve{e, req.Action, req.Value, req.IfVersion, r.Attempts[i].Begin.Seq, end, e.Key == req.Key, req.Alone, others, req.AsOf}
			if !made.leads {
				made.action, made.mayReplace = others, u.record(e.Key, req.AsOf).Version
			}
			if slices.Contains(keysOf(e.members), req.Key) {
				all = append(all, made)
			}
		}
	}
	for _, job := range u.Resolutions {
		if len(job.Statuses) == 0 || job.Request.DryRun {
			continue
		}
		end := int64(never)
		if job.Ended.Seq != 0 {
			end = job.Ended.Seq
		}
		action, asOf := job.Request.Action, job.Statuses[0].AsOf
		for _, e := range u.byRun[job.Statuses[0].Id] {
			all = append(all, resolve{e, action, nil, u.record(e.Key, asOf).Version, job.Asked.Seq, end, e == e.members[0], false, action, asOf})
		}
	}
	return all
}

// noDoubleResolve: whatever crashes, retries and rival jobs there are, a resolve lands only on a conflict
// that is open, and only on the version that was looked at.
func (c *checker) noDoubleResolve() {
	for _, u := range c.undos {
		for _, r := range u.resolves() {
			if open := u.standing(c.find(r.Key, r.Prev)).mayBeOpen; !c.holds(open && r.Prev == r.mayReplace) {
				c.failf("%s resolved %s at %v on top of %v (open: %t), having looked at %v",
					r.Reason, r.Key, version(r.Version), version(r.Prev), open, version(r.mayReplace))
			}
		}
	}
}

// faithfulResolves: each resolve in the ledger was asked for and has the value that its action calls for.
// Each that was acknowledged is in the ledger, and each refusal had its cause.
func (c *checker) faithfulResolves() {
	asked := map[*entry]bool{}
	for _, u := range c.undos {
		for _, r := range u.resolves() {
			asked[r.entry] = true
			if !c.holds(u.isOwnResolve(r.entry) && r.Actor == u.startedBy && u.hasRightValue(r)) {
				c.failf("%v of rollback %s, on top of %.200q, made {%v}", r.action, u.id, c.value(r.Key, r.Prev), r.Change)
			}
		}
		for _, r := range u.Resolves {
			c.checkReplies(u, r)
		}
	}
	for _, e := range c.entries {
		if e.Op == pb.Op_OP_RESOLVE && e.write == nil && !c.holds(asked[e]) {
			c.failf("nobody asked for the resolve {%v}, or it was refused", e.Change)
		}
	}
}

func (u *undo) hasRightValue(r resolve) bool {
	head := u.find(r.Key, r.Prev)
	if r.action == merge && u.revertsWhole(head) {
		r.action = restore
	}
	switch r.action {
	case keep:
		return bytes.Equal(r.Value, u.value(r.Key, r.Prev))
	case restore:
		s := u.standing(head)
		return slices.ContainsFunc([]*entry{s.onset, s.overtaken}, func(onset *entry) bool {
			return onset != nil && bytes.Equal(r.Value, u.value(r.Key, onset.Prev))
		})
	case merge:
		merged := u.merged(head)
		return merged != nil && maps.Equal(fieldsOf(r.Value), merged)
	default:
		return bytes.Equal(r.Value, r.given)
	}
}

// fieldsOf returns nil for an absent record. The workload's values are flat objects of strings.
func fieldsOf(value []byte) (fields map[string]string) {
	if json.Unmarshal(value, &fields) != nil {
		return nil
	}
	return fields
}

// altered returns the fields in which two values differ.
func altered(before, after map[string]string) (names []string) {
	for _, name := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		was, had := before[name]
		if is, has := after[name]; was != is || had != has {
			names = append(names, name)
		}
	}
	return names
}

// merged returns the fields that a merge on top of head gives, or nil if none is offered.
func (u *undo) merged(head *entry) map[string]string {
	onset, line := u.standing(head).onset, u.line(head)
	if onset == nil {
		return nil
	}
	type field struct {
		name, value string
		present     bool
	}
	fieldOf := func(fields map[string]string, name string) field {
		value, present := fields[name]
		return field{name, value, present}
	}
	var base map[string]string
	var baseVersion uint64
	removed := map[string]bool{}
	spoilt, edited, held := map[string]bool{}, map[string]bool{}, map[field]bool{}
	for _, e := range slices.Backward(line) {
		if e.Version < onset.Version {
			continue
		}
		before, after := fieldsOf(u.value(e.Key, e.Prev)), fieldsOf(e.Value)
		if (base != nil || u.isTarget[e]) && (before == nil || after == nil) || !u.isTarget[e] && !u.drewOnLine(e, line) {
			return nil
		}
		if base == nil && u.isTarget[e] {
			base, baseVersion = before, e.Prev
		}
		for _, name := range altered(before, after) {
			switch back := held[fieldOf(after, name)]; {
			case u.isTarget[e] && !edited[name]:
				spoilt[name], held[fieldOf(before, name)], held[fieldOf(after, name)] = true, true, true
				removed[name] = removed[name] || !fieldOf(after, name).present
			case u.isTarget[e], back && e.Op != pb.Op_OP_RESOLVE:
				return nil
			default:
				edited[name] = !back
			}
		}
		for name := range base {
			if _, has := after[name]; removed[name] && !has && !u.isTarget[e] && u.replacesWhole(e, baseVersion) {
				return nil
			}
		}
	}
	if base == nil {
		return nil
	}
	current := fieldsOf(head.Value)
	for name := range spoilt {
		switch value, had := base[name]; {
		case edited[name]:
			return nil
		case had:
			current[name] = value
		default:
			delete(current, name)
		}
	}
	return current
}

// replacesWhole reports whether a change is an overwrite, or a resolve that brought back a version no newer than base.
func (u *undo) replacesWhole(e *entry, base uint64) bool {
	return e.Op == pb.Op_OP_PUT && !hasRef(e.Reads, &pb.Ref{Key: e.Key, Version: e.Prev}) ||
		slices.ContainsFunc(u.drawn(e), func(source *entry) bool { return source.Version <= base && bytes.Equal(source.Value, e.Value) })
}

// drewOnLine reports whether a change took no values from a version that is off a line.
func (u *undo) drewOnLine(e *entry, line []*entry) bool {
	return !slices.ContainsFunc(u.drawn(e), func(source *entry) bool {
		own := u.line(source)
		return len(own) > 0 && !slices.Contains(line, own[0])
	})
}

func (c *checker) checkReplies(u *undo, r *history.Resolve) {
	req, head := r.Request, c.find(r.Request.Key, r.Request.IfVersion)
	s, acked, refused := u.standing(head), false, false
	moved, obstructed := u.linksRefuse(req)
	for _, a := range r.Attempts {
		var right bool
		switch a.Err.GetCode() {
		case pb.Code_CODE_VERSION_MISMATCH:
			// The request's own change is no cause: a repeat must get the first result.
			later := above(c.byKey[req.Key], req.IfVersion)
			right = !acked && (moved || len(later) > 0 && later[0].Reason != req.Reason)
		case pb.Code_CODE_NOT_FOUND:
			right = !acked && s.kind == 0
		case pb.Code_CODE_INVALID:
			right = !acked && (!s.mustBeOpen || obstructed || req.Action == merge && !u.mergeable(head))
		default:
			e := c.find(req.Key, a.Version)
			right, acked = a.Err != nil || e != nil && e.Reason == req.Reason, acked || a.Err == nil
		}
		code := a.Err.GetCode()
		refused = refused || history.FailedCondition(code) || code == pb.Code_CODE_INVALID
		if !c.holds(right && (!refused || a.Err != nil)) { // a refusal is final
			c.failf("the resolve {%v} (%v) got %v, %v; the conflict was %v, open: %t", req, a.Call, version(a.Version), a.Err, s.kind, s.mayBeOpen)
		}
	}
}

// linksRefuse reports whether a linked key may have made a resolve a mismatch, and whether it may have made it invalid.
func (u *undo) linksRefuse(req *pb.ResolveRequest) (moved, obstructed bool) {
	action := cmp.Or(req.Others, req.Action)
	set := u.linkedTo(req.Key, action, cmp.Or(req.AsOf, req.IfVersion))
	if req.Alone || len(u.byReason[req.Reason]) > 0 {
		return false, false
	}
	if req.Others == merge { // beside a value, it must reach them all
		all := u.linkedTo(req.Key, keep, req.AsOf)
		all.torn = set.torn || len(set.keys) < len(all.keys)
		set = all
	}
	moved = set.vague || u.changedAfter(slices.DeleteFunc(set.around, func(key string) bool { return key == req.Key }), req.AsOf)
	return moved, action != keep && (moved || set.torn || slices.ContainsFunc(set.keys, func(key string) bool {
		return action == merge && key != req.Key && !u.mergeable(u.at(key, req.AsOf))
	}))
}

// resolutionFates: one request makes one job, which ends. Each conflict that was open at its as_of and
// passes its filter is then resolved or rightly skipped, no other key is either, and the counts agree.
func (c *checker) resolutionFates() {
	for _, u := range c.undos {
		for _, job := range u.Resolutions {
			if len(job.Statuses) == 0 {
				continue
			}
			first, last := job.Statuses[0], job.Statuses[len(job.Statuses)-1]
			steady := !slices.ContainsFunc(job.Statuses, func(s *pb.Resolution) bool {
				return s.Id != first.Id || s.AsOf != first.AsOf || s.State != last.State && slices.Contains([]pb.RollbackState{planned, complete, cancelled}, s.State)
			})
			ended := job.Skipped != nil && (last.State != cancelled || job.Cancelled)
			if c.holds(steady && ended && (job.Request.AsOf == 0 || job.Request.AsOf == first.AsOf)) {
				c.checkFates(u, job, last)
			} else {
				c.failf("the request {%v} led to %v", job.Request, job.Statuses)
			}
		}
	}
}

func (c *checker) checkFates(u *undo, job *history.Resolution, last *pb.Resolution) {
	req, resolved, keys := job.Request, map[string]bool{}, map[string]bool{}
	for _, e := range c.byRun[last.Id] {
		resolved[e.Key], keys[e.Key] = true, true
	}
	conflicts := u.conflictsAt(last.AsOf)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(conflicts)), slices.Collect(maps.Keys(job.Skipped))) {
		keys[key] = true
	}
	inFilter := func(key string) bool { return req.Filter.GetKind() == 0 || req.Filter.GetKind() == conflicts[key].kind }
	var least, most uint64
	tally := map[pb.SkipReason]uint64{}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		s, skip := conflicts[key], job.Skipped[key]
		set, passes := u.linkedTo(key, req.Action, last.AsOf), inFilter(key)
		comesAlong := skip == 0 && u.untouched(c.at(key, last.AsOf)) && (set.vague || slices.ContainsFunc(set.keys, inFilter))
		right := (passes || comesAlong) && s.mayBeOpen
		if tally[skip]++; right {
			if most++; passes && s.mustBeOpen {
				least++
			}
		}
		some := func(is func(key string) bool) bool { return set.vague || slices.ContainsFunc(set.keys, is) }
		switch {
		case skip == pb.SkipReason_SKIP_REASON_CHANGED:
			right = right && !resolved[key] && (set.vague || c.changedAfter(set.keys, last.AsOf))
		case skip == pb.SkipReason_SKIP_REASON_NOT_MERGEABLE:
			right = right && !resolved[key] && some(func(key string) bool {
				return req.Action == merge && !u.mergeable(c.at(key, last.AsOf)) || req.Action == restore && conflicts[key].overtaken != nil
			})
		case skip == pb.SkipReason_SKIP_REASON_LINKED:
			right = right && !resolved[key] && (set.torn || some(func(key string) bool { return !inFilter(key) && !u.untouched(c.at(key, last.AsOf)) }))
		case !resolved[key]:
			right = !passes || !s.mustBeOpen || last.State != complete
		}
		if !c.passes(right, set.vague) {
			c.failf("the resolution {%v} left %s resolved: %t, skipped: %v; the conflict was %v, open: %t", last, key, resolved[key], skip, s.kind, s.mayBeOpen)
		}
	}
	n := last.GetCounts()
	got := [...]uint64{n.GetChanged(), n.GetNotMergeable(), n.GetLinked(), n.GetSkipped(), n.GetMatched()}
	want := [...]uint64{
		tally[pb.SkipReason_SKIP_REASON_CHANGED], tally[pb.SkipReason_SKIP_REASON_NOT_MERGEABLE], tally[pb.SkipReason_SKIP_REASON_LINKED],
		uint64(len(job.Skipped)), n.GetResolved() + n.GetSkipped(),
	}
	covered := n.GetMatched() <= most && (n.GetMatched() >= least || last.State == cancelled)
	if !c.holds(got == want && covered && (req.DryRun || n.GetResolved() == uint64(len(resolved)))) {
		c.failf("the resolution {%v} made %d resolves and lists the skips %v, for %d to %d conflicts", last, len(resolved), tally, least, most)
	}
}
