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
func (a *Audits) fill(ctx context.Context, caller string, req *recantpb.AuditRequest, matches []match) ([]*recantpb.Change, error) {
	class := budget.ClassOfPage(req.Limit)
	rows, sizes := make([]*recantpb.Change, len(matches)), make([]int, len(matches))
	for read, readBytes, usual := 0, 0, guessedRowBytes; ; usual = readBytes / read {
		reqs, places := map[cluster.GroupID]*wire.AuditWants{}, map[cluster.GroupID][]int{}
		end := 0
		for bytes := 0; end < len(matches) && bytes <= recantpb.MaxPageBytes; end++ {
			if bytes += sizes[end]; rows[end] != nil {
				continue
			}
			bytes += usual
			g := matches[end].group
			if reqs[g] == nil {
				reqs[g] = &wire.AuditWants{Caller: caller, Class: uint32(class), Before: req.Before, Fields: req.Fields}
			}
			reqs[g].Versions, places[g] = append(reqs[g].Versions, matches[end].version), append(places[g], end)
			reqs[g].MaxBytes += 2 * uint32(usual)
		}
		if len(reqs) == 0 {
			return rows[:end], nil
		}
		parts, err := a.read[class].CallAll(ctx, reqs)
		if err != nil {
			return nil, err
		}
		for g, part := range parts {
			if len(part.Changes) == 0 || len(part.Changes) > len(places[g]) {
				return nil, errNoRow
			}
			for i, row := range part.Changes {
				at := places[g][i]
				rows[at], sizes[at] = row, row.SizeVT()
				read, readBytes = read+1, readBytes+sizes[at]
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
	g := r.Store()
	rows, past, size := &wire.AuditRows{Changes: make([]*recantpb.Change, 0, len(req.Versions))}, g.Past(), 0
	versions := make([]hlc.Timestamp, len(req.Versions))
	for i, version := range req.Versions {
		versions[i] = hlc.Timestamp(version)
	}
	for i, version := range versions {
		if err := job.Step(ctx); err != nil {
			return nil, err
		}
		if i%store.PrefetchBatch == 0 {
			g.PrefetchValues(versions[i:min(i+store.PrefetchBatch, len(versions))])
		}
		c, err := g.Change(version)
		if err != nil {
			return nil, err
		}
		row, err := rowOf(past, c, req)
		if err != nil {
			return nil, err
		}
		if rows.Changes, size = append(rows.Changes, row), size+row.SizeVT(); size > int(req.MaxBytes) {
			break
		}
	}
	return rows, nil
}
