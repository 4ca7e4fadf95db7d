package check

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
)

// Anyone in a Query matches every actor.
const Anyone Actor = 0

// Query is an audit's filter.
type Query struct {
	Actor    Actor
	Keys     []Key   // all different; none means any
	From, To Version // From is inclusive and To exclusive; 0 means no bound
}

func (q *Query) matches(c *Change) bool {
	return (q.Actor == Anyone || q.Actor == c.Actor) && (len(q.Keys) == 0 || slices.Contains(q.Keys, c.Key)) &&
		c.Version >= q.From && (q.To == 0 || c.Version < q.To)
}

// Row is one row of an audit.
type Row struct {
	Version       Version
	Key           Key
	Actor         Actor
	Value, Record Hash
}

// NewRow returns the row that shows c with the given reads, prev among them, and value.
// A revert is built on nothing but what it restores, so its reads do not count.
func NewRow(c Change, reads []Ref, value []byte) Row {
	if c.Op != Revert {
		c.reads = readsHash(reads)
	}
	return Row{Version: c.Version, Key: c.Key, Actor: c.Actor, Value: HashOf(value), Record: c.recordHash()}
}

// Listing is the pages of one audit, from the first on.
type Listing struct {
	Query
	// Sent and Acknowledged are Log.Now and Log.Acknowledged from before the first page was asked for.
	Sent         Tick
	Acknowledged Version
	AsOf         Version
	// Rows are those of this log's keys. Last is the version of the last row of any part's.
	Rows []Row
	Last Version
	// Complete says that the last page had no cursor.
	Complete bool
}

// checkListings requires each listing to be exactly the start of what its query matches. Rows that
// ascend strictly, all match, and are as many as history has, can be nothing else.
//
// A row of a folded change is held only to the order and the filter. It returns how many those were.
func (h *history) checkListings(listings []*Listing) int {
	var foldedRows atomic.Int64
	timelines := h.timelines(listings)
	inParallel(len(listings), func(i int) {
		l := listings[i]
		end := l.coveredUpTo(h.knownBefore(l))
		shown, folded := 0, int64(0)
		for n, row := range l.Rows {
			switch {
			case n > 0 && !h.checkOrder(l.Rows[n-1], row):
			case h.isFolded(Ref{row.Key, row.Version}):
				h.checkFilter(l, &Change{Key: row.Key, Version: row.Version, Actor: row.Actor})
				folded++
			case h.checkRow(l, row) && row.Version < end:
				shown++
			}
		}
		foldedRows.Add(folded)
		if want := h.count(&l.Query, end, timelines[l.Actor]); shown < want {
			missing := h.firstMissing(l, end)
			h.add(LostWrite, missing.ref(), "an audit showed %d of the %d changes that it covers, and not this one. "+
				"It asked %+v at tick %d, when %016x had been acknowledged, and its as_of is %016x. "+
				"The change was sent at tick %d, and known at tick %d",
				shown, want, l.Query, l.Sent, l.Acknowledged, l.AsOf, missing.Sent, missing.Done)
		}
	})
	return int(foldedRows.Load())
}

// knownBefore returns the highest version that the listing's cut must cover. An audit of some keys asks
// only their groups, where a write may still be in flight below a version that another has acknowledged.
func (h *history) knownBefore(l *Listing) (known Version) {
	if len(l.Keys) == 0 {
		return l.Acknowledged
	}
	for _, k := range l.Keys {
		for _, c := range h.changes.of(k) {
			if c.Done < l.Sent {
				known = max(known, c.Version)
			}
		}
	}
	return known
}

// coveredUpTo returns the version below which the listing must hold every match.
func (l *Listing) coveredUpTo(known Version) Version {
	switch {
	case l.Complete && l.To != 0:
		return min(l.To, max(l.AsOf, known)+1)
	case l.Complete:
		return max(l.AsOf, known) + 1
	case len(l.Rows) > 0:
		return max(l.Last, l.Rows[len(l.Rows)-1].Version)
	}
	return l.Last
}

func (h *history) checkOrder(before, row Row) bool {
	order := cmp.Or(cmp.Compare(before.Version, row.Version), cmp.Compare(before.Key, row.Key))
	if order == 0 {
		h.add(WrongPage, Ref{row.Key, row.Version}, "an audit showed it twice")
	} else if order > 0 {
		h.add(EffectBeforeCause, Ref{row.Key, row.Version}, "an audit showed it after the later version %016x", before.Version)
	}
	return order != 0
}

// checkRow reports whether the row is a change that belongs in the listing.
func (h *history) checkRow(l *Listing, row Row) bool {
	shown := Ref{row.Key, row.Version}
	place := h.find(row.Key, row.Version)
	if place == none {
		h.add(PhantomWrite, shown, "an audit showed it, but nobody wrote it")
		return false
	}
	c := h.at(place)
	if row.Value != c.value {
		h.add(WrongValue, shown, "an audit showed other bytes than were written")
	}
	if row.Record != c.recordHash() {
		h.add(WrongRecord, shown, "an audit showed another actor, op, prev or reads than were written")
	}
	return h.checkFilter(l, c)
}

func (h *history) checkFilter(l *Listing, c *Change) bool {
	if !l.matches(c) || c.Version > l.AsOf {
		h.add(WrongPage, c.ref(), "it is outside the filter or the as_of of the audit that showed it")
		return false
	}
	return true
}

// timelines returns, for each actor that a listing asks about on all keys, its versions in order.
func (h *history) timelines(listings []*Listing) map[Actor][]Version {
	timelines := map[Actor][]Version{}
	for _, l := range listings {
		if len(l.Keys) == 0 {
			timelines[l.Actor] = nil
		}
	}
	all := make([]Version, len(h.changes.items))
	for place := range all {
		c := h.at(place)
		all[place] = c.Version
		if versions, asked := timelines[c.Actor]; asked {
			timelines[c.Actor] = append(versions, c.Version)
		}
	}
	timelines[Anyone] = all
	each := slices.Collect(maps.Values(timelines))
	inParallel(len(each), func(i int) { slices.Sort(each[i]) })
	return timelines
}

// count returns how many changes below end match q.
func (h *history) count(q *Query, end Version, timeline []Version) (n int) {
	if len(q.Keys) == 0 {
		from, _ := slices.BinarySearch(timeline, q.From)
		to, _ := slices.BinarySearch(timeline, end)
		return to - from
	}
	for _, k := range q.Keys {
		for _, c := range h.changes.of(k) {
			if c.Version < end && q.matches(&c) {
				n++
			}
		}
	}
	return n
}

// firstMissing searches all of history, so it gives up once there are examples enough.
func (h *history) firstMissing(l *Listing, end Version) *Change {
	if !h.wantsExample(LostWrite) {
		return &Change{}
	}
	shown := make(map[Ref]bool, len(l.Rows))
	for _, row := range l.Rows {
		shown[Ref{row.Key, row.Version}] = true
	}
	for place := range h.changes.items {
		if c := h.at(place); c.Version < end && l.matches(c) && !shown[c.ref()] {
			return c
		}
	}
	return &Change{}
}
