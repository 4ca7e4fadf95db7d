package rollback

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/cursor"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// dated is a rollback or a resolution. Its moment of creation is the same in all its versions.
type dated interface{ createdAt() hlc.Timestamp }

func (r *record) createdAt() hlc.Timestamp     { return r.cut }
func (j *resolution) createdAt() hlc.Timestamp { return j.created }

type pageRequest interface {
	GetLimit() uint32
	GetCursor() string
}

// newestFirst returns a page of the system records under a prefix, and the cursor of the next.
//
// An ID is a digest of its idempotency key, so that a repeat finds it, and cannot also be in time
// order. So each page reads the whole prefix, which grows only as fast as operators act.
func newestFirst[T dated](ctx context.Context, recs *records.Records, by records.Author, prefix string, req pageRequest,
	parse func(value []byte, version hlc.Timestamp) (T, error)) (page []T, next string, err error) {
	query, last := []byte("newest "+prefix), cursor.Cursor{Version: hlc.Max}
	if req.GetCursor() != "" {
		if last, err = cursor.Decode(req.GetCursor(), query); err != nil {
			return nil, "", err
		}
	}
	type row struct {
		item  T
		place cursor.Cursor
		bytes int
	}
	order := func(a, b cursor.Cursor) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Key, b.Key))
	}
	// full returns how many of the rows make a page.
	full := func(rows []row) (n int) {
		for bytes := 0; n < min(len(rows), int(pageRows(req.GetLimit()))) && bytes <= recantpb.MaxPageBytes; n++ {
			bytes += rows[n].bytes
		}
		return n
	}

	var rows []row // the best page so far, and one more
	scan := &recantpb.ScanRequest{Prefix: prefix, AsOf: uint64(last.AsOf), Limit: recantpb.MaxPageRows}
	for more := true; more; more = scan.Cursor != "" {
		found, err := recs.Scan(ctx, by, scan)
		if err != nil {
			return nil, "", err
		}
		for _, stored := range found.GetRecords() {
			item, err := parse(stored.GetValue(), hlc.Timestamp(stored.GetVersion()))
			if err != nil {
				return nil, "", err
			}
			place := cursor.Cursor{AsOf: hlc.Timestamp(found.GetAsOf()), Version: item.createdAt(), Key: stored.GetKey()}
			if order(last, place) < 0 {
				rows = append(rows, row{item, place, len(stored.GetValue())})
			}
		}
		slices.SortFunc(rows, func(a, b row) int { return order(a.place, b.place) })
		rows, scan.Cursor = rows[:min(len(rows), full(rows)+1)], found.GetCursor()
	}
	for _, r := range rows[:full(rows)] {
		page = append(page, r.item)
	}
	if len(rows) > len(page) {
		next = cursor.Encode(rows[len(page)-1].place, query)
	}
	return page, next, nil
}
