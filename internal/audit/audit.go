// Package audit answers questions about history. An audit fixes a cut, merges the groups' matching
// changes in history's order, and pages on that cut. It runs under the background budget. If a
// group cannot answer, the audit fails with its name; it never returns a shorter list.
package audit

import (
	"context"
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// Audits serves audits.
type Audits struct {
	router *route.Router
	budget *budget.Budget
	// A method asks a second replica when it is slower than usual, so each size of page has its own.
	find     [pageSizes]*route.Method[*wire.AuditPart, *wire.AuditMatches]
	read     [pageSizes]*route.Method[*wire.AuditWants, *wire.AuditRows]
	findMany *route.Method[*wire.AuditPart, *wire.AuditMatches]
	count    *route.Method[*wire.SummaryPart, *recantpb.Summary]
	lineage  *route.Method[*wire.Stamp, *wire.Lineage]
	followed followedPrefixes
	waiting  waitingFeeds
}

// New registers the audit methods with a router.
func New(rt *route.Router, b *budget.Budget) *Audits {
	a := &Audits{router: rt, budget: b}
	for size := range pageSizes {
		a.find[size] = route.Register(rt, fmt.Sprint("audit.Find", size), route.AnyReplica, a.searchGroup).Metered(needOfSearch).ByKeys(keysOf)
		read := func(ctx context.Context, r *replica.Replica, req *wire.AuditWants) (*wire.AuditRows, error) {
			return a.readRows(ctx, r, size, req)
		}
		a.read[size] = route.Register(rt, fmt.Sprint("audit.Read", size), route.AnyReplica, read).Metered(needOfRows).Divided()
	}
	a.findMany = route.Register(rt, "audit.FindMany", route.AnyReplica, a.searchGroup).Metered(needOfSearch).ByKeys(keysOf)
	a.count = route.Register(rt, "audit.Count", route.AnyReplica, a.countGroup).Metered(needOfCount).ByKeys(keysOf)
	a.lineage = route.Register(rt, "audit.Lineage", route.AnyReplica, a.serveLineage)
	return a
}

func keysOf[Part interface{ GetQuery() *recantpb.AuditRequest }](part Part) []string {
	return part.GetQuery().GetKeys()
}

func filterOf(req *recantpb.AuditRequest) Filter {
	txn, _ := change.ParseTxnID(req.Txn) // the service has checked it
	return Filter{Actors: req.Actors, Via: req.Via, Run: req.Run, Rollback: req.Rollback, Keys: req.Keys, Prefix: req.Prefix, Txn: txn}
}

// queryOf returns a request's filter alone.
func queryOf(req *recantpb.AuditRequest) *recantpb.AuditRequest {
	return &recantpb.AuditRequest{
		Actors: req.Actors, Via: req.Via, Run: req.Run, Rollback: req.Rollback, Keys: req.Keys, Prefix: req.Prefix, From: req.From, To: req.To, Txn: req.Txn,
	}
}

// inquiry is one caller's request, and the groups that can hold its matches.
type inquiry struct {
	*Audits
	caller string
	// listing is set once the cut is known.
	listing budget.Listing
	ticket  *admit.Ticket
	req     *recantpb.AuditRequest
	layout  *cluster.Layout
	groups  []cluster.GroupID
	// shards are all, but in a part of a feed.
	shards cluster.Span
	// cut is set while the page's own cut awaits its witnesses.
	cut   *route.TentativeCut
	place *standing
}

func (a *Audits) inquire(by records.Author, req *recantpb.AuditRequest) inquiry {
	layout := a.router.Layout()
	groups := filterOf(req).Compile().Groups(layout)
	return inquiry{Audits: a, caller: by.Caller(), ticket: by.Ticket, req: req, layout: layout, groups: groups, shards: allShards(layout)}
}

// packs reports whether values may stay packed. To compare their fields, a group must build them anyway.
func (q inquiry) packs() bool {
	return q.req.Packed && !q.req.Fields
}

// pageSize says about how long a page's calls take. It has no say in their class.
type pageSize uint8

const (
	smallPage pageSize = iota
	largePage
	pageSizes
)

const mostSmallPageRows = 200

func (q inquiry) size() pageSize { return sizeOf(q.req.Limit) }

func sizeOf(limit uint32) pageSize {
	if limit > mostSmallPageRows {
		return largePage
	}
	return smallPage
}

// Page returns the next page of an audit.
func (a *Audits) Page(ctx context.Context, by records.Author, req *recantpb.AuditRequest) (*recantpb.AuditResponse, error) {
	place := &standing{budget: a.budget, caller: by.Caller(), ticket: by.Ticket}
	defer place.leave()
	if err := place.asCheap(ctx); err != nil {
		return nil, err
	}
	for {
		before := bearingsIn(a.router.Layout())
		page, err := route.Replan(func() (*recantpb.AuditResponse, error) { return a.nextPage(ctx, by, req, place) })
		if err != nil || bearingsIn(a.router.Layout()) == before { // or else its cursor's are not true
			return page, err
		}
	}
}

func (a *Audits) nextPage(ctx context.Context, by records.Author, req *recantpb.AuditRequest, place *standing) (*recantpb.AuditResponse, error) {
	queryBytes, err := queryOf(req).MarshalVT()
	if err != nil {
		return nil, err
	}
	q := a.inquire(by, req)
	q.place = place
	position, ends, err := q.start(ctx, by.After, queryBytes, q.tentativeNow)
	if err != nil {
		return nil, err
	}
	if req.Cursor != "" && q.size() == largePage {
		ctx = route.Patiently(ctx)
	}
	if q.listing = budget.ListingOf(string(queryBytes), uint64(position.AsOf)); req.Cursor == "" {
		q.listing = q.listing.FirstPage()
	}
	p, err := q.confirmedPage(ctx, &position, ends)
	if err != nil {
		return nil, err
	}
	resp := &recantpb.AuditResponse{AsOf: uint64(position.AsOf), Changes: p.changes, Divided: p.divided, Gaps: q.gapsUpTo(position.AsOf)}
	if !p.more {
		return resp, nil
	}
	position = p.end(position.AsOf)
	ends, stride := ends.after(position.Version), len(p.changes)
	exporting := req.Cursor != "" && q.size() == largePage && stride == int(req.Limit)
	if stride < int(req.Limit) {
		stride -= stride / 4 // the page was full of bytes, and the next rows may be larger
	}
	if req.LookAhead || exporting && len(ends) == 0 {
		var places []cursor.Cursor
		if places, ends = q.lookAhead(ctx, position, stride); req.LookAhead {
			for i, place := range places {
				resp.Ahead, resp.AheadRows = append(resp.Ahead, bearingsIn(q.layout).addTo(encodeCursor(place, ends[i+1:], queryBytes))), uint32(stride)
			}
		}
	}
	resp.Cursor = bearingsIn(q.layout).addTo(encodeCursor(position, ends, queryBytes))
	return resp, nil
}

// page returns the changes after a position and up to its cut. If it is
// known where the page ends, no group can find too many, so they send their rows at once.
func (q inquiry) page(ctx context.Context, position cursor.Cursor, ends pageEnds) (_ page, err error) {
	var matches []match
	limit, more := int(q.req.Limit), len(ends) > 0
	if q.size() == largePage && (more || len(q.req.Keys) > mostSmallPageRows) {
		err = q.place.asLarge(ctx, q.listing, 0)
	}
	if more && err == nil {
		matches, _, err = q.search(ctx, position, search{upTo: ends[0], limit: limit, withRows: true})
	}
	if err == nil && len(matches) < limit {
		matches, more, err = q.search(ctx, position, search{upTo: position.AsOf, limit: limit})
	}
	if err == nil && len(matches) > mostSmallPageRows {
		err = q.place.asLarge(ctx, q.listing, len(matches))
	}
	if err != nil {
		return page{}, err
	}
	p, err := q.fill(ctx, matches, position.Member != "")
	p.more = more || len(p.changes) < len(matches)
	return p, err
}

// start returns the cursor's position or, for a first page, fixes the cut.
func (q inquiry) start(ctx context.Context, after hlc.Timestamp, query []byte, cutter cutter) (cursor.Cursor, pageEnds, error) {
	clock := q.router.Clock()
	if q.req.Cursor != "" {
		text, known, err := cutBearings(q.req.Cursor, q.layout)
		if err != nil {
			return cursor.Cursor{}, nil, err
		}
		position, ends, err := decodeCursor(text, query)
		if err == nil && known != bearingsIn(q.layout) {
			ends, err = nil, q.checkNothingBehind(ctx, position, known)
		}
		if err != nil {
			return position, nil, err
		}
		return position, ends, clock.Admit(ctx, position.AsOf)
	}
	end := q.lastVersion()
	if end < clock.Now() {
		return cursor.Cursor{AsOf: end}, nil, nil
	}
	now, err := cutter(ctx, q.groups, after)
	return cursor.Cursor{AsOf: min(now, end)}, nil, err
}

// queriesByGroup gives each group the query with only its own keys.
func (q inquiry) queriesByGroup() map[cluster.GroupID]*recantpb.AuditRequest {
	queries := make(map[cluster.GroupID]*recantpb.AuditRequest, len(q.groups))
	for _, g := range q.groups {
		query := queryOf(q.req)
		query.Keys, query.Before, query.Fields, query.Packed = nil, q.req.Before, q.req.Fields, q.packs()
		queries[g] = query
	}
	for _, key := range q.req.Keys {
		query := queries[q.layout.GroupOf(key)]
		query.Keys = append(query.Keys, key)
	}
	return queries
}
