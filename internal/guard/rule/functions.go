package rule

import (
	"bytes"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"cel.dev/cel-go/common/operators"
)

// form is a function for some kinds of argument. One with a single argument has no second, and is given null there.
type form struct {
	first, second, gives kind
	do                   func(e *Evaluator, a, b value) value
}

// inFormat5 reports whether release 0.5.0 compiles a call on some kinds that this one does.
func inFormat5(name string, a, b kind) bool {
	switch name {
	case operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		return a&b&(numeric|text|timestamp|duration) != 0
	case operators.In:
		return b&list != 0 || a&text != 0
	case "type":
		return a&anyJSON != 0
	case "int":
		return a&(numeric|text) != 0
	case "timestamp", "duration":
		return a&text != 0
	}
	return true
}

// format5Number is the text that it takes for one.
var format5Number = regexp.MustCompile(`^-?\d+(\.\d+)?([eE][-+]?\d+)?$`)

func (f *form) arity() int {
	if f.second == 0 {
		return 1
	}
	return 2
}

func (f *form) takes(a, b kind) bool { return f.first&a != 0 && (f.second == 0 || f.second&b != 0) }

const (
	anything      = anyJSON | timestamp | duration | typeName
	functionNames = "has, size, type, int, double, timestamp, duration, math.abs, startsWith, endsWith, contains, matches, all, exists, exists_one, filter and map"
)

var functions = map[string][]form{
	operators.Less:          ordering(func(order int) bool { return order < 0 }),
	operators.LessEquals:    ordering(func(order int) bool { return order <= 0 }),
	operators.Greater:       ordering(func(order int) bool { return order > 0 }),
	operators.GreaterEquals: ordering(func(order int) bool { return order >= 0 }),
	operators.Add: {
		arithmetic(numeric, numeric, numeric, number.plus), {text, text, text, joinTexts}, {list, list, list, joinLists},
		arithmetic(timestamp, duration, timestamp, number.plus), arithmetic(duration, timestamp, timestamp, number.plus), arithmetic(duration, duration, duration, number.plus),
	},
	operators.Subtract: {
		arithmetic(numeric, numeric, numeric, number.minus),
		arithmetic(timestamp, timestamp, duration, number.minus), arithmetic(timestamp, duration, timestamp, number.minus), arithmetic(duration, duration, duration, number.minus),
	},
	operators.Multiply:   {arithmetic(numeric, numeric, numeric, number.times)},
	operators.Divide:     {division(number.over)},
	operators.Modulo:     {division(number.modulo)},
	operators.Negate:     {ofNumber(number.negated)},
	operators.LogicalNot: {{boolean, 0, boolean, func(_ *Evaluator, a, _ value) value { return truthOf(!a.truth) }}},
	operators.In:         {{anything, list, boolean, isItem}, {anything, object, boolean, isName}},
	operators.Index:      {{list, numeric, anything, itemAt}, {object, text, anyJSON, memberAt}},

	"size":       {{text, 0, numeric, countRunes}, {list | object, 0, numeric, countElements}},
	"type":       {{anything, 0, typeName, typeOf}},
	"int":        {ofNumber(number.truncated), {text, 0, numeric, parsing(wholeText)}, arithmetic(timestamp, 0, numeric, wholeSeconds)},
	"double":     {ofNumber(func(n number) number { return n }), {text, 0, numeric, parsing(numberText)}},
	"math.abs":   {ofNumber(number.absolute)},
	"timestamp":  {{text, 0, timestamp, parseTimestamp}, arithmetic(timestamp|numeric, 0, timestamp, unchanged)},
	"duration":   {{text, 0, duration, parseDuration}, arithmetic(duration, 0, duration, unchanged)},
	"startsWith": {ofTexts(bytes.HasPrefix, func(_, part int) Cost { return part })},
	"endsWith":   {ofTexts(bytes.HasSuffix, func(_, part int) Cost { return part })},
	"contains":   {ofTexts(bytes.Contains, func(all, part int) Cost { return all * (2 + part/32) })},
}

func ordering(holds func(order int) bool) []form {
	numbers := func(e *Evaluator, a, b value) value {
		e.spendOn(a.number, b.number)
		return truthOf(holds(a.number.compare(b.number)))
	}
	texts := ofTexts(func(a, b []byte) bool { return holds(bytes.Compare(a, b)) }, func(a, b int) Cost { return min(a, b) })
	truths := func(_ *Evaluator, a, b value) value {
		order := 0
		if a.truth && !b.truth {
			order = 1
		} else if b.truth && !a.truth {
			order = -1
		}
		return truthOf(holds(order))
	}
	return []form{{numeric, numeric, boolean, numbers}, texts, {boolean, boolean, boolean, truths}, {timestamp, timestamp, boolean, numbers}, {duration, duration, boolean, numbers}}
}

func arithmetic(first, second, gives kind, do func(a, b number) number) form {
	return form{first, second, gives, func(e *Evaluator, a, b value) value {
		e.spendOn(a.number, b.number)
		if n := do(a.number, b.number); !n.tooLarge() {
			return value{kind: gives, number: n}
		}
		return errNumberSize
	}}
}

