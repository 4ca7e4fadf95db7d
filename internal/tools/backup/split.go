package backup

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback"
	"github.com/harbor-mutual/recant/internal/store"
)

// heirs are the groups of a new cluster that one group of a backup is divided into, in order.
type heirs struct {
	layout *cluster.Layout
	groups []cluster.GroupID
}

// of returns the position of the heir that holds a key. It is out of range for another group's key.
func (h heirs) of(key string) int { return int(h.layout.GroupOf(key)) - int(h.groups[0]) }

// splitHistory returns each heir's changes.
func (h heirs) splitHistory(changes []*store.Packed) ([][]*store.Packed, error) {
	parts, stored := make([][]*store.Packed, len(h.groups)), h.layout.RangeOf(h.groups[0]).Stored()
	for _, c := range changes {
		heir := h.of(c.Key())
		if stored.Has(h.layout.ShardOf(c.Key())) { // after a split, that is its siblings' too
			heir = 0
		}
		if heir < 0 || heir >= len(parts) {
			return nil, fmt.Errorf("the change to %q is in another group's history; %w", c.Key(), errAltered)
		}
		parts[heir] = append(parts[heir], c)
	}
	return parts, nil
}

// rowSplitter turns each of a group's pages of rows, in order, into a page for each heir. The package that
// keeps a table knows how it divides.
type rowSplitter struct {
	pages     [][]byte
	heirs     heirs
	rollbacks *rollback.Splitter
	strayKey  string
}

func (h heirs) newRowSplitter() *rowSplitter {
	s := &rowSplitter{heirs: h, pages: make([][]byte, len(h.groups))}
	s.rollbacks = rollback.NewSplitter(len(h.groups), s.heirOf, s.adder(store.Rollbacks))
	return s
}

func (s *rowSplitter) heirOf(key string) int {
	layout := s.heirs.layout
	heir := layout.Ranges[s.heirs.groups[0]:][:len(s.heirs.groups)].PlaceOfRow(key, layout.Shards, layout.Partitions)
	if heir < 0 {
		s.strayKey, heir = key, 0
	}
	return heir
}

func (s *rowSplitter) adder(t store.Table) func(heir int, row store.Row) {
	return func(heir int, row store.Row) { s.pages[heir] = store.AppendRow(s.pages[heir], t, row) }
}

func (s *rowSplitter) split(page []byte) ([][]byte, error) {
	if len(s.pages) == 1 {
		return [][]byte{page}, nil
	}
	s.pages = make([][]byte, len(s.pages))
	err := store.EachRow(page, func(t store.Table, row store.Row) error {
		switch t {
		case store.Retries, store.Suspensions:
			if key, ok := records.KeyOfRetryRow(row); ok && t == store.Retries {
				s.adder(t)(s.heirOf(key), row)
				return nil
			}
			for heir := range s.pages {
				s.adder(t)(heir, row)
			}
		case store.Rollbacks:
			return s.rollbacks.Split(row)
		default:
			return fmt.Errorf("this build cannot divide table %d", t)
		}
		return nil
	})
	if err == nil && s.strayKey != "" {
		err = fmt.Errorf("it has a row for %q, which is another group's key", s.strayKey)
	}
	return s.pages, err
}
