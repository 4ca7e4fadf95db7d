// Package linked finds the open conflicts that are settled together, since to take back a change of one
// would divide a transaction that also changed another.
package linked

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxMembers bounds the changes of transactions that one search reads, and membersAtOnce those that it asks for in one call.
	maxMembers    = 50_000
	membersAtOnce = 4000
	// keysAtOnce bound the values and names that are on their way, however many groups have them.
	keysAtOnce = 32
	// maxNameBytes of actors and fields are kept for a review, which is several times what a detail shows.
	maxNameBytes = 1 << 20
)

// Set is some conflicts that transactions join.
type Set struct {
	// Keys begins with the one that was asked about.
	Keys []*pb.Examined
	// apart are the changes of those transactions which the same action would not take back from their keys.
	apart []*pb.Member
	// TooLarge says that one transaction cannot settle them. Keys is then cut short.
	TooLarge bool
}

// Source is the cluster, for one action on one rollback's conflicts at one moment.
type Source interface {
	// Examine gives drafts while their values fit in so many bytes.
	Examine(ctx context.Context, keys []string, draftBytes int) ([]*pb.Examined, error)
	// MembersOf is lookup.Lookup's.
	MembersOf(ctx context.Context, ids []change.TxnID) ([]*pb.Member, error)
	// KnownLarge reports whether a key has been found in a set that is too large.
	KnownLarge(key string) bool
}

// search is one call of Find.
type search struct {
	Set
	source  Source
	maxKeys int
	keys    map[string]*candidate
	// queue has one member of each transaction that is in met, and has yet to be followed.
	met                map[change.TxnID]bool
	queue              []*pb.Member
	members, nameBytes int
	size               footprint.Size
}

type candidate struct {
	*pb.Examined
	joined bool
}

// Find returns the set that a key is in. It has only the key if that has changed since the source's moment.
// A set is too large if it and its neighbours have more than maxKeys.
func Find(ctx context.Context, source Source, key string, maxKeys int) (*Set, error) {
	s := &search{source: source, maxKeys: maxKeys, keys: map[string]*candidate{}, met: map[change.TxnID]bool{}}
	if err := s.examine(ctx, []string{key}); err != nil {
		return nil, err
	}
	if s.join(s.keys[key]); s.keys[key].GetChanged() {
		return &s.Set, nil
	}
	for len(s.queue) > 0 && !s.TooLarge {
		if err := s.followSome(ctx); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(s.Keys[1:], func(a, b *pb.Examined) int { return strings.Compare(a.GetKey(), b.GetKey()) })
	return &s.Set, nil
}

func (s *search) examine(ctx context.Context, keys []string) error {
	for some := range slices.Chunk(keys, keysAtOnce) {
		found, err := s.source.Examine(ctx, some, recantpb.MaxTransactionBytes-s.size.New)
		for _, e := range found {
			s.take(e)
		}
		if err != nil || s.TooLarge {
			return err
		}
	}
	return nil
}

func (s *search) take(e *pb.Examined) {
	s.keys[e.GetKey()] = &candidate{Examined: e}
	s.members, s.size = s.members+len(e.GetMembers()), s.size.Plus(sizeOf(e))
	s.TooLarge = s.TooLarge || e.GetTooMuch() || s.members > maxMembers || !s.size.FitsUnit()
	for _, names := range []*[]string{&e.Actors, &e.Fields} {
		for _, name := range *names {
			s.nameBytes += len(name)
		}
		if s.nameBytes > maxNameBytes && len(*names) > 0 {
			*names = []string{review.Unread}
		}
	}
}

func (s *search) join(c *candidate) {
	c.joined, s.Keys = true, append(s.Keys, c.Examined)
	for _, m := range c.GetMembers() {
		if id := lookup.TxnOf(m); !s.met[id] {
			s.met[id], s.queue = true, append(s.queue, m)
		}
	}
}

func (s *search) followSome(ctx context.Context) error {
	var ids []change.TxnID
	for room := membersAtOnce; room > 0 && len(s.queue) > 0; s.queue = s.queue[1:] {
		ids, room = append(ids, lookup.TxnOf(s.queue[0])), room-int(s.queue[0].GetOf())
	}
	members, err := s.source.MembersOf(ctx, ids)
	if err != nil {
		return err
	}
	var unknown []string
	for _, m := range members {
		if s.keys[m.GetKey()] == nil {
			unknown = append(unknown, m.GetKey())
		}
	}
	slices.Sort(unknown)
	unknown = slices.Compact(unknown)
	if s.TooLarge = len(s.keys)+len(unknown) > s.maxKeys || slices.ContainsFunc(unknown, s.source.KnownLarge); s.TooLarge {
		return nil
	}
	if err := s.examine(ctx, unknown); err != nil {
		return err
	}
	for _, m := range members {
		switch c := s.keys[m.GetKey()]; {
		case c == nil:
		case !c.takesBack(m) && !c.GetTooMuch():
			s.apart = append(s.apart, m)
		case !c.joined:
			s.join(c)
		}
	}
	return nil
}

// takesBack goes by commit times, of which a key has each once.
func (c *candidate) takesBack(m *pb.Member) bool {
	_, found := slices.BinarySearchFunc(c.GetMembers(), m.GetCommit(), func(own *pb.Member, commit uint64) int { return cmp.Compare(own.GetCommit(), commit) })
	return found
}

// Departed returns a key that was linked to the set at an earlier source's moment, and has since changed and left it, or "".
func (s *Set) Departed(ctx context.Context, earlier Source) (string, error) {
	byKey := map[string][]*pb.Member{}
	for _, m := range s.apart {
		byKey[m.GetKey()] = append(byKey[m.GetKey()], m)
	}
	for some := range slices.Chunk(slices.Sorted(maps.Keys(byKey)), keysAtOnce) {
		found, err := earlier.Examine(ctx, some, recantpb.MaxTransactionBytes)
		if err != nil {
			return "", err
		}
		for _, e := range found {
			if then := (candidate{Examined: e}); e.GetChanged() && (e.GetTooMuch() || slices.ContainsFunc(byKey[e.GetKey()], then.takesBack)) {
				return e.GetKey(), nil
			}
		}
	}
	return "", nil
}

// Obstacle says why the set's changes cannot be taken back in one transaction that leaves all others whole, or returns "".
func (s *Set) Obstacle() string {
	switch {
	case s.TooLarge:
		return "transactions link it to more than one resolve can settle, which is " + footprint.UnitLimits()
	case len(s.apart) > 0:
		return "that would take back a part of a transaction, whose other changes are in no open conflict"
	}
	return ""
}
