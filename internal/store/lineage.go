package store

import (
	"errors"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// From format 3 an heir remembers the groups that it comes of, and goes on with its parent's index of reads. To build
// its own, each heir would read all their history.
//
// Invariant: a group's index covers the changes of its oldest ancestor's shards or, if it remembers none, its own.

// Ancestor is a group that has been split. Its heirs' histories have all its changes, up to its End.
type Ancestor struct {
	Shards cluster.Span
	End    Place
}

// Lineage is a group's ancestors, the oldest first. Its open segments were sealed at the End of each.
type Lineage []Ancestor

// Append appends the encoded lineage.
func (l Lineage) Append(dst []byte) []byte {
	for _, a := range l {
		dst = a.End.append(codec.AppendUvarints(dst, uint64(a.Shards.First), uint64(a.Shards.Last)))
	}
	return dst
}

func readLineage(r *codec.Reader) (l Lineage) {
	for r.More() {
		l = append(l, Ancestor{cluster.Span{First: uint32(r.Uvarint()), Last: uint32(r.Uvarint())}, readPlace(r)})
	}
	return l
}

// ParseLineage decodes what Append wrote.
func ParseLineage(data []byte) (Lineage, error) {
	r := codec.NewReader(data)
	if l := readLineage(&r); r.Done() {
		return l, nil
	}
	return nil, errors.New("the list of a group's splits is malformed")
}

// Ancestors returns those that the group remembers. The caller must not change them.
func (g *Group) Ancestors() (Lineage, error) {
	s, err := g.share()
	return s.ancestors, err
}

// ancestorsOfHeirs goes by the group's own format, so that every replica's heirs have the same.
func (g *Group) ancestorsOfHeirs(heirs cluster.Ranges, end *groupState) (Lineage, error) {
	if !end.format.Has(format.Lineage) {
		return nil, nil
	}
	older, err := g.Ancestors()
	shards := cluster.Span{First: heirs[0].First, Last: heirs[len(heirs)-1].Last}
	return append(older[:len(older):len(older)], Ancestor{shards, Place{end.position.Stamp, end.chain}}), err
}

// ChangesOf is Changes for any of the shards that the group, or an ancestor, had throughout the range.
func (g *Group) ChangesOf(shards cluster.Span, span Range, anyOf ...Term) iter.Seq2[*change.Change, error] {
	return g.changes(span, anyOf, true, func(share) cluster.Span { return shards })
}

// skimIndexed is Skim for the changes that the index covers.
func (g *Group) skimIndexed(span Range) iter.Seq2[*change.Change, error] {
	return g.changes(span, nil, false, func(s share) cluster.Span {
		if len(s.ancestors) > 0 {
			return s.ancestors[0].Shards
		}
		return s.own
	})
}

func ownShards(s share) cluster.Span { return s.own }
