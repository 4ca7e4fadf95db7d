package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	storyBatch = 500
	pollPause  = 40 * time.Millisecond
)

func (r *run) storyPrefix(story int) string { return fmt.Sprintf("%sstory%d/", r.h.Prefix, story) }

// storyKey puts the keys of every second story in partitions of ten, in a run with transactions.
func (r *run) storyKey(story, i int) string {
	key := fmt.Sprintf("%s%06d", r.storyPrefix(story), i)
	if r.Mix.Tellers > 0 && story%2 == 0 {
		key += fmt.Sprintf("{%d}", i/10)
	}
	return key
}

// storyKeys returns about percent of a story's keys.
func (c *caller) storyKeys(story, percent int) (keys []string) {
	for i := range c.Mix.StoryKeys {
		if c.chance(percent) {
			keys = append(keys, c.storyKey(story, i))
		}
	}
	return keys
}

// tellStory runs a bad job on new records and rolls it back, while others keep editing them. It
// may then roll the same changes back again, or roll back the rollback.
func (c *caller) tellStory(ctx context.Context) {
	story := int(c.story.Add(1))
	bad, runName := c.actor("bad", story), c.actor("run", story)
	editSome := func(ctx context.Context, c *caller, percent int, actor, runName string) {
		for keys := range slices.Chunk(c.storyKeys(story, percent), storyBatch) {
			c.move()
			c.editAll(ctx, keys, actor, runName, 40)
		}
	}
	editSome(ctx, c, 80, c.actor("loader", 0), "")
	editSome(ctx, c, 60, bad, runName)

	racing, stop := context.WithCancel(ctx)
	var racers sync.WaitGroup
	defer racers.Wait()
	defer stop()
	other := c.newCaller(c.door)
	racers.Go(func() {
		for range 8 {
			editSome(racing, other, 4, c.actor("racer", 0), "")
			if other.chance(30) {
				editSome(racing, other, 2, bad, runName)
			}
			if !other.rest(racing, c.Mix.StoryPause/2) {
				return
			}
		}
	})
	editSome(ctx, c, 15, bad, runName)

	req := c.badJobRequest(story)
	id := c.rollBack(ctx, req)
	switch n := c.IntN(100); {
	case id == "":
	case n < 20:
		c.rollBack(ctx, &pb.CreateRollbackRequest{Select: req.Select})
	case n < 45:
		c.rollBack(ctx, &pb.CreateRollbackRequest{Select: &pb.Selector{Rollback: id}})
	}
}

func (c *caller) badJobRequest(story int) *pb.CreateRollbackRequest {
	bad, runName := []string{c.actor("bad", story)}, c.actor("run", story)
	some := c.storyKeys(story, 20)
	s := pick(c, []*pb.Selector{
		{Run: runName},
		{Actors: bad, Run: runName},
		{Actors: bad, AllTime: true},
		{Actors: bad, Prefix: c.storyPrefix(story), From: max(c.past(time.Second), 2)},
		{Run: runName, Keys: append(some[:min(len(some), pb.MaxBatchItems-1)], c.storyKey(story, c.Mix.StoryKeys))},
	})
	return &pb.CreateRollbackRequest{Select: s, SuspendActor: len(s.Actors) > 0 && c.chance(40)}
}

// rollBack takes a rollback through its life, and returns its ID if it came to rest in time.
func (c *caller) rollBack(ctx context.Context, req *pb.CreateRollbackRequest) string {
	req.Reason, req.DryRun = fmt.Sprintf("%s-r%d", c.name, c.writes.Add(1)), c.chance(30)
	req.Mark = req.DryRun && c.chance(50)
	c.step(StepCreate, "")
	rb := &history.Rollback{Request: req, Asked: c.now()}
	if !req.DryRun {
		rb.Released = rb.Asked
	}
	c.note(func(h *history.History) { h.Rollbacks = append(h.Rollbacks, rb) })
	var id string
	for again := true; again; again = c.chance(20) {
		c.move()
		c.next.idempotencyKey = req.Reason
		status, call, err := insist(ctx, c, "create rollback", api.CreateRollback, req)
		if err != nil {
			return ""
		}
		rb.Statuses, id = append(rb.Statuses, history.Status{Call: call, Rollback: status}), status.Id
	}
	c.note(func(*history.History) { c.rollbackIDs = append(c.rollbackIDs, id) })

	if req.DryRun {
		c.step(StepPlanning, id)
		if c.report(ctx, rb, id) != nil {
			return ""
		}
		if req.Mark {
			c.readMarks(ctx, rb, id)
		}
		c.step(StepStart, id)
		rb.Released = c.now()
		c.control(ctx, rb, id, pb.RollbackAction_ROLLBACK_ACTION_START)
	}
	c.step(StepRunning, id)
	switch n := c.IntN(100); {
	case n < 25:
		c.pauseAndResume(ctx, rb, id)
	case n < 37:
		c.step(StepCancel, id)
		rb.Cancelled = true
		c.control(ctx, rb, id, pb.RollbackAction_ROLLBACK_ACTION_CANCEL)
	}
	if c.report(ctx, rb, id) != nil {
		return ""
	}
	if c.Mix.Resolves && len(rb.Conflicts) > 0 && c.chance(70) {
		c.resolveConflicts(ctx, rb, id)
		if c.report(ctx, rb, id) != nil {
			return ""
		}
	}
	return id
}

