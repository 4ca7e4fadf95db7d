package spec

import (
	"cmp"
	"slices"
	"strings"
)

// This file is what transactions add to the meaning of a rollback and of a resolve.

func (c change) commit() string {
	commit, _, _ := strings.Cut(c.Txn, "-")
	return cmp.Or(commit, c.Version)
}

// members returns the changes of c's transaction, or only c.
func (h history) members(c change) (members []change) {
	if c.Txn == "" {
		return []change{c}
	}
	for _, changes := range h {
		for _, other := range changes {
			if other.Txn == c.Txn {
				members = append(members, other)
			}
		}
	}
	return members
}

// joined returns a key, and then those that the transactions of some of their changes lead to. torn says that one of
// those transactions has a member which is not among its own key's changes.
func (h history) joined(key string, changesOf func(key string) []change) (keys []string, torn bool) {
	keys = []string{key}
	for i := 0; i < len(keys); i++ {
		for _, c := range changesOf(keys[i]) {
			for _, member := range h.members(c) {
				if !slices.Contains(each(changesOf(member.Key), change.ref), member.ref()) {
					torn = true
				} else if !slices.Contains(keys, member.Key) {
					keys = append(keys, member.Key)
				}
			}
		}
	}
	slices.Sort(keys[1:])
	return keys, torn
}

// unit returns the keys that are reverted with a targeted key, in order.
func (m *model) unit(key string) []string {
	keys, _ := m.history.joined(key, func(key string) []change { return m.targets(m.history[key]) })
	return slices.Sorted(slices.Values(keys))
}

// judgeInUnit decides a targeted key now.
func (m *model) judgeInUnit(key string) verdict {
	alone := func(key string) verdict { return m.judge(key, m.history.newest(key).Version) }
	if alone(key).outcome == "reverted" && slices.ContainsFunc(m.unit(key), func(other string) bool { return alone(other).outcome == "conflict" }) {
		return verdict{outcome: "conflict", linked: true}
	}
	return alone(key)
}

// takenBack returns the changes on which an action decides, if the key has an open conflict.
func (m *model) takenBack(key, action string) []change {
	f, listed := m.finding(key)
	if !listed || f.state != "open" {
		return nil
	}
	taken := slices.Concat(m.others(f.stranded), f.since)
	if action == "merge" {
		taken = m.targets(taken)
	}
	if len(f.since) == 0 || f.since[0].Version != f.onset.Version {
		_, skipped := m.walk(key, m.history.newest(key).Version, false)
		taken = append(taken, f.onset)
		taken = append(taken, slices.DeleteFunc(skipped, func(c change) bool { return c.Version < f.onset.Version || c.Restores >= f.onset.Version })...)
	}
	return taken
}

// linkedTo returns a key, and then the others that an action settles with it.
func (m *model) linkedTo(key, action string) (keys []string, torn bool) {
	keys, torn = m.history.joined(key, func(key string) []change { return m.takenBack(key, action) })
	return keys, torn && action != "keep"
}

// untouched reports whether only targets have changed an open conflict's key since its onset.
func (m *model) untouched(key string) bool {
	f, _ := m.finding(key)
	return len(f.since) > 0 && f.since[0].Version == f.onset.Version && len(m.others(f.since)) == 0
}

// revertsWhole reports whether a merge of the key is its restore.
func (m *model) revertsWhole(key string) bool { return m.linked[key] && m.untouched(key) }

func (m *model) mergeable(key string) bool { return m.revertsWhole(key) || m.merged(key) != nil }
