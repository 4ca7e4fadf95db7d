package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/packed"
	"github.com/harbor-mutual/recant/recantpb"
)

var errNoRow = errors.New("a group gave no row for a change that it had found")

// sizeOfRow counts a packed value as whole, so that a page takes no more of its reader's memory.
func sizeOfRow(row *recantpb.Change) int {
	return row.SizeVT() + max(packed.Value(row.PackedValue).Len()-len(row.PackedValue), 0)
}

// draft is a page whose rows are being read.
type draft struct {
	matches []match
	// sizes has the size of each row that a group has built, even if it had no room to send it.
	sizes []int
	// sized counts those rows, and sizedBytes adds them up.
	sized, sizedBytes int
	// divisible says that no page can hold the first transaction, and divided that some of its matches have been dropped.
	divisible, divided bool
}

// mostWholeBytes is the room that it takes to find that a transaction fits no page.
const mostWholeBytes = recantpb.MaxTransactionPageBytes + recantpb.MaxPageBytes

func (d *draft) learn(at, size int) {
	if d.sizes[at] == 0 {
		d.sizes[at], d.sized, d.sizedBytes = size, d.sized+1, d.sizedBytes+size
	}
}

// trim drops the matches that are certainly past the page's end, and returns the size of the rows in hand.
func (d *draft) trim() (inHand int) {
	bytes, whole, wholeInHand := 0, 0, 0
	for at, size := range d.sizes[:len(d.matches)] {
		ofFirst := d.matches[at].place == d.matches[0].place
		if ofFirst && !d.divisible && bytes+size > recantpb.MaxTransactionPageBytes {
			d.divisible = true
			return d.trim()
		}
		if d.matches[at].place != d.matches[whole].place || ofFirst && d.divisible {
			whole, wholeInHand = at, inHand
		}
		if !recantpb.Fits(whole, bytes, size) {
			clear(d.matches[whole:])
			d.matches, d.divided = d.matches[:whole], ofFirst
			return wholeInHand
		}
		if bytes += size; d.matches[at].row != nil {
			inHand += size
		}
	}
	return inHand
}

// gap is the rows that a page lacks of one group, and their likely size.
type gap struct {
	places []int
	bytes  int
}

// gaps returns what a trimmed page lacks if each row of unknown size has the usual one, up to the row
// that would overfill it. Only that row can show whether it does.
func (d *draft) gaps(usual int) (gaps map[cluster.GroupID]gap, lacking int) {
	gaps = map[cluster.GroupID]gap{}
	for end, bytes := 0, 0; end < len(d.matches) && bytes <= d.limitAt(end); end++ {
		size := cmp.Or(d.sizes[end], usual)
		if bytes += size; d.matches[end].row == nil {
			g := d.matches[end].group
			gaps[g], lacking = gap{append(gaps[g].places, end), gaps[g].bytes + size}, lacking+size
		}
	}
	return gaps, lacking
}

// limitAt returns the size that the page may have if it ends with a match.
func (d *draft) limitAt(at int) int {
	if d.matches[at].place == d.matches[0].place && !d.divisible {
		return recantpb.MaxTransactionPageBytes
	}
	return recantpb.MaxPageBytes
}

// fill returns the rows of as many of the first matches as fit a page. A row's size is known only
// once it has been read, so fill asks for as many as the sizes so far suggest, and again until there
// is no gap. So it reads hardly any that it does not return. begun says that an earlier page divided the first transaction.
func (q inquiry) fill(ctx context.Context, matches []match, begun bool) (page, error) {
	if len(matches) == 0 {
		return page{}, nil // and a feed that goes on waiting has taken no room
	}
	d := &draft{matches: matches, sizes: make([]int, len(matches)), divisible: begun}
	for at, m := range matches {
		if m.row != nil {
			d.learn(at, sizeOfRow(m.row))
		}
	}
	for room := q.ticket.Room(route.MostPageBytes); ; {
		inHand, usual := d.trim(), min(admit.GuessedRowBytes, room/len(matches))
		if d.sized > 0 {
			usual = d.sizedBytes / d.sized
		}
		gaps, lacking := d.gaps(usual)
		if len(gaps) == 0 {
			rows := make([]*recantpb.Change, len(d.matches))
			for at := range rows {
				rows[at] = d.matches[at].row
			}
			return page{changes: rows, divided: d.divided}, nil
		}
		if inHand+lacking > room && room < mostWholeBytes {
			if room = route.MostPageBytes; inHand+lacking > room {
				room = mostWholeBytes
				q.ticket.EndRead() // only one who holds none may wait for more
			}
			if err := q.ticket.Reserve(ctx, inHand, room); err != nil {
				return page{}, err
			}
		}
		if err := q.fillGaps(ctx, d, gaps, max(room-inHand-lacking, 0)); err != nil {
			return page{}, err
		}
	}
}

