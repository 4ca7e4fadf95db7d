// Package readers is the other way to trace: an index from each version to the changes that
// declared a read of it. It is built for comparison with the sweep, and no node uses it.
//
// The index rows lie in the reader's own group, so they ride in the write's own fragment. The price
// is that every group is asked about each new run of tainted versions. A search goes in rounds, one
// for each hop between keys, and ends with the history of just the keys that taint has reached.
// Package trace turns that into the same spans as a sweep of everything would give.
package readers

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
)

// An index row is named by the key and version that were read, and the reader's version. It holds the reader's key.
const indexRows = "readers/"

func rowsOf(key string, version hlc.Timestamp) []byte {
	name := binary.BigEndian.AppendUint16(append(make([]byte, 0, len(indexRows)+len(key)+18), indexRows...), uint16(len(key)))
	return binary.BigEndian.AppendUint64(append(name, key...), uint64(version))
}

// Index adds the rows for a change that has just been appended.
func Index(w *store.Writer, c *change.Change) {
	for _, read := range c.Reads {
		w.SetRow(store.Rollbacks, string(binary.BigEndian.AppendUint64(rowsOf(read.Key, read.Version), uint64(c.Version))), []byte(c.Key))
	}
}

// Event is a change to a key that taint has reached.
type Event struct {
	*change.Change
	Kind trace.Kind
	// readTaint says that the index led here, and tainted that the other groups have been told.
	readTaint, tainted bool
}

// Search is one rollback's walk through the index, up to a fixed time.
type Search struct {
	Groups []*store.Group
	UpTo   hlc.Timestamp
	// Candidates yields a group's targets, perhaps among other changes.
	Candidates func(*store.Group) iter.Seq2[*change.Change, error]
	KindOf     func(*change.Change) trace.Kind
}

// Run returns each group's events in ascending order, and how many rounds of messages that took.
func (s *Search) Run() (events [][]Event, rounds int, err error) {
	walkers := make([]*walker, len(s.Groups))
	for i, g := range s.Groups {
		walkers[i] = &walker{Search: s, group: g, keys: map[string]*keyHistory{}}
	}
	inEach := func(work func(int, *walker) error) error {
		var calls errgroup.Group
		for i, w := range walkers {
			calls.Go(func() error { return work(i, w) })
		}
		return calls.Wait()
	}
	err = inEach(func(_ int, w *walker) error { return w.findTargets() })
	for rounds = 1; err == nil; rounds++ {
		var taint []store.RowSpan
		for _, w := range walkers {
			taint, w.fresh = append(taint, w.fresh...), nil
		}
		if len(taint) == 0 {
			break
		}
		slices.SortFunc(taint, func(a, b store.RowSpan) int { return strings.Compare(a.From, b.From) })
		err = inEach(func(_ int, w *walker) error { return w.findReaders(taint) })
	}
	events = make([][]Event, len(walkers))
	return events, rounds, cmp.Or(err, inEach(func(i int, w *walker) error {
		for _, h := range w.keys {
			events[i] = append(events[i], h.events...)
		}
		slices.SortFunc(events[i], func(a, b Event) int { return cmp.Compare(a.Version, b.Version) })
		return nil
	}))
}

// walker is one group's part in a search.
type walker struct {
	*Search
	group   *store.Group
	keys    map[string]*keyHistory
	touched []*keyHistory   // in this round
	fresh   []store.RowSpan // the index rows of the versions that this round found to be tainted
}

// keyHistory is a key's changes from the oldest that may be tainted.
type keyHistory struct {
	events  []Event // newest first
	older   hlc.Timestamp
	touched bool
}

func (h *keyHistory) find(version hlc.Timestamp) *Event {
	if i, ok := slices.BinarySearchFunc(h.events, version, func(e Event, v hlc.Timestamp) int { return cmp.Compare(v, e.Version) }); ok {
		return &h.events[i]
	}
	return &Event{}
}

func (w *walker) findTargets() error {
	for c, err := range w.Candidates(w.group) {
		if err == nil && w.KindOf(c) == trace.Target {
			_, err = w.reach(c.Key, c.Version)
		}
		if err != nil {
			return err
		}
	}
	w.spread()
	return nil
}

func (w *walker) findReaders(taint []store.RowSpan) error {
	for row, err := range w.group.RowsIn(store.Rollbacks, taint) {
		if err != nil {
			return err
		}
		if version := hlc.Timestamp(binary.BigEndian.Uint64([]byte(row.Key[len(row.Key)-8:]))); version <= w.UpTo {
			e, err := w.reach(string(row.Value), version)
			if err != nil {
				return err
			}
			e.readTaint = true
		}
	}
	w.spread()
	return nil
}

// reach reads a key's history back to one of its versions, and returns that event.
func (w *walker) reach(key string, version hlc.Timestamp) (_ *Event, err error) {
	h := w.keys[key]
	if h == nil {
		h = &keyHistory{}
		if h.older, err = w.group.VersionAt(key, w.UpTo); err != nil {
			return nil, err
		}
		w.keys[key] = h
	}
	for h.older >= version {
		c, err := w.group.Change(h.older)
		if err != nil {
			return nil, err
		}
		h.events, h.older = append(h.events, Event{Change: c, Kind: w.KindOf(c)}), c.Prev
	}
	if !h.touched {
		h.touched, w.touched = true, append(w.touched, h)
	}
	return h.find(version), nil
}

// spread carries taint along the touched keys. A run of versions also covers the stamps between
// them, so a read of a version that never was may bring in a key for nothing. Package trace drops it.
func (w *walker) spread() {
	for _, h := range w.touched {
		h.touched = false
		inRun := false
		for i := len(h.events) - 1; i >= 0; i-- {
			e := &h.events[i]
			if e.tainted || !h.taints(e) {
				inRun = false
				continue
			}
			if !inRun {
				w.fresh = append(w.fresh, store.RowSpan{From: string(rowsOf(e.Key, e.Version))})
			}
			e.tainted, inRun, w.fresh[len(w.fresh)-1].Before = true, true, string(rowsOf(e.Key, e.Version+1))
		}
	}
	w.touched = w.touched[:0]
}

func (h *keyHistory) taints(e *Event) bool {
	switch e.Kind &^ trace.AfterCut {
	case trace.Target:
		return true
	case trace.Revert, trace.Undo:
		return h.find(e.Restores).tainted
	case trace.Edit:
		return e.readTaint || h.find(e.Prev).tainted
	case trace.Overwrite:
		return e.readTaint
	default:
		return false
	}
}
