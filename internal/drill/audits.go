package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	auditsPerSecond = 20
	firstPageRows   = 100
	auditedKeys     = 100
	exportPageRows  = 1000
)

// listing is an audit in progress.
type listing struct {
	check.Listing
	request recantpb.AuditRequest
	// learn says that the log takes the reverts and resolves from this listing.
	learn bool
}

func (d *drill) newListing(q check.Query, pageRows uint32) *listing {
	l := &listing{Listing: check.Listing{Query: q, Acknowledged: d.log.Acknowledged()}}
	l.request.Keys, l.request.From, l.request.To, l.request.Limit = d.names.keys(q.Keys), uint64(q.From), uint64(q.To), pageRows
	if q.Actor != check.Anyone {
		l.request.Actors = []string{d.names.actors[q.Actor]}
	}
	return l
}

// nextPage adds a page to the listing, and returns how many rows it had.
func (d *drill) nextPage(ctx context.Context, c *client.Client, l *listing) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	page, err := c.AuditPage(ctx, &l.request)
	if err != nil {
		return 0, fmt.Errorf("auditing: %w", err)
	}
	if l.request.Cursor == "" {
		l.AsOf = check.Version(page.AsOf)
	}
	l.request.Cursor, l.Complete = page.Cursor, page.Cursor == ""
	var reads []check.Ref
	for _, row := range page.Changes {
		if !strings.HasPrefix(row.Key, d.names.prefix) {
			continue // other work on a cluster that the drill was given
		}
		var change check.Change
		if change, reads, err = d.decode(row, reads[:0]); err != nil {
			return 0, err
		}
		l.Rows = append(l.Rows, check.NewRow(change, reads, row.Value))
		if l.learn && change.Op == check.Revert {
			d.log.AddRevert(change)
		} else if l.learn && change.Op == check.Resolve {
			d.log.AddResolve(change)
		}
	}
	return len(page.Changes), nil
}

var ops = map[recantpb.Op]check.Op{
	recantpb.Op_OP_PUT: check.Put, recantpb.Op_OP_PATCH: check.Patch, recantpb.Op_OP_REVERT: check.Revert, recantpb.Op_OP_RESOLVE: check.Resolve,
}

// decode turns an audit row into the checker's terms, and appends its reads.
func (d *drill) decode(row *recantpb.Change, reads []check.Ref) (check.Change, []check.Ref, error) {
	k, err := d.names.keyNumber(row.Key)
	if err != nil {
		return check.Change{}, nil, err
	}
	for _, read := range row.Reads {
		ref, err := d.names.ref(read)
		if err != nil {
			return check.Change{}, nil, err
		}
		reads = append(reads, ref)
	}
	return check.Change{
		Key:      k,
		Version:  check.Version(row.Version),
		Prev:     check.Version(row.Prev),
		Restores: check.Version(row.Restores),
		Actor:    d.names.actorNumber(row.Actor, row.Via),
		Op:       ops[row.Op],
		Rollback: d.names.rollbackNumber(row.Rollback),
	}, reads, nil
}

// question returns the nth question that auditors ask. They take turns among four kinds.
func (d *drill) question(n int, r *rand.Rand) check.Query {
	q := check.Query{From: d.began}
	job, keys := d.mix.recentKeys(r, auditedKeys)
	switch n % 4 {
	case 0:
		q.Actor, q.Keys = job, keys
	case 1:
		// A person's few changes are spread over all of history; a job's first page can be anywhere in it.
		if q.Actor = anyStaff(r); r.IntN(2) == 0 {
			q.Actor, q.From = job, d.loaded+check.Version(r.Uint64N(uint64(d.log.Acknowledged()-d.loaded)+1))
		}
	case 2:
		q.Keys = []check.Key{d.mix.staffKey(r)}
	case 3:
		if q.Actor = retiree; r.IntN(2) == 0 {
			q.Actor, q.Keys = job, keyRange(d.Records, rateTables)
		}
	}
	return q
}

// startAuditors asks for first pages, and runs the export, until the crew closes.
func (d *drill) startAuditors(c *crew) {
	c.Go(func() {
		r, asked := d.mix.random(), 0
		poisson(c.open, r, auditsPerSecond, func(due time.Time) {
			l := d.newListing(d.question(asked, r), firstPageRows)
			asked++
			c.do(func() error {
				if _, err := d.nextPage(c.ctx, d.cluster.auditor, l); err != nil {
					return err
				}
				d.meters.audits.add(due)
				d.log.AddListing(&l.Listing)
				return nil
			})
		})
	})
	c.do(func() error { return d.export(c) })
}

// export reads everything since the load, over and over. Those rows are edits, which cost the
// cluster more to show than the load's whole records.
func (d *drill) export(c *crew) error {
	for c.open.Err() == nil {
		l := d.newListing(check.Query{From: d.loaded + 1}, exportPageRows)
		for !l.Complete && c.open.Err() == nil {
			rows, err := d.nextPage(c.ctx, d.cluster.exporter, l)
			if err != nil {
				return err
			}
			d.meters.exported.Add(int64(rows))
		}
		d.log.AddListing(&l.Listing)
	}
	return nil
}
