package check

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// causalOrder: a change sorts after all that it read or followed, no answer shows an effect without
// its cause or before it, and a reply's token covers what the reply showed.
func (c *checker) causalOrder() {
	for _, e := range c.entries {
		for _, read := range e.Reads {
			if !c.holds(read.Version < e.commit && (read.Version == pb.NeverExisted || c.find(read.Key, read.Version) != nil || c.lost(read))) {
				c.failf("%s at %v read %s at %v, which does not come before it", e.Key, version(e.Version), read.Key, version(read.Version))
			}
		}
		for _, scan := range e.Scans {
			if !c.holds(scan.AsOf < e.commit) {
				c.failf("%s at %v declared a scan as of %v, which does not come before it", e.Key, version(e.Version), version(scan.AsOf))
			}
		}
		if e.write == nil {
			continue
		}
		for earlier := e.write.Follows; earlier != nil; earlier = earlier.Follows {
			if made := c.byReason[earlier.Request.Reason]; len(made) > 0 && !c.holds(made[0].Version < e.Version) {
				c.failf("%s at %v overtook %v, which came first in its batch (%v)", e.Key, version(e.Version), version(made[0].Version), earlier.Attempts[0].Call)
			}
		}
		after := uint64(math.MaxUint64)
		for _, a := range e.write.Attempts {
			after = min(after, a.After)
		}
		if !c.holds(e.commit > after) {
			c.failf("%s got %v, but followed the token %v (%v)", e.Key, version(e.Version), version(after), e.write.Attempts[0].Call)
		}
	}
	covers := func(call *history.Call, v uint64) {
		if !c.holds(call.Token >= v) {
			c.failf("a reply (%v) showed %v, and had the token %v", call, version(v), version(call.Token))
		}
	}
	for _, a := range c.acks {
		covers(a.Call, a.Version)
	}
	for _, g := range c.Gets {
		for _, row := range g.Rows {
			covers(g.Call, row.Version)
		}
	}
	for _, s := range c.Snapshots {
		c.showsCauses(s)
	}
	for _, a := range c.Audits {
		if !c.holds(strictlySorted(a.Rows, c.compareRows)) {
			c.failf("the audit {%v} (%v) is out of order", a.Query, a.Call)
		}
	}
	inOrder := func(a, b *pb.Change) int {
		return c.compareRows(history.Row{Key: a.Key, Version: a.Version}, history.Row{Key: b.Key, Version: b.Version})
	}
	if !c.holds(strictlySorted(c.Ledger, inOrder)) {
		c.failf("the ledger is out of order")
	}
}

func strictlySorted[T any](items []T, compare func(a, b T) int) bool {
	for i := 1; i < len(items); i++ {
		if compare(items[i-1], items[i]) >= 0 {
			return false
		}
	}
	return true
}

func (c *checker) showsCauses(s *history.Snapshot) {
	shown := map[string]uint64{}
	for _, row := range s.Rows {
		shown[row.Key] = row.Version
	}
	for _, row := range s.Rows {
		e := c.find(row.Key, row.Version)
		if e == nil {
			continue
		}
		for _, read := range e.read {
			if v, ok := shown[read.Key]; ok && !c.holds(max(v, pb.NeverExisted) >= read.Version || c.lost(read)) {
				c.failf("a snapshot (%v) shows %s at %v without its cause, %s at %v", s.Call, e.Key, version(e.Version), read.Key, version(read.Version))
			}
		}
	}
}

// readsAgree: the records of one call stood together at one moment, so none shows an effect without its cause.
// If any moment will do, that of the newest does.
func (c *checker) readsAgree() {
	for _, g := range c.Gets {
		if g.Door == "http" || len(g.Rows) < 2 {
			continue
		}
		newest := c.shown(slices.MaxFunc(g.Rows, c.compareRows))
		for _, row := range g.Rows {
			if then := c.at(row.Key, newest.commit); !c.holds(then == nil || then.Version == row.Version) {
				c.failf("a read (%v) shows %s at %v beside %s at %v, which %v had replaced",
					g.Call, newest.Key, version(newest.Version), row.Key, version(row.Version), version(then.Version))
			}
		}
	}
}

// exactSnapshots: a snapshot or a scan of the present is the ledger at its as_of, on every page.
func (c *checker) exactSnapshots() {
	for _, s := range c.Snapshots {
		if s.Asked == 0 && s.Lookup == nil {
			c.compareSnapshot(s, s.AsOf[0])
		}
	}
}

