package store

import "testing"

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func TestAStateThatLeavesAQuestionOpenIsRefused(t *testing.T) {
	whole := State{Name: "new", Table: 100, Split: ToEveryChild, Backup: Kept, Restore: Loaded, Recovery: WithTheLog}
	same(t, "the problem of a whole one", whole.problem(), "")
	for name, spoil := range map[string]func(*State){
		"no split":         func(s *State) { s.Split = 0 },
		"no backup":        func(s *State) { s.Backup, s.Restore = 0, Empty },
		"no restore":       func(s *State) { s.Backup, s.Restore = LeftOut, 0 },
		"no recovery":      func(s *State) { s.Recovery = 0 },
		"no divider":       func(s *State) { s.Split = Divided },
		"nothing to load":  func(s *State) { s.Backup = LeftOut },
		"another's table":  func(s *State) { s.More = firstIndexTable - s.Table },
		"another's row":    func(s *State) { s.Table, s.Only = Suspensions, []string{CatalogRow} },
		"an actor's row":   func(s *State) { s.Table, s.Only = Suspensions, []string{"guards"} },
		"a row of a table": func(s *State) { s.Only = []string{"\xffguards"} },
	} {
		s := whole
		spoil(&s)
		same(t, name, panics(func() { declare(s) }), true)
	}
	same(t, "no owner's divider", panics(func() { Dividers(map[*State]NewRowDivider{RetriesState: toBoth}) }), true)
}

func TestAWriterTakesOnlyDeclaredRows(t *testing.T) {
	w := openStore(t, newDisk(t), tiny).Group(testGroups[0]).NewWriter()
	w.Begin(1)
	same(t, "a new table", panics(func() { w.SetRow(100, "a", []byte{1}) }), true)
	same(t, "a new setting", panics(func() { w.SetRow(Suspensions, "\xffunheard-of", []byte{1}) }), true)
	same(t, "an actor", panics(func() { w.SetRow(Suspensions, "job", []byte{1}) }), false)
}
