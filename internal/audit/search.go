package audit

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// batchTime is when a group that is finding few matches reports how far it has come.
	batchTime = 2 * time.Second
	// A match is dense if finding it cost less than reading its value will: denseLooks other changes.
	// A group allows for a gap of denseGap changes besides.
	denseLooks, denseGap = 16, 256
	// boundedGrowth is how many times more a group is asked for if it knows where to stop.
	boundedGrowth = 4
)

// match is a change's place in history, and its row if that has been read.
type match struct {
	place
	version uint64
	group   cluster.GroupID
	row     *recantpb.Change
}

// search says how far to look for matches.
type search struct {
	upTo  hlc.Timestamp
	limit int
	// withRows is for a search that will keep all that it finds. Others have to fetch more than they
	// keep, and something from every group, so they leave the values for later.
	withRows bool
	// denseOnly ends the search early where matches are far apart.
	denseOnly bool
}

// search returns the first matches after a position, and whether more follow.
func (q inquiry) search(ctx context.Context, position cursor.Cursor, s search) (matches []match, more bool, err error) {
	// Another group may have a change at the cursor's own version, so that version is searched again.
	last := place{uint64(position.Version), position.Key}
	start, end := max(q.req.From, last.at, 1)-1, uint64(s.upTo)

	queries, covered := q.queriesByGroup(), map[cluster.GroupID]uint64{}
	rowBytes := 0
	if s.withRows {
		rowBytes = min(q.ticket.Room(route.MostPageBytes), 2*recantpb.MaxPageBytes) / len(q.groups)
	}
	ask := func(source *route.Source[match]) *wire.AuditPart {
		part := &wire.AuditPart{
			Caller: q.caller, Listing: uint64(q.listing), Query: queries[source.Group], DenseOnly: s.denseOnly, Testify: q.cut.Lacks(source.Group),
			After: max(start, covered[source.Group]), UpTo: end, Limit: uint32(source.WantRows),
		}
		switch {
		case s.withRows:
			if part.Limit = uint32(s.limit + 2); source.Reached == nil { // there is room for one round's rows
				part.RowBytes = uint32(rowBytes)
			}
		case source.Bound != nil:
			part.UpTo, part.Limit = min(end, source.Bound.at), uint32(min(boundedGrowth*source.WantRows, s.limit+1))
		}
		return part
	}
	matches, more, err = route.Merge[match]{
		Compare:   func(a, b match) int { return a.compare(b.place) },
		Size:      func(m match) int { return len(m.name) },
		KeepEqual: true,
		Fetch: func(ctx context.Context, sources []*route.Source[match]) error {
			reqs := make(map[cluster.GroupID]*wire.AuditPart, len(sources))
			for _, source := range sources {
				reqs[source.Group] = ask(source)
			}
			parts, err := q.finder(s).CallAll(ctx, reqs)
			for g, part := range parts {
				q.cut.Hear(g, part.Testimony)
				if part.GaveUp {
					end = min(end, part.Covered)
				}
			}
			for _, source := range sources {
				part := parts[source.Group]
				source.Rows, covered[source.Group] = matchesAfter(last, source.Group, part), part.GetCovered()
				source.Reached, source.Done = &match{place: place{at: part.GetCovered() + 1}}, part.GetCovered() >= end
			}
			return err
		},
	}.Page(ctx, q.groups, s.limit)
	return slices.DeleteFunc(matches, func(m match) bool { return m.at > end }), more, err
}

// finder returns the method for a search. Those that read rows or look ahead take longer, so they have their own.
func (q inquiry) finder(s search) *route.Method[*wire.AuditPart, *wire.AuditMatches] {
	if s.withRows || s.denseOnly {
		return q.findMany
	}
	return q.find[q.size()]
}

func matchesAfter(last place, g cluster.GroupID, part *wire.AuditMatches) []match {
	matches := make([]match, 0, len(part.GetVersions()))
	for i, version := range part.GetVersions() {
		m := match{place: place{version, part.Keys[i]}, version: version, group: g}
		if i < len(part.Txns) {
			m.place = placeOf(version, part.Keys[i], part.Txns[i])
		}
		if i < len(part.Rows) {
			m.row = part.Rows[i]
		}
		if m.compare(last) > 0 {
			matches = append(matches, m)
		}
	}
	return matches
}

func needOfSearch(req *wire.AuditPart) route.Need {
	return route.Need{Caller: req.Caller, ReplyBytes: int(req.RowBytes) + int(req.Limit)*recantpb.MaxKeyBytes, Buffers: req.RowBytes > 0}
}

func (a *Audits) searchGroup(ctx context.Context, r *replica.Replica, req *wire.AuditPart) (*wire.AuditMatches, error) {
	span := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}
	// The page may end within what the replica has already, and then needs no barrier. If not, the next round asks for the rest.
	if applied := r.Store().Applied().Stamp; applied > span.After {
		span.UpTo = min(span.UpTo, applied)
	} else if err := a.router.Reach(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	job := a.budget.StartPage(budget.Listing(req.Listing), budget.Export, req.Caller)
	defer job.Pause()
	matcher := filterOf(req.Query).Compile()
	matcher.followed = &a.followed
	found, seen, began := &wire.AuditMatches{Covered: uint64(span.UpTo)}, 0, time.Now()
	if req.Testify {
		found.Testimony = r.Testify()
	}
	meter, bareBytes := admit.MeterOf(ctx), 0
	// The span and Covered are of commit times, and the rest of a transaction may lie just past either.
	lag, stopped := r.Store().CommitLag(), false
	for c, err := range matcher.Candidates(ctx, job, r.Store(), store.Range{After: span.After, UpTo: min(span.UpTo+lag, r.Store().Applied().Stamp)}) {
		if err != nil {
			return nil, err
		}
		if c.Version > hlc.Timestamp(found.Covered)+lag {
			break
		}
		if commit := c.Commit(); commit > span.After && commit <= hlc.Timestamp(found.Covered) && matcher.Matches(c) {
			if c.Txn.Commit != 0 {
				found.Txns = append(append(found.Txns, make([]string, len(found.Keys)-len(found.Txns))...), c.Txn.String())
			}
			// The key is a part of its record, which may hold a megabyte of reads.
			found.Versions, found.Keys = append(found.Versions, uint64(c.Version)), append(found.Keys, strings.Clone(c.Key))
			size := len(c.Key)
			if bareBytes < int(req.RowBytes) {
				row := c.Proto(nil)
				size = row.SizeVT()
				found.Rows, bareBytes = append(found.Rows, row), bareBytes+size
			}
			if err := meter.Take(size); err != nil {
				return nil, err
			}
		}
		if seen++; stopped {
			continue
		}
		found.GaveUp = req.DenseOnly && seen > denseGap+denseLooks*len(found.Keys)
		if found.GaveUp || len(found.Keys) == int(req.Limit) || seen%1024 == 0 && time.Since(began) > batchTime {
			if found.Covered, stopped = min(found.Covered, uint64(c.Version)), true; lag == 0 || c.Op != 0 && c.Txn.Commit == 0 {
				break
			}
		}
	}
	if len(found.Rows) == 0 {
		return found, nil
	}
	wants := &wire.AuditWants{
		Versions: found.Versions[:len(found.Rows)], Before: req.Query.Before, Fields: req.Query.Fields, Packed: req.Query.Packed,
		MaxBytes: req.RowBytes, Room: req.RowBytes,
	}
	rows, err := buildRows(ctx, job, r.Store(), sizeOf(req.Limit), wants, func(i int) (*recantpb.Change, error) { return found.Rows[i], nil })
	found.Rows = rows.GetChanges()
	return found, err
}
