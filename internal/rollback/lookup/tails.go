package lookup

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/recantpb"
)

// The side that a recovery leaves out may serve on, and never be heard of again. Its later versions lie past the gap, and are numbers
// like any of this side's. So all time after an epoch's first gap is that gap's tail, where a version is lost if history lacks it.
//
// An epoch's first trace has the tail. Its later traces, for the gaps that fenced disks show, leave that to it.

// A look ahead ends after so many changes, or so many bytes of reads to ask about.
const aheadChanges, aheadBytes = 1 << 14, 1 << 18

// askedAtOnce of the longest keys fit in one call.
const askedAtOnce = 1 << 11

// tail is zero for an epoch that has none.
type tail struct{ after hlc.Timestamp }

func tailOf(layout *cluster.Layout, first cluster.Gap) tail {
	if !layout.HasTail(first) {
		return tail{}
	}
	return tail{first.UpTo}
}

func (t tail) has(version hlc.Timestamp) bool { return t.after != 0 && version > t.after }

// mayLackInTail reports whether a read is this trace's to list, if history lacks it. A later epoch lists what its own gaps and tail have.
func (l *Losses) mayLackInTail(read change.Ref, partitions recantpb.Partitions) bool {
	return l.tail.has(read.Version) && len(l.earlier) == 0 && !l.laterTail.has(read.Version) &&
		!slices.ContainsFunc(l.later, func(gap cluster.Gap) bool { return l.spans(gap, read, partitions) })
}

// AsksAhead reports whether ReadBy needs LookAhead to have seen each change.
func (l *Losses) AsksAhead() bool {
	return l != nil && l.history != nil && l.tail.after != 0 && len(l.earlier) == 0
}

// LookAhead is Note and Ask for the first of some changes. It returns the last that it has seen, or zero if there is none.
func (l *Losses) LookAhead(ctx context.Context, changes iter.Seq2[*change.Change, error], partitions recantpb.Partitions) (last hlc.Timestamp, err error) {
	seen := 0
	for c, err := range changes {
		if err != nil {
			return 0, err
		}
		l.Note(c, partitions)
		if last, seen = c.Version, seen+1; seen == aheadChanges || l.notedBytes >= aheadBytes {
			break
		}
	}
	_, err = l.Ask(ctx, l.history)
	return last, err
}

// Note keeps the versions in the tail that a change declares. It and Ask belong to one goroutine.
func (l *Losses) Note(c *change.Change, partitions recantpb.Partitions) {
	for _, read := range c.Reads {
		if l.mayLackInTail(read, partitions) && !recantpb.IsSystemKey(c.Key) {
			l.noted, l.notedBytes = append(l.noted, change.Ref{Key: strings.Clone(read.Key), Version: read.Version}), l.notedBytes+len(read.Key)+8
		}
	}
}

// Ask reports whether history lacks any of the versions that have been noted since the last call. ReadBy then knows which.
func (l *Losses) Ask(ctx context.Context, history *Lookup) (lacksSome bool, _ error) {
	noted := l.noted
	l.noted, l.notedBytes = nil, 0
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	for reads := range slices.Chunk(noted, askedAtOnce) {
		missing, err := route.Replan(func() ([]change.Ref, error) { return history.MissingOf(ctx, reads) })
		if err != nil {
			return false, err
		}
		for _, read := range missing {
			lacksSome = true
			l.missing.Store(read, true)
		}
	}
	return lacksSome, nil
}
