package marks

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// keysAtOnce hold up the group's reads for some tens of microseconds.
const keysAtOnce = 512

// Source turns what a group's log says of one rollback, in the log's order, into marks. It is for one goroutine.
//
// A save's spans come in any order and may be cut short, so they count only once a watermark has passed them. A resolve counts at once.
type Source struct {
	marks *Marks
	id    string
	whole hlc.Timestamp
	// These are all past whole.
	opened, closed []change
	resolved       map[keyHash]hlc.Timestamp
	// found are open keys that have yet to be marked.
	found []keyHash
}

// change is the start of a span.
type change struct {
	key  keyHash
	from hlc.Timestamp
}

// NewSource is for a conflict index that lacks nothing up to a moment.
func NewSource(m *Marks, id string, whole hlc.Timestamp) *Source {
	return &Source{marks: m, id: id, whole: whole, resolved: map[keyHash]hlc.Timestamp{}}
}

// Inherit returns the source of a group that is split from this one's, and shares its marks. Its leader will repeat any save that was under way.
func (s *Source) Inherit() *Source {
	return &Source{marks: s.marks, id: s.id, whole: s.whole, resolved: maps.Clone(s.resolved)}
}

// Resolve takes a key's mark off, until the index has reached the resolve.
func (s *Source) Resolve(key string, version hlc.Timestamp) {
	if hash := hashOf(key); version > max(s.whole, s.resolved[hash]) {
		s.resolved[hash] = version
		s.marks.set(s.id, version, FiledClosed, []keyHash{hash})
	}
}

// Found says how a key stood in the index that the source began with. All earlier resolves must come first, and Flush last.
func (s *Source) Found(key string, open bool) {
	if open {
		s.open(hashOf(key))
	} else {
		s.marks.set(s.id, s.whole, FiledClosed, []keyHash{hashOf(key)})
	}
}

func (s *Source) open(key keyHash) {
	if s.resolved[key] > s.whole {
		return
	}
	if s.found = append(s.found, key); len(s.found) == keysAtOnce {
		s.Flush()
	}
}

// Flush marks the last keys that were found.
func (s *Source) Flush() {
	s.marks.set(s.id, s.whole, FiledOpen, s.found)
	s.found = s.found[:0]
}

// Span says that a key is open, or is not, from some moment on.
func (s *Source) Span(key []byte, from hlc.Timestamp, open bool) {
	switch c := (change{halves(xxhash.Sum64(key)), from}); {
	case from <= s.whole:
	case open:
		s.opened = append(s.opened, c)
	default:
		s.closed = append(s.closed, c)
	}
}

// Reach says that every span up to a moment has been given. It calls pace every few microseconds.
func (s *Source) Reach(whole hlc.Timestamp, pace func()) {
	if whole <= s.whole {
		return
	}
	s.whole = whole
	openFrom := map[keyHash]hlc.Timestamp{}
	s.opened = s.due(s.opened, pace, func(some []change) {
		for _, c := range some {
			openFrom[c.key] = max(openFrom[c.key], c.from)
		}
	})
	var closed []keyHash
	s.closed = s.due(s.closed, pace, func(some []change) {
		closed = closed[:0]
		for _, c := range some {
			if c.from > openFrom[c.key] {
				delete(openFrom, c.key)
				closed = append(closed, c.key)
			}
		}
		s.marks.set(s.id, whole, FiledClosed, closed)
	})
	for key := range openFrom {
		if s.open(key); len(s.found) == 0 {
			pace()
		}
	}
	s.Flush()
	later := map[keyHash]hlc.Timestamp{} // a map does not shrink
	for key, version := range s.resolved {
		if version > whole {
			later[key] = version
		}
	}
	s.resolved, s.found = later, nil
}

// due passes on the changes that the watermark has reached, a few at a time, and returns the others.
func (s *Source) due(all []change, pace func(), take func([]change)) (later []change) {
	for some := range slices.Chunk(all, keysAtOnce) {
		take(slices.DeleteFunc(some, func(c change) bool {
			if c.from > s.whole {
				later = append(later, c)
			}
			return c.from > s.whole
		}))
		pace()
	}
	return later
}
