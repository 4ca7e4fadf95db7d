// Package audit answers questions about history. An audit fixes a cut, merges the groups' matching
// changes in history's order, and pages on that cut. It runs under the background budget. If a
// group cannot answer, the audit fails with its name; it never returns a shorter list.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/cursor"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/route"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// batchTime is when a group that is finding few matches reports how far it has come.
	batchTime = 2 * time.Second
	// A look ahead finds where some more pages begin, if it can do so in lookTime.
	pagesAhead   = 16
	maxRowsAhead = 4 * recantpb.MaxPageRows
	lookTime     = time.Second
)

// Audits serves audits.
type Audits struct {
	router *route.Router
	budget *budget.Budget
	// A method asks a second replica when it is slower than usual, so each class has its own.
	find  [budget.Export + 1]*route.Method[*wire.AuditPart, *wire.AuditMatches]
	read  [budget.Export + 1]*route.Method[*wire.AuditWants, *wire.AuditRows]
	count *route.Method[*wire.SummaryPart, *recantpb.Summary]
}

// New registers the audit methods with a router.
func New(rt *route.Router, b *budget.Budget) *Audits {
	a := &Audits{router: rt, budget: b}
	for _, class := range []budget.Class{budget.Query, budget.Export} {
		a.find[class] = route.Register(rt, fmt.Sprint("audit.Find", class), route.AnyReplica, a.searchGroup)
		a.read[class] = route.Register(rt, fmt.Sprint("audit.Read", class), route.AnyReplica, a.readRows)
	}
	a.count = route.Register(rt, "audit.Count", route.AnyReplica, a.countGroup)
	return a
}

func filterOf(req *recantpb.AuditRequest) Filter {
	return Filter{Actors: req.Actors, Via: req.Via, Run: req.Run, Rollback: req.Rollback, Keys: req.Keys, Prefix: req.Prefix}
}

// queryOf returns a request's filter alone.
func queryOf(req *recantpb.AuditRequest) *recantpb.AuditRequest {
	return &recantpb.AuditRequest{
		Actors: req.Actors, Via: req.Via, Run: req.Run, Rollback: req.Rollback, Keys: req.Keys, Prefix: req.Prefix, From: req.From, To: req.To,
	}
}

// Page returns the next page of an audit.
func (a *Audits) Page(ctx context.Context, by records.Author, req *recantpb.AuditRequest) (*recantpb.AuditResponse, error) {
	queryBytes, err := queryOf(req).MarshalVT()
	if err != nil {
		return nil, err
	}
	groups := filterOf(req).Compile().Groups(a.router.Layout())
	position, err := a.start(ctx, by.After, req, groups, queryBytes)
	if err != nil {
		return nil, err
	}
	changes, more, err := a.search(ctx, by.Subject, req, groups, position)
	if err != nil {
		return nil, err
	}
	resp := &recantpb.AuditResponse{AsOf: uint64(position.AsOf), Changes: changes}
	if !more {
		return resp, nil
	}
	position = positionAfter(changes, position.AsOf)
	resp.Cursor = cursor.Encode(position, queryBytes)
	if !req.LookAhead {
		return resp, nil
	}
	stride := len(changes)
	if stride < int(req.Limit) {
		stride -= stride / 4 // the page was full of bytes, and the next rows may be larger
	}
	brief, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	// A failure costs only the cursors. If it lasts, the next page reports it.
	matches, _, _ := a.merge(brief, by.Subject, req, groups, position, min(pagesAhead*stride, maxRowsAhead)+1)
	for i := stride - 1; i < len(matches)-1; i += stride {
		at := cursor.Cursor{AsOf: position.AsOf, Version: hlc.Timestamp(matches[i].version), Key: matches[i].key}
		resp.Ahead, resp.AheadRows = append(resp.Ahead, cursor.Encode(at, queryBytes)), uint32(stride)
	}
	return resp, nil
}

func positionAfter(changes []*recantpb.Change, asOf hlc.Timestamp) cursor.Cursor {
	end := changes[len(changes)-1]
	return cursor.Cursor{AsOf: asOf, Version: hlc.Timestamp(end.Version), Key: end.Key}
}

// match is a change's place in history.
type match struct {
	version uint64
	key     string
	group   cluster.GroupID
}

func inHistoryOrder(a, b match) int {
	return cmp.Or(cmp.Compare(a.version, b.version), strings.Compare(a.key, b.key))
}

