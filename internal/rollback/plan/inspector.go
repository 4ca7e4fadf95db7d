package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// inspector reads one group's part of a rollback's findings, on its leader, for the length of one call.
type inspector struct {
	review.Reader
	req   *pb.InspectRequest
	holds func(key string) bool
	setIn func(*pb.Targets) (*target.Set, error)
	cut   hlc.Timestamp
	// after is where the last call stopped.
	after hlc.Timestamp
	began time.Time
	resp  *pb.InspectResponse
}

type handler = func(context.Context, *replica.Replica, *pb.InspectRequest) (*pb.InspectResponse, error)

// serveInspection makes a handler. A request with no cut is about all that the group has applied.
func (s *Planner) serveInspection(inspect func(inspector) error) handler {
	return func(ctx context.Context, r *replica.Replica, req *pb.InspectRequest) (*pb.InspectResponse, error) {
		if _, err := r.Confirm(ctx); err != nil {
			return nil, err
		}
		in := inspector{req: req, holds: fanout.HeldBy(s.rt, r), began: time.Now(), resp: &pb.InspectResponse{}}
		in.setIn = func(t *pb.Targets) (*target.Set, error) { return target.SetIn(ctx, s.rt, r, t) }
		in.cut = cmp.Or(hlc.Timestamp(req.GetTargets().GetCut()), r.Store().Applied().Stamp)
		var err error
		if req.GetFrom() != "" {
			if in.after, err = hlc.Parse(req.GetFrom()); err != nil {
				return nil, err
			}
		}
		job := s.budget.Start(budget.Rollback, req.GetPass().GetId())
		defer job.Pause()
		targets := &pb.Targets{Select: req.GetTargets().GetSelect(), Cut: uint64(in.cut), Links: req.GetTargets().GetLinks()}
		if in.Reader, err = review.NewReader(ctx, job, s.rt, s.rollbacks, r, targets); err != nil {
			return nil, err
		}
		return in.resp, inspect(in)
	}
}

// serveWalks is serveInspection for one that walks down keys' lines, which may take longer than a call.
// Until it has ended, the reply is to go on from the same place.
func (s *Planner) serveWalks(what string, inspect func(inspector) error) handler {
	serve := s.serveInspection(inspect)
	return func(ctx context.Context, r *replica.Replica, req *pb.InspectRequest) (*pb.InspectResponse, error) {
		lead, err := s.terms.Of(r)
		if err != nil {
			return nil, err
		}
		from := cmp.Or(req.GetFrom(), hlc.Timestamp(0).String())
		name := fmt.Sprint(what, table.PassRows(req.GetPass()), from, slices.Sorted(maps.Keys(req.GetOthers())))
		resp, done, err := s.walks.In(lead).Do(ctx, lead.Ctx, lead, name, func(ctx context.Context) (*pb.InspectResponse, error) { return serve(ctx, r, req) })
		if !done {
			resp = &pb.InspectResponse{Next: from}
		}
		return resp, err
	}
}

// lookup reads a change without its Reads, which no finding needs.
func (in inspector) lookup(version hlc.Timestamp) (*change.Change, error) {
	if err := in.Job.Step(in.Ctx); err != nil {
		return nil, err
	}
	return in.Group.ChangeWithoutReads(version)
}

func (in inspector) count(rollback string) { (*names.Counts)(&in.resp.Counts).Add(rollback, 1) }

// stopsAt reports whether the call has worked long enough, and if so has the next go on from a stamp.
func (in inspector) stopsAt(stamp hlc.Timestamp) bool {
	if time.Since(in.began) > fanout.CallWork {
		in.resp.Next = stamp.String()
	}
	return in.resp.Next != ""
}

// passing yields the changes up to the cut that pass the selector's filter, until the call stops.
func (in inspector) passing() iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for c, err := range in.Targets.AllCandidates(in.Ctx, in.Job, in.Group, in.holds, in.after) {
			if (err != nil || in.Targets.Passes(c)) && !yield(c, err) || err != nil || in.stopsAt(c.Version) {
				return
			}
		}
	}
}

// probe looks for a target, and until it finds one counts the reverts that pass the filter.
func (in inspector) probe() error {
	for c, err := range in.passing() {
		if err != nil {
			return err
		}
		if in.resp.Targeted = c.Op != change.Revert; in.resp.Targeted {
			break
		}
		in.count(c.Rollback)
	}
	return nil
}

