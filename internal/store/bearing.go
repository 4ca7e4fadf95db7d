package store

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/store/locks"
)

// BearsOn reports whether applying a log entry could alter what a read of some keys' newest values gives: it changes or
// locks one, changes a setting, or sets one of the rollbacks' rows that matter. A malformed entry bears on everything.
func BearsOn(entry []byte, keys []string, matters func(rollbackRow string) bool) bool {
	start := 0
	for _, end := range fragmentEnds(entry) {
		body := stepsIn(entry[start+fragmentHeaderBytes : end])
		if body.Failed() {
			return true
		}
		for body.More() {
			if s := readStep(&body); body.Failed() || s.bearsOn(keys, matters) {
				return true
			}
		}
		start = end
	}
	return start != len(entry)
}

func (s *step) bearsOn(keys []string, matters func(rollbackRow string) bool) bool {
	switch {
	case s.kind == stepChange:
		return !s.describe() || slices.Contains(keys, viewString(s.key))
	case s.kind != stepSetRow && s.kind != stepDropRows:
		return false
	case s.table == Locks:
		l, err := locks.Parse(s.key, s.value)
		return err != nil || slices.ContainsFunc(l.Entries, func(e locks.Entry) bool { return !e.Shared && slices.Contains(keys, e.Key) })
	case s.table == Rollbacks:
		return s.kind == stepDropRows || matters(viewString(s.key))
	}
	return s.table == Suspensions
}
