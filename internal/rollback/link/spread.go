package link

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/system/fanout"
)

// Most transactions share no key with another, and each of those is a unit by itself. Where the selector names all the members, every
// group can tell that of its own keys (census.go). So the driver only cuts time into batches, and deals runs of those to
// the groups as tasks (task.go). It is sent just the knotted transactions, and links them as it otherwise would all.
//
// It is safe because a task uses a transaction only if it has every member and none is knotted, and because no row counts
// unless every task has found all its transactions whole: a missing member might share a key with any other.

// spread is the part of the progress that says how the groups share the work.
type spread struct {
	// Rows will be Found.Rows. Bounds has the last commit time of each batch, as a table.ListOf.
	Rows    string `json:"rows"`
	Bounds  []byte `json:"bounds"`
	PerTask int    `json:"per_task"`
	Members uint64 `json:"members"`
	// Taken counts the first tasks, whose knotted members are in the list. They stored so many Units, of so many Keys.
	Taken int    `json:"taken"`
	Units uint64 `json:"units"`
	Keys  uint64 `json:"keys"`
}

func (s *spread) units() uint64 {
	if s == nil {
		return 0
	}
	return s.Units
}

const (
	// A task has about so many members at most, in so many bytes and batches.
	taskMembers, taskBytes, taskBatches = 32 << 10, 2 << 20, 12
	leastTasksAtOnce                    = 4
	// A task is a call and a commit for every group, so there is only one for each groupsPerTask, unless they would be too large.
	groupsPerTask = 4
	// A group has up to groupKeys in a batch. Those of them that it locks then fill about one fragment.
	groupKeys = 320
)

var errUnfit = errors.New("the groups cannot link these transactions")

// planSpread sets Spread, unless the driver is to link them all.
func (l *linking) planSpread(ctx context.Context) error {
	groups := fanout.UntilDone(ctx, l.terms, l.rec.Key(), l.rollbacks.TargetGroups(l.targets), l.census, &pb.CensusRequest{Rollback: l.rec.ID, Targets: l.targets})
	if err := ctx.Err(); err != nil {
		return err
	}
	sum := &pb.Census{First: uint64(hlc.Max)}
	for _, c := range groups {
		sum.Members, sum.Bytes, sum.Knotted, sum.Fellows = sum.Members+c.GetMembers(), sum.Bytes+c.GetBytes(), sum.Knotted+c.GetKnotted(), sum.Fellows+c.GetFellows()
		sum.Balance, sum.First = sum.Balance+c.GetBalance(), min(sum.First, c.GetFirst())
		sum.Singles, sum.TooMany = sum.Singles || c.GetSingles(), sum.TooMany || c.GetTooMany()
	}
	if sum.TooMany || sum.Members == 0 || sum.Balance != 0 || isMostlyKnotted(sum) {
		return nil
	}
	first, err := persist(ctx, l, func() (hlc.Timestamp, error) { return l.lookup.FirstTarget(ctx, l.targets) })
	if err != nil {
		return err
	}
	most := int(min(taskMembers, taskBytes*sum.Members/sum.Bytes))
	bounds := cutBatches(groups, most)
	l.Found.First, l.Found.Singles, l.Found.Batches = min(first, hlc.Timestamp(sum.First)), sum.Singles, uint32(len(bounds))
	l.Room, l.Ranges, l.Unread = l.room, l.rt.Layout().Ranges, nil
	l.Spread = &spread{
		Rows: table.AttemptRows(l.rec.ID, rand.Uint64()), Bounds: table.ListOf(bounds), Members: sum.Members,
		PerTask: max(min(taskBatches, most*len(bounds)/int(sum.Members), groupsPerTask*len(bounds)/max(len(l.Ranges), groupsPerTask*leastTasksAtOnce)), 1),
	}
	return nil
}

// isMostlyKnotted says that the driver might get every member anyway, and the groups many empty batches.
func isMostlyKnotted(sum *pb.Census) bool {
	return sum.Members > batchKeys && sum.Knotted*(sum.Fellows/sum.Members) >= sum.Members
}

// cutBatches returns the last commit time of each. A batch ends once some group has groupKeys in it, or all have most.
func cutBatches(groups []*pb.Census, most int) (bounds []hlc.Timestamp) {
	type sample struct {
		commit hlc.Timestamp
		group  int
	}
	var samples []sample
	for g, c := range groups {
		for _, commit := range c.GetSamples() {
			samples = append(samples, sample{hlc.Timestamp(commit), g})
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.commit, b.commit) })
	inGroup, keys, full := make([]int, len(groups)), 0, false
	for i, s := range samples {
		inGroup[s.group], keys = inGroup[s.group]+sampleEvery, keys+sampleEvery
		if full = full || inGroup[s.group]+sampleEvery > groupKeys || keys >= most; full && i+1 < len(samples) && samples[i+1].commit > s.commit {
			bounds, keys, full = append(bounds, s.commit), 0, false
			clear(inGroup)
		}
	}
	return append(bounds, hlc.Max)
}

// runSpread takes the tasks' results in order, so that the list is the same for every driver, and with it the rows made from it.
func (l *linking) runSpread(ctx context.Context) error {
	bounds, err := table.ListIn(l.Spread.Bounds)
	if err != nil {
		return err
	}
	var work sync.WaitGroup
	defer work.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	groups, perTask, taken := l.rt.Layout().AllGroups(), l.Spread.PerTask, l.Spread.Taken
	links := &pb.Links{Rows: l.Spread.Rows, First: uint64(l.Found.First), Singles: l.Found.Singles}
	begun := make(chan chan *pb.Linked, max(len(groups)/2, leastTasksAtOnce))
	work.Go(func() {
		defer close(begun)
		for n, offset := taken, rand.IntN(len(groups)); n*perTask < len(bounds) && ctx.Err() == nil; n++ {
			task := &pb.LinkTask{Rollback: l.rec.ID, Targets: l.targets, Links: links, Batch: uint32(n * perTask), Groups: uint32(len(groups))}
			if n > 0 {
				task.After = uint64(bounds[n*perTask-1])
			}
			for _, bound := range bounds[n*perTask : min((n+1)*perTask, len(bounds))] {
				task.Bounds = append(task.Bounds, uint64(bound))
			}
			result := make(chan *pb.Linked, 1)
			begun <- result
			work.Go(func() {
				result <- fanout.UntilDone(ctx, l.terms, l.rec.Key(), groups[(offset+n)%len(groups):][:1], l.task, task)[0]
			})
		}
	})
	for result := range begun {
		l.job.Pause()
		if linked := <-result; ctx.Err() == nil {
			if err = l.takeTask(ctx, linked); err != nil {
				stop()
			}
		}
	}
	return cmp.Or(err, ctx.Err())
}

func (l *linking) takeTask(ctx context.Context, linked *pb.Linked) error {
	knotted, err := readMembers(nil, linked.GetKnottedList())
	if err != nil {
		return err
	} else if linked.GetUnfit() {
		return errUnfit
	}
	l.Spread.Taken, l.Spread.Units, l.Spread.Keys = l.Spread.Taken+1, l.Spread.Units+linked.GetUnits(), l.Spread.Keys+linked.GetKeys()
	return l.add(ctx, knotted)
}