// fillGaps asks each group for its rows. Each has room for their likely size, and a part of the slack.
func (q inquiry) fillGaps(ctx context.Context, d *draft, gaps map[cluster.GroupID]gap, slack int) error {
	reqs := make(map[cluster.GroupID]*wire.AuditWants, len(gaps))
	for g, gap := range gaps {
		reqs[g] = &wire.AuditWants{
			Caller: q.caller, Listing: uint64(q.listing), Before: q.req.Before, Fields: q.req.Fields, Packed: q.packs(),
			MaxBytes: uint32(2 * gap.bytes), Room: uint32(gap.bytes + slack/len(gaps)),
		}
		for _, at := range gap.places {
			reqs[g].Versions = append(reqs[g].Versions, d.matches[at].version)
		}
	}
	parts, err := q.read[q.size()].CallAll(ctx, reqs)
	if err != nil {
		return err
	}
	for g, part := range parts {
		places, sized := gaps[g].places, len(part.Changes)+min(int(part.NextBytes), 1)
		if sized > len(places) || len(part.Changes) == 0 && part.NextBytes <= reqs[g].Room {
			return errNoRow
		}
		for i, row := range part.Changes {
			d.matches[places[i]].row = row
			d.learn(places[i], sizeOfRow(row))
		}
		if part.NextBytes > 0 {
			d.learn(places[sized-1], int(part.NextBytes))
		}
	}
	return nil
}

func needOfRows(req *wire.AuditWants) route.Need {
	return route.Need{Caller: req.Caller, ReplyBytes: int(req.Room), Buffers: true}
}

func (a *Audits) readRows(ctx context.Context, r *replica.Replica, page pageSize, req *wire.AuditWants) (*wire.AuditRows, error) {
	if err := a.router.ReachStamp(ctx, r, hlc.Timestamp(slices.Max(req.Versions))); err != nil {
		return nil, err
	}
	job := a.budget.StartPage(budget.Listing(req.Listing), budget.Export, req.Caller)
	defer job.Pause()
	return buildRows(ctx, job, r.Store(), page, req, func(i int) (*recantpb.Change, error) {
		c, err := r.Store().Change(hlc.Timestamp(req.Versions[i]))
		if err != nil {
			return nil, err
		}
		return c.Proto(nil), nil
	})
}

// prefetch has an export wait for a scarce disk outside its turn. A small page on cold data may be classed as an export
// too, and must wait neither for that disk nor for those turns.
// It returns the bytes that past now holds.
func prefetch(ctx context.Context, job *budget.Job, g *store.Group, past *store.Past, size pageSize, versions []hlc.Timestamp, befores bool) (held int, _ error) {
	switch {
	case size == smallPage || job.Class() != budget.Export:
		g.PrefetchChanges(versions, befores)
		return 0, nil
	case !g.DiskScarce(versions[0]):
		return past.Gather(versions, befores), nil
	}
	job.Pause()
	held = past.GatherSpare(versions)
	return held, job.Step(ctx)
}

// firstArchivedRows are fetched before any row's size is known. What does not fit would cross the archive's link for nothing.
const firstArchivedRows = 32

// likelyToFit returns about how many rows a request has room for after the first few. A page's first round may
// ask for ten times that, and to prefetch them all would read the disk for nothing.
func likelyToFit(req *wire.AuditWants, rows, size int) int {
	const firstGuessBytes, least = 2 << 10, 8
	usual := firstGuessBytes
	if rows > 0 {
		usual = size/rows + 1
	}
	return (int(min(req.MaxBytes, req.Room))-size)/usual + least
}

// buildRows returns the first of the rows that are wanted, as far as the request's sizes allow. bareRow
// gives each without its values.
func buildRows(ctx context.Context, job *budget.Job, g *store.Group, page pageSize, req *wire.AuditWants, bareRow func(i int) (*recantpb.Change, error)) (*wire.AuditRows, error) {
	rows := &wire.AuditRows{Changes: make([]*recantpb.Change, 0, len(req.Versions))}
	past, buffers, size := g.Past(), admit.Buffers{Meter: admit.MeterOf(ctx)}, 0
	var spill store.Spill
	defer spill.Release()
	defer past.Release()
	for i, prefetched := 0, 0; i < len(req.Versions) && size <= int(req.MaxBytes); i++ {
		if err := job.Step(ctx); err != nil {
			return nil, err
		}
		if i == prefetched {
			most := store.PrefetchBatch
			if i == 0 && hlc.Timestamp(req.Versions[0]) < g.LocalFrom() {
				most = firstArchivedRows
			}
			versions := make([]hlc.Timestamp, min(likelyToFit(req, i, size), most, len(req.Versions)-i))
			prefetched += len(versions)
			for j := range versions {
				versions[j] = hlc.Timestamp(req.Versions[i+j])
			}
			slices.Sort(versions) // they come by commit time
			held, err := prefetch(ctx, job, g, past, page, versions, req.Before || req.Fields)
			if err := cmp.Or(err, buffers.Fit(held/admit.ValueBuffers)); err != nil {
				return nil, err
			}
		}
		row, err := bareRow(i)
		if err != nil {
			return nil, err
		}
		spill.Over = int(req.Room) - size
		complete := func() error { return addValues(past, spill.Room, row, req) }
		if i == 0 { // with large values and little room, it is the only one
			err = past.Borrowing(complete)
		} else {
			err = complete()
		}
		if err != nil {
			return nil, err
		}
		rowBytes := sizeOfRow(row)
		job.Handled(rowBytes)
		job.Count()
		if size += rowBytes; size > int(req.Room) {
			rows.NextBytes = uint32(rowBytes)
			break
		}
		if err := cmp.Or(buffers.Fit(len(row.Value)+len(row.PackedValue)), buffers.Meter.Take(rowBytes)); err != nil {
			return nil, err
		}
		rows.Changes = append(rows.Changes, row)
	}
	return rows, nil
}
