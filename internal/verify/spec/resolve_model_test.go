package spec

import (
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// This file is the meaning of a resolve, for the values that a world writes: objects with the same fields, and no object inside.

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

// later returns the changes that a restore of an open conflict would discard, apart from the targets.
func (m *model) later(key string) []change {
	f, _ := m.finding(key)
	return m.others(slices.Concat(f.stranded, f.since))
}

func actorsOf(changes []change) []string {
	return slices.Compact(slices.Sorted(slices.Values(each(changes, func(c change) string { return c.Actor }))))
}

// merged returns nil where no merge is offered.
func (m *model) merged(key string) raw {
	f, _ := m.finding(key)
	oldest := slices.IndexFunc(f.since, m.isTarget)
	if oldest < 0 {
		return nil
	}
	base, current := m.history.valueAt(key, f.since[oldest].Prev), m.history.newest(key)
	if m.revertsWhole(key) {
		return base
	}
	if base == nil || slices.ContainsFunc(f.since[oldest:], func(c change) bool { return c.Value == nil }) || !m.holdsDrawn(key, m.others(f.since)) {
		return nil
	}
	held, edited := map[string][]string{}, map[string]bool{}
	for _, c := range f.since {
		for _, name := range m.history.touched([]change{c}) {
			before, after := string(fieldsOf(m.history.valueAt(key, c.Prev))[name]), string(fieldsOf(c.Value)[name])
			switch back := slices.Contains(held[name], after); {
			case m.isTarget(c) && !edited[name]:
				held[name] = append(held[name], before, after)
			case m.isTarget(c), back && c.Op != "resolve":
				return nil
			default:
				edited[name] = !back
			}
		}
	}
	merged := string(current.Value)
	for name := range held {
		if edited[name] {
			return nil
		}
		label := `"` + name + `":`
		merged = strings.Replace(merged, label+string(fieldsOf(current.Value)[name]), label+string(fieldsOf(base)[name]), 1)
	}
	return raw(merged)
}

// holdsDrawn reports whether the key's line has all that some changes drew on.
func (m *model) holdsDrawn(key string, changes []change) bool {
	line := each(m.line(key, m.history.newest(key).Version), change.ref)
	for _, c := range changes {
		for _, read := range m.history.readBy(c) {
			if c.Op != "resolve" || read.Key != key || read.Version == c.Prev {
				continue
			}
			_, existed := m.history.find(read)
			if source := m.line(key, read.Version); existed && len(source) > 0 && !slices.Contains(line, source[len(source)-1].ref()) {
				return false
			}
		}
	}
	return true
}

// resolution returns the value that an action gives a key with an open conflict, or false if it is refused.
func (m *model) resolution(key, action string) (raw, bool) {
	f, _ := m.finding(key)
	switch action {
	case "keep":
		return m.history.newest(key).Value, true
	case "merge":
		return m.merged(key), m.mergeable(key)
	case "set":
		return raw(`{"put":"set","rate":1.50,"patch":0}`), true
	}
	return m.history.valueAt(key, f.onset.Prev), true
}

// readsOf returns what that resolve reads.
func (m *model) readsOf(key, action string) []ref {
	f, _ := m.finding(key)
	current := m.history.newest(key)
	versions := []string{current.Version}
	for _, c := range m.targets(append(slices.Clone(f.since), f.onset)) {
		if c.Op == "resolve" {
			versions = append(versions, c.Prev)
		}
	}
	switch {
	case action == "restore":
		versions = append(versions, f.onset.Prev)
	case action == "merge" && slices.ContainsFunc(f.since, func(c change) bool { return c.Op == "resolve" }):
		taken := m.history.touched([]change{{Key: key, Prev: current.Version, Value: m.merged(key)}})
		for _, c := range slices.Backward(m.line(key, m.targets(f.since)[0].Prev)) {
			if slices.ContainsFunc(m.history.touched([]change{c}), func(name string) bool { return slices.Contains(taken, name) }) {
				versions = append(versions, c.Version)
				break
			}
		}
	case action == "merge":
		versions = append(versions, m.targets(f.since)[0].Prev)
	}
	return each(slices.DeleteFunc(versions, func(v string) bool { return v == "" }), func(v string) ref { return ref{key, v} })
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
