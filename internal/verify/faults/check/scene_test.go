package check_test

import (
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// scene is a small history in which every promise holds, with names for the parts that tests spoil.
//
//	x: good, bad, reverted      y: built on x's bad value, so derived
//	z: bad, then edited         w: built on x's good value
type scene struct {
	*history.History
	seq int64

	xGood, xBad, zBad, zEdit, y, w, revert *pb.Change
	writes                                 map[*pb.Change]*history.Write
	refused                                *history.Write
	read, pastRead                         *history.Get
	snapshot                               *history.Snapshot
	audit                                  *history.Audit
	rollback                               *history.Rollback
}

var epoch = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// now moves time on by a millisecond.
func (s *scene) now() history.Moment {
	s.seq++
	return history.Moment{Seq: s.seq, At: epoch.Add(time.Duration(s.seq) * time.Millisecond)}
}

// call returns a call whose token is a version from between its ends.
func (s *scene) call() *history.Call {
	c := &history.Call{Node: "n1", Door: "grpc", Begin: s.now()}
	c.Token, c.End = uint64(s.now().At.UnixNano()), s.now()
	return c
}

func ref(c *pb.Change) *pb.Ref { return &pb.Ref{Key: c.Key, Version: c.Version} }

func row(c *pb.Change) history.Row { return history.RecordRow(c.Key, c.Version, c.Actor, c.Value) }

// put makes an acknowledged write on top of prev, which may be nil.
func (s *scene) put(key, actor string, prev *pb.Change, reads ...*pb.Ref) *pb.Change {
	call := s.call()
	req := &pb.Write{
		Op: pb.Op_OP_PUT, Key: key, Actor: actor, Reason: fmt.Sprint("w", s.seq), Value: fmt.Appendf(nil, `{"a":"%d"}`, s.seq),
		IfVersion: prev.GetVersion(), Reads: reads,
	}
	if prev != nil {
		reads = append(reads, ref(prev))
	}
	c := &pb.Change{
		Key: key, Version: call.Token, Actor: actor, Via: "admin", Op: req.Op, Prev: req.IfVersion,
		Reads: reads, Value: req.Value, Reason: req.Reason,
	}
	s.writes[c] = &history.Write{Request: req, Attempts: []history.Attempt{{Call: call, Version: c.Version}}}
	s.Writes, s.Ledger = append(s.Writes, s.writes[c]), append(s.Ledger, c)
	return c
}

// total adds a write that declared a scan, and reads the conflict list again after it.
func (s *scene) total(scan *pb.ScanRange) *pb.Change {
	c := s.put("total", "ann", nil)
	c.Scans = []*pb.ScanRange{scan}
	s.writes[c].Scanned, s.rollback.Conflicts[0].Pages = c.Scans, s.pages()
	return c
}

// list puts a derived conflict at the start of the list.
func (s *scene) list(c, because *pb.Change) {
	list := &s.rollback.Conflicts[0]
	list.List = append([]*pb.Conflict{{
		Key: c.Key, Kind: pb.ConflictKind_CONFLICT_KIND_DERIVED, State: pb.ConflictState_CONFLICT_STATE_OPEN, Because: ref(because),
	}}, list.List...)
}

// switched adds a suspension or a lifting, which was sent twice.
func (s *scene) switched(suspended bool, trials ...*history.Write) *history.Switch {
	call := s.call()
	attempts := []history.Attempt{{Call: call, Version: call.Token}, {Call: s.call(), Version: call.Token}}
	s.Switches = []*history.Switch{{Request: &pb.SetSuspensionRequest{Actor: "ann", Suspended: suspended}, Attempts: attempts, Trials: trials}}
	return s.Switches[0]
}

func (s *scene) pages() history.Pages {
	call := s.call()
	return history.Pages{Call: call, AsOf: []uint64{call.Token}}
}

func newScene() *scene {
	s := &scene{writes: map[*pb.Change]*history.Write{}}
	s.History = &history.History{Shards: 1, FirstShards: []uint32{0}, ClockTolerance: 20 * time.Millisecond}
	s.xGood = s.put("x", "ann", nil)
	s.xBad = s.put("x", "job", s.xGood)
	s.zBad = s.put("z", "job", nil)
	s.zEdit = s.put("z", "ann", s.zBad)
	s.y = s.put("y", "ann", nil, ref(s.xBad))
	s.w = s.put("w", "ann", nil, ref(s.xGood))
	s.refused = &history.Write{
		Request:  &pb.Write{Op: pb.Op_OP_PUT, Key: "x", Reason: "refused", IfVersion: s.xGood.Version},
		Attempts: []history.Attempt{{Call: s.call(), Err: &pb.Error{Code: pb.Code_CODE_VERSION_MISMATCH}}},
	}
	s.Writes = append(s.Writes, s.refused)
	s.read = &history.Get{Call: s.call(), Rows: []history.Row{row(s.xBad)}}
	s.pastRead = &history.Get{Call: s.call(), AsOf: s.xBad.Version - 1, Rows: []history.Row{row(s.xGood)}}
	s.snapshot = &history.Snapshot{Pages: s.pages(), Keys: []string{"x", "y"}, Rows: []history.Row{row(s.xBad), row(s.y)}}
	s.audit = &history.Audit{
		Pages: s.pages(), Query: &pb.AuditRequest{Actors: []string{"job"}},
		Rows: []history.Row{history.ChangeRow(s.xBad), history.ChangeRow(s.zBad)},
	}
	s.Gets, s.Snapshots, s.Audits = []*history.Get{s.read, s.pastRead}, []*history.Snapshot{s.snapshot}, []*history.Audit{s.audit}
	s.Terms = []*history.Terms{{Call: s.call(), Terms: []uint64{2}}, {Call: s.call(), Terms: []uint64{2}}}
	s.rollBack()
	for _, kind := range []history.WindowKind{history.Calm, history.Failover} {
		s.window(kind)
	}
	return s
}

func (s *scene) rollBack() {
	asked := s.now()
	status := &pb.Rollback{
		Id: "r1", Reason: "undo", StartedBy: "admin", Cut: s.call().Token, State: pb.RollbackState_ROLLBACK_STATE_COMPLETE,
		Counts: &pb.RollbackCounts{Targets: 2, Keys: 2, Reverted: 1, Conflict: 1},
	}
	s.revert = &pb.Change{
		Key: "x", Version: s.call().Token, Actor: "admin", Op: pb.Op_OP_REVERT, Prev: s.xBad.Version,
		Rollback: "r1", Restores: s.xGood.Version, Value: s.xGood.Value,
	}
	s.rollback = &history.Rollback{
		Request: &pb.CreateRollbackRequest{Reason: "undo", SuspendActor: true, Select: &pb.Selector{Actors: []string{"job"}, AllTime: true}},
		Asked:   asked, Released: asked,
		Statuses: []history.Status{{Call: s.call(), Rollback: status}},
		Outcomes: []history.Outcomes{{Pages: s.pages(), State: status.State, Keys: []*pb.KeyOutcome{
			{Key: "x", Outcome: pb.Outcome_OUTCOME_REVERTED}, {Key: "z", Outcome: pb.Outcome_OUTCOME_CONFLICT},
		}}},
		Conflicts: []history.Conflicts{{Pages: s.pages(), List: []*pb.Conflict{
			{Key: "y", Kind: pb.ConflictKind_CONFLICT_KIND_DERIVED, State: pb.ConflictState_CONFLICT_STATE_OPEN, Because: ref(s.xBad)},
			{Key: "z", Kind: pb.ConflictKind_CONFLICT_KIND_EDITED, State: pb.ConflictState_CONFLICT_STATE_OPEN, Because: ref(s.zBad)},
		}}},
		Record: []*pb.Change{{Key: "_rollback/r1", Actor: "admin"}},
	}
	s.Ledger, s.Rollbacks, s.Listed = append(s.Ledger, s.revert), []*history.Rollback{s.rollback}, []*pb.Rollback{status}
}

// window adds one that covers the whole scene.
func (s *scene) window(kind history.WindowKind, nodes ...string) {
	s.Windows = append(s.Windows, history.Window{Kind: kind, From: epoch, To: epoch.Add(time.Minute), Nodes: nodes})
}

func (s *scene) fail(code pb.Code) {
	s.Failures = append(s.Failures, &history.Failure{Call: s.call(), What: "get", Err: &pb.Error{Code: code}})
}

// restamp gives a new write another version.
func (s *scene) restamp(c *pb.Change, version uint64) {
	a := &s.writes[c].Attempts[0]
	c.Version, a.Version, a.Token = version, version, version
}

// update adds an update of z, whose function was given a value.
func (s *scene) update(given []byte, declined bool) {
	c := s.put("z", "ann", s.zEdit)
	w := s.writes[c]
	w.Request.IfVersion, w.Update = 0, &history.Update{Given: given, Declined: declined}
	if declined {
		s.Ledger = without(s.Ledger, c)
		w.Attempts[0].Version, w.Attempts[0].Err = 0, &pb.Error{Code: pb.Code_CODE_VERSION_MISMATCH}
	}
}
