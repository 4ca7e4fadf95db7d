package audit

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// boundedGrowth is how many times more a group is asked for if it knows where to stop.
const boundedGrowth = 4

// match is a change's place in history, and its row if that has been read.
type match struct {
	place
	version uint64
	key     string
	// members counts the changes of its transaction, if it has one.
	members uint32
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
			After: max(start, covered[source.Group]), UpTo: end, Limit: uint32(source.WantRows), Share: q.shareOf(source.Group),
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
			parts, err := q.methodFor(s).CallAll(ctx, reqs)
			for g, part := range parts {
				q.cut.Hear(g, part.Testimony)
				if part.GaveUp {
					end = min(end, part.Covered)
				}
			}
			for _, source := range sources {
				part := parts[source.Group]
				source.Rows, covered[source.Group] = matchesAfter(last, position.Member, source.Group, part), part.GetCovered()
				source.Reached, source.Done = &match{place: place{at: part.GetCovered() + 1}}, part.GetCovered() >= end
			}
			return err
		},
	}.Page(ctx, q.groups, s.limit)
	sortMembers(matches)
	return slices.DeleteFunc(matches, func(m match) bool { return m.at > end }), more, err
}

// sortMembers puts each transaction's changes in the order of their versions, whichever of their groups answered first.
func sortMembers(matches []match) {
	for members := range byPlace(matches) {
		slices.SortFunc(members, func(a, b match) int { return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.key, b.key)) })
	}
}

// byPlace yields each transaction's matches together, and any other alone.
func byPlace(matches []match) iter.Seq[[]match] {
	return func(yield func([]match) bool) {
		for start, end := 0, 1; start < len(matches); end++ {
			if end == len(matches) || matches[end].place != matches[start].place {
				if !yield(matches[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// methodFor returns the method for a search. Those that read rows or look ahead take longer, so they have their own.
func (q inquiry) methodFor(s search) *route.Method[*wire.AuditPart, *wire.AuditMatches] {
	if s.withRows || s.denseOnly {
		return q.findMany
	}
	return q.find[q.size()]
}

func matchesAfter(last place, lastMember string, g cluster.GroupID, part *wire.AuditMatches) []match {
	matches := make([]match, 0, len(part.GetVersions()))
	for i, version := range part.GetVersions() {
		m := match{place: place{version, part.Keys[i]}, version: version, key: part.Keys[i], group: g}
		if i < len(part.Txns) {
			m.place, m.members = placeOf(version, part.Keys[i], part.Txns[i]), part.Members[i]
		}
		if i < len(part.Rows) {
			m.row = part.Rows[i]
		}
		if order := m.compare(last); order > 0 || order == 0 && lastMember != "" && memberName(m.version, m.key) > lastMember {
			matches = append(matches, m)
		}
	}
	return matches
}

func needOfSearch(req *wire.AuditPart) route.Need {
	return route.Need{Caller: req.Caller, ReplyBytes: int(req.RowBytes) + int(req.Limit)*recantpb.MaxKeyBytes, Buffers: req.RowBytes > 0}
}
