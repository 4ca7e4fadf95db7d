package store

import "github.com/harbor-mutual/recant/internal/base/hlc"

// HasValue reports whether a change left a value in its key, without building the value. Version zero has none.
func (g *Group) HasValue(version hlc.Timestamp) (bool, error) {
	r := g.borrowReader()
	defer r.giveBack()
	has, err := r.hasValue(version)
	return has, g.notice(err)
}

// HasValue is Group.HasValue over the Writer's view.
func (w *Writer) HasValue(version hlc.Timestamp) (bool, error) {
	has, err := w.reader.hasValue(version)
	return has, w.group.notice(err)
}

func (r *reader) hasValue(version hlc.Timestamp) (bool, error) {
	if version == 0 {
		return false, nil
	}
	l, err := r.revision(version)
	return err == nil && l.form != formAbsent, err
}
