package cluster

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Recovery is what every node knows of one, from its layout.
type Recovery struct {
	// Epoch is the number of the one that it began.
	Epoch uint64 `json:"epoch"`
	// At is above every stamp on the disks that went on, and below every later one.
	At hlc.Timestamp `json:"at"`
	// Actor ordered it, through Via if that is a delegate.
	Actor  string `json:"actor"`
	Via    string `json:"via,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Request is set for a vouch with an idempotency key, so that a late attempt of it does not recover again.
	Request uint64 `json:"request,omitempty"`
	// Cut is set for a standby's takeover, which kept all that was committed up to it, and nothing that was not.
	Cut hlc.Timestamp `json:"cut,omitempty"`
}

// Gap is a span of some shards' history from which a recovery may have lost changes.
type Gap struct {
	// Epoch is that recovery's.
	Epoch      uint64 `json:"epoch"`
	FirstShard uint32 `json:"first_shard"`
	LastShard  uint32 `json:"last_shard"`
	// After is the last stamp that the surviving log was known to have committed, and UpTo the recovery's At.
	After hlc.Timestamp `json:"after"`
	UpTo  hlc.Timestamp `json:"up_to"`
}

// HasShard reports whether the gap is in a shard.
func (g Gap) HasShard(shard uint32) bool { return g.FirstShard <= shard && shard <= g.LastShard }

// Spans reports whether a version lies in the gap's span.
func (g Gap) Spans(version hlc.Timestamp) bool { return g.After < version && version <= g.UpTo }

// HasTail reports whether the first trace of a gap's epoch has looked, from its start, for lost versions past the gap's end.
func (l *Layout) HasTail(g Gap) bool { return l.Has(format.GapTails) && g.Epoch > l.UntailedEpochs }

// LogEndIn returns the part of a gap whose surviving changes are the end of the log that a recovery went on from,
// and were not known to be committed. It returns the zero Gap, which spans nothing, if there is none.
func (l *Layout) LogEndIn(gap Gap) Gap {
	sameEnd := func(end Gap) bool { end.After = gap.After; return end == gap }
	if i := slices.IndexFunc(l.LogEnds, sameEnd); i >= 0 {
		gap.After = max(gap.After, l.LogEnds[i].After)
		return gap
	}
	var former uint64
	for _, r := range l.Recoveries {
		if r.At == gap.UpTo && r.Epoch == l.EpochAfter(former) && r.Cut == 0 { // or else it covers a time in which another side served
			return gap
		}
		former = r.Epoch
	}
	return Gap{}
}

// AllLogEnds returns the LogEnds of a cluster that is restored from this one.
func (l *Layout) AllLogEnds() (ends []Gap) {
	for _, gap := range l.Gaps {
		if end := l.LogEndIn(gap); end != (Gap{}) {
			ends = append(ends, end)
		}
	}
	slices.SortStableFunc(ends, func(a, b Gap) int { return cmp.Compare(a.After, b.After) }) // the widest is found first
	return ends
}

// LastRecovery returns the zero Recovery if there has been none.
func (l *Layout) LastRecovery() Recovery {
	if len(l.Recoveries) == 0 {
		return Recovery{}
	}
	return l.Recoveries[len(l.Recoveries)-1]
}