// standingResolves counts the resolves of the rollback being undone that are on their keys' lines.
func (in inspector) standingResolves() error {
	for c, err := range in.passing() {
		if err != nil {
			return err
		}
		if c.Op != change.Resolve {
			continue
		}
		version, err := in.Group.VersionShown(c.Key, in.cut)
		for err == nil && version > c.Version {
			var later *change.Change
			if later, err = in.lookup(version); err == nil {
				version = below(later)
			}
		}
		if err != nil {
			return err
		}
		if version == c.Version {
			in.count(c.Rollback)
		}
	}
	return nil
}

// below returns the next version down a key's line from a change that is not a target.
func below(c *change.Change) hlc.Timestamp {
	if c.Op == change.Revert {
		return c.Restores
	}
	return c.Prev
}

// The search before a selector's from goes back by these steps, the nearest first, so that where
// it runs out of candidates it has seen what matters most. The last covers a clock that is an hour behind.
var earlierSteps = [...]time.Duration{0, time.Second, 10 * time.Second, time.Minute, 10 * time.Minute, time.Hour}

// earlierBounds returns where those steps begin and end, ascending. None lies across the time from which all history is local.
func earlierBounds(from, local uint64) (bounds []uint64) {
	for _, step := range slices.Backward(earlierSteps[:]) {
		if from > uint64(step) {
			bounds = append(bounds, from-uint64(step))
		}
	}
	if i, found := slices.BinarySearch(bounds, local); !found && i > 0 && i < len(bounds) {
		return slices.Insert(bounds, i, local)
	}
	return bounds
}

// earlierCandidates take some tens of milliseconds to read.
const earlierCandidates = 100_000

// earlier counts, by actor, the changes that would be targets if the selector began a little sooner.
// A recent change must be undone without the archive, so if that fails it counts names.Archived and stops.
func (in inspector) earlier() error {
	sel := proto.CloneOf(in.req.GetTargets().GetSelect())
	bounds, found, looked := earlierBounds(sel.GetFrom(), uint64(in.Group.Floor())+1), map[string]*recantpb.Count{}, 0
	for i := len(bounds) - 1; i > 0; i-- {
		sel.From, sel.To = bounds[i-1], bounds[i]
		set := target.NewSet(sel, in.cut)
		for c, err := range set.AllCandidates(in.Ctx, in.Job, in.Group, in.holds, 0) {
			if err != nil && in.Ctx.Err() == nil && sel.GetFrom() <= uint64(in.Group.Floor()) && !errors.Is(err, store.ErrMissing) {
				in.count(names.Archived)
				return nil
			}
			if looked++; err != nil || looked > earlierCandidates {
				return err
			}
			if !set.Contains(c) {
				continue
			}
			n := found[c.Actor]
			if n == nil {
				n = &recantpb.Count{Name: strings.Clone(c.Actor), First: uint64(c.Version)}
				found[n.Name], in.resp.Actors = n, append(in.resp.Actors, n)
			}
			n.Changes, n.First, n.Last = n.Changes+1, min(n.First, uint64(c.Version)), max(n.Last, uint64(c.Version))
		}
	}
	return nil
}

// eachRevert calls visit for each key with the outcome reverted. It gets the targeted reverts that this one
// takes off the key's line, and the changes whose value it restores: one that wrote the value, after
// any reverts that had restored it before. It reads no change below floor.
//
// A recent change must be undone without the archive. So if an old revert restored a version that is there and cannot
// be read, that is left out, and the key is counted as names.Archived. An archive that has failed once is not asked again.
func (in inspector) eachRevert(floor hlc.Timestamp, visit func(undone, restored []*change.Change)) error {
	var archiveErr error
	read := func(version hlc.Timestamp) (*change.Change, error) {
		if version >= in.Group.LocalFrom() {
			return in.lookup(version)
		}
		if archiveErr != nil {
			return nil, archiveErr
		}
		c, err := in.lookup(version)
		if err != nil && in.Ctx.Err() == nil {
			archiveErr = errors.Join(errArchived, err)
			return nil, archiveErr
		}
		return c, err
	}
	return in.eachRevertedKey(func(key string, decided hlc.Timestamp) error {
		undone, restored, err := in.revertOf(key, decided, floor, read)
		if floor == 0 && errors.Is(err, errArchived) {
			in.count(names.Archived)
		} else if err != nil {
			return err
		}
		visit(undone, restored)
		return nil
	})
}

// eachRevertedKey goes through the pass's decisions until the call stops.
func (in inspector) eachRevertedKey(visit func(key string, decided hlc.Timestamp) error) error {
	for d, err := range decide.DecisionsAfter(in.Group, in.req.GetPass(), in.after) {
		if err != nil {
			return err
		}
		for _, key := range d.Keys.GetReverted() {
			if err := visit(key, d.Stamp); err != nil {
				return err
			}
		}
		if in.stopsAt(d.Stamp) {
			break
		}
	}
	return nil
}

