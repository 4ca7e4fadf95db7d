package review

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// Facets are the respects in which the conflicts of one bucket agree. The API calls a bucket a group.
type Facets []recantpb.Facet

// NeedProfile reports whether any facet comes from history.
func (by Facets) NeedProfile() bool {
	return slices.ContainsFunc(by, func(f recantpb.Facet) bool { return f >= recantpb.Facet_FACET_ACTORS })
}

// Counter sorts conflicts into buckets. Conflicts with equal profiles should share one *Profile.
type Counter struct {
	by     Facets
	prefix string
	// cells are finer than buckets, and much quicker to find.
	cells map[cell]*recantpb.ConflictGroup
	bytes int
}

type cell struct {
	kind    recantpb.ConflictKind
	state   recantpb.ConflictState
	prefix  string
	profile *Profile
}

// NewCounter returns a counter of conflicts whose keys all have a prefix.
func NewCounter(by Facets, prefix string) *Counter {
	return &Counter{by: by, prefix: prefix, cells: map[cell]*recantpb.ConflictGroup{}}
}

// Add counts a conflict. They come in key order, and p may be nil unless the facets need it.
func (n *Counter) Add(c *recantpb.Conflict, p *Profile) {
	at := cell{kind: c.GetKind(), state: c.GetState(), profile: p}
	if slices.Contains(n.by, recantpb.Facet_FACET_PREFIX) {
		at.prefix = c.GetKey()[:len(n.prefix)+strings.IndexByte(c.GetKey()[len(n.prefix):], '/')+1]
	}
	b := n.cells[at]
	if b == nil {
		b = n.by.bucket(at)
		b.Example, n.cells[at] = c.GetKey(), b
		n.bytes += b.SizeVT()
	}
	b.Count++
}

// Full reports whether the buckets make as large a reply as there should be.
func (n *Counter) Full() bool { return n.bytes > recantpb.MaxPageBytes }

// Buckets returns parts of buckets, for a Sum.
func (n *Counter) Buckets() []*recantpb.ConflictGroup { return slices.Collect(maps.Values(n.cells)) }

func (by Facets) bucket(at cell) *recantpb.ConflictGroup {
	b := &recantpb.ConflictGroup{Prefix: at.prefix}
	for _, facet := range by {
		switch facet {
		case recantpb.Facet_FACET_KIND:
			b.Kind = at.kind
		case recantpb.Facet_FACET_STATE:
			b.State = at.state
		case recantpb.Facet_FACET_ACTORS:
			b.Actors = at.profile.Actors
		case recantpb.Facet_FACET_FIELDS:
			b.Fields = at.profile.Fields
		case recantpb.Facet_FACET_TARGET_FIELDS:
			b.TargetFields = at.profile.TargetFields
		case recantpb.Facet_FACET_MERGEABLE:
			b.Mergeable = new(at.profile.NoMerge == "")
		default:
		}
	}
	return b
}

// Sum joins the parts of buckets that several counters found.
type Sum map[string]*recantpb.ConflictGroup

// Add takes a part, and may keep and change it.
func (s Sum) Add(part *recantpb.ConflictGroup) error {
	count, example := part.GetCount(), part.GetExample()
	part.Count, part.Example = 0, ""
	facets, err := part.MarshalVT()
	b := s[string(facets)]
	if b == nil {
		b, part.Example, s[string(facets)] = part, example, part
	}
	b.Count, b.Example = b.GetCount()+count, min(b.GetExample(), example)
	return err
}

// Largest returns the buckets, the largest first.
func (s Sum) Largest() []*recantpb.ConflictGroup {
	return slices.SortedFunc(maps.Values(s), func(a, b *recantpb.ConflictGroup) int {
		return cmp.Or(cmp.Compare(b.GetCount(), a.GetCount()), strings.Compare(a.GetExample(), b.GetExample()))
	})
}
