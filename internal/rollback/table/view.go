package table

import "github.com/harbor-mutual/recant/internal/store"

// In returns a space whose scans use a view of its group.
func (s Space) In(view store.View) Space {
	s.scanned = view
	return s
}
