package drill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	auditsPerSecond = 20
	firstPageRows   = 100
	largePageRows   = 2000
	auditedKeys     = 100
	// defaultPageRows leaves the size of a page to the client's iterator.
	defaultPageRows = 0
)

// listing is an audit in progress.
type listing struct {
	check.Listing
	request recantpb.AuditRequest
	// rows has each part's rows. Only an export may find another part's.
	rows   [][]check.Row
	export bool
	// lastPart is the last row's. Each part's checker sees only the order of its own rows.
	lastPart int
	// learn says that the log takes the reverts and resolves from this listing.
	learn bool
}

func (d *drill) newListing(q check.Query, pageRows uint32) *listing {
	l := &listing{Listing: check.Listing{Query: q, Acknowledged: d.log.Acknowledged(), Sent: d.log.Now()}, rows: make([][]check.Row, d.Parts)}
	l.request.From, l.request.To, l.request.Limit = uint64(q.From), uint64(q.To), pageRows
	if len(q.Keys) > 0 {
		l.request.Keys = d.names.keys(q.Keys)
	}
	if q.Actor != check.Anyone {
		l.request.Actors = []string{d.names.actors[q.Actor]}
	}
	return l
}

// of returns what the listing showed of one part.
func (l *listing) of(part int) *check.Listing {
	own := l.Listing
	own.Rows = l.rows[part]
	return &own
}

// read adds pages to the listing, through the client's iterator, until the last or until more, which
// is told each page's rows, returns false.
func (d *drill) read(ctx context.Context, c *client.Client, l *listing, more func(rows int) bool) error {
	ctx, stepped, cancel := d.cluster.allowEach(ctx, patience)
	defer cancel()
	for page, err := range c.AuditPages(ctx, &l.request) {
		if err != nil {
			return fmt.Errorf("auditing: %w", err)
		}
		if err := d.addPage(l, page); err != nil || !more(len(page.Changes)) {
			return err
		}
		stepped()
	}
	l.Complete = true
	return nil
}

func (d *drill) addPage(l *listing, page *recantpb.AuditResponse) error {
	l.AsOf, l.Complete = cmp.Or(l.AsOf, check.Version(page.AsOf)), page.Cursor == ""
	var reads []check.Ref
	for _, row := range page.Changes {
		if !strings.HasPrefix(row.Key, d.names.runPrefix) {
			continue // other work on a cluster that the drill was given
		}
		part, k, err := d.names.locate(row.Key)
		if err != nil {
			return err
		}
		if part != d.team.me && !l.export {
			return fmt.Errorf("wrong answer: an audit showed %s at %v by %s, outside its filter %v", row.Key, client.Version(row.Version), row.Actor, &l.request)
		}
		if part != l.lastPart && cmp.Or(cmp.Compare(check.Version(row.Version), l.Last), part-l.lastPart) < 0 {
			return fmt.Errorf("wrong answer: an audit showed %s at %v after a key of part %d at %v",
				row.Key, client.Version(row.Version), l.lastPart+1, client.Version(l.Last))
		}
		l.Last, l.lastPart = check.Version(row.Version), part
		reads = reads[:0]
		for _, read := range row.Reads {
			ref, err := d.names.ref(part, read)
			if err != nil {
				return err
			}
			reads = append(reads, ref)
		}
		change := d.decode(k, row)
		l.rows[part] = append(l.rows[part], check.NewRow(change, reads, row.Value))
		if l.learn && change.Op == check.Revert {
			d.log.AddRevert(change)
		} else if l.learn && change.Op == check.Resolve {
			d.log.AddResolve(change)
		}
	}
	return nil
}

var ops = map[recantpb.Op]check.Op{
	recantpb.Op_OP_PUT: check.Put, recantpb.Op_OP_PATCH: check.Patch, recantpb.Op_OP_REVERT: check.Revert, recantpb.Op_OP_RESOLVE: check.Resolve,
}

// decode turns an audit row of k into the checker's terms.
func (d *drill) decode(k check.Key, row *recantpb.Change) check.Change {
	return check.Change{
		Key:      k,
		Version:  check.Version(row.Version),
		Prev:     check.Version(row.Prev),
		Restores: check.Version(row.Restores),
		Actor:    d.names.actorNumber(row.Actor, row.Via),
		Op:       ops[row.Op],
		Rollback: d.names.rollbackNumber(row.Rollback),
	}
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
		if q.Actor = d.mix.anyStaff(r); r.IntN(2) == 0 && !d.onlyPeople() {
			q.Actor, q.From = job, d.loaded+check.Version(r.Uint64N(uint64(max(d.log.Acknowledged(), d.loaded)-d.loaded)+1))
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

// largeQuestion asks for the whole history of as many records as a large page has rows.
func (d *drill) largeQuestion(r *rand.Rand) check.Query {
	return check.Query{Keys: keyRange(r.IntN(d.Records-largePageRows+1), largePageRows)}
}

func (d *drill) askFirstPage(c *crew, l *listing, meter *waits, due time.Time) {
	c.do(func() error {
		if err := d.read(c.ctx, d.cluster.auditor, l, func(int) bool { return false }); err != nil {
			return err
		}
		meter.add(due)
		d.log.AddListing(l.of(d.team.me))
		return nil
	})
}

// startAuditors asks for first pages, and runs the exports, until the crew closes.
func (d *drill) startAuditors(c *crew) {
	c.Go(func() {
		r, asked := d.mix.random(), 0
		poisson(c.open, r, float64(cmp.Or(d.Audits, auditsPerSecond))/float64(d.Parts), func(due time.Time) {
			l := d.newListing(d.question(asked, r), firstPageRows)
			if len(l.Keys) == 1 { // a record's history
				l.request.Limit = defaultPageRows
			}
			asked++
			d.askFirstPage(c, l, &d.meters.audits, due)
		})
	})
	if d.LargeAudits > 0 {
		c.Go(func() {
			r := d.mix.random()
			poisson(c.open, r, float64(d.LargeAudits)/float64(d.Parts), func(due time.Time) {
				d.askFirstPage(c, d.newListing(d.largeQuestion(r), largePageRows), &d.meters.largeAudits, due)
			})
		})
	}
	d.exports = make([][]*listing, d.portion(d.Exports))
	for i := range d.exports {
		c.do(func() error { return d.export(c, &d.exports[i]) })
	}
}

// export reads everything since the load, over and over. Those rows are edits, which cost the
// cluster more to show than the load's whole records.
func (d *drill) export(c *crew, done *[]*listing) error {
	for c.open.Err() == nil {
		l := d.newListing(check.Query{From: d.loaded + 1}, defaultPageRows)
		l.export = true
		began := time.Now()
		err := d.read(c.ctx, d.cluster.exporter, l, func(rows int) bool {
			d.meters.exported.Add(int64(rows))
			return c.open.Err() == nil
		})
		if err != nil && (client.CodeOf(err) != client.CodeInvalid || !d.region.spans(began)) {
			return err
		}
		*done = append(*done, l)
	}
	return nil
}

// logExports gives each part's log what all the exports showed of its records.
func (d *drill) logExports(ctx context.Context) error {
	out := make([][]*check.Listing, d.Parts)
	for _, l := range slices.Concat(d.exports...) {
		for part := range out {
			out[part] = append(out[part], l.of(part))
		}
	}
	d.exports = nil
	in, err := swap(ctx, d.team, out)
	for _, l := range slices.Concat(in...) {
		d.log.AddListing(l)
	}
	return err
}
