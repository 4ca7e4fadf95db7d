package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/recantpb"
)

// A recovery can put changes behind a cursor in two ways. It commits the end of a surviving log, which may have a write that
// the lost replicas had refused. And a cursor from the fenced side may be past the recovery's stamp. So cursors carry their bearings.

// bearings are what a cursor's last page knew of recoveries. They are zero, and take no room, until there has been one.
type bearings struct {
	epoch uint64
	// began is that recovery's stamp, as a takeover may overrule an epoch with its own number. It is zero in a cursor of release 0.5.0.
	began hlc.Timestamp
	// gaps counts those of the layout that it has dealt with.
	gaps int
	// start is a feed's first version, and again the position from which it reads the next gap again.
	start hlc.Timestamp
	again cursor.Cursor
}

const (
	bearingsMark = "!"
	// Release 0.5.0 writes all but the last of these, and reads no further.
	bearingsForm, leastBearings = "%x.%x.%x.%x.%x", 4
)

func bearingsIn(layout *cluster.Layout) bearings {
	return bearings{epoch: layout.LastRecovery().Epoch, began: layout.LastRecovery().At, gaps: len(layout.Gaps)}
}

func (b bearings) addTo(text string) string {
	if b.epoch == 0 && b.gaps == 0 {
		return text
	}
	text += bearingsMark + fmt.Sprintf(bearingsForm, b.epoch, b.gaps, uint64(b.start), uint64(b.again.Version), uint64(b.began))
	if b.again.Key != "" {
		text += bearingsMark + cursor.Encode(b.again, nil)
	}
	return text
}

func cutBearings(text string, layout *cluster.Layout) (rest string, b bearings, _ error) {
	rest, suffix, found := strings.Cut(text, bearingsMark)
	if !found {
		return rest, b, nil
	}
	suffix, again, exact := strings.Cut(suffix, bearingsMark)
	n, err := fmt.Sscanf(suffix, bearingsForm, &b.epoch, &b.gaps, &b.start, &b.again.Version, &b.began)
	if n == leastBearings {
		err = nil
	}
	if exact && err == nil {
		b.again, err = cursor.Decode(again, nil)
	}
	if err != nil {
		return "", b, errDamagedCursor
	}
	if b.epoch > layout.LastRecovery().Epoch {
		return "", b, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the cursor is from after recovery %d, of which this node has not heard; ask another node", b.epoch)
	}
	i := slices.IndexFunc(layout.Recoveries, func(r cluster.Recovery) bool { return r.Epoch == b.epoch && cmp.Or(b.began, r.At) == r.At })
	if i >= 0 {
		b.began = layout.Recoveries[i].At
	} else if b.epoch != 0 {
		return "", b, recantpb.Invalidf("the cursor is from epoch %d, whose history has been given up for that of fenced disks or of a standby; start again without it, from before that epoch's gaps", b.epoch)
	}
	return rest, b, nil
}

// cross brings the bearings into a layout's epoch. It returns the last version that the two epochs can share.
func (b *bearings) cross(layout *cluster.Layout) hlc.Timestamp {
	next := slices.IndexFunc(layout.Recoveries, func(r cluster.Recovery) bool { return r.Epoch > b.epoch })
	if next < 0 {
		return hlc.Max
	}
	shared := layout.InheritedGaps
	for shared < len(layout.Gaps) && layout.Gaps[shared].Epoch <= max(b.epoch, layout.Seam.Epoch) { // every cursor is younger than a seam
		shared++
	}
	if b.epoch, b.began = layout.LastRecovery().Epoch, layout.LastRecovery().At; shared <= b.gaps {
		b.gaps, b.again = shared, cursor.Cursor{}
	}
	return layout.Recoveries[next].At
}

// unknown returns the gaps that it has yet to deal with.
func (b bearings) unknown(layout *cluster.Layout) []cluster.Gap {
	return layout.Gaps[min(b.gaps, len(layout.Gaps)):]
}

