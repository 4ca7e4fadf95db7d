package spec

import (
	"maps"
	"slices"
)

// This file judges resolves by what people meant, and knows none of the rules for conflicts. It sees which write
// produced each field's value, what the operator asked to undo, and what each review showed.

var intentFields = []string{"p", "q", "r"}

// origins is a record. Every write sets a field to its own place in the log, so a value is also its origin.
// A field that is absent has the place of the write that decided so, negated.
type origins map[string]int

func (o origins) origin(field string) int { return max(o[field], -o[field]) }

// present returns the record as it is stored.
func (o origins) present() origins {
	stored := maps.Clone(o)
	maps.DeleteFunc(stored, func(_ string, origin int) bool { return origin < 0 })
	return stored
}

func (o origins) differing(other origins) []string {
	return slices.DeleteFunc(slices.Clone(intentFields), func(f string) bool { return max(o[f], 0) == max(other[f], 0) })
}

// A deed is a change. Other changes are named by their places in the log, and zero is none.
type deed struct {
	change
	value     origins
	prev      int
	read      int    // the one that it declared
	overwrite bool   // it was not built on prev
	job       string // or "s" for the staff
	field     string // the only one that it set, if so
}

// A shown is what the review of an open conflict told the operator.
type shown struct {
	Key          string   `json:"key"`
	Actors       []string `json:"actors"`
	Fields       []string `json:"fields"`
	TargetFields []string `json:"target_fields"`
	Merged       raw      `json:"merged"`
	Before       string   `json:"before_version"`
}

// An acceptance says that a resolve knowingly left a value in place.
type acceptance struct {
	resolve, origin int
	rollback, field string
	// ofBad is for a keep or a set. A merge accepts only values that were derived from bad ones.
	ofBad bool
}

type oracle struct {
	log []deed
	// wanted has the targets of each rollback that was started, and has been neither cancelled nor undone.
	wanted         map[string][]int
	accepted       []acceptance
	undoneResolves []int
}

func (o *oracle) isBad(rollback string, place int) bool {
	return slices.Contains(o.wanted[rollback], place)
}

func (o *oracle) isAccepted(rollback string, origin int, field string, before int) bool {
	return slices.ContainsFunc(o.accepted, func(a acceptance) bool {
		return a.origin == origin && a.field == field && a.resolve < before && !slices.Contains(o.undoneResolves, a.resolve) &&
			(!o.isBad(rollback, origin) || a.ofBad && a.rollback == rollback)
	})
}

// spoiltFields returns the fields of a version whose values are bad, or derived from bad ones, and had not been accepted before a place.
func (o *oracle) spoiltFields(rollback string, place, before int) []string {
	return slices.DeleteFunc(slices.Clone(intentFields), func(f string) bool {
		origin := o.log[place].value.origin(f)
		stayedAbsent := o.log[place].value[f] < 0 && o.log[o.log[origin].prev].value[f] <= 0
		return origin < o.wanted[rollback][0] || stayedAbsent || !o.isBad(rollback, origin) && !o.isDerived(rollback, origin) || o.isAccepted(rollback, origin, f, before)
	})
}

func (o *oracle) isDerived(rollback string, origin int) bool {
	d := o.log[origin]
	return d.Op != "resolve" && (len(o.spoiltFields(rollback, d.read, origin)) > 0 || !d.overwrite && len(o.spoiltFields(rollback, d.prev, origin)) > 0)
}

// bearers returns the write that produced a field's value, and the reverts and resolves that brought it back.
func (o *oracle) bearers(place int, field string) []int {
	value := o.log[place].value
	var places []int
	for ; place >= value.origin(field); place = o.log[place].prev {
		if d := o.log[place]; d.value[field] == value[field] && o.log[d.prev].value[field] != value[field] {
			places = append(places, place)
		}
	}
	return places
}

func (o *oracle) names(review shown, place int) bool {
	d := o.log[place]
	return slices.Contains(review.Actors, d.Actor) &&
		!slices.ContainsFunc(d.value.differing(o.log[d.prev].value), func(f string) bool { return !slices.Contains(review.Fields, f) })
}

// judge notes what a resolve accepted, and returns the fields that it had no right to alter. A restore may discard
// only what its review named, and a merge only what targets wrote.
func (o *oracle) judge(place int, action string, review shown, targets []int) (wronged []string) {
	d := o.log[place]
	for _, f := range intentFields {
		origin, bearers := o.log[d.prev].value.origin(f), o.bearers(d.prev, f)
		isTarget := slices.ContainsFunc(bearers, func(b int) bool { return slices.Contains(targets, b) })
		isNamed := slices.ContainsFunc(bearers, func(b int) bool { return o.names(review, b) })
		switch {
		case slices.Contains(d.value.differing(o.log[d.prev].value), f):
			if action == "merge" && !isTarget || action == "restore" && origin > d.value.origin(f) && !isTarget && !isNamed {
				wronged = append(wronged, f)
			}
		case action != "restore" && (isNamed || isTarget && slices.Contains(review.TargetFields, f)):
			o.accepted = append(o.accepted, acceptance{place, origin, d.Rollback, f, action != "merge"})
		}
	}
	return wronged
}

// want notes that a rollback has started. The operator no longer wants those whose reverts it undoes.
func (o *oracle) want(rollback string, targets []int) {
	o.wanted[rollback] = targets
	for _, place := range targets {
		switch d := o.log[place]; d.Op {
		case "resolve":
			o.undoneResolves = append(o.undoneResolves, place)
		case "revert":
			delete(o.wanted, d.Rollback)
		}
	}
	still := slices.Concat(slices.Collect(maps.Values(o.wanted))...)
	o.undoneResolves = slices.DeleteFunc(o.undoneResolves, func(place int) bool { return !slices.Contains(still, place) })
}

// unentangled returns the staff's values among some, if the writes give the runbook no reason to erase any: each set
// one field and declared no read, the jobs set no field twice, and nobody else set one that a rollback's targets had set before.
func (o *oracle) unentangled(values []int) []int {
	type place struct{ key, field string }
	byJobs := map[place]bool{}
	for at, d := range o.log {
		if d.job == "" {
			continue
		}
		if d.field == "" || d.read != 0 || d.job != "s" && byJobs[place{d.Key, d.field}] {
			return nil
		}
		if d.job != "s" {
			byJobs[place{d.Key, d.field}] = true
		}
		for _, targets := range o.wanted {
			if at > targets[0] && !slices.Contains(targets, at) && slices.ContainsFunc(targets, func(t int) bool {
				return o.log[t].Key == d.Key && o.log[t].value[d.field] != o.log[o.log[t].prev].value[d.field]
			}) {
				return nil
			}
		}
	}
	return slices.DeleteFunc(values, func(origin int) bool { return o.log[origin].job != "s" })
}
