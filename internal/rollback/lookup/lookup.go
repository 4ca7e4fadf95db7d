// Package lookup asks small questions of the groups' histories, from any node. Any replica can
// answer them, and none depends on a rollback's progress.
package lookup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// Lookup is one node's way to ask and to answer.
type Lookup struct {
	rt        *route.Router
	budget    *budget.Budget
	rollbacks *record.Store

	firstTarget *route.Method[*pb.Targets, *pb.Stamp]
	nextChange  *route.Method[*pb.Stamp, *pb.Stamp]
	missing     *route.Method[*pb.Refs, *pb.Refs]
	between     *route.Method[*pb.Range, *pb.Refs]
	current     *route.Method[*recantpb.Ref, *pb.Stamp]
	membersOf   *route.Method[*pb.Members, *pb.Members]
	storedBy    *route.Method[*pb.Stamp, *pb.Stamp]
	bygone      *route.Method[*pb.RepairReads, *pb.RepairReads]
	expectSways *route.Method[*pb.SwaysRequest, *pb.Stamp]
	sways       *route.Method[*pb.SwaysRequest, *pb.Sways]
	firstLate   *route.Method[*pb.Stamp, *pb.Stamp]
	lateTxns    *route.Method[*pb.SwaysRequest, *pb.Swayed]

	// knownSways has the *Sways of each rollback that has any.
	knownSways sync.Map
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, rollbacks *record.Store) *Lookup {
	s := &Lookup{rt: rt, budget: b, rollbacks: rollbacks}
	s.firstTarget = route.Register(rt, "rollback.firstTarget", route.AnyReplica, s.handleFirstTarget)
	s.nextChange = route.Register(rt, "rollback.nextChange", route.AnyReplica, handleNextChange)
	s.missing = route.Register(rt, "rollback.missing", route.AnyReplica, s.handleMissing).ByKeys(route.KeysOfRefs)
	s.between = route.Register(rt, "rollback.between", route.AnyReplica, s.handleBetween)
	s.current = route.Register(rt, "rollback.current", route.AnyReplica, s.handleCurrent).ByKeys(route.OneKey)
	s.membersOf = route.Register(rt, "rollback.membersOf", route.AnyReplica, s.handleMembersOf).Divided()
	s.storedBy = route.Register(rt, "rollback.storedBy", route.AnyReplica, s.handleStoredBy)
	s.bygone = route.Register(rt, "rollback.bygone", route.AnyReplica, s.handleBygone).ByKeys(keysRead)
	s.expectSways = route.Register(rt, "rollback.expectSways", route.Leader|route.Writes, handleExpectSways)
	s.sways = route.Register(rt, "rollback.sways", route.Leader, s.handleSways)
	s.firstLate = route.Register(rt, "rollback.firstLate", route.Leader, s.handleFirstLate)
	s.lateTxns = route.Register(rt, "rollback.lateTxns", route.Leader, s.handleLateTxns)
	return s
}

// never is the reply of a group that has no such change.
var never = &pb.Stamp{Stamp: uint64(hlc.Max)}

func earliest(stamps map[cluster.GroupID]*pb.Stamp, err error) (hlc.Timestamp, error) {
	least := hlc.Max
	for _, s := range stamps {
		least = min(least, hlc.Timestamp(s.GetStamp()))
	}
	return least, err
}

// FirstTarget returns a version at or below the first target, or hlc.Max if there is none.
func (s *Lookup) FirstTarget(ctx context.Context, targets *pb.Targets) (hlc.Timestamp, error) {
	if links := targets.GetLinks(); links != nil {
		return hlc.Timestamp(links.GetFirst()), nil
	}
	return earliest(record.AskTargeted(ctx, s.rollbacks, s.firstTarget, targets, targets))
}

// longestSearch ends the search for a first target well within a call's time limit. The trace then
// starts from where the search had got to, which is slower and just as right.
const longestSearch = 20 * time.Second

func (s *Lookup) handleFirstTarget(ctx context.Context, r *replica.Replica, req *pb.Targets) (*pb.Stamp, error) {
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetCut())); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Rollback, "")
	defer job.Pause()
	set, began := target.SetOf(req), time.Now()
	for c, err := range set.AllCandidates(ctx, job, r.Store(), fanout.HeldBy(s.rt, r), 0) {
		if err != nil {
			return nil, err
		}
		if set.Contains(c) || time.Since(began) > longestSearch {
			return &pb.Stamp{Stamp: uint64(min(c.Version, set.End()))}, nil
		}
	}
	return never, nil
}

