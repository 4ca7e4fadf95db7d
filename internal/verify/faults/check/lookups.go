package check

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/lookups"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// exactLookups: a lookup has exactly the ledger's matching records at its as_of, by value and then by key, on every page.
func (c *checker) exactLookups() {
	for _, s := range c.Snapshots {
		if s.Lookup == nil {
			continue
		}
		asOf := cmp.Or(s.Asked, s.AsOf[0])
		var records []*pb.Record
		for _, key := range c.keysUnder(s.Prefix) {
			if e := c.at(key, asOf); e != nil {
				records = append(records, &pb.Record{Key: key, Version: e.Version, Actor: e.Actor, Value: e.Value})
			}
		}
		var want []history.Row
		for _, r := range lookups.Found(records, s.Lookup) {
			if !s.Partial || len(want) < len(s.Rows) {
				want = append(want, history.RecordRow(r.Key, r.Version, r.Actor, r.Value))
			}
		}
		if !c.holds(slices.Equal(s.Rows, want) && allEqual(s.AsOf, asOf)) {
			c.failf("the lookup {%v} as of %v (%v, pages as of %x) %s", s.Lookup, version(asOf), s.Call, s.AsOf, difference(s.Rows, want))
		}
	}
}

// lookedUp returns the tainted versions that some declared lookups read, by the taint that has been found so far.
func (u *undo) lookedUp(scans []*pb.ScanRange) (read []*entry) {
	for _, l := range scans {
		if l.Field == "" {
			continue
		}
		for _, key := range u.keysUnder(l.Prefix) {
			if !u.taintedKeys[key] {
				continue
			}
			entries := u.upTo(key, l.AsOf)
			versions := make([]*pb.Change, len(entries))
			for i, e := range entries {
				versions[i] = e.Change
			}
			if lookups.Reads(l, versions, func(i int) bool { return u.tainted[entries[i]] }) {
				read = append(read, entries[len(entries)-1])
			}
		}
	}
	return read
}