// search returns a page of the matches after a position and up to its cut, and whether more follow.
func (a *Audits) search(
	ctx context.Context, caller string, req *recantpb.AuditRequest, groups []cluster.GroupID, position cursor.Cursor,
) (changes []*recantpb.Change, more bool, err error) {
	matches, more, err := a.merge(ctx, caller, req, groups, position, int(req.Limit))
	if err != nil {
		return nil, false, err
	}
	changes, err = a.fill(ctx, caller, req, matches)
	return changes, more || len(changes) < len(matches), err
}

// merge is search without the values, as it has to fetch more than it keeps, and something from every group.
func (a *Audits) merge(
	ctx context.Context, caller string, req *recantpb.AuditRequest, groups []cluster.GroupID, position cursor.Cursor, limit int,
) (matches []match, more bool, err error) {
	// Another group may have a change at the cursor's own version, so that version is searched again.
	last := match{version: uint64(position.Version), key: position.Key}
	start, class := max(req.From, last.version, 1)-1, budget.ClassOfPage(req.Limit)

	queries, covered := queriesByGroup(a.router.Layout(), req, groups), map[cluster.GroupID]uint64{}
	return route.Merge[match]{
		Compare: inHistoryOrder,
		Size:    func(m match) int { return len(m.key) },
		Fetch: func(ctx context.Context, sources []*route.Source[match]) error {
			reqs := map[cluster.GroupID]*wire.AuditPart{}
			for _, s := range sources {
				reqs[s.Group] = &wire.AuditPart{
					Caller: caller, Class: uint32(class), Query: queries[s.Group],
					After: max(start, covered[s.Group]), UpTo: uint64(position.AsOf), Limit: uint32(s.WantRows),
				}
			}
			parts, err := a.find[class].CallAll(ctx, reqs)
			for _, s := range sources {
				part := parts[s.Group]
				s.Rows = make([]match, 0, len(part.GetVersions()))
				for i, version := range part.GetVersions() {
					if m := (match{version, part.Keys[i], s.Group}); inHistoryOrder(m, last) > 0 {
						s.Rows = append(s.Rows, m)
					}
				}
				covered[s.Group], s.Done = part.GetCovered(), part.GetCovered() == uint64(position.AsOf)
			}
			return err
		},
	}.Page(ctx, groups, limit)
}

// start returns the cursor's position or, for a first page, fixes the cut.
func (a *Audits) start(ctx context.Context, after hlc.Timestamp, req *recantpb.AuditRequest, groups []cluster.GroupID, query []byte) (cursor.Cursor, error) {
	clock := a.router.Clock()
	if req.Cursor != "" {
		position, err := cursor.Decode(req.Cursor, query)
		if err != nil {
			return position, err
		}
		return position, clock.Admit(ctx, position.AsOf)
	}
	end := max(hlc.Timestamp(req.To)-1, 1) // with no `to`, the highest of all
	if end < clock.Now() {
		return cursor.Cursor{AsOf: end}, nil
	}
	now, err := a.router.Now(ctx, groups, after)
	return cursor.Cursor{AsOf: min(now, end)}, err
}

// queriesByGroup gives each group a request's query with only its own keys.
func queriesByGroup(layout *cluster.Layout, req *recantpb.AuditRequest, groups []cluster.GroupID) map[cluster.GroupID]*recantpb.AuditRequest {
	queries := make(map[cluster.GroupID]*recantpb.AuditRequest, len(groups))
	for _, g := range groups {
		query := queryOf(req)
		query.Keys = nil
		queries[g] = query
	}
	for _, key := range req.Keys {
		query := queries[layout.GroupOf(key)]
		query.Keys = append(query.Keys, key)
	}
	return queries
}

func (a *Audits) searchGroup(ctx context.Context, r *replica.Replica, req *wire.AuditPart) (*wire.AuditMatches, error) {
	span := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}
	if err := a.router.Reach(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	job := a.budget.Start(budget.Class(req.Class), req.Caller)
	defer job.Pause()
	matcher := filterOf(req.Query).Compile()
	found, seen, began := &wire.AuditMatches{Covered: req.UpTo}, 0, time.Now()
	for c, err := range matcher.Candidates(ctx, job, r.Store(), span) {
		if err != nil {
			return nil, err
		}
		if matcher.Matches(c) {
			found.Versions, found.Keys = append(found.Versions, uint64(c.Version)), append(found.Keys, c.Key)
		}
		if seen++; len(found.Keys) == int(req.Limit) || seen%1024 == 0 && time.Since(began) > batchTime {
			found.Covered = uint64(c.Version)
			break
		}
	}
	return found, nil
}
