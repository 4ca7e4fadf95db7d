package rule

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/parser"

	"github.com/harbor-mutual/recant/recantpb"
)

var fraction = regexp.MustCompile(`^(?:[-(\s]|//.*)*(\d*\.?\d*(?:[eE][-+]?\d+)?)`)

// maxNesting bounds the parser's recursion.
const maxNesting = 64

// Compile returns a rule, or a *recantpb.Error that says what is wrong with it and where.
func Compile(source string) (*Rule, error) {
	if err := recantpb.CheckRequired("the rule", source, recantpb.MaxRuleBytes); err != nil {
		return nil, err
	}
	// Without macros, has and the loops come as plain calls.
	p, err := parser.NewParser(parser.MaxRecursionDepth(maxNesting), parser.EnablePrattParser(true), parser.EnableIdentEscapeSyntax(true))
	if err != nil {
		return nil, err
	}
	tree, problems := p.Parse(common.NewTextSource(source))
	if all := problems.GetErrors(); len(all) > 0 {
		return nil, refusalAt(all[0].Location, all[0].Message)
	}
	c := &compiler{source: []rune(source), places: tree.SourceInfo()}
	root := c.compileAs(tree.Expr(), boolean, "a rule")
	if c.err != nil {
		return nil, c.err
	}
	return &Rule{eval: root.eval, slots: c.slots, invariants: c.invariants, NewForms: c.newForms}, nil
}

func refusalAt(at common.Location, problem string) error {
	if at.Line() < 1 {
		return recantpb.Invalidf("the rule: %.300s", problem)
	}
	return recantpb.Invalidf("the rule, at line %d and column %d: %.300s", at.Line(), at.Column()+1, problem)
}

type compiler struct {
	source []rune
	places *ast.SourceInfo
	// loops has the variables of those that are open, innermost last.
	loops []string
	slots int
	// outermost is the first of those that the expression under way has named. invariants counts the expressions that name none.
	outermost, invariants int
	newForms              bool
	// err is the first problem.
	err error
}

// node is a compiled expression, with the kinds that it can give.
type node struct {
	kinds kind
	eval  evalFunc
}

func constant(v value) node { return node{v.kind, func(*Evaluator) value { return v }} }

func (c *compiler) refuse(x ast.Expr, format string, args ...any) node {
	if c.err == nil {
		c.err = refusalAt(c.places.GetStartLocation(x.ID()), fmt.Sprintf(format, args...))
	}
	return constant(value{})
}

// pathOf returns the source of a field's path, for messages.
func pathOf(x ast.Expr) string {
	switch x.Kind() {
	case ast.IdentKind:
		return x.AsIdent()
	case ast.SelectKind:
		return pathOf(x.AsSelect().Operand()) + "." + x.AsSelect().FieldName()
	default:
		return "(…)"
	}
}

// compile has a part of a loop's body evaluated only once, if it is the same for every item.
func (c *compiler) compile(x ast.Expr) node {
	around := c.outermost
	c.outermost = math.MaxInt
	n := c.expression(x)
	varies := c.outermost < len(c.loops)
	if c.outermost = min(c.outermost, around); varies || len(c.loops) == 0 || x.Kind() == ast.LiteralKind {
		return n
	}
	place := c.invariants
	c.invariants++
	return node{n.kinds, func(e *Evaluator) value {
		if !e.invariants[place].known {
			e.invariants[place] = invariant{n.eval(e), true}
		}
		return e.invariants[place].value
	}}
}

func (c *compiler) expression(x ast.Expr) node {
	switch x.Kind() {
	case ast.LiteralKind:
		return c.literal(x)
	case ast.IdentKind:
		return c.variable(x)
	case ast.SelectKind:
		return c.field(x, false)
	case ast.ListKind:
		return c.list(x)
	case ast.CallKind:
		return c.call(x)
	default:
		return c.refuse(x, "a rule cannot build a map or a message; compare the fields one by one")
	}
}

// compileAs refuses an expression that cannot be of a kind.
func (c *compiler) compileAs(x ast.Expr, wanted kind, what string) node {
	n := c.compile(x)
	if n.kinds&wanted == 0 {
		return c.refuse(x, "%s needs %s, and this is %s", what, wanted, n.kinds)
	}
	return n
}