// readMarks reads some of the keys that a finished plan would revert.
func (c *caller) readMarks(ctx context.Context, rb *history.Rollback, id string) {
	reader := c.newCaller(pick(c, c.doors.Load().byNode))
	reader.grpcOnly = true
	page, _, err := insist(ctx, reader, "outcomes", api.ListRollbackKeys, &pb.ListRollbackKeysRequest{Id: id, Outcome: pb.Outcome_OUTCOME_REVERTED, Limit: 40})
	if err != nil || len(page.Keys) == 0 {
		return
	}
	req := &pb.GetRequest{}
	for _, k := range page.Keys {
		req.Keys = append(req.Keys, k.Key)
	}
	if resp, _, err := insist(ctx, reader, "marks", api.Get, req); err == nil {
		rb.ToRevert = resp.Records
	}
}

func (c *caller) pauseAndResume(ctx context.Context, rb *history.Rollback, id string) {
	c.step(StepPause, id)
	c.control(ctx, rb, id, pb.RollbackAction_ROLLBACK_ACTION_PAUSE)
	paused := rb.Statuses[len(rb.Statuses)-1].State == pb.RollbackState_ROLLBACK_STATE_PAUSED
	if paused {
		c.watchPause(ctx, rb, id)
	}
	c.step(StepResume, id)
	if c.control(ctx, rb, id, pb.RollbackAction_ROLLBACK_ACTION_RESUME) && paused && hasKeyedControls(id) {
		rb.Resumed = c.now()
		c.control(ctx, rb, id, pb.RollbackAction_ROLLBACK_ACTION_PAUSE) // a repeat, which must change nothing
	}
}

// hasKeyedControls holds for half of the rollbacks, as a call with a key and one without take different paths.
func hasKeyedControls(id string) bool { return id[len(id)-1]%2 == 0 }

// watchPause notes a stretch of history in which a rollback must be still. It needs no clock.
func (c *caller) watchPause(ctx context.Context, rb *history.Rollback, id string) {
	var cuts []uint64
	for len(cuts) < 2 {
		page, _, err := insist(ctx, c, "audit", api.Audit, &pb.AuditRequest{Rollback: id, Limit: 1})
		if err != nil || !c.rest(ctx, pollPause) {
			return
		}
		cuts = append(cuts, page.AsOf)
	}
	rb.PausedFrom, rb.PausedTo = cuts[0], cuts[1]
}

// control may be refused, because the rollback may have finished. Its status will show what happened.
func (c *caller) control(ctx context.Context, rb *history.Rollback, id string, action pb.RollbackAction) (granted bool) {
	c.move()
	if hasKeyedControls(id) {
		c.next.idempotencyKey = id
	}
	status, call, err := insist(ctx, c, "control rollback", api.ControlRollback, &pb.ControlRollbackRequest{Id: id, Action: action})
	if err == nil {
		rb.Statuses = append(rb.Statuses, history.Status{Call: call, Rollback: status})
	}
	return err == nil
}

// await returns a rollback's state once it is at rest. One that is paused, perhaps by a request
// that was long on its way, is resumed.
func (c *caller) await(ctx context.Context, rb *history.Rollback, id string) (pb.RollbackState, error) {
	for {
		c.move()
		c.next.hasty = c.chance(70)
		status, call, err := insist(ctx, c, "rollback status", api.GetRollback, &pb.GetRollbackRequest{Id: id})
		if err != nil {
			return 0, fmt.Errorf("rollback %s: %w", id, err)
		}
		rb.Statuses = append(rb.Statuses, history.Status{Call: call, Rollback: status})
		switch status.State {
		case pb.RollbackState_ROLLBACK_STATE_PLANNING, pb.RollbackState_ROLLBACK_STATE_RUNNING:
		case pb.RollbackState_ROLLBACK_STATE_PAUSED:
			c.control(ctx, rb, id, pb.RollbackAction_ROLLBACK_ACTION_RESUME)
		default:
			if status.State != pb.RollbackState_ROLLBACK_STATE_PLANNED || rb.Released.Seq == 0 {
				return status.State, nil
			}
			c.control(ctx, rb, id, pb.RollbackAction_ROLLBACK_ACTION_START)
		}
		if !c.rest(ctx, pollPause) {
			return 0, fmt.Errorf("rollback %s has not finished: %v", id, status)
		}
	}
}

// report waits for a rollback to come to rest, and records its lists.
func (c *caller) report(ctx context.Context, rb *history.Rollback, id string) error {
	state, err := c.await(ctx, rb, id)
	if err != nil {
		return err
	}
	limit := uint32(min(c.Mix.StoryKeys/pick(c, []int{1, 8})+1, pb.MaxPageRows))

	outcomes := history.Outcomes{State: state}
	outcomes.Pages, err = readPages(ctx, c, "rollback keys", api.ListRollbackKeys, -1,
		func(cursor string) *pb.ListRollbackKeysRequest {
			c.step(StepOutcomes, id)
			return &pb.ListRollbackKeysRequest{Id: id, Limit: limit, Cursor: cursor}
		},
		func(resp *pb.ListRollbackKeysResponse) { outcomes.Keys = append(outcomes.Keys, resp.Keys...) })
	if err != nil {
		return err
	}
	rb.Outcomes = append(rb.Outcomes, outcomes)
	if state != pb.RollbackState_ROLLBACK_STATE_COMPLETE {
		return nil
	}

	conflicts, err := c.listConflicts(ctx, id, limit)
	if err == nil {
		rb.Conflicts = append(rb.Conflicts, conflicts)
	}
	return err
}

func (c *caller) listConflicts(ctx context.Context, id string, limit uint32) (conflicts history.Conflicts, err error) {
	conflicts.Pages, err = readPages(ctx, c, "conflicts", api.ListConflicts, -1,
		func(cursor string) *pb.ListConflictsRequest {
			c.step(StepConflicts, id)
			return &pb.ListConflictsRequest{Id: id, Limit: limit, Cursor: cursor}
		},
		func(resp *pb.ListConflictsResponse) { conflicts.List = append(conflicts.List, resp.Conflicts...) })
	return conflicts, err
}
