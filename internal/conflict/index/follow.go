package index

// Every replica keeps its group's marks, by reading its conflict indexes once and then following the rows that it applies.
//
// That is safe because the marks follow from the store alone, and a feed either has every row or breaks. They are used only
// from a moment at which no row was waiting, and a new leader first waits for those of earlier terms. At any other time, reads look them up.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/rowfeed"
)

// maxFeedBytes may wait while a replica first reads its indexes. Past that it starts again.
const maxFeedBytes = 64 << 20

var errNoRoom = errors.New("the room for marks is kept for leaders")

// follower is one replica's marks, for as long as its feed lasts.
type follower struct {
	replica *replica.Replica
	feed    *rowfeed.Feed
	marks   *marks.Marks
	// begun is closed once the marks lack nothing from before the feed, or the feed is broken.
	begun chan struct{}
	// stop breaks the feed and gives back the marks' room.
	stop      func()
	inherited bool
	// planned has the plans that mark.
	planned atomic.Pointer[[]string]

	// The rest belongs to its goroutine.
	sources map[string]source
	reader  trace.SavedReader
}

// source is where one rollback's marks come from.
type source struct {
	*marks.Source
	// index begins the rows of its conflict index.
	index string
}

// The rows that bear on marks begin so, after a rollback's ID.
var (
	resolveRows, caughtUpRow = table.ResolveRows(""), table.CaughtUpRow("")
	indexRows, oldIndexRows  = table.IndexRows(&pb.Pass{Repairs: true}), table.IndexRows(&pb.Pass{})
)

// cutID returns a row's first part, and the rest.
func cutID(row string) (id, rest string) {
	id, _, _ = strings.Cut(row, "/")
	return id, row[len(id):]
}

func bearsOnMarks(row string) bool {
	id, rest := cutID(row)
	return strings.HasPrefix(row, table.IndexList) || strings.HasPrefix(id, table.IDPrefix) &&
		(strings.HasPrefix(rest, indexRows) || strings.HasPrefix(rest, oldIndexRows) || strings.HasPrefix(rest, resolveRows) || rest == caughtUpRow)
}

// await returns once the marks have all that the replica had applied before the call.
func (f *follower) await(ctx context.Context) error {
	select {
	case <-f.begun:
		return f.feed.Await(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// inherit goes on from a group that has been sealed, and whose marks this one shares.
func (f *follower) inherit(ctx context.Context, parent *follower) error {
	if err := parent.await(ctx); err != nil {
		return err
	}
	for id, s := range parent.sources {
		// The feed may lack some rows of a plan that the parent took up after the split.
		if plan, isPlan := marks.CutPlan(id); !isPlan || slices.Contains(f.plans(), plan) {
			f.sources[id] = source{s.Inherit(), s.index}
		}
	}
	return f.followPlans(ctx.Err)
}

// load reads the indexes that may have an open conflict.
func (f *follower) load(step func() error) error {
	ids, err := storedIn(f.replica)
	for i := 0; i < len(ids) && err == nil; i++ {
		err = f.loadIndex(ids[i], false, step)
	}
	if err != nil {
		return err
	}
	return f.followPlans(step)
}

// addSource reads only the resolves that a rollback's index lacks. Unless its keys are to be read too, the store may be ahead of the feed.
func (f *follower) addSource(id string, keysToo bool, step func() error) (saved, error) {
	index, err := savedIn(f.replica, id)
	if err != nil {
		return index, err
	}
	var whole hlc.Timestamp
	if keysToo {
		whole = index.whole
	}
	s := source{marks.NewSource(f.marks, id, whole), index.prefix}
	f.sources[id] = s
	if index.whole == 0 {
		return index, storedResolves(f.replica, id, 0, s.Resolve, step)
	}
	return index, loadResolves(f.replica, id, index.whole, s.Resolve, step)
}

// loadIndex reads one. If it takes the place of another, the keys that are not open in it lose their marks.
func (f *follower) loadIndex(id string, replaces bool, step func() error) error {
	index, err := f.addSource(id, true, step)
	if err != nil {
		return err
	}
	s, keys, asOf := f.sources[id], trace.Listed, trace.Moment{At: min(index.whole, index.through)} // through is zero if it is withdrawn
	if replaces {
		keys = trace.Histories
	}
	for h, err := range keys(index.rows, "", "", asOf) {
		if err := cmp.Or(err, step()); err != nil {
			return err
		}
		if open := h.Open(index.whole); open || replaces {
			s.Found(h.Key, open)
		}
	}
	s.Flush()
	// A save that is under way has written some rows already, and the feed has only the others.
	expected, err := table.ReadVersion(f.replica.Store(), table.IndexList+id)
	if err != nil || expected <= index.whole {
		return err
	}
	for row, err := range index.rows.Scan("", "") {
		if err == nil {
			_, err = f.reader.Read(row, s.Span)
		}
		if err := cmp.Or(err, step()); err != nil {
			return err
		}
	}
	return nil
}

// follow takes the feed's rows until it fails. It calls level whenever none waits.
func (f *follower) follow(ctx context.Context, level func(), step func() error) error {
	for {
		rows, err := f.feed.Take(ctx, level)
		for i := 0; i < len(rows) && err == nil; i++ {
			err = cmp.Or(f.take(rows[i], step), step())
		}
		if err != nil {
			return err
		}
	}
}

func (f *follower) take(row rowfeed.Row, step func() error) error {
	if err := f.takePlans(store.Row{Key: row.Key, Value: row.Value}, step); err != nil || !bearsOnMarks(row.Key) {
		return err
	}
	id, rest := cutID(row.Key)
	switch listed := strings.HasPrefix(row.Key, table.IndexList); {
	case listed && table.VersionIn(row.Value) == 0: // a recovery has lost the rollback's record, and withdraws its marks
		return rowfeed.ErrReplaced
	case listed:
		return nil
	case rest == caughtUpRow:
		return f.loadIndex(id, true, step)
	}
	if _, known := f.sources[id]; !known {
		if _, err := f.addSource(strings.Clone(id), false, step); err != nil {
			return err
		}
	}
	s := f.sources[id]
	if key, ok := strings.CutPrefix(rest, resolveRows); ok {
		s.Resolve(key, table.VersionIn(row.Value))
	} else if name, ok := strings.CutPrefix(row.Key, s.index); ok {
		whole, err := f.reader.Read(store.Row{Key: name, Value: row.Value}, s.Span)
		if err != nil {
			return err
		}
		s.Reach(whole, func() { _ = step() }) // it cannot stop halfway, and the next step fails too
	}
	return nil
}
