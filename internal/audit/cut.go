package audit

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// cutter is the router's Now, or an inquiry's tentativeNow.
type cutter func(ctx context.Context, groups []cluster.GroupID, after hlc.Timestamp) (hlc.Timestamp, error)

// lastVersion returns the highest that the filter lets through.
func (q inquiry) lastVersion() hlc.Timestamp {
	return max(hlc.Timestamp(q.req.To)-1, 1) // with no `to`, the highest of all
}

// tentativeNow returns a cut that only confirmedPage may use.
func (q *inquiry) tentativeNow(ctx context.Context, groups []cluster.GroupID, after hlc.Timestamp) (_ hlc.Timestamp, err error) {
	q.cut, err = q.router.TentativeNow(ctx, groups, after)
	return q.cut.At, err
}

// confirmedPage is page. If a tentative cut turns out too early, it moves the position's and reads again.
func (q inquiry) confirmedPage(ctx context.Context, position *cursor.Cursor, ends pageEnds) (page, error) {
	p, err := q.page(ctx, *position, ends)
	if err != nil || q.cut == nil {
		return p, err
	}
	cut, err := q.cut.Confirm(ctx)
	if cut = min(cut, q.lastVersion()); err != nil || cut == position.AsOf {
		return p, err
	}
	position.AsOf, q.cut = cut, nil
	return q.page(ctx, *position, ends)
}
