package replay

import (
	"bytes"
	"math/big"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	mostFields, mostSideBytes = 10_000, 4 << 10
	// A number gets no delta if it has more digits, or a larger exponent.
	mostDigits = 1000
)

// outcome is one that has yet to be sent. Its fields are listed only then, as they can take many times the room of its values.
type outcome struct {
	key           string
	version       uint64
	before, after []byte
	leftOpen      *obstacle
}

func (x *session) report(o outcome) {
	x.outcomes, x.reported[x.hash(o.key)] = append(x.outcomes, o), o.leftOpen != nil
}

// nextOutcomes takes a page of them.
func (x *session) nextOutcomes() (page []*recantpb.ReplayOutcome) {
	for bytes := 0; len(x.outcomes) > 0; x.outcomes = x.outcomes[1:] {
		o := x.outcomes[0].proto()
		size := protowire.SizeBytes(o.SizeVT()) + 1
		if !recantpb.Fits(len(page), bytes, size) {
			return page
		}
		page, bytes = append(page, o), bytes+size
	}
	x.outcomes = nil
	return page
}

func (x *session) reportSettled(lines []*line) {
	for _, l := range lines {
		if !x.dry || !x.wasReported(l.key) {
			x.report(outcome{key: l.key, version: l.actual(uint64(hlc.Max)).Version, before: l.head(), after: l.final.json})
		}
	}
}

// leave reports those of some keys that are conflicts, or may be.
func (x *session) leave(lines []*line, why *obstacle) {
	for _, l := range lines {
		if (l.onset != 0 || l.obstacle != nil) && !x.reported[x.hash(l.key)] {
			x.report(outcome{key: l.key, leftOpen: why})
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
				x.report(outcome{key: l.key, version: before.Version, before: before.Value, after: e.Value})
			}
			before = e
		}
	}
}

func (of outcome) proto() *recantpb.ReplayOutcome {
	o, before, after := &recantpb.ReplayOutcome{Key: of.key, Version: of.version}, of.before, of.after
	if of.leftOpen != nil {
		o.LeftOpen, o.Why = of.leftOpen.code, of.leftOpen.why
	}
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
