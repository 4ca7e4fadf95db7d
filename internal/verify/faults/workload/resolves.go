package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	// Two people resolve singly, each resolvesEach times, among so few keys that they meet.
	resolvesEach, contestedKeys = 6, 12

	keep    = pb.ResolveAction_RESOLVE_ACTION_KEEP
	restore = pb.ResolveAction_RESOLVE_ACTION_RESTORE
	merge   = pb.ResolveAction_RESOLVE_ACTION_MERGE
	set     = pb.ResolveAction_RESOLVE_ACTION_SET
)

// resolveConflicts has two people and two jobs race each other, and the staff, for the same conflicts.
func (c *caller) resolveConflicts(ctx context.Context, rb *history.Rollback, id string) {
	reviewed := rb.Conflicts[len(rb.Conflicts)-1]
	contested := reviewed.List[:min(len(reviewed.List), contestedKeys)]
	var resolvers sync.WaitGroup
	defer resolvers.Wait()
	if c.Mix.Repairs { // some come first, as a job leaves little open
		c.repairSome(ctx, id, reviewed.List)
		mender := c.newCaller(c.door)
		resolvers.Go(func() { mender.repairSome(ctx, id, reviewed.List) })
	}
	for range 2 {
		person, operator := c.newCaller(c.door), c.newCaller(c.door)
		resolvers.Go(func() {
			for i := 0; i < min(resolvesEach, len(contested)) && ctx.Err() == nil; i++ {
				person.resolve(ctx, rb, id, pick(person, contested).Key)
			}
		})
		resolvers.Go(func() {
			if operator.rest(ctx, pollPause) {
				operator.resolveInBulk(ctx, rb, id, pick(operator, []uint64{reviewed.AsOf[0], 0}))
			}
		})
	}
}

// resolve looks at a key and settles it. It repeats the request until that is answered, and now and then after.
func (c *caller) resolve(ctx context.Context, rb *history.Rollback, id, key string) {
	c.move()
	records, asOf := c.review(ctx, key)
	if len(records) == 0 {
		return
	}
	made := c.newWrite(pb.Op_OP_PUT, key, "", 16)
	r := &history.Resolve{Request: &pb.ResolveRequest{
		Id: id, Key: key, IfVersion: records[0].Version, Action: pick(c, []pb.ResolveAction{keep, restore, merge, set}), Reason: made.Reason,
	}}
	if r.Request.Action == set {
		r.Request.Value = made.Value
	}
	if c.Mix.linksConflicts() {
		if r.Request.AsOf, r.Request.Alone = asOf, c.chance(10); r.Request.Action == set && !r.Request.Alone {
			r.Request.Others = pick(c, []pb.ResolveAction{keep, restore, merge})
		}
	}
	c.step(StepResolve, id)
	for again := true; again && len(r.Attempts) < maxAttempts; c.move() {
		c.next = options{idempotencyKey: made.Reason, hasty: c.chance(50)}
		ref, call, err := send(ctx, c, "resolve", api.Resolve, r.Request)
		r.Attempts = append(r.Attempts, history.Attempt{Call: call, Version: ref.GetVersion(), Err: err})
		again = (err != nil && transient(err) || c.chance(20)) && c.rest(ctx, retryPause)
	}
	c.note(func(*history.History) { rb.Resolves = append(rb.Resolves, r) })
}

func (m Mix) linksConflicts() bool { return m.Tellers > 0 || m.Repairs }

// review reads a key. Where conflicts may be linked, it also says as of when.
func (c *caller) review(ctx context.Context, key string) (_ []*pb.Record, asOf uint64) {
	if !c.Mix.linksConflicts() {
		return c.get(ctx, []string{key}, 0), 0
	}
	seen := c.read(ctx, &pb.ReadRequest{Keys: []string{key}})
	return seen.GetRecords(), seen.GetAsOf()
}

