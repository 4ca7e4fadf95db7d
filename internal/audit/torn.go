package audit

import (
	"context"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxTornListed keeps a verification's reply small.
const maxTornListed = 10_000

// AddTorn gives a verification the transactions of which its gaps have taken some changes and left others. One that
// commits outside every gap has kept its decision, and each of its changes or the lock from which that is made again.
func (a *Audits) AddTorn(ctx context.Context, by records.Author, v *recantpb.Verification) error {
	var spans []store.Range
	for _, gap := range v.Gaps {
		spans = append(spans, store.Range{After: hlc.Timestamp(gap.After), UpTo: hlc.Timestamp(gap.UpTo)})
	}
	for _, span := range store.Joined(spans) {
		for position, more := (cursor.Cursor{Version: span.After + 1}), true; more; {
			matches, err := route.Replan(func() (matches []match, err error) {
				q := a.inquire(by, &recantpb.AuditRequest{Limit: recantpb.MaxPageRows})
				q.listing = budget.ListingOf("torn", v.Cut)
				matches, more, err = q.search(route.Patiently(ctx), position, search{upTo: span.UpTo, limit: recantpb.MaxPageRows})
				return matches, err
			})
			if err != nil {
				return err
			}
			for members := range byPlace(matches) {
				first := members[0]
				if position = first.cursor(0); len(members) >= int(first.members) {
					continue
				}
				if v.TornCount++; len(v.Torn) < maxTornListed {
					v.Torn = append(v.Torn, &recantpb.TornTransaction{Txn: strings.TrimPrefix(first.name, txnMark), Changes: first.members, Kept: uint32(len(members))})
				}
			}
		}
	}
	return nil
}
