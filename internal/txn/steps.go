package txn

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// fenceRow, in store.Commits, has a time. The group decides no attempt that began at or before it.
	fenceRow = "fence"
	// An attempt commits within decideWithin of its start, or never. That bounds the history in which it is looked for.
	decideWithin = 15 * time.Second
)

// fragment takes steps, under a group's write lock.
type fragment struct {
	shards uint32
	// checkPlace returns an error unless a key is the group's.
	checkPlace func(key string) error
	writer     *store.Writer
	judge      Judge
	// knownFence is zero until the row has been read.
	knownFence uint64
}

// take returns an error if the fragment must be discarded. The step then comes again as dropped.
func (f *fragment) take(s *txnpb.Step, dropped error) (*txnpb.Answer, error) {
	for _, m := range s.Want.GetMembers() {
		dropped = cmp.Or(dropped, f.checkPlace(m.Key))
	}
	if s.Op == txnpb.Op_OP_ASK { // another group would know nothing of the attempt
		dropped = cmp.Or(dropped, f.checkPlace(s.Attempt.Anchor))
	}
	if dropped != nil {
		return failure(dropped), nil
	}
	switch s.Op {
	case txnpb.Op_OP_PREPARE:
		return f.prepare(s)
	case txnpb.Op_OP_DECIDE:
		return f.decide(s)
	case txnpb.Op_OP_FINISH:
		return f.finish(s)
	case txnpb.Op_OP_ASK:
		return &txnpb.Answer{}, f.raiseFence(s.Attempt.Began)
	default:
		return nil, fmt.Errorf("this build has no step %v", s.Op)
	}
}