func (c *caller) resolveInBulk(ctx context.Context, rb *history.Rollback, id string, asOf uint64) {
	req := &pb.CreateResolutionRequest{
		Id: id, AsOf: asOf, Action: pick(c, []pb.ResolveAction{keep, restore, merge}), DryRun: c.chance(15),
		Filter: &pb.ConflictFilter{Kind: pick(c, []pb.ConflictKind{0, 0, pb.ConflictKind_CONFLICT_KIND_EDITED, pb.ConflictKind_CONFLICT_KIND_DERIVED})},
		Reason: fmt.Sprintf("%s-j%d", c.name, c.writes.Add(1)),
	}
	c.step(StepBulk, id)
	job := &history.Resolution{Request: req, Asked: c.now()}
	c.note(func(*history.History) { rb.Resolutions = append(rb.Resolutions, job) })
	for again := true; again; again = c.chance(20) {
		c.move()
		c.next.idempotencyKey = req.Reason
		status, _, err := insist(ctx, c, "create resolution", api.CreateResolution, req)
		if err != nil {
			return
		}
		c.noteResolution(job, status)
	}
	if job.Cancelled = c.chance(15); job.Cancelled {
		c.move()
		status, _, err := insist(ctx, c, "cancel resolution", api.CancelResolution, &pb.CancelResolutionRequest{Id: id, Job: job.Statuses[0].Id})
		if err == nil {
			c.noteResolution(job, status)
		}
	}
	_ = c.finishResolution(ctx, job) // one that is left unfinished is taken up by settle
}

func (c *caller) noteResolution(job *history.Resolution, status *pb.Resolution) {
	job.Statuses = append(job.Statuses, status)
	atWork := status.State == pb.RollbackState_ROLLBACK_STATE_RUNNING || status.State == pb.RollbackState_ROLLBACK_STATE_PLANNING
	if !atWork && job.Ended.Seq == 0 {
		job.Ended = c.now()
	}
}

// finishResolution waits for a job to end, and records what it skipped.
func (c *caller) finishResolution(ctx context.Context, job *history.Resolution) error {
	id, jobID := job.Request.Id, job.Statuses[0].Id
	for job.Ended.Seq == 0 {
		if !c.rest(ctx, pollPause) {
			return fmt.Errorf("a resolution has not finished: %v", job.Statuses[len(job.Statuses)-1])
		}
		c.move()
		status, _, err := insist(ctx, c, "resolution status", api.GetResolution, &pb.GetResolutionRequest{Id: id, Job: jobID})
		if err != nil {
			return fmt.Errorf("resolution %s: %w", jobID, err)
		}
		c.noteResolution(job, status)
	}
	skipped := map[string]pb.SkipReason{}
	_, err := readPages(ctx, c, "skipped keys", api.ListSkips, -1,
		func(cursor string) *pb.ListSkipsRequest {
			return &pb.ListSkipsRequest{Id: id, Job: jobID, Limit: uint32(min(c.Mix.StoryKeys/8+1, pb.MaxPageRows)), Cursor: cursor}
		},
		func(resp *pb.ListSkipsResponse) {
			for _, skip := range resp.Skipped {
				skipped[skip.Key] = skip.Reason
			}
		})
	if err == nil {
		job.Skipped = skipped
	}
	return err
}

// settleResolutions finds a rollback's jobs, those whose creation was never answered too, and sees them to their ends.
func (c *caller) settleResolutions(ctx context.Context, rb *history.Rollback, id string) error {
	if len(rb.Resolutions) == 0 {
		return nil
	}
	var listed []*pb.Resolution
	if _, err := readPages(ctx, c, "list resolutions", api.ListResolutions, 0,
		func(cursor string) *pb.ListResolutionsRequest {
			return &pb.ListResolutionsRequest{Id: id, Cursor: cursor}
		},
		func(resp *pb.ListResolutionsResponse) { listed = append(listed, resp.Resolutions...) }); err != nil {
		return err
	}
	for _, job := range rb.Resolutions {
		own := slices.DeleteFunc(slices.Clone(listed), func(s *pb.Resolution) bool { return s.Reason != job.Request.Reason })
		if len(own) == 0 && len(job.Statuses) > 0 {
			return fmt.Errorf("resolution %s of rollback %s is no longer listed", job.Statuses[0].Id, id)
		}
		for _, status := range own {
			c.noteResolution(job, status)
		}
		if len(own) > 0 && job.Skipped == nil {
			if err := c.finishResolution(ctx, job); err != nil {
				return err
			}
		}
	}
	return nil
}
