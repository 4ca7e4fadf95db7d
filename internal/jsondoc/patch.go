package jsondoc

import (
	"bytes"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/delta"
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
	p.doc, p.done = doc, 0
	p.parse(patch, 0, 0)
	p.merge(0, 0)
	d := p.out.Delta()

	clear(p.nodes) // the pool must not hold on to the caller's bytes
	*p = patcher{nodes: p.nodes[:0], byName: p.byName[:0], names: p.names[:0]}
	patchers.Put(p)
	return d
}

var patchers = sync.Pool{New: func() any { return new(patcher) }}

type patcher struct {
	out  delta.Builder
	doc  []byte
	done int // how much of doc out has kept or dropped

	nodes  []node // the patch, with each object followed by its members
	byName []int  // a stack: for each object being merged, its members sorted by name
	names  []byte // names that had escapes, unquoted
}

// A node is the whole patch, or a member of one of its objects. Arrays are not taken apart.
type node struct {
	label  []byte // `"name":` as written
	name   []byte // what the name means
	value  []byte
	next   int  // the first node that is not inside this one
	placed bool // doc has a member of this name
}

func (n *node) deletes() bool { return n.value[0] == 'n' }

// parse adds nodes for patch[value:], whose label starts at patch[label], and returns where it ends.
func (p *patcher) parse(patch []byte, label, value int) (end int) {
	self := len(p.nodes)
	p.nodes = append(p.nodes, node{label: patch[label:value]})
	if patch[value] == '{' {
		for end = value + 1; patch[end] != '}'; {
			end = nextMember(patch, p.parse(patch, end, skipString(patch, end)+1))
		}
		end++
	} else {
		end = skipValue(patch, value)
	}
	n := &p.nodes[self]
	n.value, n.next = patch[value:end], len(p.nodes)
	if label < value {
		n.name = unquote(&p.names, patch[label:value-1])
	}
	return end
}

// merge patches the value at doc[start] with a node. It may stop short of the value's end: it returns
// how far it read, and how many objects are still open there.
func (p *patcher) merge(self, start int) (at, open int) {
	value := p.nodes[self].value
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
	doc, members := p.doc, p.sortedMembers(self)
	unplaced := len(members)
	anyKept := false
	for at = start + 1; unplaced > 0 && doc[at] != '}'; {
		value := skipString(doc, at) + 1
		member, found := p.find(members, doc[at:value-1])
		if !found {
			at, anyKept = nextMember(doc, skipValue(doc, value)), true
			continue
		}
		p.nodes[member].placed = true
		unplaced--
		if p.nodes[member].deletes() {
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

// sortedMembers pushes an object's members on byName, and returns them.
func (p *patcher) sortedMembers(self int) []int {
	base := len(p.byName)
	for m := self + 1; m < p.nodes[self].next; m = p.nodes[m].next {
		p.byName = append(p.byName, m)
	}
	members := p.byName[base:]
	slices.SortFunc(members, func(a, b int) int { return bytes.Compare(p.nodes[a].name, p.nodes[b].name) })
	return members
}

func (p *patcher) find(members []int, quoted []byte) (member int, found bool) {
	used := len(p.names)
	name := unquote(&p.names, quoted)
	p.names = p.names[:used]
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
	value := p.nodes[self].value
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
		if n := &p.nodes[m]; !n.placed && !n.deletes() {
			if needComma {
				p.out.Insert([]byte(","))
			}
			p.out.Insert(n.label)
			p.insert(m)
			needComma = true
		}
	}
}
