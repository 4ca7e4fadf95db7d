package fanout

import (
	"cmp"
	"math"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/radix"
	"github.com/harbor-mutual/recant/recantpb"
)

// PageRows returns the rows in a page, given a request's limit.
func PageRows(limit uint32) uint32 {
	return min(cmp.Or(limit, recantpb.DefaultPageRows), recantpb.MaxPageRows)
}

type keyedRow interface {
	GetKey() string
	SizeVT() int
}

// Fetch returns about limit rows: all from one key up to a next one of its choosing, which is "" at the end.
type Fetch[Row any] = func(from string, limit uint32) (rows []Row, next string, _ error)

// FillPage gathers up to limit rows that fit a page, in key order, and returns the key of the row after them, or ""
// if there is none.
func FillPage[Row keyedRow](from string, limit uint32, fetch Fetch[Row]) ([]Row, string, error) {
	var page []Row
	for {
		rows, next, err := fetch(from, limit+1-uint32(len(page)))
		if err != nil {
			return nil, "", err
		}
		page = append(page, rows...)
		if n := min(int(limit), max(recantpb.Fitting(page, recantpb.MaxPageBytes), 1)); n < len(page) {
			return page[:n], page[n].GetKey(), nil
		}
		if from = next; next == "" {
			return page, "", nil
		}
	}
}

// ShareOf returns how many rows to ask of each group. Keys spread evenly, so a little over its share
// from each nearly always fills the page.
func ShareOf(limit uint32, groups []cluster.GroupID) uint32 {
	share := limit / uint32(len(groups))
	return min(limit, share+3*uint32(math.Sqrt(float64(share)))+16)
}

// MergeByKey returns the groups' rows below next, the first key that some group has not looked at.
func MergeByKey[Resp partial, Row interface{ GetKey() string }](resps map[cluster.GroupID]Resp, rowsOf func(Resp) []Row) (rows []Row, next string) {
	for _, resp := range resps {
		rows = append(rows, rowsOf(resp)...)
		if stop := resp.GetNext(); stop != "" && (next == "" || stop < next) {
			next = stop
		}
	}
	rows = slices.DeleteFunc(rows, func(row Row) bool { return next != "" && row.GetKey() >= next })
	// Comparing the rows themselves would miss the cache twice for each comparison.
	order, ends, keys := make([]radix.Item, len(rows)), make([]int, len(rows)+1), []byte(nil)
	for i, row := range rows {
		keys = append(keys, row.GetKey()...)
		order[i].Place, ends[i+1] = uint32(i), len(keys)
	}
	radix.ByKeys(order, func(i uint32) []byte { return keys[ends[i]:ends[i+1]] }, func() {})
	sorted := slices.Clone(rows)
	for i, item := range order {
		sorted[i] = rows[item.Place]
	}
	return sorted, next
}

// Admits reports whether a value passes a filter, which is open if it is zero.
func Admits[E ~int32](filter, value E) bool { return filter == 0 || filter == value }