// pastNeverChanges: every answer about a past moment is what the ledger says of it in the end.
func (c *checker) pastNeverChanges() {
	for _, s := range c.Snapshots {
		if s.Asked != 0 && s.Lookup == nil {
			c.compareSnapshot(s, s.Asked)
		}
	}
	for _, g := range c.Gets {
		for _, row := range g.Rows {
			if g.AsOf != 0 && !c.holds(row == c.record(row.Key, g.AsOf)) {
				c.failf("a read as of %v (%v) %s", version(g.AsOf), g.Call, difference([]history.Row{row}, []history.Row{c.record(row.Key, g.AsOf)}))
			}
		}
	}
	for _, a := range c.Audits {
		if a.Query.To != 0 {
			c.compareAudit(a, a.Query.To-1)
		}
	}
}

// completeAudits: an audit is exactly the matching part of the ledger up to its as_of.
func (c *checker) completeAudits() {
	for _, a := range c.Audits {
		if a.Query.To == 0 {
			c.compareAudit(a, a.AsOf[0])
		}
	}
}

func (c *checker) compareSnapshot(s *history.Snapshot, asOf uint64) {
	var want []history.Row
	for _, key := range s.Keys {
		want = append(want, c.record(key, asOf))
	}
	first, _ := slices.BinarySearch(c.keys, s.Prefix)
	for _, key := range c.keys[first:] {
		if s.Keys != nil || !strings.HasPrefix(key, s.Prefix) || s.Partial && len(want) == len(s.Rows) {
			break
		}
		if e := c.at(key, asOf); e != nil && len(e.Value) > 0 {
			want = append(want, c.record(key, asOf))
		}
	}
	if !c.holds(slices.Equal(s.Rows, want) && allEqual(s.AsOf, asOf)) {
		c.failf("a snapshot of %q as of %v (%v, pages as of %x) %s", s.Prefix, version(asOf), s.Call, s.AsOf, difference(s.Rows, want))
	}
}

func auditFilter(q *pb.AuditRequest) filter {
	return filter{actors: q.Actors, keys: q.Keys, prefix: q.Prefix, run: q.Run, rollback: q.Rollback, from: q.From, to: q.To}
}

func (c *checker) compareAudit(a *history.Audit, upTo uint64) {
	var want []history.Row
	for e := range c.matching(auditFilter(a.Query), 0) {
		if e.commit > upTo || a.Partial && len(want) == len(a.Rows) {
			break
		}
		want = append(want, e.row)
	}
	if !c.holds(slices.Equal(a.Rows, want) && allEqual(a.AsOf, a.AsOf[0])) {
		c.failf("the audit {%v} up to %v (%v, pages as of %x) %s", a.Query, version(upTo), a.Call, slices.Compact(a.AsOf), difference(a.Rows, want))
	}
}

func allEqual(versions []uint64, v uint64) bool {
	return !slices.ContainsFunc(versions, func(other uint64) bool { return other != v })
}

func difference(got, want []history.Row) string {
	describe := func(rows []history.Row, i int) string {
		if i == len(rows) {
			return "the end"
		}
		return fmt.Sprintf("%s at %v with the sum %x", rows[i].Key, version(rows[i].Version), rows[i].Sum)
	}
	i := 0
	for i < len(got) && i < len(want) && got[i] == want[i] {
		i++
	}
	return fmt.Sprintf("has %d rows of %d, and row %d is %s, where the ledger has %s", len(got), len(want), i, describe(got, i), describe(want, i))
}

// freshCuts: "now" covers the caller's token, and every write acknowledged before the request.
func (c *checker) freshCuts() {
	fresh := func(what string, p history.Pages, f filter) {
		cut := p.AsOf[0]
		if !c.holds(cut >= p.After) {
			c.failf("%s (%v) is as of %v, before its token %v", what, p.Call, version(cut), version(p.After))
		}
		if f.to = highestBefore(c.acks, p.Begin).commit + 1; f.to <= cut {
			return
		}
		for e := range c.matching(f, cut) {
			if e.write == nil {
				continue
			}
			if a, ok := firstAck(e.write); ok && a.End.Seq < p.Begin.Seq {
				c.failf("%s (%v) is as of %v, and misses %s at %v, acknowledged before (%v)", what, p.Call, version(cut), e.Key, version(e.Version), a.Call)
				return
			}
		}
	}
	for _, s := range c.Snapshots {
		if s.Asked == 0 {
			fresh("a snapshot", s.Pages, filter{keys: s.Keys, prefix: s.Prefix})
		}
	}
	for _, a := range c.Audits {
		if a.Query.To == 0 {
			fresh("an audit", a.Pages, auditFilter(a.Query))
		}
	}
	for _, u := range c.undos {
		if a := highestBefore(c.acks, u.Asked); !c.holds(u.cut >= a.commit) {
			c.failf("rollback %s has the cut %v, below %v, acknowledged before it was asked for", u.id, version(u.cut), version(a.Version))
		}
		for _, list := range u.Conflicts {
			fresh("the conflict list of "+u.id, list.Pages, filter{})
		}
	}
}
