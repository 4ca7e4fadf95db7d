package lookup

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A replay by release 0.5.0 may find a version wrong that the trace takes for clean, and has passed. It stores that as a sway, with its resolve.
// A late reader is a change that commits after that resolve, and read such a version. It is tainted by the sway's witness.
//
// Only the sways that committed before a change can taint it, so the result does not depend on where a trace's steps begin.

// Sways are all of a rollback's up to some moment. They never change.
type Sways struct {
	byKey   []*pb.Sway
	through hlc.Timestamp
	// First and Last are commit times, or zero if there are none.
	First, Last hlc.Timestamp
	// creates says that one is of a key that had never existed.
	creates bool
}

// All returns them in key order.
func (w *Sways) All() []*pb.Sway { return w.byKey }

// ExpectSways must come before a replay stores any, and they must commit after its result.
func (s *Lookup) ExpectSways(ctx context.Context, id string) (hlc.Timestamp, error) {
	resp, err := s.expectSways.CallFor(ctx, record.Prefix+id, &pb.SwaysRequest{Rollback: id})
	return hlc.Timestamp(resp.GetStamp()), err
}

func handleExpectSways(ctx context.Context, r *replica.Replica, req *pb.SwaysRequest) (*pb.Stamp, error) {
	err := table.SpaceOf(r, "").Save(ctx, []store.Row{{Key: table.SwayedRow(req.GetRollback()), Value: []byte{1}}})
	return &pb.Stamp{Stamp: uint64(r.Store().Applied().Stamp)}, err
}

// SwaysUpTo returns at least those that committed by a moment. The node remembers them.
func (s *Lookup) SwaysUpTo(ctx context.Context, id string, upTo hlc.Timestamp) (*Sways, error) {
	known := &Sways{}
	if held, ok := s.knownSways.Load(id); ok {
		known = held.(*Sways)
	}
	if upTo <= known.through {
		return known, nil
	}
	resps, err := s.sways.CallEvery(ctx, &pb.SwaysRequest{Rollback: id, After: uint64(known.through), UpTo: uint64(upTo)})
	if err != nil {
		return nil, err
	}
	var added []*pb.Sway
	for _, resp := range resps {
		added = append(added, resp.GetSways()...)
	}
	all := known.with(added, upTo)
	if all.Last != 0 {
		s.knownSways.Store(id, all)
	}
	return all, nil
}

func (w Sways) with(added []*pb.Sway, through hlc.Timestamp) *Sways {
	if w.through = through; len(added) == 0 {
		return &w
	}
	w.byKey = slices.Concat(w.byKey, added)
	slices.SortFunc(w.byKey, func(a, b *pb.Sway) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Commit, b.Commit)) })
	for _, sway := range added {
		commit := hlc.Timestamp(sway.Commit)
		w.First, w.Last = min(cmp.Or(w.First, commit), commit), max(w.Last, commit)
		w.creates = w.creates || sway.First == recantpb.NeverExisted
	}
	return &w
}

func (s *Lookup) handleSways(ctx context.Context, r *replica.Replica, req *pb.SwaysRequest) (*pb.Sways, error) {
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetUpTo())); err != nil {
		return nil, err
	}
	resp := &pb.Sways{}
	for row, err := range table.ReadSways(r.Store(), table.SwayRows(req.GetRollback())) {
		if err != nil {
			return nil, err
		}
		for _, sway := range row.Sways {
			if req.GetAfter() < sway.Commit && sway.Commit <= req.GetUpTo() {
				resp.Sways = append(resp.Sways, sway)
			}
		}
	}
	return resp, nil
}

func (w *Sways) from(key string) []*pb.Sway {
	i, _ := slices.BinarySearchFunc(w.byKey, key, func(s *pb.Sway, key string) int { return strings.Compare(s.Key, key) })
	return w.byKey[i:]
}

// ReadBy returns the witnesses of the first sway of which c is a late reader. A resolve is none, as it declares what it replaces.
func (w *Sways) ReadBy(c *change.Change) []*recantpb.Ref {
	commit := uint64(c.Commit())
	if commit <= uint64(w.First) || c.Op == change.Resolve {
		return nil
	}
	for _, read := range c.Reads {
		for _, sway := range w.from(read.Key) {
			if sway.Key != read.Key {
				break
			} else if version := uint64(read.Version); sway.Commit < commit && sway.First <= version && version <= sway.Last {
				return sway.Witnesses
			}
		}
	}
	for _, scan := range c.Scans {
		if scan.AsOf >= w.Last {
			continue
		}
		for _, sway := range w.from(scan.Prefix) {
			if place, asOf := scan.Place(sway.Key), uint64(scan.AsOf); place > 0 {
				break
			} else if place == 0 && sway.Commit < commit && sway.Since <= asOf && asOf < sway.Until {
				return sway.Witnesses
			}
		}
	}
	return nil
}