func (c *compiler) literal(x ast.Expr) node {
	var digits string
	switch v := x.AsLiteral().(type) {
	case types.Null:
		return constant(value{kind: null})
	case types.Bool:
		return constant(truthOf(bool(v)))
	case types.String:
		return constant(textOf([]byte(v)))
	case types.Int:
		digits = strconv.FormatInt(int64(v), 10)
	case types.Uint:
		digits = strconv.FormatUint(uint64(v), 10)
	case types.Double: // the parser has rounded it
		digits = c.digitsOf(x, v < 0)
	default:
		return c.refuse(x, "a record holds no bytes; use a string")
	}
	n, ok := parseNumber([]byte(digits))
	if !ok {
		return c.refuse(x, "%s", errNumberSize.bytes)
	}
	return constant(numberOf(n))
}

// digitsOf returns a fraction as it was written. Its place is that of its sign, if it has one.
func (c *compiler) digitsOf(x ast.Expr, negative bool) string {
	place, _ := c.places.GetOffsetRange(x.ID())
	digits := fraction.FindStringSubmatch(string(c.source[place.Start:]))
	if digits == nil {
		return "?"
	} else if negative {
		return "-" + digits[1]
	}
	return digits[1]
}

var variables = map[string]node{
	"before":      {anyJSON, func(e *Evaluator) value { return e.record(e.change.Before) }},
	"after":       {anyJSON, func(e *Evaluator) value { return e.record(e.change.After) }},
	"key":         {text, func(e *Evaluator) value { return textOf(bytesOf(e.change.Key)) }},
	"actor":       {text, func(e *Evaluator) value { return textOf(bytesOf(e.change.Actor)) }},
	"run":         {text, func(e *Evaluator) value { return textOf(bytesOf(e.change.run())) }},
	"conditional": {boolean, func(e *Evaluator) value { return truthOf(e.change.Conditional) }},
}

// typeNames are CEL's. Every number is a double, and one with no fraction is an int too.
var typeNames = map[string]kind{"null_type": null, "bool": boolean, "double": numeric, "int": integer, "string": text, "list": list, "map": object}

func (c *compiler) variable(x ast.Expr) node {
	name := x.AsIdent()
	for slot, loop := range slices.Backward(c.loops) {
		if loop == name {
			c.outermost = min(c.outermost, slot)
			return node{anyJSON | timestamp | duration | typeName, func(e *Evaluator) value { return e.slots[slot] }}
		}
	}
	if n, ok := variables[name]; ok {
		return n
	}
	if names, ok := typeNames[name]; ok {
		return constant(value{kind: typeName, names: names})
	}
	return c.refuse(x, "there is no %q. A rule sees before, after, key, actor, run and conditional, so a field is after.%s", name, strings.TrimPrefix(name, "."))
}

// field is a selection or, with test, has() of it.
func (c *compiler) field(x ast.Expr, test bool) node {
	name, path := x.AsSelect().FieldName(), pathOf(x.AsSelect().Operand())
	of := c.compileAs(x.AsSelect().Operand(), object, "."+name).eval
	missing, absent, noMap := failure("there is no "+pathOf(x)), failure(path+" is null"), failure(path+" is not a map")
	n := node{anyJSON, func(e *Evaluator) value {
		v := of(e)
		switch {
		case !e.spend(stepCost) || v.kind == failed:
			return v
		case v.kind == null && test:
			return truthOf(false)
		case v.kind == null:
			return absent
		case v.kind != object:
			return noMap
		}
		found := e.member(v.bytes, name)
		if test {
			return truthOf(found != nil)
		} else if found == nil {
			return missing
		}
		return e.decode(found)
	}}
	if test {
		n.kinds = boolean
	}
	return n
}

func (c *compiler) list(x ast.Expr) node {
	var items []evalFunc
	var fixed []value
	for _, item := range x.AsList().Elements() {
		if items = append(items, c.compile(item).eval); item.Kind() == ast.LiteralKind {
			fixed = append(fixed, items[len(items)-1](nil))
		}
	}
	if len(fixed) == len(items) {
		return constant(listOf(fixed))
	}
	return node{list, func(e *Evaluator) value {
		all := make([]value, len(items))
		for i, item := range items {
			if all[i] = item(e); !e.spend(2*stepCost) || all[i].kind == failed {
				return all[i]
			}
		}
		return listOf(all)
	}}
}
