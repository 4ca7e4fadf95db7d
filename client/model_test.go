package client_test

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// A script is a function for an edit or a transaction, with the writes that a rival makes during its first run.
// Records are numbered. A value is a number that no other write has, zero is none, and queries find the odd ones.
type script struct {
	ID       int
	Transact bool
	Start    [modelKeys]int
	Steps    []action
}

type action struct {
	Do         string
	Key, Value int
}

// outcome is what came of a script. Shown has the keys and values that its last run read.
type outcome struct {
	Runs  int
	Shown [][2]int
	Error string
	Left  [modelKeys]int
}

const modelKeys = 4

func randomScript(seed int) script {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	s := script{ID: seed, Transact: seed%2 == 0}
	for key := range s.Start {
		if r.IntN(4) > 0 {
			s.Start[key] = 2*key + 2 + min(r.IntN(3), 1)
		}
	}
	// A step of a list takes its next record, and begins it again once it has ended.
	list := []string{"scan", "query"}[r.IntN(2)]
	kinds := []string{list, list, list, list, list, "scan", "query", "get", "get", "peek", "put", "patch", "patch", "delete", "rival", "rival"}
	rivalKeys := r.Perm(modelKeys) // one write each, so that no key returns to a state
	for n := range 3 + r.IntN(10) {
		next := action{kinds[r.IntN(len(kinds))], r.IntN(modelKeys), 100 + 2*n + r.IntN(2)}
		if n == 0 && r.IntN(2) == 0 {
			next.Do = list
		}
		if next.Do == "rival" {
			if len(rivalKeys) == 0 {
				continue
			}
			next.Key, next.Value, rivalKeys = rivalKeys[0], next.Value*min(r.IntN(4), 1), rivalKeys[1:]
		}
		s.Steps = append(s.Steps, next)
	}
	return s
}

// expected is the model. Its rule is that a save lands only if all that the run was shown of its key is what the store has.
func (s script) expected() (o outcome) {
	o.Left = s.Start
	for again := true; again; {
		o.Runs, o.Shown, o.Error = o.Runs+1, nil, ""
		m := modelRun{
			outcome: &o, transact: s.Transact, lists: map[string]*modelList{}, told: map[int][]int{}, peeked: map[int][]int{},
			read: map[int]int{}, own: map[int]int{},
		}
		for _, next := range s.Steps {
			if next.Do == "rival" && o.Runs == 1 {
				o.Left[next.Key] = next.Value
			} else if next.Do != "rival" && o.Error == "" {
				o.Error = m.do(next)
			}
		}
		again = m.finish()
	}
	return o
}

type modelRun struct {
	*outcome
	transact, lost, listed bool
	lists                  map[string]*modelList
	// told has each value that it was shown, or a zero where a scan passed over the key. read has the first that came as a record.
	told, peeked map[int][]int
	read, own    map[int]int
}

type modelList struct {
	snapshot   [modelKeys]int
	savedSince [modelKeys]bool
	next       int
}

func (m *modelRun) learn(key, value int) int {
	if _, again := m.read[key]; !again {
		m.read[key] = value
	}
	m.told[key] = append(m.told[key], value)
	return value
}

// has returns a value that a transaction need not ask for.
func (m *modelRun) has(key int) (int, bool) {
	if value, saved := m.own[key]; saved {
		return value, m.transact
	}
	value, read := m.read[key]
	return value, read && m.transact
}

func (m *modelRun) get(key int) int {
	if value, ok := m.has(key); ok {
		return value
	}
	return m.learn(key, m.Left[key])
}

func (m *modelRun) outdated(key int, values []int) bool {
	for _, value := range values {
		if value != m.Left[key] {
			return true
		}
	}
	return false
}

func (m *modelRun) do(s action) (failure string) {
	switch _, has := m.has(s.Key); {
	case s.Do == "peek" && m.transact && !has:
		m.peeked[s.Key], m.Shown = append(m.peeked[s.Key], m.Left[s.Key]), append(m.Shown, [2]int{s.Key, m.Left[s.Key]})
	case s.Do == "peek" || s.Do == "get":
		m.Shown = append(m.Shown, [2]int{s.Key, m.get(s.Key)})
	case s.Do == "scan" || s.Do == "query":
		return m.advance(s.Do)
	case m.transact:
		return m.saveLater(s)
	default:
		return m.saveNow(s)
	}
	return ""
}

