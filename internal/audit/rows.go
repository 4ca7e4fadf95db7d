package audit

import (
	"context"
	"errors"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// guessedRowBytes stands in for the size of a page's rows until some have been read.
const guessedRowBytes = 4 << 10

var errNoRow = errors.New("a group gave no row for a change that it had found")

// fill returns the rows of the first matches, up to the one that passes MaxPageBytes. A row's size
// is known only once it has been read, so fill asks for as many as the sizes so far suggest, and
// again until there is no gap. So it reads hardly any that it does not return.
func (q inquiry) fill(ctx context.Context, matches []match) ([]*recantpb.Change, error) {
	rows, sizes := make([]*recantpb.Change, len(matches)), make([]int, len(matches))
	read, readBytes := 0, 0
	keep := func(at int, row *recantpb.Change) {
		rows[at], sizes[at] = row, row.SizeVT()
		read, readBytes = read+1, readBytes+sizes[at]
	}
	for at, m := range matches {
		if m.row != nil {
			keep(at, m.row)
		}
	}
	for usual := guessedRowBytes; ; {
		if read > 0 {
			usual = readBytes / read
		}
		reqs, places := map[cluster.GroupID]*wire.AuditWants{}, map[cluster.GroupID][]int{}
		end := 0
		for bytes := 0; end < len(matches) && bytes <= recantpb.MaxPageBytes; end++ {
			if bytes += sizes[end]; rows[end] != nil {
				continue
			}
			bytes += usual
			g := matches[end].group
			if reqs[g] == nil {
				reqs[g] = &wire.AuditWants{Caller: q.caller, Class: uint32(q.class()), Before: q.req.Before, Fields: q.req.Fields}
			}
			reqs[g].Versions, places[g] = append(reqs[g].Versions, matches[end].version), append(places[g], end)
			reqs[g].MaxBytes += 2 * uint32(usual)
		}
		if len(reqs) == 0 {
			return rows[:end], nil
		}
		parts, err := q.read[q.class()].CallAll(ctx, reqs)
		if err != nil {
			return nil, err
		}
		for g, part := range parts {
			if len(part.Changes) == 0 || len(part.Changes) > len(places[g]) {
				return nil, errNoRow
			}
			for i, row := range part.Changes {
				keep(places[g][i], row)
			}
		}
	}
}

func (a *Audits) readRows(ctx context.Context, r *replica.Replica, req *wire.AuditWants) (*wire.AuditRows, error) {
	if err := a.router.Reach(ctx, r, hlc.Timestamp(req.Versions[len(req.Versions)-1])); err != nil {
		return nil, err
	}
	job := a.budget.Start(budget.Class(req.Class), req.Caller)
	defer job.Pause()
	rows := make([]*recantpb.Change, len(req.Versions))
	for i, version := range req.Versions {
		if err := job.Step(ctx); err != nil {
			return nil, err
		}
		c, err := r.Store().Change(hlc.Timestamp(version))
		if err != nil {
			return nil, err
		}
		rows[i] = c.Proto(nil)
	}
	rows, err := withValues(ctx, job, r.Store(), rows, req)
	return &wire.AuditRows{Changes: rows}, err
}

// withValues completes the first rows, up to the one that passes the query's bytes, and returns them.
func withValues(ctx context.Context, job *budget.Job, g *store.Group, rows []*recantpb.Change, query *wire.AuditWants) ([]*recantpb.Change, error) {
	past, size := g.Past(), 0
	for i, row := range rows {
		if err := job.Step(ctx); err != nil {
			return nil, err
		}
		if i%store.PrefetchBatch == 0 {
			versions := make([]hlc.Timestamp, min(store.PrefetchBatch, len(rows)-i))
			for j := range versions {
				versions[j] = hlc.Timestamp(rows[i+j].Version)
			}
			g.PrefetchValues(versions)
		}
		if err := addValues(past, row, query); err != nil {
			return nil, err
		}
		if size += row.SizeVT(); size > int(query.MaxBytes) {
			return rows[:i+1], nil
		}
	}
	return rows, nil
}
