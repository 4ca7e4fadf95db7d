package rule

import (
	"regexp/syntax"
	"unicode/utf8"
)

// Package regexp does not say how much work a match took, and its worst case is hundreds of times the usual.
// So this file runs the same program, and pays for each instruction that it reaches.

const (
	maxPatternSize      = 1000
	patternCost    Cost = 10
)

func compilePattern(source string) (*syntax.Prog, error) {
	parsed, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		return nil, err
	}
	return syntax.Compile(parsed.Simplify())
}

// threads are the scratch space of a match.
type threads struct {
	now, next []uint32
	// reached has, by instruction, the last step that came to it.
	reached []uint64
	step    uint64
}

// match reports whether some part of a text matches, until the budget is spent.
func (e *Evaluator) match(pattern *syntax.Prog, anchored bool, text []byte) bool {
	t := &e.threads
	if t.now = append(t.now[:0], uint32(pattern.Start)); t.reached == nil {
		t.reached = make([]uint64, maxPatternSize)
	}
	for last := rune(-1); ; {
		r, width := utf8.DecodeRune(text)
		if width == 0 {
			r = -1
		}
		matched, work := t.advance(pattern, last, r)
		if t.now, t.next = t.next, t.now; !anchored {
			t.now = append(t.now, uint32(pattern.Start))
		}
		if !e.spend(work*patternCost) || matched || width == 0 || len(t.now) == 0 {
			return matched
		}
		last, text = r, text[width:]
	}
}

// advance takes the threads past one rune, which is -1 at the end.
func (t *threads) advance(pattern *syntax.Prog, last, r rune) (matched bool, work int) {
	t.step, t.next = t.step+1, t.next[:0]
	for len(t.now) > 0 {
		at := t.now[len(t.now)-1]
		if t.now = t.now[:len(t.now)-1]; t.reached[at] == t.step {
			continue
		}
		t.reached[at], work = t.step, work+1
		switch inst := &pattern.Inst[at]; inst.Op {
		case syntax.InstMatch:
			return true, work
		case syntax.InstAlt, syntax.InstAltMatch:
			t.now = append(t.now, inst.Out, inst.Arg)
		case syntax.InstNop, syntax.InstCapture:
			t.now = append(t.now, inst.Out)
		case syntax.InstEmptyWidth:
			if inst.MatchEmptyWidth(last, r) {
				t.now = append(t.now, inst.Out)
			}
		default: // a rune, or a failure, which matches none
			if inst.MatchRune(r) {
				t.next = append(t.next, inst.Out)
			}
		}
	}
	return false, work
}