func (m *modelRun) advance(kind string) (failure string) {
	holds := func(value int) bool { return value%2 == 1 || value != 0 && kind == "scan" }
	l := m.lists[kind]
	if l == nil {
		if l = (&modelList{snapshot: m.Left}); m.transact && len(m.own) > 0 {
			return "invalid"
		}
	}
	for key, value := range m.own {
		if m.transact && kind == "query" && holds(value) && !holds(m.read[key]) {
			return "invalid"
		}
	}
	m.listed = true
	for m.lists[kind] = l; l.next < modelKeys; {
		key, value := l.next, l.snapshot[l.next]
		own, saved := m.own[key]
		switch l.next++; {
		case !holds(value) && kind == "query":
		case value == 0 && saved && m.transact && m.read[key] == 0:
			return "invalid"
		case value == 0 && (!saved || m.transact):
			m.told[key] = append(m.told[key], 0)
		case value == 0:
		case saved && m.transact:
			if len(m.told[key]) > 0 {
				m.learn(key, value)
			}
			value = own
		case l.savedSince[key]:
			value = m.Left[key]
		default:
			m.learn(key, value)
		}
		if holds(value) {
			m.Shown = append(m.Shown, [2]int{key, value})
			return ""
		}
	}
	delete(m.lists, kind)
	return ""
}

func (s action) leaves() int {
	if s.Do == "delete" {
		return 0
	}
	return s.Value
}

// lastShown returns what a run last read or saved of a key. An edit's script patches and deletes only what it knows to exist.
func (o *outcome) lastShown(key int) (value int) {
	for _, shown := range o.Shown {
		if shown[0] == key {
			value = shown[1]
		}
	}
	return value
}

func (m *modelRun) saveNow(s action) (failure string) {
	if s.Do != "put" && m.lastShown(s.Key) == 0 {
		return ""
	}
	if m.lost = m.outdated(s.Key, m.told[s.Key]); m.lost || len(m.told[s.Key]) == 0 && m.Left[s.Key] != 0 {
		return "raced"
	}
	value := s.leaves()
	m.Left[s.Key], m.own[s.Key], m.told[s.Key], m.Shown = value, value, []int{value}, append(m.Shown, [2]int{s.Key, value})
	for l := range maps.Values(m.lists) {
		l.savedSince[s.Key] = true
	}
	return ""
}

func (m *modelRun) saveLater(s action) (failure string) {
	if s.Do != "put" && m.get(s.Key) == 0 {
		return ""
	}
	for _, value := range m.peeked[s.Key] {
		m.learn(s.Key, value)
	}
	if m.own[s.Key] = s.leaves(); s.Do == "delete" && m.read[s.Key] == 0 {
		if delete(m.own, s.Key); m.get(s.Key) != 0 {
			return "raced"
		}
	}
	m.Shown = append(m.Shown, [2]int{s.Key, s.leaves()})
	return ""
}

// finish reports whether the function runs again.
func (m *modelRun) finish() (again bool) {
	if !m.transact {
		if m.Error != "" && len(m.own) > 0 {
			m.Error = "partly_applied"
		}
		return m.lost && len(m.own) == 0
	}
	met := maps.Clone(m.read)
	if maps.Copy(met, m.own); len(met) == 1 && !m.listed && (m.Error != "" || len(m.own) == 0) { // one state of one record needs no check
		for key := range met {
			return len(slices.Compact(m.told[key])) > 1
		}
	}
	taken := false
	for key := range modelKeys {
		_, read := m.read[key]
		_, saves := m.own[key]
		lands, known := saves && m.Error == "", len(m.told[key]) > 0
		if (read || saves) && m.outdated(key, m.told[key]) {
			return true
		}
		taken = taken || lands && !known && m.Left[key] != 0
	}
	if taken {
		m.Error = "raced"
	}
	for key, value := range m.own {
		if m.Error == "" {
			m.Left[key] = value
		}
	}
	return false
}
