package spec

import (
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// This file is the meaning of a resolve, for the values that a world writes: objects with no object inside.

func fieldsOf(value raw) (fields map[string]raw) {
	if value != nil && json.Unmarshal(value, &fields) != nil {
		return map[string]raw{".": value}
	}
	return fields
}

func (h history) valueAt(key, version string) raw {
	c, _ := h.find(ref{key, version})
	return c.Value
}

// touched returns the fields that some changes altered, in order.
func (h history) touched(changes []change) []string {
	names := map[string]bool{}
	for _, c := range changes {
		before, after := fieldsOf(h.valueAt(c.Key, c.Prev)), fieldsOf(c.Value)
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after)) {
			if string(before[name]) != string(after[name]) {
				names[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// later returns an open conflict's flagged changes since the last resolve.
func (f finding) later() []change {
	return slices.DeleteFunc(slices.Clone(f.flagged), func(c change) bool { return c.Version < f.first.Version })
}

func actorsOf(changes []change) []string {
	return slices.Compact(slices.Sorted(slices.Values(each(changes, func(c change) string { return c.Actor }))))
}

// merged returns nil where no merge is offered.
func (m *model) merged(key string) raw {
	current := m.history.newest(key)
	line := m.line(key, current.Version)
	oldest := slices.IndexFunc(line, m.isTarget)
	if m.outcomes[key] != "conflict" || oldest < 0 || slices.ContainsFunc(line, m.resolves) {
		return nil
	}
	line = line[oldest:]
	base := m.history.valueAt(key, line[0].Prev)
	if base == nil || slices.ContainsFunc(line, func(c change) bool { return c.Value == nil }) {
		return nil
	}
	spoilt, edited := m.history.touched(m.targets(line)), m.history.touched(slices.DeleteFunc(slices.Clone(line), m.isTarget))
	merged := string(current.Value)
	for _, name := range spoilt {
		if slices.Contains(edited, name) {
			return nil
		}
		label := `"` + name + `":`
		merged = strings.Replace(merged, label+string(fieldsOf(current.Value)[name]), label+string(fieldsOf(base)[name]), 1)
	}
	return raw(merged)
}

// resolution returns the value that an action gives a key with an open conflict, or false if it is refused.
func (m *model) resolution(key, action string) (raw, bool) {
	f, _ := m.finding(key)
	switch action {
	case "keep":
		return m.history.newest(key).Value, true
	case "merge":
		return m.merged(key), m.merged(key) != nil
	case "set":
		return raw(`{"put":"set","rate":1.50,"patch":0}`), true
	}
	if f.first.Version == "" { // the exception for a targeted revert, with nothing written since
		f.first = m.targets(m.history[key])[0]
	}
	return m.history.valueAt(key, f.first.Prev), true
}

// asOf returns the model as it stood at a version by which every key had been decided.
func (m *model) asOf(version string) *model {
	then := *m
	then.history, then.taint = history{}, map[ref]bool{}
	for _, c := range m.history.all() {
		if c.Version <= version {
			then.history[c.Key] = append(then.history[c.Key], c)
		}
	}
	return &then
}

// open returns the keys with an open conflict, in order.
func (m *model) open() []string {
	return slices.DeleteFunc(m.history.keys(), func(key string) bool {
		f, listed := m.finding(key)
		return !listed || f.state != "open"
	})
}
