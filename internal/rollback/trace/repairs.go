package trace

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// A repair is a resolve of the rollback itself that read other keys, as a caller's own write may. It has to read the
// bad values that it puts right, so those do not taint it: the versions of the keys that its call writes. Any other
// tainted read does, and it then counts as another rollback's resolve would, and settles nothing.
//
// A transaction may also write a key that was put right before. So its reads of bygone versions count too.

// Repairs answers what only other groups may know of the transactions among those.
type Repairs interface {
	// Written returns the keys of each, in order. It has none for one whose first change a gap has lost.
	Written(ctx context.Context, ids []change.TxnID) (map[change.TxnID][]string, error)
	// Bygone returns the reads whose keys had a revert, or a resolve of this rollback, between the version and the commit.
	Bygone(ctx context.Context, reads []*pb.RepairRead) ([]*pb.RepairRead, error)
}

// askedAtOnce keys, of up to 1 KiB each, fit in any message.
const askedAtOnce = 2000

// call is the transaction that made a repair. It is zero for a single write.
type call struct {
	txn     change.TxnID
	members int
}

// suspicion is a tainted version that a repair read.
type suspicion struct {
	number uint32
	read   change.Ref
}

type readAt struct {
	change.Ref
	commit hlc.Timestamp
}

// inquiry is what a step has learnt of its repairs, and has yet to.
type inquiry struct {
	suspicions []suspicion
	written    map[change.TxnID][]string
	bygone     map[readAt]bool
	// madeBy has the events of each call that declared scans.
	madeBy map[callName][]uint32
}

func newInquiry() inquiry {
	return inquiry{written: map[change.TxnID][]string{}, bygone: map[readAt]bool{}, madeBy: map[callName][]uint32{}}
}

func (s *step) isTaintedRepair(number uint32) bool {
	return s.list[number].kind.isRepair() && s.tainted[number]
}

// learnWritten must come before writtenWith.
func (s *step) learnWritten(ctx context.Context, numbers []uint32) error {
	for len(numbers) > 0 {
		var ids []change.TxnID
		for keys := 0; len(numbers) > 0 && keys < askedAtOnce; numbers = numbers[1:] {
			c := s.calls[numbers[0]]
			if _, known := s.written[c.txn]; !known && c.members > 1 {
				ids, keys, s.written[c.txn] = append(ids, c.txn), keys+c.members, nil
			}
		}
		if len(ids) == 0 {
			break
		}
		s.part.Pacer.Pause()
		written, err := s.part.Repairs.Written(ctx, ids)
		if err != nil {
			return err
		}
		maps.Copy(s.written, written)
	}
	return nil
}

// writtenWith returns the keys of a repair's call, in order.
func (s *step) writtenWith(number uint32) []string {
	if keys := s.written[s.calls[number].txn]; keys != nil {
		return keys
	}
	return []string{string(s.textAt(s.list[number].text))}
}

func (s *step) learnBygone(ctx context.Context, reads []readAt) error {
	var unknown []*pb.RepairRead
	for _, r := range reads {
		if _, known := s.bygone[r]; !known && r.commit != 0 {
			unknown, s.bygone[r] = append(unknown, &pb.RepairRead{Key: r.Key, Version: uint64(r.Version), Commit: uint64(r.commit)}), false
		}
	}
	for some := range slices.Chunk(unknown, askedAtOnce) {
		s.part.Pacer.Pause()
		bygone, err := s.part.Repairs.Bygone(ctx, some)
		if err != nil {
			return err
		}
		for _, r := range bygone {
			s.bygone[readAt{change.Ref{Key: r.GetKey(), Version: hlc.Timestamp(r.GetVersion())}, hlc.Timestamp(r.GetCommit())}] = true
		}
	}
	return nil
}

// inquire empties the suspicions, and taints each repair that read what its call did not put right.
func (s *step) inquire(ctx context.Context) error {
	suspicions, pace := s.suspicions, s.part.pace(ctx)
	s.suspicions = nil
	for some := range slices.Chunk(suspicions, askedAtOnce) {
		numbers, reads := make([]uint32, len(some)), make([]readAt, len(some))
		for i, x := range some {
			numbers[i] = x.number
		}
		if err := s.learnWritten(ctx, numbers); err != nil {
			return err
		}
		for i, x := range some {
			if _, written := slices.BinarySearch(s.writtenWith(x.number), x.read.Key); written {
				reads[i] = readAt{x.read, s.calls[x.number].txn.Commit}
			} else {
				s.taint(x.number)
			}
		}
		if err := s.learnBygone(ctx, reads); err != nil {
			return err
		}
		for i, x := range some {
			if pace(); s.bygone[reads[i]] {
				s.taint(x.number)
			}
		}
	}
	return nil
}

// callName is the same in all the groups that have a part of a call. at is its commit time.
type callName struct {
	at       hlc.Timestamp
	firstKey string
}

func nameOf(r *pb.Repair) callName { return callName{hlc.Timestamp(r.GetCommit()), r.GetKeys()[0]} }

// scanningRepairs returns the calls of the step's repairs that declared scans, and notes which events each made.
func (s *step) scanningRepairs(ctx context.Context) (calls []*pb.Repair, _ error) {
	var numbers []uint32
	var scans [][]change.Scan
	for _, c := range s.scanners {
		if s.list[c.number].kind.isRepair() && s.covers(c.number) {
			numbers, scans = append(numbers, c.number), append(scans, c.scans)
		}
	}
	if err := s.learnWritten(ctx, numbers); err != nil {
		return nil, err
	}
	for i, number := range numbers {
		r := &pb.Repair{Commit: uint64(cmp.Or(s.calls[number].txn.Commit, s.list[number].version)), Keys: s.writtenWith(number)}
		name := nameOf(r)
		if s.madeBy[name] = append(s.madeBy[name], number); len(s.madeBy[name]) > 1 { // all have the same scans
			continue
		}
		for _, scan := range scans[i] {
			r.Scans = append(r.Scans, scan.Proto())
		}
		calls = append(calls, r)
	}
	return calls, nil
}

// excuses reports whether a question is a repair's, whose call put right what its scan read of a key.
// It leaves any failure in judged.
func (s *step) excuses(ctx context.Context, q *question, key string) bool {
	j, keys := &s.judged, q.repair.GetKeys()
	if _, written := slices.BinarySearch(keys, key); !written || j.failure != nil {
		return written
	}
	if s.restoredFrom(q, key) {
		return false
	}
	if len(keys) == 1 || j.failure != nil {
		return true
	}
	read := readAt{change.Ref{Key: key}, hlc.Timestamp(q.repair.GetCommit())}
	if read.Version, j.failure = s.versionScanned(q, key); j.failure == nil {
		j.failure = s.learnBygone(ctx, []readAt{read})
	}
	return !s.bygone[read]
}

// restoredFrom reports whether a repair's write of a key is an OldRestore of what its scan read. It leaves any failure in judged.
func (s *step) restoredFrom(q *question, key string) bool {
	for _, number := range s.madeBy[nameOf(q.repair)] {
		if e := &s.list[number]; e.kind&OldRestore != 0 && string(s.textAt(e.text)) == key {
			var version hlc.Timestamp
			version, s.judged.failure = s.versionScanned(q, key)
			return s.isRestorable(e, version)
		}
	}
	return false
}

// isRestorable reports whether an OldRestore may have taken a version of its key for clean.
func (s *step) isRestorable(e *event, version hlc.Timestamp) bool {
	return s.part.Cut < version && version < e.follows
}
