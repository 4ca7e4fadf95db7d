package rule

import (
	"iter"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
)

// A loop is one of CEL's macros. It is given each element, with what its body makes of that.
type loop struct {
	body, gives kind
	run         func(each iter.Seq2[value, value]) value
}

var loops = map[string]*loop{
	operators.All:       {boolean, boolean, func(each iter.Seq2[value, value]) value { return seek(each, false) }},
	operators.Exists:    {boolean, boolean, func(each iter.Seq2[value, value]) value { return seek(each, true) }},
	operators.ExistsOne: {boolean, boolean, justOne},
	operators.Filter:    {boolean, list, filtered},
	operators.Map:       {anything, list, mapped},
}

func (c *compiler) loop(x ast.Expr, name string, args []ast.Expr) node {
	if len(args) != 3 || !x.AsCall().IsMemberFunction() || args[1].Kind() != ast.IdentKind {
		return c.refuse(x, "%[1]s takes a name and an expression, as in after.drivers.%[1]s(d, d.age >= 16)", name)
	}
	l, slot := loops[name], len(c.loops)
	if slot > 0 && rootOf(args[0]) != c.loops[slot-1] {
		return c.refuse(x, "a loop within a loop may cost too much, unless it goes through a part of %s", c.loops[slot-1])
	}
	over := c.compileAs(args[0], list|object, name).eval
	c.loops, c.slots = append(c.loops, args[1].AsIdent()), max(c.slots, slot+1)
	body := c.compileAs(args[2], l.body, name).eval
	c.loops = c.loops[:slot]
	noList := failure(name + " needs a list or a map")
	return node{l.gives, func(e *Evaluator) value {
		v := over(e)
		if !e.spend(8*stepCost) || v.kind == failed {
			return v
		} else if v.kind&(list|object) == 0 {
			return noList
		}
		return l.run(func(yield func(element, result value) bool) {
			for element := range e.elements(v) {
				if e.slots[slot] = element; !e.spend(3*stepCost) || !yield(element, body(e)) {
					return
				}
			}
		})
	}}
}

// rootOf returns the variable that an expression takes a part of, or "".
func rootOf(x ast.Expr) string {
	switch call := x.AsCall(); {
	case x.Kind() == ast.SelectKind:
		return rootOf(x.AsSelect().Operand())
	case call.FunctionName() == operators.Index:
		return rootOf(call.Args()[0])
	case call.FunctionName() == operators.Filter && call.IsMemberFunction():
		return rootOf(call.Target())
	}
	return x.AsIdent()
}

// seek lets an element that decides the result outweigh failures, as || and && do.
func seek(each iter.Seq2[value, value], decisive bool) value {
	outcome := truthOf(!decisive)
	for _, result := range each {
		if result = asTruth(result); result.kind == failed {
			outcome = result
		} else if result.truth == decisive {
			return result
		}
	}
	return outcome
}

func justOne(each iter.Seq2[value, value]) value {
	found := filtered(each)
	if found.kind == failed {
		return found
	}
	return truthOf(len(*found.items) == 1)
}

func filtered(each iter.Seq2[value, value]) value {
	var kept []value
	for element, result := range each {
		if result = asTruth(result); result.kind == failed {
			return result
		} else if result.truth {
			kept = append(kept, element)
		}
	}
	return listOf(kept)
}

func mapped(each iter.Seq2[value, value]) value {
	var results []value
	for _, result := range each {
		if result.kind == failed {
			return result
		}
		results = append(results, result)
	}
	return listOf(results)
}