// SwayedIn returns what a step through a range must be told, or nil if it can have no late reader.
func (s *Lookup) SwayedIn(ctx context.Context, id string, r store.Range) (*pb.Swayed, error) {
	sways, err := s.SwaysUpTo(ctx, id, r.UpTo)
	if err != nil || sways.Last == 0 {
		return nil, err
	}
	swayed := &pb.Swayed{LastSway: uint64(sways.Last)}
	if !sways.creates {
		return swayed, nil
	}
	overhang, err := earliest(s.firstLate.CallEvery(ctx, &pb.Stamp{Stamp: uint64(r.After)}))
	if err != nil {
		return nil, err
	}
	after := max(min(r.After, overhang-1), sways.First)
	resps, err := s.lateTxns.CallEvery(ctx, &pb.SwaysRequest{Rollback: id, After: uint64(after), UpTo: uint64(r.UpTo), LastSway: swayed.LastSway})
	for _, resp := range resps {
		swayed.Transactions = append(swayed.Transactions, resp.GetTransactions()...)
	}
	return swayed, err
}

// handleFirstLate gives the earliest commit time of the changes that a moment shows, and that are stored past it.
func (s *Lookup) handleFirstLate(ctx context.Context, r *replica.Replica, req *pb.Stamp) (*pb.Stamp, error) {
	moment, first := hlc.Timestamp(req.GetStamp()), hlc.Max
	if err := s.rt.Reach(ctx, r, moment); err != nil {
		return nil, err
	}
	for c, err := range r.Store().Late(moment) {
		if err != nil {
			return nil, err
		}
		first = min(first, c.Commit())
	}
	return &pb.Stamp{Stamp: uint64(first)}, nil
}

func (s *Lookup) handleLateTxns(ctx context.Context, r *replica.Replica, req *pb.SwaysRequest) (*pb.Swayed, error) {
	span, resp := store.Range{After: hlc.Timestamp(req.GetAfter()), UpTo: hlc.Timestamp(req.GetUpTo())}, &pb.Swayed{}
	if span.UpTo <= span.After {
		return resp, nil
	}
	if err := s.rt.Reach(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	sways, err := s.SwaysUpTo(ctx, req.GetRollback(), hlc.Timestamp(req.GetLastSway()))
	if err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Trace, "")
	defer job.Pause()
	readers := r.Store().ReadersOf([]hlc.Timestamp{recantpb.NeverExisted}, span, func() error { return job.Step(ctx) })
	for _, changes := range []iter.Seq2[*change.Change, error]{readers, r.Store().Late(span.UpTo)} {
		for c, err := range changes {
			if err != nil {
				return nil, err
			} else if witnesses := sways.ReadBy(c); witnesses != nil && c.Members > 1 {
				resp.Transactions = append(resp.Transactions, &pb.Swayed_Transaction{Commit: uint64(c.Txn.Commit), Shard: c.Txn.Shard, Witnesses: witnesses})
			}
		}
	}
	return resp, nil
}

// LateReaders knows those in one step's range.
type LateReaders struct {
	*Sways
	txns map[change.TxnID][]*recantpb.Ref
}

// LateReadersOf returns nil if a step has been told of no sway.
func (s *Lookup) LateReadersOf(ctx context.Context, id string, told *pb.Swayed) (*LateReaders, error) {
	if told == nil {
		return nil, nil
	}
	sways, err := s.SwaysUpTo(ctx, id, hlc.Timestamp(told.GetLastSway()))
	late := &LateReaders{sways, map[change.TxnID][]*recantpb.Ref{}}
	for _, txn := range told.GetTransactions() {
		late.txns[change.TxnID{Commit: hlc.Timestamp(txn.Commit), Shard: txn.Shard}] = txn.Witnesses
	}
	return late, err
}

// CauseOf returns the tainted version that a late reader is blamed on, which is of another key if it can be. It has no version for any other change.
func (l *LateReaders) CauseOf(c *change.Change) (cause change.Ref) {
	witnesses := l.ReadBy(c)
	if witnesses == nil && c.Op != change.Resolve {
		witnesses = l.txns[c.Txn]
	}
	for _, witness := range slices.Backward(witnesses) { // the last is the nearer to the job
		if cause = (change.Ref{Key: witness.Key, Version: hlc.Timestamp(witness.Version)}); cause.Key != c.Key {
			break
		}
	}
	return cause
}
