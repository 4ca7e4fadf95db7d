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
	// WantRows and WantBytes size the next batch. It need not go past Bound, if there is one.
	WantRows, WantBytes int
	Bound               *Row
	// Rows are the last batch. Done says that no more follow them.
	Rows []Row
	Done bool
	// Reached is a place up to which the group has no other row. Fetch may move it past the batch's last.
	Reached *Row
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
//
// The rows in hand show where the page ends at the latest. Each round asks all the groups that are
// short of that place at once, so the number of rounds hardly depends on the number of groups.
func (m Merge[Row]) Page(ctx context.Context, groups []cluster.GroupID, limit int) (rows []Row, more bool, err error) {
	var behind []*Source[Row]
	for _, g := range groups {
		share := limit / len(groups)
		behind = append(behind, &Source[Row]{Group: g, WantRows: share + share/4 + 2, WantBytes: 2 * recantpb.MaxPageBytes / len(groups)})
	}
	for len(behind) > 0 {
		if err := m.Fetch(ctx, behind); err != nil {
			return nil, false, err
		}
		batches := [][]Row{rows}
		for _, s := range behind {
			batches = append(batches, s.Rows)
			if n := len(s.Rows); n > 0 && (s.Reached == nil || m.Compare(*s.Reached, s.Rows[n-1]) < 0) {
				s.Reached = &s.Rows[n-1]
			}
		}
		rows = m.merge(batches)
		length := m.pageLength(rows, limit)
		rows, more = rows[:length], more || length < len(rows)
		behind = slices.DeleteFunc(behind, func(s *Source[Row]) bool {
			return s.Done || more && s.Reached != nil && m.Compare(*s.Reached, rows[length-1]) >= 0
		})
		for _, s := range behind {
			if s.WantRows = min(2*s.WantRows, limit+1); more {
				s.Bound = &rows[length-1]
			}
		}
	}
	return rows, more, nil
}

func (m Merge[Row]) pageLength(rows []Row, limit int) (length int) {
	for bytes := 0; length < min(len(rows), limit) && bytes <= recantpb.MaxPageBytes; length++ {
		bytes += m.Size(rows[length])
	}
	return length
}

// merge joins sorted batches, two at a time.
func (m Merge[Row]) merge(batches [][]Row) []Row {
	if len(batches) == 1 {
		return batches[0]
	}
	a, b := m.merge(batches[:len(batches)/2]), m.merge(batches[len(batches)/2:])
	rows := make([]Row, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if m.Compare(a[0], b[0]) > 0 {
			a, b = b, a
		}
		rows, a = append(rows, a[0]), a[1:]
	}
	return append(append(rows, a...), b...)
}
