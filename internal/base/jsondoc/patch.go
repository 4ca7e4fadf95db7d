package jsondoc

import (
	"bytes"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/store/delta"
)

// Patch returns the delta that applies an RFC 7396 merge patch to doc. Both must be Compact's output.
// Members keep their order and the spelling of their names, and new ones follow in the patch's order.
// The delta may overwrite buf. The result nests no deeper than its inputs, but it can be larger than
// the size limit, which the caller must check.
//
// Each input is scanned once, and doc only as far as the last member that the patch names.
func Patch(buf, doc, patch []byte) delta.Delta {
	p := patchers.Get().(*patcher)
	p.out.Reset(buf)
	p.doc, p.patch, p.done = doc, patch, 0
	p.parse(0, 0, nil)
	p.merge(0, 0)
	d := p.out.Delta()

	clear(p.nodes) // the pool must not hold on to the caller's bytes
	p.out, p.doc, p.patch, p.nodes, p.names = delta.Builder{}, nil, nil, p.nodes[:0], p.names[:0]
	patchers.Put(p)
	return d
}

var patchers = sync.Pool{New: func() any { return new(patcher) }}

// fewMembers are quicker to search one by one than to sort.
const fewMembers = 8

type patcher struct {
	out        delta.Builder
	doc, patch []byte
	done       int // how much of doc out has kept or dropped

	nodes  []node // the patch, with each object followed by its members
	byName []int  // a stack: for each object being merged, its members, sorted by name unless they are few
	names  []byte // names that had escapes, unquoted
}

// A node is the whole patch, or a member of one of its objects. Arrays are not taken apart.
type node struct {
	name []byte // what the name means
	// The patch has `"name":` as written from label to value, and then the value up to end.
	label, value, end int
	next              int  // the first node that is not inside this one
	placed            bool // doc has a member of this name
}

func (p *patcher) valueOf(self int) []byte { return p.patch[p.nodes[self].value:p.nodes[self].end] }

func (p *patcher) deletes(self int) bool { return p.patch[p.nodes[self].value] == 'n' }

// parse adds nodes for patch[value:], whose label starts at patch[label], and returns where it ends.
func (p *patcher) parse(label, value int, name []byte) (end int) {
	self, patch := len(p.nodes), p.patch
	p.nodes = append(p.nodes, node{name: name, label: label, value: value})
	if patch[value] == '{' {
		for end = value + 1; patch[end] != '}'; {
			name, value := nameAt(&p.names, patch, end)
			end = nextMember(patch, p.parse(end, value, name))
		}
		end++
	} else {
		end = skipValue(patch, value)
	}
	p.nodes[self].end, p.nodes[self].next = end, len(p.nodes)
	return end
}

// merge patches the value at doc[start] with a node. It may stop short of the value's end: it returns
// how far it read, and how many objects are still open there.
func (p *patcher) merge(self, start int) (at, open int) {
	value := p.valueOf(self)
	if isObject(value) && p.doc[start] == '{' {
		base := len(p.byName)
		at, open = p.mergeObject(self, start)
		p.byName = p.byName[:base]
		return at, open
	}
	end := skipValue(p.doc, start)
	if isObject(value) {
		p.drop(start, end)
		p.insert(self)
	} else {
		p.drop(start, start)
		p.done = end - diff(&p.out, p.doc[start:end], value, rewrittenBytes)
	}
	return end, 0
}

func (p *patcher) mergeObject(self, start int) (at, open int) {
	doc, members := p.doc, p.pushMembers(self)
	unplaced := len(members)
	anyKept := false
	for at = start + 1; unplaced > 0 && doc[at] != '}'; {
		used := len(p.names)
		name, value := nameAt(&p.names, doc, at)
		member, found := p.find(members, name)
		p.names = p.names[:used]
		if !found {
			at, anyKept = nextMember(doc, skipValue(doc, value)), true
			continue
		}
		p.nodes[member].placed = true
		unplaced--
		if p.deletes(member) {
			end := skipValue(doc, value)
			next := nextMember(doc, end)
			if anyKept {
				p.drop(at-1, end) // with the comma before it
			} else {
				p.drop(at, next) // with the comma after it, if any
			}
			at = next
			continue
		}
		if at, open = p.merge(member, value); unplaced == 0 {
			return at, open + 1
		}
		at, anyKept = nextMember(doc, skipOut(doc, at, open)), true
	}
	if unplaced > 0 {
		p.drop(at, at)
		p.insertMembers(self, anyKept)
	}
	return at, 1
}

// pushMembers pushes an object's members on byName, and returns them.
func (p *patcher) pushMembers(self int) []int {
	base := len(p.byName)
	for m := self + 1; m < p.nodes[self].next; m = p.nodes[m].next {
		p.byName = append(p.byName, m)
	}
	members := p.byName[base:]
	if len(members) > fewMembers {
		slices.SortFunc(members, func(a, b int) int { return bytes.Compare(p.nodes[a].name, p.nodes[b].name) })
	}
	return members
}

func (p *patcher) find(members []int, name []byte) (member int, found bool) {
	if len(members) <= fewMembers {
		for _, m := range members {
			if string(p.nodes[m].name) == string(name) {
				return m, true
			}
		}
		return 0, false
	}
	i, found := slices.BinarySearchFunc(members, name, func(m int, name []byte) int {
		return bytes.Compare(p.nodes[m].name, name)
	})
	if !found {
		return 0, false
	}
	return members[i], true
}

// drop keeps doc up to start, and drops it from there to end.
func (p *patcher) drop(start, end int) {
	p.out.Keep(start - p.done)
	p.out.Drop(end - start)
	p.done = end
}

// insert writes a node's value as merged into nothing, which leaves out the nulls in its objects.
func (p *patcher) insert(self int) {
	value := p.valueOf(self)
	if !isObject(value) {
		p.out.Insert(value)
		return
	}
	p.out.Insert([]byte("{"))
	p.insertMembers(self, false)
	p.out.Insert([]byte("}"))
}

// insertMembers writes the members of an object that doc lacks.
func (p *patcher) insertMembers(self int, needComma bool) {
	for m := self + 1; m < p.nodes[self].next; m = p.nodes[m].next {
		if n := &p.nodes[m]; !n.placed && !p.deletes(m) {
			if needComma {
				p.out.Insert([]byte(","))
			}
			p.out.Insert(p.patch[n.label:n.value])
			p.insert(m)
			needComma = true
		}
	}
}
