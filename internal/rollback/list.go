package rollback

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/cursor"
	"github.com/harbor-mutual/recant/internal/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// list is a position in one of a rollback's lists. Its cursors name their pass, so a plan's list
// can be read to its end after the plan has been started.
type list struct {
	rec   *record
	pass  *pb.Pass
	query []byte
	at    cursor.Cursor
}

// The first byte of a cursor's key.
const (
	dryMark  = "p"
	realMark = "r"
)

func (s *Rollbacks) openList(ctx context.Context, id string, filter []byte, text string) (*list, error) {
	rec, err := s.load(ctx, id)
	if err != nil {
		return nil, err
	}
	l := &list{rec: rec, pass: rec.pass(), query: fmt.Appendf(filter, " %q", id)}
	if text == "" {
		return l, nil
	}
	if l.at, err = cursor.Decode(text, l.query); err != nil {
		return nil, err
	}
	if key := l.at.Key; key != "" {
		l.pass.Dry, l.at.Key = key[:1] == dryMark, key[1:]
	}
	return l, s.rt.Clock().Admit(ctx, l.at.AsOf)
}

// openTraced is openList for a list that is read from the trace. The first page fixes its moment,
// which is asOf or, given zero, the present.
func (s *Rollbacks) openTraced(ctx context.Context, after hlc.Timestamp, id string, filter []byte, text string, asOf hlc.Timestamp) (*list, error) {
	l, err := s.openList(ctx, id, filter, text)
	if err == nil && l.at.AsOf == 0 && asOf != 0 {
		l.at.AsOf, err = asOf, s.rt.Clock().Admit(ctx, asOf)
	}
	if err != nil {
		return nil, err
	}
	if l.at.AsOf != 0 {
		return l, s.traceTo(ctx, l.pass, l.at.AsOf)
	}
	l.at.AsOf, err = s.traceToNow(ctx, l.rec, after)
	return l, err
}

func (l *list) cursor() string {
	at, mark := l.at, realMark
	if l.pass.GetDry() {
		mark = dryMark
	}
	at.Key = mark + at.Key
	return cursor.Encode(at, l.query)
}

// cursorAt returns the cursor for the page that starts at a key. An empty key is the end of the list.
func (l *list) cursorAt(next string) string {
	if l.at.Key = next; next == "" {
		return ""
	}
	return l.cursor()
}

// fillPage gathers up to limit rows in key order, and returns the key of the row after them, or ""
// if there is none. fetch returns all the rows from one key up to a next one of its choosing.
func fillPage[Row interface{ GetKey() string }](from string, limit uint32, fetch func(from string, limit uint32) ([]Row, string, error)) ([]Row, string, error) {
	var page []Row
	for {
		rows, next, err := fetch(from, limit+1-uint32(len(page)))
		if err != nil {
			return nil, "", err
		}
		if page = append(page, rows...); len(page) > int(limit) {
			return page[:limit], page[limit].GetKey(), nil
		}
		if from = next; next == "" {
			return page, "", nil
		}
	}
}

// shareOf returns how many rows to ask of each group. Keys spread evenly, so a little over its share
// from each nearly always fills the page.
func shareOf(limit uint32, groups []cluster.GroupID) uint32 {
	return min(limit, limit/uint32(len(groups))*5/4+16)
}

// mergeByKey returns the groups' rows below next, the first key that some group has not looked at.
func mergeByKey[Resp partial, Row interface{ GetKey() string }](resps map[cluster.GroupID]Resp, rowsOf func(Resp) []Row) (rows []Row, next string) {
	for _, resp := range resps {
		rows = append(rows, rowsOf(resp)...)
		if stop := resp.GetNext(); stop != "" && (next == "" || stop < next) {
			next = stop
		}
	}
	rows = slices.DeleteFunc(rows, func(row Row) bool { return next != "" && row.GetKey() >= next })
	slices.SortFunc(rows, func(a, b Row) int { return strings.Compare(a.GetKey(), b.GetKey()) })
	return rows, next
}

// admits reports whether a value passes a filter, which is open if it is zero.
func admits[E ~int32](filter, value E) bool { return filter == 0 || filter == value }
