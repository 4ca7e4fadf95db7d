package spec

import (
	"maps"
	"slices"
	"strings"
)

// This file is the meaning of a rollback, written to be read rather than to be fast.

// history holds each key's changes, oldest first.
type history map[string][]change

func (h history) keys() []string { return slices.Sorted(maps.Keys(h)) }

// all returns every change in history's one order.
func (h history) all() []change {
	changes := slices.Concat(slices.Collect(maps.Values(h))...)
	slices.SortFunc(changes, func(a, b change) int { return strings.Compare(a.commit()+a.Key, b.commit()+b.Key) })
	return changes
}

func (h history) find(r ref) (change, bool) {
	i, found := slices.BinarySearchFunc(h[r.Key], r.Version, func(c change, v string) int { return strings.Compare(c.Version, v) })
	if !found {
		return change{}, false
	}
	return h[r.Key][i], true
}

// newest returns the zero change for a key that never existed.
func (h history) newest(key string) change {
	if len(h[key]) == 0 {
		return change{}
	}
	return h[key][len(h[key])-1]
}

// makeup returns the changes that no revert had undone at a version, newest first.
func (h history) makeup(key, version string) (changes []change) {
	for version != "" {
		c, _ := h.find(ref{key, version})
		if version = c.Restores; c.Op != "revert" {
			changes, version = append(changes, c), c.Prev
		}
	}
	return changes
}

// readBy returns a change's reads and, for each key in each of its scans, the version that was current then.
func (h history) readBy(c change) []ref {
	reads := slices.Clone(c.Reads)
	for _, scan := range c.Scans {
		for key, changes := range h {
			then := slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return c.commit() > scan.AsOf })
			if strings.HasPrefix(key, scan.Prefix) && key > scan.After && (scan.Through == "" || key <= scan.Through) && len(then) > 0 {
				reads = append(reads, then[len(then)-1].ref())
			}
		}
	}
	return reads
}

// matches holds for audits and selectors alike. From and To must be versions.
func (f filter) matches(c change) bool {
	return (f.Actor == nil || slices.Contains(f.Actor, c.Actor)) &&
		(f.Keys == nil || slices.Contains(f.Keys, c.Key)) &&
		(f.Via == "" || f.Via == c.Via) &&
		(f.Run == "" || f.Run == c.Run) &&
		(f.Rollback == "" || f.Rollback == c.Rollback) &&
		strings.HasPrefix(c.Key, f.Prefix) &&
		c.commit() >= f.From && (f.To == "" || c.commit() < f.To)
}

func (f filter) selects(c change) bool {
	switch {
	case f.Changes != nil:
		return slices.Contains(f.Changes, c.ref())
	case f.Rollback != "":
		return c.Op == "revert" && c.Rollback == f.Rollback
	}
	return (c.Op != "revert" || f.Reverts == "include") && f.matches(c)
}

// A model is one rollback over a history that may go on growing.
type model struct {
	history  history
	id, cut  string
	selector filter
	outcomes map[string]string // by key, as they were decided
	onlyLost map[string]bool   // conflicts that had no target on their line
	deletes  map[string]bool   // reverted keys that lose their record
	linked   map[string]bool   // conflicts that were left for their units' sake
	taint    map[ref]bool      // a cache
}

func newModel(h history, s status, selector filter) *model {
	return &model{h, s.ID, s.Cut, selector, map[string]string{}, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[ref]bool{}}
}

func (m *model) isTarget(c change) bool {
	return c.commit() <= m.cut && slices.ContainsFunc(m.history.members(c), m.selector.selects)
}

func (m *model) targets(changes []change) []change {
	return slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return !m.isTarget(c) })
}

func (m *model) others(changes []change) []change {
	return slices.DeleteFunc(slices.Clone(changes), m.isTarget)
}

// line returns the line that ends at a version, oldest first.
func (m *model) line(key, version string) []change {
	line, _ := m.walk(key, version, false)
	return line
}

