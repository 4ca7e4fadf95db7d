package policy

// Latest stands for any number of edits of one record: it holds the last edit of each section.
type Latest struct {
	edits  [len(sectionNames)]Edit
	edited Sections
}

// Add notes edit e of record n.
func (l *Latest) Add(data Data, n uint32, e Edit) {
	set := data.Sections(n, e)
	l.edited |= set
	for i := range l.edits {
		if set&(1<<i) != 0 {
			l.edits[i] = e
		}
	}
}

// Empty reports whether no edit has been added.
func (l *Latest) Empty() bool { return l.edited == 0 }

// Record returns record n after all the edits. It appends the new texts to arena.
func (l *Latest) Record(data Data, arena []byte, n uint32) (Record, []byte) {
	r := data.Record(n)
	for i, e := range l.edits {
		if section := Sections(1 << i); l.edited&section != 0 {
			var edited Record
			edited, arena = data.Apply(arena, r, n, e)
			r = r.With(section, edited)
		}
	}
	return r, arena
}
