package replay

import (
	"bytes"
	"math/big"
	"strconv"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	mostFields, mostSideBytes = 10_000, 4 << 10
	// A number gets no delta if it has more digits, or a larger exponent.
	mostDigits = 1000
)

func (x *session) report(o *recantpb.ReplayOutcome) {
	x.outcomes, x.reported[x.hash(o.Key)] = append(x.outcomes, o), o.LeftOpen != ""
}

// leave reports those of some keys that are conflicts, or may be.
func (x *session) leave(lines []*line, why *obstacle) {
	for _, l := range lines {
		if (l.onset != 0 || l.obstacle != nil) && !x.reported[x.hash(l.key)] {
			x.report(&recantpb.ReplayOutcome{Key: l.key, LeftOpen: why.code, Why: why.why})
		}
	}
}

// reportEarlier reports the resolves that the same replay wrote in a session that was lost.
func (x *session) reportEarlier(g *graph) {
	for _, l := range g.all {
		if x.dry || len(l.changes) == 0 || x.wasReported(l.key) {
			continue
		}
		before := l.base
		for _, e := range l.changes {
			if e.Run == x.at.Run {
				x.report(outcomeOf(l.key, before.Version, before.Value, e.Value))
			}
			before = e
		}
	}
}

func outcomeOf(key string, version uint64, before, after []byte) *recantpb.ReplayOutcome {
	o := &recantpb.ReplayOutcome{Key: key, Version: version}
	if bytes.Equal(before, after) {
		return o
	}
	short := func(side []byte) []byte {
		if len(side) > mostSideBytes {
			return nil
		}
		return side
	}
	for leaf := range jsondoc.EachLeaf(before, after) {
		if len(o.Fields) == mostFields {
			o.FieldsOmitted++
			continue
		}
		path, _ := leaf.NameWithin(recantpb.MaxFieldBytes)
		o.Fields = append(o.Fields, &recantpb.ReplayDifference{Path: path, Before: short(leaf.Before), After: short(leaf.After), Delta: difference(leaf.Before, leaf.After)})
	}
	return o
}

// difference returns after less before as an exact decimal, or "" unless each is a number, null or absent.
func difference(before, after []byte) string {
	a, b := exact(before), exact(after)
	if a == nil || b == nil {
		return ""
	}
	digits, _ := b.Sub(b, a).FloatPrec()
	if b.Sign() == 0 {
		return ""
	}
	return b.FloatString(digits)
}

func exact(number []byte) *big.Rat {
	if len(number) == 0 || string(number) == "null" {
		return new(big.Rat)
	}
	if e := bytes.IndexAny(number, "eE"); e >= 0 {
		if exponent, err := strconv.Atoi(string(number[e+1:])); err != nil || max(exponent, -exponent) > mostDigits {
			return nil
		}
	}
	if len(number) > mostDigits {
		return nil
	}
	r, _ := new(big.Rat).SetString(string(number))
	return r
}
