// Package recovery decides how a cluster goes on when Raft alone cannot, because some group has lost its majority or
// cannot show that it has one. It reads no clock, disk or network.
//
// Each node that can be reached gives a Report. Make turns the reports into one Plan, which names the disks that go
// on, the log that each group goes on from, and a Verdict on what may have been lost. A plan begins a new Epoch. Every
// disk that it does not list is fenced, so nothing else in the program ever meets two histories.
package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Epoch is the digests of the plans that have led to it, oldest first, each followed by a dot. A cluster that has never
// been recovered is in the zero epoch. Nodes in different epochs exchange no log, layout or policy.
// A restored cluster's first recovery adds a placeholder for each number that it has inherited.
type Epoch string

// Number counts the recoveries that have led to the epoch. Two epochs that have parted may have the same number.
func (e Epoch) Number() uint64 { return uint64(strings.Count(string(e), ".")) }

// Descends reports whether one or more recoveries lead from an ancestor to e.
func (e Epoch) Descends(ancestor Epoch) bool {
	return e != ancestor && strings.HasPrefix(string(e), string(ancestor))
}

// PartedFrom reports whether two epochs differ, and neither descends from the other. Separate recoveries made them.
func (e Epoch) PartedFrom(other Epoch) bool {
	return e != other && !e.Descends(other) && !other.Descends(e)
}

// Ancestor returns the epoch with a given number on the way to e, or e if the number is not below its own.
func (e Epoch) Ancestor(number uint64) Epoch {
	digests := strings.SplitAfter(string(e), ".")
	return Epoch(strings.Join(digests[:min(number, e.Number())], ""))
}

// Describe names the epoch for people, as "2 (9f86d081884c7d65)".
func (e Epoch) Describe() string {
	if e.Number() == 0 {
		return "0"
	}
	return fmt.Sprintf("%d (%s)", e.Number(), strings.Split(string(e), ".")[e.Number()-1])
}

// PartedAt returns where a layout's history may first have left that of an earlier epoch.
func PartedAt(later *cluster.Layout, epoch uint64) hlc.Timestamp {
	if epoch > 0 && later.LastRecovery().Epoch > epoch && !slices.ContainsFunc(later.Recoveries, func(r cluster.Recovery) bool { return r.Epoch == epoch }) {
		return 0 // it gave that epoch up, and so may have kept anything that the epoch had lost
	}
	first := hlc.Max
	for _, r := range later.Recoveries {
		if r.Epoch > epoch {
			first = min(first, r.At)
		}
	}
	for _, gap := range later.Gaps[later.InheritedGaps:] {
		if gap.Epoch > later.EpochAfter(epoch) { // it may cover an epoch that was given up, and is not listed
			first = min(first, max(gap.After, 1))
		}
	}
	return first
}
