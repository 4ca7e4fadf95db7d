package tracer

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// Await waits, from any node and for as long as the trace is moving, until it can be read as of a moment.
func (s *Tracer) Await(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp) error {
	through, err := s.lookup.StoredBy(ctx, asOf)
	if err != nil {
		return err
	}
	return s.askUntilReached(ctx, &pb.TraceRequest{Pass: p, AsOf: uint64(through)})
}

// AwaitReadable is Await for one who only reads. If disks have no room for the trace, it marks the pass as unsaved, and the
// groups then answer from their leaders' memory. One that has lost that since refuses.
func (s *Tracer) AwaitReadable(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp) error {
	if p.GetUnsaved() {
		return nil
	}
	err := s.Await(ctx, p, asOf)
	if !replica.LacksRoom(err) {
		return err
	}
	// That may have been the end of work that was begun for an earlier moment.
	if err := s.Await(ctx, p, asOf); !replica.LacksRoom(err) {
		return err
	}
	p.Unsaved = true
	return nil
}

// Now returns a moment that covers a rollback's record, and every change that has been acknowledged.
func (s *Tracer) Now(ctx context.Context, rec *record.Record, after hlc.Timestamp) (hlc.Timestamp, error) {
	return s.system.Now(ctx, max(after, rec.Version))
}

// AwaitNow is Await for the present. It returns all the rollback's conflicts as of then.
func (s *Tracer) AwaitNow(ctx context.Context, rec *record.Record, after hlc.Timestamp) (*pb.Scope, error) {
	now, err := s.Now(ctx, rec, after)
	if err != nil {
		return nil, err
	}
	scope := &pb.Scope{Pass: s.rollbacks.Traced(rec), Targets: rec.Targets(), AsOf: uint64(now)}
	return scope, s.Await(ctx, scope.GetPass(), now)
}

// Glance is AwaitNow for one who can do without. Unless somebody else needs the trace, it stops soon after ctx ends.
func (s *Tracer) Glance(ctx context.Context, rec *record.Record, after hlc.Timestamp) error {
	now, err := s.Now(ctx, rec, after)
	if err != nil {
		return err
	}
	return s.askUntilReached(ctx, &pb.TraceRequest{Pass: s.rollbacks.Traced(rec), AsOf: uint64(now), Glance: true})
}

func (s *Tracer) askUntilReached(ctx context.Context, req *pb.TraceRequest) error {
	for ctx.Err() == nil { // a local handler answers "not yet" even once ctx has ended
		resp, err := s.progress.CallFor(ctx, record.Prefix+req.GetPass().GetId(), req)
		if err != nil || resp.GetReached() {
			return err
		}
	}
	return recantpb.AsError(ctx.Err(), recantpb.Code_CODE_UNAVAILABLE)
}

// Progress returns the trace's counts as they stand. It does not move the trace.
func (s *Tracer) Progress(ctx context.Context, p *pb.Pass) (*pb.TraceResponse, error) {
	return s.progress.CallFor(ctx, record.Prefix+p.GetId(), &pb.TraceRequest{Pass: p})
}

// The methods below ask the groups, and are for a moment that has been awaited.

// Outcomes returns a run of the decided keys in order, about as many as the request's limit, and the key at which it stopped.
func (s *Tracer) Outcomes(ctx context.Context, req *pb.OutcomesRequest) ([]*recantpb.KeyOutcome, string, error) {
	req.Limit = fanout.ShareOf(req.GetLimit(), s.rt.Layout().AllGroups())
	resps, err := s.outcomes.CallEvery(ctx, req)
	keys, next := fanout.MergeByKey(resps, (*pb.OutcomesResponse).GetKeys)
	return keys, next, err
}

// Entry returns what the trace knows of a key. It has no conflict if the key is not in the list.
func (s *Tracer) Entry(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp, key string) (*pb.ConflictResponse, error) {
	return s.conflict.CallFor(ctx, key, &pb.ConflictRequest{Pass: p, AsOf: uint64(asOf), Key: key})
}