// gapsUpTo returns the gaps that the filter overlaps, up to a cut.
func (q inquiry) gapsUpTo(cut hlc.Timestamp) []*recantpb.Gap {
	return q.router.Layout().GapsBetween(hlc.Timestamp(q.req.From), cut, q.req.Keys)
}

// pageOfGap returns the matches that are left in a gap, between two positions.
func (q inquiry) pageOfGap(ctx context.Context, gap cluster.Gap, from, passed cursor.Cursor) (page, error) {
	if from.Version <= gap.After {
		from = cursor.Cursor{Version: gap.After + 1}
	}
	if from.AsOf = min(gap.UpTo, lastPassed(passed)); from.Version > from.AsOf || !q.layout.HasKeysIn(gap, q.req.Keys) || !gap.Meets(q.shards.First, q.shards.Last) {
		return page{}, nil
	}
	q.req = proto.CloneOf(q.req)
	q.req.Keys = slices.DeleteFunc(q.req.Keys, func(key string) bool { return !q.layout.HasKeysIn(gap, []string{key}) })
	return route.Replan(func() (page, error) {
		q.layout = q.router.Layout()
		q.groups = slices.DeleteFunc(filterOf(q.req).Compile().Groups(q.layout), func(g cluster.GroupID) bool { return !gap.Meets(q.layout.ShardRange(g)) })
		return q.within(q.shards).page(ctx, from, nil)
	})
}

// lastPassed returns the last version of which a position has passed any change.
func lastPassed(position cursor.Cursor) hlc.Timestamp {
	if position.Key != "" {
		return position.Version
	}
	return max(position.Version, 1) - 1
}

// checkNothingBehind refuses an audit's cursor if a recovery may have put a match behind it. An audit's rows are in order, so it cannot go back for those.
func (q inquiry) checkNothingBehind(ctx context.Context, position cursor.Cursor, b bearings) error {
	behind := lastPassed(position) > b.cross(q.layout)
	for _, gap := range b.unknown(q.layout) {
		left, err := q.pageOfGap(ctx, gap, cursor.Cursor{}, position)
		if err != nil {
			return err
		}
		behind = behind || len(left.changes) > 0
	}
	if behind {
		return recantpb.Invalidf("the cursor is from before recovery %d, and has passed changes that may since have been lost or kept in a gap; start again without it", b.epoch)
	}
	return nil
}

// passedBeyond returns what the feed has passed after the end of a recovery's gaps. The side that was left out gave it that, so it is lost too.
func (f *feed) passedBeyond(parted hlc.Timestamp, layout *cluster.Layout) (spans []*recantpb.Gap) {
	for _, gap := range f.bearings.unknown(layout) {
		if gap.UpTo == parted && layout.HasKeysIn(gap, f.query.Keys) {
			gap.After, gap.UpTo = parted, lastPassed(f.position)
			spans = append(spans, gap.Proto())
		}
	}
	return spans
}

// catchUp names the gaps that the feed has passed without knowing, and returns a page of what is left of them.
func (f *feed) catchUp(ctx context.Context, layout *cluster.Layout) (p page, gaps []*recantpb.Gap, err error) {
	unknown := f.bearings.unknown(layout)
	for _, gap := range unknown {
		if gap.Overlaps(f.bearings.start, lastPassed(f.position)) && layout.HasKeysIn(gap, f.query.Keys) && !f.outside(gap.Proto()) {
			gaps = append(gaps, gap.Proto())
		}
	}
	for _, gap := range unknown {
		from := f.bearings.again
		if from.Version < f.bearings.start {
			from = cursor.Cursor{Version: f.bearings.start}
		}
		if p, err = f.inquiry().pageOfGap(ctx, gap, from, f.position); err != nil {
			return page{}, nil, err
		} else if p.more {
			f.bearings.again = p.end(0)
			break
		}
		if f.bearings.gaps, f.bearings.again = f.bearings.gaps+1, (cursor.Cursor{}); len(p.changes) > 0 {
			break
		}
	}
	return p, gaps, nil
}
