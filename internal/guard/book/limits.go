package book

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Limit is one that a change counts toward.
type Limit struct {
	// Counter is the same for all the changes that count together.
	Counter string
	Most    uint64
	span    string
}

// Passed returns why a change beyond the limit is a breach.
func (l Limit) Passed() error {
	return fmt.Errorf("its actor would pass the limit of %d changes %s", l.Most, l.span)
}

// Limits appends those of a change at some time.
func (g *Guard) Limits(limits []Limit, actor, run string, at hlc.Timestamp) []Limit {
	if g.MaxChangesPerRun == nil && g.MaxChangesPerHour == nil {
		return limits
	}
	name := binary.BigEndian.AppendUint64(make([]byte, 0, 128), g.Since)
	name = append(binary.AppendUvarint(name, uint64(len(actor))), actor...)
	hourly := func(kind byte) string {
		return string(binary.AppendUvarint(append(name, kind), uint64(at/hlc.Timestamp(time.Hour))))
	}
	if most := g.MaxChangesPerRun; most != nil && run != "" {
		limits = append(limits, Limit{string(append(append(name, 'r'), run...)), *most, "in a run"})
	} else if most != nil {
		limits = append(limits, Limit{hourly('n'), *most, "with no run in an hour"})
	}
	if most := g.MaxChangesPerHour; most != nil {
		limits = append(limits, Limit{hourly('h'), *most, "in an hour"})
	}
	return limits
}

// Counts has all the changes that have passed, by counter. It is for whoever sees every one.
type Counts map[string]uint64

// Take counts as many of some changes as their limits allow. It returns how many that is, and why the rest are breaches.
func (c Counts) Take(limits []Limit, changes uint64) (taken uint64, why error) {
	for _, l := range limits {
		if room := l.Most - c[l.Counter]; room < changes {
			changes, why = room, l.Passed()
		}
	}
	for _, l := range limits {
		c[l.Counter] += changes
	}
	return changes, why
}
