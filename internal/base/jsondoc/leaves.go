package jsondoc

import "iter"

// EachLeaf is EachField, except that an object which appears or disappears is taken apart into its
// leaves. Arrays and empty objects are leaves.
func EachLeaf(before, after []byte) iter.Seq[FieldChange] {
	return func(yield func(FieldChange) bool) {
		var split func(FieldChange) bool
		split = func(c FieldChange) bool {
			const empty = "{}"
			switch {
			case c.Before == nil && isObject(c.After) && string(c.After) != empty:
				return walkFields(c.Path, []byte(empty), c.After, split)
			case c.After == nil && isObject(c.Before) && string(c.Before) != empty:
				return walkFields(c.Path, c.Before, []byte(empty), split)
			}
			return yield(c)
		}
		walkFields(nil, nilIfEmpty(before), nilIfEmpty(after), split)
	}
}

// Paths is a set of places in a value. The zero Paths is empty.
type Paths struct {
	whole   bool
	members map[string]*Paths
}

// Add puts a path in the set.
func (p *Paths) Add(path []string) {
	for _, name := range path {
		if p.members == nil {
			p.members = map[string]*Paths{}
		}
		if p.members[name] == nil {
			p.members[name] = &Paths{}
		}
		p = p.members[name]
	}
	p.whole = true
}

func (p *Paths) empty() bool { return p == nil || !p.whole && len(p.members) == 0 }

// Overlaps reports whether a path in one set is, or lies inside, a path in the other.
func (p *Paths) Overlaps(other *Paths) bool {
	if p.empty() || other.empty() {
		return false
	}
	if p.whole || other.whole {
		return true
	}
	for name, inner := range p.members {
		if inner.Overlaps(other.members[name]) {
			return true
		}
	}
	return false
}

// Restore returns current with what old has, or lacks, at each path in the set. Both are Compact's
// outputs, and the result may share their bytes. Members keep their order and spelling, and one that
// comes back goes after the member that it followed in old. An object that is left empty stays only
// if both have it.
func (p *Paths) Restore(current, old []byte) []byte {
	if p.empty() {
		return current
	}
	if p.whole {
		return old
	}
	was := map[string][]byte{}
	for m := range eachMember(old) {
		if p.members[string(m.name)] != nil {
			was[string(m.name)] = m.value
		}
	}
	returning := placeMissing(current, old, was)

	out := append(make([]byte, 0, len(current)+16), '{')
	add := func(m member, value []byte) {
		if inner := p.members[string(m.name)]; inner != nil {
			value = inner.Restore(value, was[string(m.name)])
		}
		if value != nil {
			out = append(append(append(append(out, m.quoted...), ':'), value...), ',')
		}
	}
	for _, m := range returning[place{}] {
		add(m, nil)
	}
	for m := range eachMember(current) {
		add(m, m.value)
		for _, m := range returning[place{true, string(m.name)}] {
			add(m, nil)
		}
	}
	switch {
	case len(out) > 1:
		return append(out[:len(out)-1], '}')
	case current == nil || old == nil:
		return nil
	}
	return append(out, '}')
}

// placeMissing finds the places for the members of was, which are old's, that current lacks.
func placeMissing(current, old []byte, was map[string][]byte) map[place][]member {
	lacking := len(was)
	for m := range eachMember(current) {
		if was[string(m.name)] != nil {
			lacking--
		}
		if lacking == 0 {
			return nil
		}
	}
	has := map[string]bool{}
	for m := range eachMember(current) {
		has[string(m.name)] = true
	}
	returning, previous := map[place][]member{}, place{}
	for m := range eachMember(old) {
		if has[string(m.name)] {
			previous = place{true, string(m.name)}
		} else if was[string(m.name)] != nil {
			returning[previous] = append(returning[previous], m)
		}
	}
	return returning
}

// place is where in an object a member goes: first, or after another.
type place struct {
	after bool
	name  string
}

type member struct{ quoted, name, value []byte }

// eachMember yields nothing for a value that is not an object.
func eachMember(object []byte) iter.Seq[member] {
	return func(yield func(member) bool) {
		for at := 1; isObject(object) && object[at] != '}'; {
			var m member
			if m, at = memberAt(object, at); !yield(m) {
				return
			}
		}
	}
}

// memberAt returns the member that starts at an offset, and where the next one or the closing brace does.
func memberAt(object []byte, at int) (m member, next int) {
	var scratch []byte
	name, value := nameAt(&scratch, object, at)
	end := skipValue(object, value)
	return member{object[at : value-1], name, object[value:end:end]}, nextMember(object, end)
}
