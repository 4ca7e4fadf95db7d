package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each look asks every group, so a waiting feed looks less and less often.
const firstLook, slowestLook = 20 * time.Millisecond, 250 * time.Millisecond

// feed is one call of a series of audits, each up to a new cut. No group can gain a change at or below
// a cut that it has answered for, so the series misses nothing, and the nodes keep no state for a follower.
type feed struct {
	*Audits
	by     records.Author
	query  *recantpb.AuditRequest
	shards cluster.Span
	// name is what its cursors are bound to.
	name []byte
	// position moves only once a look has succeeded.
	position cursor.Cursor
	bearings bearings
}

// Feed returns the next matches after a cursor, and always a cursor to go on from.
func (a *Audits) Feed(ctx context.Context, by records.Author, req *recantpb.FeedRequest) (*recantpb.AuditResponse, error) {
	query := queryOf(req.Audit)
	query.From = 0 // the cursor holds it
	name, err := query.MarshalVT()
	if err != nil {
		return nil, err
	}
	query.Limit, query.Before, query.Fields = req.Audit.Limit, req.Audit.Before, req.Audit.Fields
	f := &feed{Audits: a, by: by, query: query, name: append(name, "feed"+partName(req)...), position: cursor.Cursor{Version: hlc.Timestamp(req.Audit.From)}}

	var p page
	layout, resp := a.router.Layout(), &recantpb.AuditResponse{}
	if f.shards, err = shardsOf(req, layout); err != nil {
		return nil, err
	}
	if req.Audit.Cursor != "" {
		p, resp.Gaps, err = f.resume(ctx, req.Audit.Cursor, layout)
	} else {
		err = f.begin(ctx, req.FromNow, layout)
	}
	switch patience := time.Duration(req.WaitMs) * time.Millisecond; {
	case err != nil || len(resp.Gaps) > 0:
	case req.Audit.Cursor != "" || !req.FromNow:
		p, resp.Gaps, err = f.advance(ctx, patience, layout)
	case patience > 0: // it must not fail now, as a repeat of the call would start later
		ctx, cancel := context.WithTimeout(ctx, patience+time.Second)
		defer cancel()
		p, resp.Gaps, _ = f.advance(ctx, patience, layout)
	}
	if err != nil {
		return nil, err
	}
	resp.Changes, resp.Divided, resp.Gaps = p.changes, p.divided, slices.DeleteFunc(resp.Gaps, f.outside)
	resp.AsOf, resp.Cursor = uint64(f.position.AsOf), f.bearings.addTo(cursor.Encode(f.position, f.name))
	return resp, nil
}

func (f *feed) inquiry() inquiry { return f.inquire(f.by, f.query).within(f.shards) }

// begin starts a feed that has no cursor. One from now skips the changes up to a cut.
func (f *feed) begin(ctx context.Context, fromNow bool, layout *cluster.Layout) (err error) {
	if fromNow {
		_, err = f.look(ctx, true)
	}
	f.bearings = bearingsIn(layout)
	f.bearings.start = f.position.Version
	return err
}

// resume goes to a cursor, and returns what catchUp does.
func (f *feed) resume(ctx context.Context, text string, layout *cluster.Layout) (_ page, _ []*recantpb.Gap, err error) {
	if text, f.bearings, err = cutBearings(text, layout); err != nil {
		return page{}, nil, err
	}
	text, _, _ = strings.Cut(text, endsMark) // one from format 2 may have a tail, which only spared it older changes
	if f.position, err = cursor.Decode(text, f.name); err != nil {
		return page{}, nil, err
	}
	var beyond []*recantpb.Gap
	if parted := f.bearings.cross(layout); f.position.AsOf > parted {
		if f.position.AsOf = parted; lastPassed(f.position) > parted {
			beyond = f.passedBeyond(parted, layout)
			f.position = cursor.Cursor{AsOf: parted, Version: max(parted+1, f.bearings.start)}
		}
	}
	if err := f.router.Clock().Admit(ctx, f.position.AsOf); err != nil {
		return page{}, nil, err
	}
	p, gaps, err := f.catchUp(ctx, layout)
	return p, append(gaps, beyond...), err
}

// advance is await, with the gaps that it passes. If a recovery or a gap comes meanwhile it stays where it was, as its bearings are from before.
// It then fails if it has found changes, since an empty page would say that there are none.
func (f *feed) advance(ctx context.Context, patience time.Duration, layout *cluster.Layout) (page, []*recantpb.Gap, error) {
	from := f.position
	p, err := f.await(ctx, patience)
	if bearingsIn(f.router.Layout()) != bearingsIn(layout) {
		if f.position = from; err == nil && len(p.changes) > 0 {
			err = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "a recovery or a switch of regions came amid this call; send the same cursor again")
		}
		return page{}, nil, err
	}
	return p, layout.GapsBetween(from.Version, lastPassed(f.position), f.query.Keys), err
}

// await looks until there is a match, or its patience is spent.
func (f *feed) await(ctx context.Context, patience time.Duration) (page, error) {
	giveUp := time.Now().Add(patience)
	w := f.waiting.enter(f.by.Caller(), len(f.inquiry().groups))
	defer w.leave()
	for pause := firstLook; ; pause = min(2*pause, slowestLook) {
		if err := w.yield(ctx, f.budget); err != nil {
			return page{}, err
		}
		p, err := f.look(ctx, false)
		left, crowded := time.Until(giveUp), w.crowdedPause()
		if err != nil || len(p.changes) > 0 || left <= 0 {
			return p, err
		}
		if !wait.Sleep(ctx, min(max(pause, crowded), left)) {
			return page{}, ctx.Err()
		}
		if crowded >= left { // the next call looks at once
			return page{}, nil
		}
	}
}

// look returns a page of the matches up to a new cut, or skips them all, and moves past them.
func (f *feed) look(ctx context.Context, skip bool) (_ page, err error) {
	for {
		q, position := f.inquiry(), f.position
		q.listing = budget.ListingOf(string(f.name), 0) // its pages have a cut each, but are one listing
		now := q.tentativeNow
		if skip { // nothing may lie between its start and its cut
			now = f.router.Now
		}
		if position.AsOf, err = now(ctx, q.groups, max(f.by.After, position.AsOf)); err != nil {
			return page{}, err
		}
		if skip {
			position.Version = position.AsOf + 1
		}
		p, err := q.confirmedPage(ctx, &position, nil)
		switch {
		case errors.Is(err, route.ErrDivided):
			continue
		case err != nil:
			return page{}, err
		case p.more:
			position = p.end(position.AsOf)
		case position.Version <= position.AsOf:
			position = cursor.Cursor{AsOf: position.AsOf, Version: position.AsOf + 1} // before every key
		}
		f.position = position
		return p, nil
	}
}