// weigh returns a vote, or the keys that are busy.
func (f *fragment) weigh(s *txnpb.Step) (*txnpb.Answer, error) {
	keeper, vote := f.writer.Locks(), &Vote{}
	if busy := keeper.Busy(ticketOf(s.Want), entriesOf(s.Want)); busy != nil {
		return &txnpb.Answer{Busy: busy}, nil
	}
	for _, m := range s.Want.Members {
		if !isWrite(m) {
			continue
		}
		if err := gate.Of(f.writer).CheckOpen(gate.Proposal{Key: m.Key}); errors.Is(err, store.ErrReadOnly) {
			return &txnpb.Answer{Vote: &Vote{Refusal: store.ErrReadOnly}}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return &txnpb.Answer{Vote: vote}, f.judge.Weigh(s.Attempt.Header, s.Want.Members, vote)
}

func (f *fragment) prepare(s *txnpb.Step) (*txnpb.Answer, error) {
	answer, err := f.weigh(s)
	if err != nil || answer.Busy != nil {
		return answer, err
	}
	defer f.writer.Locks().Leave(ticketOf(s.Want))
	if answer.Vote.Refusal != nil {
		return answer, nil
	}
	note, err := s.Attempt.MarshalVT()
	l := &locks.Lock{Attempt: s.Attempt.Id, Note: string(note), Entries: entriesOf(s.Want)}
	for i, m := range s.Want.Members {
		l.Entries[i].Body = string(m.Body)
	}
	f.writer.Lock(l)
	answer.Vote.After = uint64(l.Stamp)
	return answer, err
}

func (f *fragment) fence() (uint64, error) {
	if f.knownFence == 0 {
		row, err := f.writer.Row(store.Commits, fenceRow)
		if err != nil {
			return 0, err
		}
		stored, _ := binary.Uvarint(row)
		f.knownFence = max(stored, 1)
	}
	return f.knownFence, nil
}

func (f *fragment) raiseFence(to uint64) error {
	fence, err := f.fence()
	if err == nil && to > fence {
		f.knownFence = to
		f.writer.SetRow(store.Commits, fenceRow, binary.AppendUvarint(nil, to))
	}
	return err
}

func (f *fragment) decide(s *txnpb.Step) (*txnpb.Answer, error) {
	w, a, vote := f.writer, s.Attempt, &Vote{}
	if !isFinal(s.Vote.Refusal) {
		if fence, err := f.fence(); err != nil || a.Began <= fence {
			return &txnpb.Answer{}, err
		}
		if recovered, err := w.Repaired(); err != nil || a.Began <= uint64(recovered) { // its locks may be lost
			return &txnpb.Answer{}, err
		}
		own, err := f.weigh(s)
		if err != nil || own.Busy != nil {
			return own, err
		}
		vote = own.Vote
	}
	w.Locks().Leave(ticketOf(s.Want))
	join(vote, s.Vote)
	joint := &change.Joint{Keys: s.Keys, Members: len(s.Keys), Attempt: a.Id, Reads: change.SortRefs(change.AppendRefs(nil, vote.Reads))}
	vote.Reads = change.RefProtos(joint.Reads)
	w.Raise(hlc.Timestamp(max(a.Began, vote.After)))
	for _, read := range joint.Reads {
		w.Raise(read.Version)
	}
	if w.Upcoming() > hlc.Timestamp(a.Began).Add(decideWithin-time.Millisecond) { // the judge may yet take a stamp
		return &txnpb.Answer{}, nil
	}
	answer := &txnpb.Answer{}
	joint.ID.Shard = w.Partitioning().Prefixes.ShardOf(a.Anchor, f.shards)
	commit, refusal, err := f.judge.Decide(a.Header, s.Want.Members, vote, func() (_ hlc.Timestamp, err error) {
		if len(s.Keys) > 0 {
			joint.ID.Commit = w.Upcoming()
			if answer.Versions, err = f.write(a.Header, s.Want.Members, joint); err == nil && answer.Versions[0] != uint64(joint.ID.Commit) {
				err = fmt.Errorf("the write of %q declares a version above its transaction's", a.Anchor)
			}
		}
		return joint.ID.Commit, err
	})
	answer.Verdict = &txnpb.Verdict{Commit: uint64(commit), Shard: joint.ID.Shard, Refusal: refusal, Repeat: commit != joint.ID.Commit}
	if joint.ID.Commit != 0 {
		answer.Verdict = verdictOf(joint)
	}
	return answer, err
}

func verdictOf(j *change.Joint) *txnpb.Verdict {
	return &txnpb.Verdict{Commit: uint64(j.ID.Commit), Shard: j.ID.Shard, Writes: uint32(j.Members), Reads: change.RefProtos(j.Reads)}
}

// write appends the writes among some members, and returns their versions.
func (f *fragment) write(header []byte, members []*Member, joint *change.Joint) (versions []uint64, _ error) {
	for _, m := range members {
		if !isWrite(m) {
			continue
		}
		head, err := f.writer.VersionAt(m.Key, hlc.Max)
		if err != nil {
			return nil, err
		}
		var made *change.Change
		if err := f.judge.Append(header, m, func(c *change.Change) { made = c; joint.Join(c, head) }); err != nil {
			return nil, err
		}
		versions = append(versions, uint64(made.Version))
	}
	return versions, nil
}

func (f *fragment) finish(s *txnpb.Step) (*txnpb.Answer, error) {
	w, v := f.writer, s.Verdict
	l := w.Locks().Of(s.Attempt.Id)
	if l != nil {
		w.Unlock(l.Attempt)
	}
	if l == nil || v.Commit == 0 || v.Repeat {
		return f.findVersions(s.Keys, idOf(v), v.Repeat)
	}
	a, err := attemptOf(l)
	if err != nil {
		return nil, err
	}
	members := make([]*Member, len(l.Entries))
	for i, e := range l.Entries {
		members[i] = &Member{Key: e.Key, Check: e.Shared, Body: []byte(e.Body)}
	}
	w.Raise(hlc.Timestamp(v.Commit)) // even for a check, whose key's next change must come after the transaction
	versions, err := f.write(a.Header, members, &change.Joint{ID: idOf(v), Members: int(v.Writes), Reads: change.AppendRefs(nil, v.Reads)})
	return &txnpb.Answer{Versions: versions}, err
}

func attemptOf(l *locks.Lock) (*txnpb.Attempt, error) {
	a := &txnpb.Attempt{}
	return a, strict.Unmarshal([]byte(l.Note), a)
}

const tornOpening = "this request committed as the transaction "

func isTorn(refusal *recantpb.Error) bool {
	return strings.HasPrefix(refusal.GetMessage(), tornOpening)
}

// Torn is the last answer to the repeats of a transaction of which a recovery has lost a part.
func Torn(id change.TxnID) *recantpb.Error {
	return recantpb.Invalidf(tornOpening+"%s, and a recovery has since lost some of its writes in a gap; "+
		"audit that transaction to see which are left, and mend the others under a new idempotency key", id)
}

// findVersions is for members that somebody else has finished, or is to.
func (f *fragment) findVersions(keys []string, id change.TxnID, repeat bool) (*txnpb.Answer, error) {
	answer := &txnpb.Answer{}
	if len(keys) > 0 && f.writer.Locks().Oldest(locks.Scope{Keys: keys}) < id.Commit {
		return &txnpb.Answer{Busy: keys}, nil
	}
	for _, key := range keys {
		version, err := f.writer.Next(key, id.Commit-1)
		c := &change.Change{}
		if err == nil && version != 0 {
			c, err = f.writer.Change(version)
		}
		if err != nil {
			return nil, err
		}
		bundled := !repeat && c.Op == change.Revert && c.Txn.Commit >= id.Commit // each unit of an undo has an ID of its own
		if c.Txn != id && !bundled {
			return failure(Torn(id)), nil
		}
		answer.Versions = append(answer.Versions, uint64(version))
	}
	return answer, nil
}
