package jsondoc

import (
	"slices"
	"sort"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// A Projection cuts values down to some of their fields. Any number of goroutines may use one.
type Projection struct {
	// paths are sorted, and none lies within another. A tree would take fifty times the memory of a deep field's name.
	paths []string
	// depth is how many bytes of each path lead to the object in hand.
	depth int
}

// endOfMember follows each member's name in a path. It is not UTF-8.
const endOfMember = "\xff"

// NewProjection takes the names of fields, as FieldChange.Name writes them. It returns nil if they leave
// values whole, as no names do. Errors are a *recantpb.Error.
func NewProjection(names []string) (*Projection, error) {
	if len(names) > recantpb.MaxFields {
		return nil, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "there are %d fields, and the limit is %d", len(names), recantpb.MaxFields)
	}
	paths := make([]string, len(names))
	var path []byte
	for i, name := range names {
		if err := eachPart(name, func(part string) { path = append(append(path, part...), endOfMember...) }); err != nil {
			return nil, err
		}
		paths[i], path = string(path), path[:0]
	}
	if slices.Sort(paths); len(paths) == 0 || paths[0] == "" {
		return nil, nil
	}
	outer := paths[:1]
	for _, path := range paths[1:] {
		if !strings.HasPrefix(path, outer[len(outer)-1]) {
			outer = append(outer, path)
		}
	}
	return &Projection{paths: outer}, nil
}

// Append appends an object with those of the fields that doc has, in doc's order and as it spells them. The doc must
// be Compact's output. It is read only as far as the last of the fields. Like Fields, this does not go inside arrays.
func (p *Projection) Append(dst, doc []byte) []byte {
	if !isObject(doc) {
		return append(dst, "{}"...)
	}
	dst, _, _ = p.appendObject(dst, doc, 0)
	return dst
}

// appendObject may stop short of the end of the object at doc[start]. It returns how far it read, and how many
// objects are still open there.
func (p Projection) appendObject(dst, doc []byte, start int) (_ []byte, at, open int) {
	var unquoted []byte
	dst, at = append(dst, '{'), start+1
	for left, first := len(p.paths), len(dst); doc[at] != '}'; at, open = nextMember(doc, skipOut(doc, at, open)), 0 {
		unquoted = unquoted[:0]
		name, value := nameAt(&unquoted, doc, at)
		member := p.find(name)
		if len(member.paths) == 0 {
			at = skipValue(doc, value)
			continue
		}
		before := len(dst)
		if before > first {
			dst = append(dst, ',')
		}
		switch dst = append(dst, doc[at:value]...); {
		case len(member.paths[0]) == member.depth:
			at = skipValue(doc, value)
			dst = append(dst, doc[value:at]...)
		case doc[value] == '{':
			empty := len(dst) + len("{}")
			if dst, at, open = member.appendObject(dst, doc, value); len(dst) == empty {
				dst = dst[:before]
			}
		default:
			dst, at = dst[:before], skipValue(doc, value)
		}
		if left -= len(member.paths); left == 0 {
			break
		}
	}
	return append(dst, '}'), at, open + 1
}

// find returns what is wanted of one member.
func (p Projection) find(name []byte) Projection {
	var room [64]byte
	step := append(append(room[:0], name...), endOfMember...)
	paths := p.paths[sort.Search(len(p.paths), func(i int) bool { return p.paths[i][p.depth:] >= string(step) }):]
	depth := p.depth + len(step)
	n := sort.Search(len(paths), func(i int) bool { return len(paths[i]) < depth || paths[i][p.depth:depth] != string(step) })
	return Projection{paths[:n], depth}
}