// TaintedSince returns, for each version, where its key's run of tainted versions began, or zero if it is not tainted.
func (s *Tracer) TaintedSince(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp, refs []*recantpb.Ref) ([]uint64, error) {
	layout, reqs := s.rt.Layout(), map[cluster.GroupID]*pb.TaintRequest{}
	for _, ref := range refs {
		g := layout.GroupOf(ref.GetKey())
		reqs[g] = &pb.TaintRequest{Pass: p, AsOf: uint64(asOf), Refs: append(reqs[g].GetRefs(), ref)}
	}
	resps, err := s.taint.CallAll(ctx, reqs)
	if err != nil {
		return nil, err
	}
	since := make([]uint64, len(refs))
	for i, ref := range refs {
		resp := resps[layout.GroupOf(ref.GetKey())]
		since[i], resp.Since = resp.GetSince()[0], resp.GetSince()[1:]
	}
	return since, nil
}

// Tainted returns those of some versions that exist and are tainted.
func (s *Tracer) Tainted(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp, refs []change.Ref) ([]change.Ref, error) {
	return route.Replan(func() (tainted []change.Ref, _ error) {
		since, err := s.TaintedSince(ctx, p, asOf, change.RefProtos(refs))
		if err != nil {
			return nil, err
		}
		for i, ref := range refs {
			if since[i] != 0 {
				tainted = append(tainted, ref)
			}
		}
		missing, err := s.lookup.MissingOf(ctx, tainted)
		return slices.DeleteFunc(tainted, func(ref change.Ref) bool { return slices.Contains(missing, ref) }), err
	})
}

// ScannedKeys returns the first keys, up to so many, of which a scan read a tainted version.
func (s *Tracer) ScannedKeys(ctx context.Context, p *pb.Pass, scan *recantpb.ScanRange, most int, caller string) ([]string, error) {
	return route.Replan(func() ([]string, error) {
		groups := s.rt.Layout().AllGroups()
		found := make([][]string, len(groups))
		calls, ctx := errgroup.WithContext(ctx)
		for i, g := range groups {
			calls.Go(func() (err error) {
				found[i], err = s.scannedIn(ctx, g, p, scan, most, caller)
				return err
			})
		}
		err := calls.Wait()
		keys := slices.Sorted(slices.Values(slices.Concat(found...)))
		return keys[:min(len(keys), most)], err
	})
}

func (s *Tracer) scannedIn(ctx context.Context, g cluster.GroupID, p *pb.Pass, scan *recantpb.ScanRange, most int, caller string) (keys []string, _ error) {
	var from string
	if scan.GetField() == "" {
		from = scan.GetAfter()
	}
	for {
		resp, err := s.scanTaint.Call(ctx, g, &pb.ScanTaintRequest{Pass: p, Scan: scan, From: from, Caller: caller})
		if from = resp.GetNext(); resp.GetKey() != "" {
			keys, from = append(keys, resp.GetKey()), resp.GetKey()+"\x00"
		}
		if err != nil || from == "" || len(keys) == most {
			return keys, err
		}
	}
}

// ScannedVersions returns the tainted versions of one key that some scans read.
func (s *Tracer) ScannedVersions(ctx context.Context, p *pb.Pass, scans []*recantpb.ScanRange, key, caller string) (read []*recantpb.Ref, _ error) {
	for _, scan := range scans {
		if change.ScanOf(scan).Place(key) != 0 {
			continue
		}
		resp, err := s.scanTaint.CallFor(ctx, key, &pb.ScanTaintRequest{Pass: p, Scan: scan, From: key, Caller: caller})
		if err != nil {
			return nil, err
		}
		if resp.GetKey() != key {
			continue
		}
		version, err := s.lookup.VersionAt(ctx, key, hlc.Timestamp(scan.GetAsOf()))
		if err != nil {
			return nil, err
		}
		read = append(read, &recantpb.Ref{Key: key, Version: uint64(version)})
	}
	return read, nil
}

// ScannedCause returns the first tainted version that some scans read, or nothing. Like the trace,
// it takes the scans in order, and each one's keys in order.
func (s *Tracer) ScannedCause(ctx context.Context, p *pb.Pass, scans []*recantpb.ScanRange, caller string) ([]*recantpb.Ref, error) {
	for _, scan := range scans {
		keys, err := s.ScannedKeys(ctx, p, scan, 1, caller)
		if err != nil {
			return nil, err
		}
		if len(keys) > 0 {
			version, err := s.lookup.VersionAt(ctx, keys[0], hlc.Timestamp(scan.GetAsOf()))
			return []*recantpb.Ref{{Key: keys[0], Version: uint64(version)}}, err
		}
	}
	return nil, nil
}
