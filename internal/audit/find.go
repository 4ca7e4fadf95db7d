package audit

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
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
)

// finder is one group's part of a search. History is stored by version and asked for by commit time. So it reads up to
// a version, and then the few changes past that which commit before it.
type finder struct {
	req     *wire.AuditPart
	group   *store.Group
	matcher *Matcher
	job     *budget.Job
	meter   *admit.Meter
	// span is of commit times. Its end comes down when enough has been found.
	span  store.Range
	found []finding
	// bareBytes is the size of the findings' rows, which have no values yet.
	bareBytes int
}

type finding struct {
	commit, version hlc.Timestamp
	key             string
	txn             change.TxnID
	members         int
	row             *recantpb.Change
}

func (a *Audits) searchGroup(ctx context.Context, r *replica.Replica, req *wire.AuditPart) (*wire.AuditMatches, error) {
	f := finder{
		req: req, group: r.Store(), matcher: filterOf(req.Query).Compile(), meter: admit.MeterOf(ctx),
		span: store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)},
	}
	// The page may end within what the replica has already, and then needs no barrier. If not, the next round asks for the rest.
	if settled := f.group.Settled(f.matcher.scope()); settled > f.span.After {
		f.span.UpTo = min(f.span.UpTo, settled)
	} else if err := a.router.ReachScope(ctx, r, f.span.UpTo, f.matcher.scope()); err != nil {
		return nil, err
	}
	f.job, f.matcher.followed = a.budget.StartPage(budget.Listing(req.Listing), budget.Export, req.Caller), &a.followed
	defer f.job.Pause()
	matches := &wire.AuditMatches{}
	if req.Testify {
		matches.Testimony = r.Testify()
	}
	if err := f.readSpan(ctx, matches); err != nil {
		return nil, err
	}
	if err := f.readOverhang(ctx); err != nil {
		return nil, err
	}
	return matches, f.report(ctx, matches)
}

func (f *finder) readSpan(ctx context.Context, matches *wire.AuditMatches) error {
	seen, began := 0, time.Now()
	for c, err := range f.matcher.Candidates(ctx, f.job, f.group, f.span) {
		if err == nil {
			err = f.consider(c)
		}
		if err != nil {
			return err
		}
		seen++
		matches.GaveUp = f.req.DenseOnly && seen > denseGap+denseLooks*len(f.found)
		if matches.GaveUp || len(f.found) == int(f.req.Limit) || seen%1024 == 0 && time.Since(began) > batchTime {
			f.span.UpTo = c.Version
			break
		}
	}
	return nil
}

// readOverhang also puts the findings in history's order, and keeps little more than the limit.
func (f *finder) readOverhang(ctx context.Context) error {
	if !f.group.HasTransactions() {
		return nil
	}
	for c, err := range f.matcher.Late(ctx, f.job, f.group, f.span.UpTo) {
		if err == nil {
			err = f.consider(c)
		}
		if err != nil {
			return err
		}
	}
	slices.SortStableFunc(f.found, func(a, b finding) int {
		if a.commit != b.commit || a.txn == b.txn {
			return cmp.Compare(a.commit, b.commit)
		}
		return a.place().compare(b.place())
	})
	if limit := int(f.req.Limit); limit > 0 && len(f.found) > limit {
		f.span.UpTo = f.found[limit-1].commit
		f.found = slices.DeleteFunc(f.found, func(one finding) bool { return one.commit > f.span.UpTo })
	}
	return nil
}

func (one finding) place() place { return placeOf(uint64(one.version), one.key, one.txn.String()) }

func (f *finder) consider(c *change.Change) error {
	if commit := c.Commit(); commit <= f.span.After || commit > f.span.UpTo || !f.matcher.Matches(c) || !inShare(f.req.Share, f.group, c.Key) {
		return nil
	}
	// The key is a part of its record, which may hold a megabyte of reads.
	one, size := finding{commit: c.Commit(), version: c.Version, key: strings.Clone(c.Key), txn: c.Txn, members: c.Members}, len(c.Key)
	if f.bareBytes < int(f.req.RowBytes) {
		one.row = c.Proto(nil)
		size = one.row.SizeVT()
		f.bareBytes += size
	}
	f.found = append(f.found, one)
	return f.meter.Take(size)
}

func (f *finder) report(ctx context.Context, matches *wire.AuditMatches) error {
	matches.Covered, matches.Versions, matches.Keys = uint64(f.span.UpTo), make([]uint64, len(f.found)), make([]string, len(f.found))
	withRows := 0
	for i, one := range f.found {
		if matches.Versions[i], matches.Keys[i] = uint64(one.version), one.key; one.txn.Commit != 0 {
			matches.Txns = append(append(matches.Txns, make([]string, i-len(matches.Txns))...), one.txn.String())
			matches.Members = append(append(matches.Members, make([]uint32, i-len(matches.Members))...), uint32(one.members))
		}
		if one.row != nil && withRows == i {
			withRows++
		}
	}
	if withRows == 0 {
		return nil
	}
	query := f.req.Query
	wants := &wire.AuditWants{
		Versions: matches.Versions[:withRows], Before: query.Before, Fields: query.Fields, Packed: query.Packed, MaxBytes: f.req.RowBytes, Room: f.req.RowBytes,
	}
	rows, err := buildRows(ctx, f.job, f.group, sizeOf(f.req.Limit), wants, func(i int) (*recantpb.Change, error) { return f.found[i].row, nil })
	matches.Rows = rows.GetChanges()
	return err
}