// walk returns a line or a trail, and the reverts that it skips.
func (m *model) walk(key, version string, trail bool) (line, skipped []change) {
	for version != "" {
		c, _ := m.history.find(ref{key, version})
		if c.Op == "revert" && !m.isTarget(c) {
			skipped, version = append(skipped, c), c.Restores
			continue
		}
		line, version = append(line, c), c.Prev
		if trail && c.Op == "resolve" && !m.isTarget(c) && !m.resolves(c) {
			for _, read := range m.history.readBy(c) {
				if read.Key == key && read.Version < version && m.tainted(read) {
					version = read.Version
				}
			}
		}
	}
	slices.Reverse(line)
	return line, skipped
}

// drawn returns the versions of its key that a resolve read, apart from the one that it replaced.
func (c change) drawn() (versions []string) {
	for _, read := range c.Reads {
		if c.Op == "resolve" && read.Key == c.Key && read.Version != c.Prev {
			versions = append(versions, read.Version)
		}
	}
	return versions
}

type verdict struct {
	outcome  string
	restores string // with "reverted"; empty if the key did not exist
	deletes  bool   // with "reverted": there is a record, and there will be none
	lost     bool   // the conflict is that a later rollback went further back than a targeted revert
	linked   bool   // the conflict is another key's
}

// judge decides a targeted key at the moment when newest is its newest version.
func (m *model) judge(key, newest string) verdict {
	line := m.line(key, newest)
	if oldest := slices.IndexFunc(line, m.isTarget); oldest >= 0 {
		if len(m.targets(line)) == len(line)-oldest {
			present, _ := m.history.find(ref{key, newest})
			restored, _ := m.history.find(ref{key, line[oldest].Prev})
			return verdict{outcome: "reverted", restores: restored.Version, deletes: present.Value != nil && restored.Value == nil}
		}
		return verdict{outcome: "conflict"}
	}
	for _, target := range m.targets(m.history[key]) {
		if target.Op != "revert" {
			continue
		}
		for _, undone := range m.line(key, target.Prev) {
			if m.selector.Reverts == "include" && m.isTarget(undone) {
				continue
			}
			if !slices.ContainsFunc(line, func(c change) bool { return c.Version == undone.Version }) {
				return verdict{outcome: "conflict", lost: true}
			}
		}
	}
	return verdict{outcome: "already_undone"}
}

func (m *model) decide(key string, v verdict) {
	m.outcomes[key], m.onlyLost[key], m.deletes[key], m.linked[key] = v.outcome, v.lost, v.deletes, v.linked
}

// resolves reports whether a change is a resolve of the rollback, and was built on no bad value but those that its call put right.
func (m *model) resolves(c change) bool {
	if c.Op != "resolve" || c.Rollback != m.id {
		return false
	} else if len(c.Scans) == 0 && !slices.ContainsFunc(c.Reads, func(read ref) bool { return read.Key != c.Key }) {
		return true
	}
	call := m.history.members(c)
	return !slices.ContainsFunc(m.history.readBy(c), func(read ref) bool {
		written := slices.ContainsFunc(call, func(c change) bool { return c.Key == read.Key })
		bygone := len(call) > 1 && slices.ContainsFunc(m.history[read.Key], func(later change) bool {
			return read.Version < later.Version && later.Version < c.commit() && (later.Op == "revert" || later.Rollback == m.id)
		})
		return (!written || bygone) && m.tainted(read)
	})
}

func (m *model) tainted(r ref) bool {
	if known, ok := m.taint[r]; ok {
		return known
	}
	c, exists := m.history.find(r)
	switch {
	case !exists:
		return false
	case m.isTarget(c):
		m.taint[r] = true
	case c.Op == "revert":
		m.taint[r] = m.tainted(ref{c.Key, c.Restores})
	default:
		m.taint[r] = !m.resolves(c) && slices.ContainsFunc(m.history.readBy(c), m.tainted)
	}
	return m.taint[r]
}

// A finding is an entry of the conflict list, with its detail.
type finding struct {
	kind, state  string
	flagged      []change
	firstTainted change   // of those on the trail, if any
	onset        change   // of an open conflict
	since        []change // the line from the onset on
	stranded     []change // older changes that a restore would discard
	settled      []change // of a resolved one: the flagged changes on the line, from the onset that was settled last
	adrift       bool     // it is open only because a later rollback went further back than a targeted revert
}

