package route

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// MostPageBytes is the most room that a page needs: for the rows in hand, and twice as many on their way.
const MostPageBytes = 3 * recantpb.MaxPageBytes

// Source is one group's sorted rows, fetched a batch at a time.
type Source[Row any] struct {
	Group cluster.GroupID
	// WantRows and WantBytes size the next batch, which must not pass Room bytes. It need not go past
	// Bound, if there is one.
	WantRows, WantBytes, Room int
	Bound                     *Row
	// Rows are the last batch. Done says that no more follow them.
	Rows []Row
	Done bool
	// NextBytes is the size of the row after them, if the batch had no room for it.
	NextBytes int
	// Reached is a place up to which the group has no other row. Fetch may move it past the batch's last.
	Reached *Row
}

// Merge builds one page from several groups' sorted rows.
type Merge[Row any] struct {
	Compare func(a, b Row) int
	Size    func(Row) int
	// KeepEqual keeps equal rows, of which a source must give all in one batch, on one page. If they are its first, it may pass its limits.
	KeepEqual bool
	// Fetch gives each source its next batch, which may be empty.
	Fetch func(ctx context.Context, sources []*Source[Row]) error
	// Ticket gives the room for the rows. It may be nil.
	Ticket *admit.Ticket
}

// Page returns the first rows of all the groups, and whether more follow. It never passes a group
// that has not answered, and fetches little more than it returns.
//
// The rows in hand show where the page ends at the latest. Each round asks all the groups that are
// short of that place at once, so the number of rounds hardly depends on the number of groups.
func (m Merge[Row]) Page(ctx context.Context, groups []cluster.GroupID, limit int) (rows []Row, more bool, err error) {
	var behind []*Source[Row]
	for _, g := range groups {
		share, bytes := limit/len(groups), recantpb.MaxPageBytes/len(groups)
		behind = append(behind, &Source[Row]{Group: g, WantRows: share + share/4 + 2, WantBytes: bytes + bytes/4})
	}
	for inHand, length := 0, 0; len(behind) > 0; {
		asked, err := m.divideRoom(ctx, behind, inHand)
		if err != nil {
			return nil, false, err
		}
		if err := m.Fetch(ctx, asked); err != nil {
			return nil, false, err
		}
		batches := [][]Row{rows}
		for _, s := range asked {
			if n := len(s.Rows); n > 0 && (s.Reached == nil || m.Compare(*s.Reached, s.Rows[n-1]) < 0) {
				s.Reached = new(s.Rows[n-1])
			}
			batches, s.Rows = append(batches, s.Rows), nil
			s.WantRows, s.WantBytes = min(2*s.WantRows, limit+1), min(2*s.WantBytes, recantpb.MaxPageBytes)
		}
		// A small row must not slip in behind a large one that has been dropped.
		var last Row
		if more {
			last = rows[length-1]
		}
		if rows = m.merge(batches); more {
			rows = slices.DeleteFunc(rows, func(row Row) bool { return m.Compare(row, last) > 0 })
		}
		length, inHand = m.pageLength(rows, limit)
		clear(rows[length:])
		rows, more = rows[:length], more || length < len(rows)
		behind = slices.DeleteFunc(behind, func(s *Source[Row]) bool {
			return s.Done || more && s.Reached != nil && m.Compare(*s.Reached, rows[length-1]) >= 0
		})
		for _, s := range behind {
			if more {
				s.Bound = new(rows[length-1])
			}
		}
	}
	return rows, more, nil
}

// divideRoom returns the sources to ask next, and gives each its room. If there is not enough for
// all their next rows, those that are furthest behind go first.
func (m Merge[Row]) divideRoom(ctx context.Context, behind []*Source[Row], inHand int) ([]*Source[Row], error) {
	room, largest := m.Ticket.Room(MostPageBytes), 0
	for _, s := range behind {
		largest = max(largest, s.NextBytes)
	}
	if room < MostPageBytes && room-inHand < max(largest, room/4) {
		if err := m.Ticket.Reserve(ctx, inHand, MostPageBytes); err != nil {
			return nil, err
		}
		room = MostPageBytes
	}
	if largest > 0 {
		slices.SortStableFunc(behind, m.furthestBehind)
	}
	free, n := room-inHand, 0
	for ; n < len(behind) && (n == 0 || behind[n].NextBytes <= free); n++ {
		free -= behind[n].NextBytes
	}
	for _, s := range behind[:n] {
		s.Room = s.NextBytes + max(free, 0)/n
	}
	return behind[:n], nil
}

func (m Merge[Row]) furthestBehind(a, b *Source[Row]) int {
	switch {
	case a.Reached != nil && b.Reached != nil:
		return m.Compare(*a.Reached, *b.Reached)
	case a.Reached != nil:
		return 1
	case b.Reached != nil:
		return -1
	}
	return 0
}

func (m Merge[Row]) pageLength(rows []Row, limit int) (length, bytes int) {
	for length < len(rows) {
		end, size := length+1, m.Size(rows[length])
		for ; m.KeepEqual && end < len(rows) && m.Compare(rows[length], rows[end]) == 0; end++ {
			size += m.Size(rows[end])
		}
		if length > 0 && end > limit || !recantpb.Fits(length, bytes, size) {
			break
		}
		length, bytes = end, bytes+size
	}
	return length, bytes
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
