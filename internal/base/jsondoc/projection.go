package jsondoc

import (
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// A Projection cuts values down to some of their fields. Any number of goroutines may use one.
type Projection struct {
	name string
	// members are sorted by name. With none, the value here is kept whole.
	members []Projection
}

// NewProjection takes the names of fields, as FieldChange.Name writes them. It returns nil if they leave
// values whole, as no names do. Errors are a *recantpb.Error.
func NewProjection(names []string) (*Projection, error) {
	if len(names) > recantpb.MaxFields {
		return nil, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "there are %d fields, and the limit is %d", len(names), recantpb.MaxFields)
	}
	paths := make([][]string, len(names))
	for i, name := range names {
		var err error
		if paths[i], err = ParseName(name); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(paths, slices.Compare)
	if members := membersOf(paths, 0); members != nil {
		return &Projection{members: members}, nil
	}
	return nil, nil
}

// membersOf takes sorted paths that agree up to depth.
func membersOf(paths [][]string, depth int) (members []Projection) {
	if len(paths) > 0 && len(paths[0]) == depth { // it holds all the others
		return nil
	}
	for len(paths) > 0 {
		name, n := paths[0][depth], 1
		for n < len(paths) && paths[n][depth] == name {
			n++
		}
		members, paths = append(members, Projection{name, membersOf(paths[:n], depth+1)}), paths[n:]
	}
	return members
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
func (p *Projection) appendObject(dst, doc []byte, start int) (_ []byte, at, open int) {
	var unquoted []byte
	dst, at = append(dst, '{'), start+1
	for left, first := len(p.members), len(dst); doc[at] != '}'; at, open = nextMember(doc, skipOut(doc, at, open)), 0 {
		unquoted = unquoted[:0]
		name, value := nameAt(&unquoted, doc, at)
		member := p.find(name)
		if member == nil {
			at = skipValue(doc, value)
			continue
		}
		before := len(dst)
		if before > first {
			dst = append(dst, ',')
		}
		switch dst = append(dst, doc[at:value]...); {
		case member.members == nil:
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
		if left--; left == 0 {
			break
		}
	}
	return append(dst, '}'), at, open + 1
}

func (p *Projection) find(name []byte) *Projection {
	members := p.members
	for len(members) > fewMembers {
		if half := len(members) / 2; string(name) < members[half].name {
			members = members[:half]
		} else {
			members = members[half:]
		}
	}
	for i := range members {
		if members[i].name == string(name) {
			return &members[i]
		}
	}
	return nil
}
