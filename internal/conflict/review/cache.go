package review

import (
	"encoding/binary"
	"strconv"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxCacheBytes holds the profiles of about a million conflicts, at caseBytes each.
const (
	maxCacheBytes = 56 << 20
	caseBytes     = 56
)

// Cache remembers the profiles of one group's conflicts, and keeps equal ones once. The zero Cache
// is empty, and safe for concurrent use.
type Cache struct {
	mu sync.Mutex
	// Both maps hold indexes of profiles, as the garbage collector would follow a million pointers.
	byCase   map[string]map[caseID]int32 // by rollback
	distinct map[string]int32
	profiles []*Profile
	bytes    int
}

// caseID is all that a profile depends on. A version belongs to one key of the group, and fixes
// the key's line and its taint; only the key's outcome can come later. A plan and its real pass may differ in that,
// and then in the onset too, as when only one of them finds the key overtaken.
type caseID struct {
	head, onset hlc.Timestamp
	kind        recantpb.ConflictKind
	state       recantpb.ConflictState
}

func (c Case) id() caseID { return caseID{c.Head, c.Onset, c.GetKind(), c.GetState()} }

// appendTo appends bytes that differ for any two profiles that do.
func (p *Profile) appendTo(buf []byte) []byte {
	for _, names := range [...][]string{p.Actors, p.Fields, p.TargetFields} {
		buf = binary.AppendUvarint(buf, uint64(len(names)))
		for _, name := range names {
			buf = append(binary.AppendUvarint(buf, uint64(len(name))), name...)
		}
	}
	return append(strconv.AppendBool(buf, p.MayBeLinked), p.NoMerge...)
}

// Get returns the profile of a rollback's conflict, or nil.
func (m *Cache) Get(rollback string, c Case) *Profile {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i, ok := m.byCase[rollback][c.id()]; ok {
		return m.profiles[i]
	}
	return nil
}

// Put remembers a profile and returns the shared copy. A full cache starts again.
func (m *Cache) Put(rollback string, c Case, p Profile) *Profile {
	text := p.appendTo(make([]byte, 0, 256))
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byCase == nil || m.bytes > maxCacheBytes {
		m.byCase, m.distinct, m.profiles, m.bytes = map[string]map[caseID]int32{}, map[string]int32{}, nil, 0
	}
	if m.byCase[rollback] == nil {
		m.byCase[rollback] = map[caseID]int32{}
	}
	shared, ok := m.distinct[string(text)]
	if !ok {
		shared, m.profiles = int32(len(m.profiles)), append(m.profiles, new(p))
		m.distinct[string(text)], m.bytes = shared, m.bytes+4*len(text)
	}
	m.byCase[rollback][c.id()], m.bytes = shared, m.bytes+caseBytes
	return m.profiles[shared]
}
