package rule

import (
	"cmp"
	"regexp/syntax"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

func (c *compiler) call(x ast.Expr) node {
	call := x.AsCall()
	name, args := call.FunctionName(), call.Args()
	if target := call.Target(); call.IsMemberFunction() && target.Kind() == ast.IdentKind && target.AsIdent() == "math" {
		name = "math." + name
	} else if call.IsMemberFunction() {
		args = append([]ast.Expr{target}, args...)
	}
	switch {
	case name == operators.LogicalAnd || name == operators.LogicalOr:
		return c.logical(args, name == operators.LogicalOr)
	case name == operators.Conditional:
		return c.choice(args)
	case name == operators.Equals || name == operators.NotEquals:
		return c.equality(x, args, name == operators.Equals)
	case name == operators.Has && len(args) == 1 && args[0].Kind() == ast.SelectKind:
		return c.field(args[0], true)
	case name == operators.Has:
		return c.refuse(x, "has takes a field, as in has(after.premium)")
	case name == "matches" && len(args) == 2:
		return c.matches(args)
	case loops[name] != nil:
		return c.loop(x, name, args)
	}
	return c.function(x, name, args)
}

// logical follows CEL: a side that decides the result outweighs a failure of the other.
func (c *compiler) logical(args []ast.Expr, decisive bool) node {
	left, right := c.compileAs(args[0], boolean, "&& or ||").eval, c.compileAs(args[1], boolean, "&& or ||").eval
	return node{boolean, func(e *Evaluator) value {
		a := asTruth(left(e))
		if !e.spend(stepCost) || a.kind == boolean && a.truth == decisive {
			return a
		}
		if b := asTruth(right(e)); a.kind == boolean || b.kind == boolean && b.truth == decisive {
			return b
		}
		return a
	}}
}

var errNoTruth = failure("a condition is neither true nor false")

func asTruth(v value) value {
	if v.kind&^boolean != 0 {
		return errNoTruth
	}
	return v
}

func (c *compiler) choice(args []ast.Expr) node {
	test, yes, no := c.compileAs(args[0], boolean, "?").eval, c.compile(args[1]), c.compile(args[2])
	return node{yes.kinds | no.kinds, func(e *Evaluator) value {
		switch v := asTruth(test(e)); {
		case !e.spend(stepCost) || v.kind == failed:
			return v
		case v.truth:
			return yes.eval(e)
		}
		return no.eval(e)
	}}
}

func (c *compiler) equality(x ast.Expr, args []ast.Expr, wanted bool) node {
	a, b := c.compile(args[0]), c.compile(args[1])
	if a.kinds&b.kinds == 0 {
		return c.refuse(x, "%s never equals %s", a.kinds, b.kinds)
	}
	return node{boolean, func(e *Evaluator) value {
		if !e.spend(stepCost) {
			return errTooCostly
		}
		same := e.equal(a.eval(e), b.eval(e))
		same.truth = same.kind == boolean && same.truth == wanted
		return same
	}}
}

func (c *compiler) matches(args []ast.Expr) node {
	of := c.compileAs(args[0], text, "matches").eval
	source, fixed := args[1].AsLiteral().(types.String)
	if !fixed {
		return c.refuse(args[1], "matches takes its pattern as a plain string, since any other may cost too much")
	}
	pattern, err := compilePattern(string(source))
	if err != nil {
		return c.refuse(args[1], "%v", err)
	} else if size := len(pattern.Inst); size > maxPatternSize {
		return c.refuse(args[1], "the pattern may cost too much: it comes to %d steps, and the limit is %d", size, maxPatternSize)
	}
	anchored, noText := pattern.StartCond()&syntax.EmptyBeginText != 0, failure("matches needs a string")
	return node{boolean, func(e *Evaluator) value {
		switch v := of(e); {
		case v.kind == failed:
			return v
		case v.kind != text || !e.spend(stepCost):
			return noText
		default:
			return truthOf(e.match(pattern, anchored, v.bytes))
		}
	}}
}

// function compiles a call that needs the values of all its arguments.
func (c *compiler) function(x ast.Expr, name string, args []ast.Expr) node {
	shown, forms := name, functions[name]
	if symbol, ok := operators.FindReverse(name); ok {
		shown = strings.Trim(cmp.Or(symbol, "[]"), "_")
	}
	if forms == nil {
		return c.refuse(x, "there is no function %s. A rule has %s", shown, functionNames)
	}
	if wanted := forms[0].arity(); len(args) != wanted {
		return c.refuse(x, "%s works on %d values, and has %d", shown, wanted, len(args))
	}
	a, b := c.compile(args[0]), constant(value{kind: null})
	if len(args) == 2 {
		b = c.compile(args[1])
	}
	describe := func(a, b kind) string {
		if len(args) == 1 {
			return shown + " does not work on " + a.String()
		}
		return shown + " does not work on " + a.String() + " and " + b.String()
	}
	forms = slices.DeleteFunc(slices.Clone(forms), func(f form) bool { return !f.takes(a.kinds, b.kinds) })
	if len(forms) == 0 {
		return c.refuse(x, "%s", describe(a.kinds, b.kinds))
	}
	literal, isText := args[0].AsLiteral().(types.String)
	if !inFormat5(name, a.kinds, b.kinds) || isText && (name == "int" || name == "double") && !format5Number.MatchString(string(literal)) {
		c.newForms = true
	}
	n := node{eval: func(e *Evaluator) value {
		first := a.eval(e)
		if !e.spend(stepCost) || first.kind == failed {
			return first
		}
		second := b.eval(e)
		if e.left < 0 || second.kind == failed {
			return second
		}
		for i := range forms {
			if forms[i].takes(first.kind, second.kind) {
				return forms[i].do(e, first, second)
			}
		}
		e.spend(8 * stepCost)
		return failure(describe(first.kind, second.kind))
	}}
	for _, f := range forms {
		n.kinds |= f.gives
	}
	if !slices.ContainsFunc(args, func(arg ast.Expr) bool { return arg.Kind() != ast.LiteralKind }) && c.err == nil {
		v := n.eval(&Evaluator{left: Budget})
		if v.kind == failed {
			return c.refuse(x, "%s", v.bytes)
		}
		return constant(v)
	}
	return n
}