// NextChange returns the first change to a record above a stamp, or hlc.Max if there is none yet.
func (s *Lookup) NextChange(ctx context.Context, after hlc.Timestamp) (hlc.Timestamp, error) {
	return earliest(s.nextChange.CallEvery(ctx, &pb.Stamp{Stamp: uint64(after)}))
}

func handleNextChange(_ context.Context, r *replica.Replica, req *pb.Stamp) (*pb.Stamp, error) {
	next, err := NextChangeIn(r.Store(), hlc.Timestamp(req.GetStamp()))
	return &pb.Stamp{Stamp: uint64(next)}, err
}

// NextChangeIn is NextChange in whatever one replica has applied. It asks for no barrier.
func NextChangeIn(g *store.Group, after hlc.Timestamp) (hlc.Timestamp, error) {
	applied := g.Applied().Stamp
	for c, err := range g.Changes(store.Range{After: min(after, applied), UpTo: applied}) {
		if err != nil {
			return 0, err
		}
		if !recantpb.IsSystemKey(c.Key) {
			return c.Version, nil
		}
	}
	return hlc.Max, nil
}

// MissingOf returns the references that name no change. None may be in the future.
func (s *Lookup) MissingOf(ctx context.Context, refs []change.Ref) (missing []change.Ref, err error) {
	layout, reqs := s.rt.Layout(), map[cluster.GroupID]*pb.Refs{}
	for _, ref := range refs {
		g := layout.GroupOf(ref.Key)
		reqs[g] = &pb.Refs{Refs: append(reqs[g].GetRefs(), ref.Proto())}
	}
	resps, err := s.missing.CallAll(ctx, reqs)
	for _, resp := range resps {
		for _, ref := range resp.GetRefs() {
			missing = append(missing, change.Ref{Key: ref.GetKey(), Version: hlc.Timestamp(ref.GetVersion())})
		}
	}
	return missing, err
}

// CheckExist refuses a reference that names no change.
func (s *Lookup) CheckExist(ctx context.Context, changes []*recantpb.Ref) error {
	refs := make([]change.Ref, len(changes))
	for i, ref := range changes {
		refs[i] = change.Ref{Key: ref.GetKey(), Version: hlc.Timestamp(ref.GetVersion())}
		if err := s.rt.Clock().Admit(ctx, refs[i].Version); err != nil {
			return err
		}
	}
	missing, err := route.Replan(func() ([]change.Ref, error) { return s.MissingOf(ctx, refs) })
	if len(missing) > 0 {
		return recantpb.Invalidf("%.40q has no version %s", missing[0].Key, missing[0].Version)
	}
	return err
}

// handleMissing replies with the references that name no change. None may be in the future.
func (s *Lookup) handleMissing(ctx context.Context, r *replica.Replica, req *pb.Refs) (*pb.Refs, error) {
	var newest uint64
	for _, ref := range req.GetRefs() {
		newest = max(newest, ref.GetVersion())
	}
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(newest)); err != nil {
		return nil, err
	}
	resp := &pb.Refs{}
	for _, ref := range req.GetRefs() {
		if head, err := r.Store().VersionAt(ref.GetKey(), hlc.Max); err == nil && head != 0 && uint64(head) == ref.GetVersion() { // which reads no history
			continue
		}
		c, err := r.Store().ChangeWithoutReads(hlc.Timestamp(ref.GetVersion()))
		if err != nil && !errors.Is(err, store.ErrNoVersion) {
			return nil, err
		}
		if err != nil || c.Key != ref.GetKey() {
			resp.Refs = append(resp.Refs, ref)
		}
	}
	return resp, nil
}

// VersionAt returns the version of a key that was current at a time that is not in the future.
func (s *Lookup) VersionAt(ctx context.Context, key string, asOf hlc.Timestamp) (hlc.Timestamp, error) {
	resp, err := s.current.CallFor(ctx, key, &recantpb.Ref{Key: key, Version: uint64(asOf)})
	return hlc.Timestamp(resp.GetStamp()), err
}

func (s *Lookup) handleCurrent(ctx context.Context, r *replica.Replica, req *recantpb.Ref) (*pb.Stamp, error) {
	asOf := hlc.Timestamp(req.GetVersion())
	if err := s.rt.Reach(ctx, r, asOf); err != nil {
		return nil, err
	}
	version, err := r.Store().VersionShown(req.GetKey(), asOf)
	return &pb.Stamp{Stamp: uint64(version)}, err
}
