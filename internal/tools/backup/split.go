package backup

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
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

// rowSplitter turns each of a group's pages of rows, in order, into a page for each heir.
type rowSplitter struct {
	pages    [][]byte
	heirs    heirs
	divide   store.RowDivider
	strayKey string
}

func (h heirs) newRowSplitter() *rowSplitter {
	s := &rowSplitter{heirs: h, pages: make([][]byte, len(h.groups))}
	s.divide = node.DivideRows(len(h.groups), s.heirOf, func(heir int, t store.Table, row store.Row) {
		s.pages[heir] = store.AppendRow(s.pages[heir], t, row)
	})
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

func (s *rowSplitter) split(page []byte) ([][]byte, error) {
	if len(s.pages) == 1 {
		return [][]byte{page}, nil
	}
	s.pages = make([][]byte, len(s.pages))
	err := store.EachRow(page, s.divide)
	if err == nil && s.strayKey != "" {
		err = fmt.Errorf("it has a row for %q, which is another group's key", s.strayKey)
	}
	return s.pages, err
}