// finding returns false for a key that is not on the conflict list.
func (m *model) finding(key string) (finding, bool) {
	f, head := finding{kind: "derived", state: "resolved"}, m.history.newest(key).Version
	if m.outcomes[key] == "conflict" {
		f.kind = "edited"
	}
	trail, skipped := m.walk(key, head, true)
	hasTarget, everResolved, lastOnset := false, false, ""
	for _, c := range trail {
		switch {
		case m.isTarget(c):
			hasTarget = true
		case m.resolves(c):
			everResolved, f.onset = true, change{}
		case m.tainted(c.ref()) || f.kind == "edited" && hasTarget && !everResolved:
			f.flagged = append(f.flagged, c)
		}
		if m.tainted(c.ref()) && f.onset.Version == "" {
			f.onset, lastOnset = c, c.Version
		}
		if m.tainted(c.ref()) && !m.isTarget(c) && f.firstTainted.Version == "" {
			f.firstTainted = c
		}
	}
	listed := f.kind == "edited" || len(f.flagged) > 0 || hasTarget && m.hasReturned(key, m.targets(trail)[0], skipped)
	if f.adrift = m.onlyLost[key] && !everResolved && !hasTarget; f.adrift {
		if first := m.targets(m.history[key])[0]; f.onset.Version == "" || first.Version < f.onset.Version {
			f.onset = first
		}
	}
	if f.onset.Version != "" {
		f.state = "open"
		var below string
		for _, c := range m.line(key, head) {
			if c.Version < f.onset.Version {
				below = c.Version
			} else {
				f.since = append(f.since, c)
			}
		}
		restored := each(m.history.makeup(key, f.onset.Prev), change.ref)
		f.stranded = slices.DeleteFunc(m.history.makeup(key, below), func(c change) bool { return slices.Contains(restored, c.ref()) })
		f.flagged = slices.Concat(f.flagged, m.others(f.stranded), m.others(f.since))
		slices.SortFunc(f.flagged, func(a, b change) int { return strings.Compare(a.Version, b.Version) })
		f.flagged = slices.CompactFunc(f.flagged, func(a, b change) bool { return a.Version == b.Version })
	}
	for _, c := range m.line(key, head) {
		if c.Version >= lastOnset && slices.ContainsFunc(f.flagged, func(flagged change) bool { return flagged.Version == c.Version }) {
			f.settled = append(f.settled, c)
		}
	}
	if m.linked[key] {
		f.kind = "linked"
	}
	return f, listed
}

// hasReturned reports whether a target on a trail is one that the rollback found undone, and so left alone.
func (m *model) hasReturned(key string, target change, skipped []change) bool {
	for _, own := range m.history[key] {
		if own.Op == "revert" && own.Rollback == m.id {
			return slices.ContainsFunc(skipped, func(c change) bool {
				return c.Version > own.Version && c.Restores < own.Restores && c.Restores >= target.Version
			})
		}
	}
	return m.outcomes[key] == "already_undone"
}

func (m *model) counts() map[string]int {
	counts := map[string]int{
		"targets": 0, "after_cut": 0, "keys": len(m.outcomes), "reverted": 0, "conflict": 0, "already_undone": 0,
		"derived": 0, "open": 0, "resolved": 0, "deleted": 0,
	}
	for key, outcome := range m.outcomes {
		if counts[outcome]++; m.deletes[key] {
			counts["deleted"]++
		} else if m.linked[key] {
			counts["linked"]++
		}
	}
	for key, changes := range m.history {
		for _, c := range changes {
			if m.isTarget(c) {
				counts["targets"]++
			} else if m.selector.selects(c) && (c.Op != "revert" || c.Rollback != m.id) {
				counts["after_cut"]++
			}
		}
		if f, listed := m.finding(key); listed {
			counts[f.state]++
			if f.kind == "derived" {
				counts["derived"]++
			}
		}
	}
	return counts
}