var (
	errZero      = failure("it divides by zero")
	errNoItem    = failure("a list has no item at that place")
	errNoMember  = failure("a map has no member of that name")
	errNoNumber  = failure("a string is not such a number")
	errTimestamp = failure("a string is neither a date nor a time in RFC 3339")
	errDuration  = failure(`a string is not a duration, such as "36h"`)
)

func division(do func(a, b number) number) form {
	f := arithmetic(numeric, numeric, numeric, do)
	divide := f.do
	f.do = func(e *Evaluator, a, b value) value {
		if b.number.sign() == 0 {
			return errZero
		}
		return divide(e, a, b)
	}
	return f
}

func ofNumber(do func(number) number) form {
	return arithmetic(numeric, 0, numeric, func(a, _ number) number { return do(a) })
}

func unchanged(a, _ number) number { return a }

// wholeSeconds rounds down, also before 1970.
func wholeSeconds(a, _ number) number {
	if n := a.truncated(); n.compare(a) <= 0 {
		return n
	}
	return a.truncated().minus(whole(1))
}

func ofTexts(holds func(a, b []byte) bool, cost func(a, b int) Cost) form {
	return form{text, text, boolean, func(e *Evaluator, a, b value) value {
		return truthOf(e.spend(cost(len(a.bytes), len(b.bytes))) && holds(a.bytes, b.bytes))
	}}
}

func joinTexts(e *Evaluator, a, b value) value {
	if !e.spend(2 * (len(a.bytes) + len(b.bytes))) {
		return errTooCostly
	}
	return textOf(slices.Concat(a.bytes, b.bytes))
}

func joinLists(e *Evaluator, a, b value) value { return listOf(append(e.collect(a), e.collect(b)...)) }

func isItem(e *Evaluator, wanted, in value) value {
	result := truthOf(false)
	for item := range e.elements(in) {
		if same := e.equal(wanted, item); same.truth {
			return same
		} else if same.kind == failed {
			result = same
		}
	}
	return result
}

func isName(e *Evaluator, name, in value) value {
	return truthOf(name.kind == text && e.member(in.bytes, stringOf(name.bytes)) != nil)
}

func itemAt(e *Evaluator, of, place value) value {
	if i, ok := place.number.index(); ok {
		for item := range e.elements(of) {
			if i--; i < 0 {
				return item
			}
		}
	}
	return errNoItem
}

func memberAt(e *Evaluator, of, name value) value {
	if found := e.member(of.bytes, stringOf(name.bytes)); found != nil {
		return e.decode(found)
	}
	return errNoMember
}

func countRunes(e *Evaluator, a, _ value) value {
	e.spend(2 * len(a.bytes))
	return numberOf(whole(utf8.RuneCount(a.bytes)))
}

func countElements(e *Evaluator, a, _ value) value {
	count := 0
	for range e.elements(a) {
		count++
	}
	return numberOf(whole(count))
}

func typeOf(_ *Evaluator, a, _ value) value {
	if a.kind == numeric && a.number.isWhole() {
		return value{kind: typeName, names: numeric | integer}
	}
	return value{kind: typeName, names: a.kind}
}

var wholeText, numberText = regexp.MustCompile(`^[-+]?\d+$`), regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

// maxScalarBytes is more than any number, time or duration takes.
const maxScalarBytes = 2 * maxDigits

func parsing(form *regexp.Regexp) func(*Evaluator, value, value) value {
	return func(e *Evaluator, a, _ value) value {
		if len(a.bytes) > maxScalarBytes || !e.spend(len(a.bytes)*stepCost) || !form.Match(a.bytes) {
			return errNoNumber
		}
		return e.decode(bytes.TrimPrefix(a.bytes, []byte("+")))
	}
}

func seconds(whole, nanos int64) number {
	if nanos == 0 {
		return number{num: whole, den: 1}
	}
	return number{num: whole, den: 1}.plus(number{num: nanos, den: int64(time.Second)})
}

// parseTimestamp also takes a date, as its first moment in UTC.
func parseTimestamp(e *Evaluator, a, _ value) value {
	if len(a.bytes) > maxScalarBytes || !e.spend(4*wordCost) {
		return errTimestamp
	}
	layout := time.RFC3339
	if len(a.bytes) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	t, err := time.Parse(layout, stringOf(a.bytes))
	if err != nil {
		return errTimestamp
	}
	return value{kind: timestamp, number: seconds(t.Unix(), int64(t.Nanosecond()))}
}

func parseDuration(e *Evaluator, a, _ value) value {
	if len(a.bytes) > maxScalarBytes || !e.spend(4*wordCost) {
		return errDuration
	}
	d, err := time.ParseDuration(stringOf(a.bytes))
	if err != nil {
		return errDuration
	}
	return value{kind: duration, number: seconds(int64(d/time.Second), int64(d%time.Second))}
}
