package audit

import (
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each look costs a quiet group one empty entry, so a waiting feed looks less and less often.
const firstLook, slowestLook = 20 * time.Millisecond, 250 * time.Millisecond

// Feed returns the next matches after a cursor, and always a cursor to go on from.
//
// It is a series of audits, each up to a new cut. No group can gain a change at or below a cut that
// it has answered for, so the series misses nothing, and the nodes keep no state for a follower.
func (a *Audits) Feed(ctx context.Context, by records.Author, req *recantpb.FeedRequest) (*recantpb.AuditResponse, error) {
	query := queryOf(req.Audit)
	query.From = 0 // the cursor holds it
	queryBytes, err := query.MarshalVT()
	if err != nil {
		return nil, err
	}
	queryBytes = append(queryBytes, "feed"...)
	query.Limit, query.Before, query.Fields = req.Audit.Limit, req.Audit.Before, req.Audit.Fields

	position, fromNow := cursor.Cursor{Version: hlc.Timestamp(req.Audit.From)}, req.FromNow && req.Audit.Cursor == ""
	if req.Audit.Cursor != "" {
		if position, err = cursor.Decode(req.Audit.Cursor, queryBytes); err != nil {
			return nil, err
		}
		if err := a.router.Clock().Admit(ctx, position.AsOf); err != nil {
			return nil, err
		}
	}
	giveUp := time.Now().Add(time.Duration(req.WaitMs) * time.Millisecond)
	for pause := firstLook; ; pause, fromNow = min(2*pause, slowestLook), false {
		q := a.inquire(by, query)
		q.listing = budget.ListingOf(string(queryBytes), 0) // its pages have a cut each, but are one listing
		if position.AsOf, err = a.router.Now(ctx, q.groups, max(by.After, position.AsOf)); err != nil {
			return nil, err
		}
		if fromNow {
			position.Version = position.AsOf + 1
		}
		changes, more, err := q.page(ctx, position, nil)
		if errors.Is(err, route.ErrDivided) {
			continue
		} else if err != nil {
			return nil, err
		}
		if more {
			position = positionAfter(changes, position.AsOf)
		} else if position.Version <= position.AsOf {
			position.Version, position.Key = position.AsOf+1, "" // before every key
		}
		left := time.Until(giveUp)
		if len(changes) > 0 || left <= 0 {
			return &recantpb.AuditResponse{AsOf: uint64(position.AsOf), Changes: changes, Cursor: cursor.Encode(position, queryBytes)}, nil
		}
		if !wait.Sleep(ctx, min(pause, left)) {
			return nil, ctx.Err()
		}
	}
}
