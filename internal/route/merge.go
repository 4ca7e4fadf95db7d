package route

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// Source is one group's sorted rows, fetched a batch at a time.
type Source[Row any] struct {
	Group cluster.GroupID
	// WantRows and WantBytes size the next batch.
	WantRows, WantBytes int
	// Rows are fetched and not yet merged. Done says that no more follow them.
	Rows []Row
	Done bool
}

// Merge builds one page from several groups' sorted rows.
type Merge[Row any] struct {
	Compare func(a, b Row) int
	Size    func(Row) int
	// Fetch gives each source its next batch, which may be empty.
	Fetch func(ctx context.Context, sources []*Source[Row]) error
}

// Page returns the first rows of all the groups, and whether more follow. It never passes a group
// that has not answered, and fetches little more than it returns.
func (m Merge[Row]) Page(ctx context.Context, groups []cluster.GroupID, limit int) (rows []Row, more bool, err error) {
	var empty, ready []*Source[Row] // ready is sorted by first row, the least last
	for _, g := range groups {
		share := limit / len(groups)
		empty = append(empty, &Source[Row]{Group: g, WantRows: share + share/4 + 2, WantBytes: 2 * recantpb.MaxPageBytes / len(groups)})
	}
	place := func(s *Source[Row]) {
		if len(s.Rows) > 0 {
			i, _ := slices.BinarySearchFunc(ready, s, func(a, b *Source[Row]) int { return m.Compare(b.Rows[0], a.Rows[0]) })
			ready = slices.Insert(ready, i, s)
		} else if !s.Done {
			s.WantRows = min(2*s.WantRows, limit-len(rows)+1)
			empty = append(empty, s)
		}
	}
	for bytes := 0; ; {
		full := len(rows) == limit || bytes > recantpb.MaxPageBytes
		switch {
		case full && len(ready) > 0:
			return rows, true, nil
		case len(empty) > 0:
			fetched := empty
			if err := m.Fetch(ctx, fetched); err != nil {
				return nil, false, err
			}
			empty = nil
			for _, s := range fetched {
				place(s)
			}
		case len(ready) == 0:
			return rows, false, nil
		default:
			s := ready[len(ready)-1]
			rows, bytes = append(rows, s.Rows[0]), bytes+m.Size(s.Rows[0])
			s.Rows, ready = s.Rows[1:], ready[:len(ready)-1]
			place(s)
		}
	}
}
