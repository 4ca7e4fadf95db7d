package rule

import (
	"bytes"
	"iter"
	"math/bits"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

// kind is a value's type or, with several bits, the types that an expression can have. A failure has none.
type kind uint16

const (
	null kind = 1 << iota
	boolean
	numeric
	text
	list
	object
	timestamp
	duration
	typeName
	// integer is only within a typeName, beside numeric.
	integer

	failed  kind = 0
	anyJSON      = null | boolean | numeric | text | list | object
)

var kindNames = [...]string{"null", "a bool", "a number", "a string", "a list", "a map", "a timestamp", "a duration", "a type"}

func (k kind) String() string {
	if k&anyJSON == anyJSON {
		return "a field"
	}
	var names []string
	for ; k != 0; k &= k - 1 {
		names = append(names, kindNames[bits.TrailingZeros16(uint16(k))])
	}
	return strings.Join(names, " or ")
}

// value is what an expression gives. Lists and maps from a record stay JSON, and are read only as far as a rule looks.
type value struct {
	kind kind
	// truth is a boolean's, and names a typeName's.
	truth bool
	names kind
	// number is also a timestamp's and a duration's, in seconds.
	number number
	// bytes are a text's meaning, a list's or an object's JSON, or why there is no value.
	bytes []byte
	// items are those of a list with no JSON.
	items *[]value
}

func truthOf(b bool) value     { return value{kind: boolean, truth: b} }
func numberOf(n number) value  { return value{kind: numeric, number: n} }
func textOf(s []byte) value    { return value{kind: text, bytes: s} }
func listOf(all []value) value { return value{kind: list, items: &all} }
func failure(why string) value { return value{bytes: []byte(why)} }

var (
	errNumberSize = failure("a number has over 100 digits, or is too large or too small")
	errTooCostly  = failure("it takes too long on so large a value")
)

var errNullRecord = failure("the record's whole value is null, which a rule could not tell from no record")

// record is null only if the record is absent.
func (e *Evaluator) record(doc []byte) value {
	if len(doc) == 0 {
		return value{kind: null}
	} else if doc[0] == 'n' {
		return errNullRecord
	}
	return e.decode(doc)
}

// decode takes compact JSON.
func (e *Evaluator) decode(doc []byte) value {
	switch doc[0] {
	case 'n':
		return value{kind: null}
	case 't', 'f':
		return truthOf(doc[0] == 't')
	case '[':
		return value{kind: list, bytes: doc}
	case '{':
		return value{kind: object, bytes: doc}
	case '"':
		if bytes.IndexByte(doc, '\\') < 0 {
			return textOf(doc[1 : len(doc)-1])
		}
		e.spend(len(doc) * slowByteCost)
		meant, _ := jsontext.AppendUnquote(nil, doc) // it was checked when it was written
		return textOf(meant)
	}
	n, ok := parseNumber(doc)
	if e.spend(len(doc)*slowByteCost + n.words()*wordCost); !ok {
		return errNumberSize
	}
	return numberOf(n)
}

// member returns the JSON of an object's member, or nil.
func (e *Evaluator) member(object []byte, name string) []byte {
	const worthKeeping = 256
	id, large := memberID{&object[0], name}, len(object) >= worthKeeping
	if large {
		if found, known := e.recent[id]; !e.spend(len(name)) || known {
			return found
		}
	}
	found, scanned := jsondoc.FieldAt(object, []string{name}), len(object)
	if found != nil {
		scanned = cap(object) - cap(found) + len(found)
	}
	if e.spend(scanned * byteCost); scanned >= worthKeeping {
		if e.recent == nil {
			e.recent = recentMembers{}
		}
		e.recent[id] = found
	}
	return found
}

// recentMembers keeps those that one Check found far into objects, as a rule often names a field several times.
type recentMembers map[memberID][]byte

type memberID struct {
	object *byte
	name   string
}

func (r *recentMembers) forget() {
	const worthReusing = 8 // a map does not shrink
	if len(*r) > worthReusing {
		*r = nil
	}
	clear(*r)
}

// elements yields a list's items or an object's names, until the budget is spent.
func (e *Evaluator) elements(v value) iter.Seq[value] {
	return func(yield func(value) bool) {
		switch {
		case v.items != nil:
			for _, item := range *v.items {
				if !e.spend(stepCost) || !yield(item) {
					return
				}
			}
		case v.kind == list:
			for item := range jsondoc.Elements(v.bytes) {
				if !e.spend(stepCost+len(item)*byteCost) || !yield(e.decode(item)) {
					return
				}
			}
		default:
			for name, member := range jsondoc.Members(v.bytes) {
				if !e.spend(stepCost+(len(name)+len(member))*byteCost) || !yield(textOf(name)) {
					return
				}
			}
		}
	}
}

// equal is false for values of different kinds. It fails only on an item that cannot be read.
func (e *Evaluator) equal(a, b value) value {
	switch {
	case a.kind == failed:
		return a
	case b.kind == failed:
		return b
	case a.kind != b.kind:
		return truthOf(false)
	case a.kind == typeName:
		return truthOf(a.names&b.names != 0)
	case a.kind&(numeric|timestamp|duration) != 0:
		e.spendOn(a.number, b.number)
		return truthOf(a.number.compare(b.number) == 0)
	case a.items != nil:
		return e.equalItems(*a.items, b)
	case b.items != nil:
		return e.equalItems(*b.items, a)
	}
	if e.spend(min(len(a.bytes), len(b.bytes)) / 8); a.kind&(list|object) == 0 || bytes.Equal(a.bytes, b.bytes) {
		return truthOf(a.truth == b.truth && bytes.Equal(a.bytes, b.bytes))
	}
	if a.kind == list {
		return e.equalItems(e.collect(a), b)
	}
	return e.equalMembers(a.bytes, b.bytes)
}

func (e *Evaluator) collect(v value) (items []value) {
	for item := range e.elements(v) {
		items = append(items, item)
	}
	e.spend(len(items) * stepCost)
	return items
}

func (e *Evaluator) equalItems(items []value, other value) value {
	for item := range e.elements(other) {
		if len(items) == 0 {
			return truthOf(false)
		}
		if same := e.equal(items[0], item); !same.truth {
			return same
		}
		items = items[1:]
	}
	return truthOf(len(items) == 0)
}

func (e *Evaluator) equalMembers(a, b []byte) value {
	members := map[string][]byte{}
	for name, member := range jsondoc.Members(a) {
		if members[string(name)] = member; !e.spend(4*stepCost + (len(name)+len(member))*byteCost) {
			return errTooCostly
		}
	}
	left := len(members)
	for name, member := range jsondoc.Members(b) {
		own, shared := members[string(name)]
		if !e.spend(stepCost+(len(name)+len(member))*byteCost) || !shared {
			return truthOf(false)
		}
		if same := e.equal(e.decode(own), e.decode(member)); !same.truth {
			return same
		}
		left--
	}
	return truthOf(left == 0)
}