var errArchived = errors.New("the change is in the archive")

// revertOf reads an old revert's source with readOld.
func (in inspector) revertOf(key string, decided, floor hlc.Timestamp, readOld target.Lookup) (undone, restored []*change.Change, err error) {
	version, err := in.Group.VersionAt(key, decided)
	if err == nil && in.req.GetTargets().GetLinks() != nil && in.req.GetPass().GetDry() {
		version, err = in.belowEdits(version)
	}
	for read := in.lookup; err == nil && version >= max(floor, 1); {
		var c *change.Change
		switch c, err = read(version); {
		case err != nil:
		case c.Op == change.Revert && c.Rollback == in.req.GetPass().GetId():
			version = c.Prev
		case in.Targets.Contains(c):
			if restored, version = nil, c.Prev; c.Op == change.Revert {
				undone = append(undone, c)
			}
		case c.Op == change.Revert:
			restored, version, read = append(restored, c), c.Restores, readOld
		default:
			return undone, append(restored, c), nil
		}
	}
	return undone, restored, err
}

// belowEdits goes down to a key's newest target or revert. A plan judges its units as of its start, so there may be edits above that.
func (in inspector) belowEdits(version hlc.Timestamp) (hlc.Timestamp, error) {
	for version > in.cut {
		c, err := in.lookup(version)
		if err != nil || c.Op == change.Revert || in.Targets.Contains(c) {
			return version, err
		}
		version = c.Prev
	}
	return version, nil
}

// broughtBack counts, for each of the other rollbacks, the keys on which one of its targets is restored.
func (in inspector) broughtBack() error {
	others := target.ManyOf(in.req.GetOthers())
	for id, targets := range in.req.GetOthers() {
		if targets.GetLinks().GetExtra() {
			set, err := in.setIn(targets)
			if err != nil {
				return err
			}
			others.Add(id, set)
		}
	}
	return in.eachRevert(0, func(_, restored []*change.Change) {
		for _, id := range others.Targeting(restored) {
			in.count(id)
		}
	})
}

// eachUndone calls visit for each revert among the targets that was undone.
func (in inspector) eachUndone(visit func(*change.Change)) error {
	if target.IncludesReverts(in.req.GetTargets().GetSelect()) {
		return in.eachRevertedKey(func(key string, decided hlc.Timestamp) error { return in.visitOverturned(key, decided, visit) })
	}
	first := hlc.Max
	if links := in.req.GetTargets().GetLinks(); links != nil { // a listed change's siblings may be older
		first = hlc.Timestamp(links.GetFirst())
	}
	for _, ref := range in.req.GetTargets().GetSelect().GetChanges() {
		first = min(first, hlc.Timestamp(ref.GetVersion()))
	}
	return in.eachRevert(first, func(undone, _ []*change.Change) {
		for _, c := range undone {
			visit(c)
		}
	})
}

// visitOverturned finds the targeted revert, if any, that had undone the version which this one restores.
// A revert whose own targets are undone along with it still has its effect.
func (in inspector) visitOverturned(key string, decided hlc.Timestamp, visit func(*change.Change)) error {
	version, err := in.Group.VersionAt(key, decided)
	if err != nil {
		return err
	}
	own, err := in.lookup(version)
	if err != nil {
		return err
	}
	for version = own.Prev; version > own.Restores; {
		c, err := in.lookup(version)
		if err != nil {
			return err
		}
		if version = below(c); version < own.Restores && in.Targets.Contains(c) {
			visit(c)
		}
	}
	return nil
}

// undid counts those by rollback.
func (in inspector) undid() error {
	return in.eachUndone(func(c *change.Change) { in.count(c.Rollback) })
}

// undoneKeys counts, by key, the other rollback's reverts that were undone.
func (in inspector) undoneKeys() error {
	in.resp.Counts = map[string]uint64{}
	if in.req.GetTargets().GetSelect().GetRollback() == "" {
		return in.eachUndone(func(c *change.Change) {
			if _, asked := in.req.GetOthers()[c.Rollback]; asked {
				in.resp.Counts[strings.Clone(c.Key)]++
			}
		})
	}
	for d, err := range decide.DecisionsAfter(in.Group, in.req.GetPass(), 0) {
		if err != nil {
			return err
		}
		for _, key := range d.Keys.GetReverted() {
			in.resp.Counts[key]++
		}
	}
	return nil
}
