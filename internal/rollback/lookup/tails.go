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

// LookAhead asks history for the versions in the tail that the first of some changes declare. It returns the last change that
// it has seen, or zero if there is none.
func (l *Losses) LookAhead(ctx context.Context, changes iter.Seq2[*change.Change, error], partitions recantpb.Partitions) (last hlc.Timestamp, _ error) {
	var reads []change.Ref
	seen, bytes := 0, 0
	for c, err := range changes {
		if err != nil {
			return 0, err
		}
		for _, read := range c.Reads {
			if l.mayLackInTail(read, partitions) && !recantpb.IsSystemKey(c.Key) {
				reads, bytes = append(reads, change.Ref{Key: strings.Clone(read.Key), Version: read.Version}), bytes+len(read.Key)+8
			}
		}
		if last, seen = c.Version, seen+1; seen == aheadChanges || bytes >= aheadBytes {
			break
		}
	}
	if len(reads) == 0 {
		return last, nil
	}
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	missing, err := route.Replan(func() ([]change.Ref, error) { return l.history.MissingOf(ctx, reads) })
	for _, read := range missing {
		l.missing.Store(read, true)
	}
	return last, err
}
