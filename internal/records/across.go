package records

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// A transaction whose keys are not in one partition goes through package txn. Each member's body is a Write, or
// a check's version. The anchor is the least key that is written, and the outcome's row is kept with that.

// Transactions returns the node's hub, for other kinds to register with.
func (s *Records) Transactions() *txn.Hub { return s.across.Hub }

// transactAcross fills in the result of each transaction that is not nil.
func (s *Records) transactAcross(ctx context.Context, by Author, bulk bool, requests []*recantpb.TransactRequest, results []*recantpb.WriteResult) {
	lane := budget.Lane{Caller: by.Caller()}
	for _, req := range requests {
		if len(req.GetWrites()) > 0 {
			lane.Caller = budget.CallerFor(by.Subject, req.Writes[0].Actor)
		}
	}
	var places []int
	transactions := func(yield func(*txn.Transaction) bool) {
		for i, req := range requests {
			if req == nil {
				continue
			}
			if t, err := transactionOf(by, req, i, s.router.Layout().Has(format.WidenedAbsences)); err != nil {
				results[i] = &recantpb.WriteResult{Error: recantpb.AsError(err, recantpb.Code_CODE_INVALID)}
			} else if places = append(places, i); !yield(t) {
				return
			}
		}
	}
	for n, made := range s.across.CommitEach(budget.InLane(ctx, lane), bulk, transactions) {
		result, writes := &recantpb.WriteResult{Error: made.Err, Txn: made.ID.String(), OutOfTurnKeys: made.Watched}, requests[places[n]].Writes
		if results[places[n]] = result; made.ID.Commit != 0 {
			versions, anchor := made.Versions[:len(writes)], anchorOf(writes)
			versions[0], versions[anchor] = versions[anchor], versions[0]
			result.Versions, result.Version = versions, slices.Max(versions)
		}
	}
}

func anchorOf(writes []*recantpb.Write) (least int) {
	for i, write := range writes {
		if write.Key < writes[least].Key {
			least = i
		}
	}
	return least
}

// transactionOf shares no memory with the request. The anchor changes places with the first write.
func transactionOf(by Author, req *recantpb.TransactRequest, position int, widens bool) (*txn.Transaction, error) {
	t, members := &txn.Transaction{After: by.After, Members: make([]*txn.Member, 0, req.Items())}, make([]txn.Member, req.Items())
	add := func(key string, check bool, body []byte) {
		m := &members[len(t.Members)]
		m.Key, m.Check, m.Body, t.Members = strings.Clone(key), check, body, append(t.Members, m)
	}
	for _, write := range req.Writes {
		body, err := write.MarshalVT()
		if err != nil {
			return nil, err
		}
		add(write.Key, false, body)
		t.After = max(t.After, NewestRead(write))
	}
	for _, check := range req.Checks {
		add(check.Key, true, binary.AppendUvarint(nil, check.Version))
	}
	for _, read := range withoutAbsencesOf(change.AppendRefs(nil, req.Reads), req.Writes...) {
		t.Reads = append(t.Reads, &recantpb.Ref{Key: strings.Clone(read.Key), Version: uint64(read.Version)})
	}
	anchor := anchorOf(req.Writes)
	t.Members[0], t.Members[anchor] = t.Members[anchor], t.Members[0]
	h := header{subject: by.Subject, writes: len(req.Writes), members: req.Items(), request: requestID(by, &recantpb.Write{IdempotencyKey: req.IdempotencyKey}, by.Places[position])}
	if h.request != 0 && !recantpb.IsSingleUse(req.IdempotencyKey) {
		h.body = bodyOfTransaction(req, widens)
	}
	t.Header = codec.AppendUvarints(codec.AppendBytes(nil, h.subject), uint64(h.writes), uint64(h.members), h.request, uint64(h.body.sum))
	if h.body.trimmed != 0 {
		t.Header = codec.AppendUvarints(t.Header, uint64(h.body.trimmed))
	}
	return t, nil
}

// header is what every group is told of a transaction. Locks store it.
type header struct {
	subject         string
	writes, members int
	// request and body are as in change.Digest.
	request uint64
	body    txnBody
}

// acrossKind is the txn.Kind of callers' transactions.
type acrossKind struct{ *Records }

func (k acrossKind) Update(ctx context.Context, r *replica.Replica, p replica.Priority, fn func(*store.Writer, txn.Judge) error) error {
	var j acrossJudge
	var settled []Settled
	proposal, err := r.Propose(ctx, p, func(w *store.Writer) error {
		j.judge, j.gaps, j.noted = newJudge(w, "", k.Outcomes(r, w)), k.router.Layout().Gaps, change.TxnID{}
		defer j.release()
		if err := k.sweep(r.ID(), j.outcomes); err != nil {
			return err
		}
		err := fn(w, &j)
		settled = j.settled
		return err
	})
	if err != nil {
		return err
	}
	for _, key := range j.written {
		k.turns.noteWrite(key)
	}
	if settled != nil {
		return k.marker.AwaitSettled(ctx, r, proposal, settled)
	}
	return proposal.Wait(ctx)
}

// acrossJudge is a judge for the members of many callers' transactions.
type acrossJudge struct {
	*judge
	written []string
	gaps    []cluster.Gap
	// noted is the last transaction for which the group has been given a row.
	noted change.TxnID
}

// open turns the judge to a transaction.
func (j *acrossJudge) open(encoded []byte) (h header, _ error) {
	r := codec.NewReader(encoded)
	if subject := r.Bytes(); string(subject) != j.subject {
		j.subject = string(subject)
	}
	if h = (header{j.subject, int(r.Uvarint()), int(r.Uvarint()), r.Uvarint(), txnBody{sum: uint32(r.Uvarint())}}); !r.Done() {
		h.body.trimmed = uint32(r.Uvarint())
	}
	if !r.Done() {
		return h, errors.New("a transaction's header is malformed")
	}
	return h, nil
}

func (j *acrossJudge) Weigh(encoded []byte, members []*txn.Member, vote *txn.Vote) error {
	h, err := j.open(encoded)
	var part recantpb.TransactRequest
	for _, m := range members {
		if m.Check {
			version, _ := binary.Uvarint(m.Body)
			part.Checks = append(part.Checks, &recantpb.Ref{Key: m.Key, Version: version})
		} else {
			write := &recantpb.Write{}
			part.Writes, err = append(part.Writes, write), cmp.Or(err, strict.Unmarshal(m.Body, write))
		}
	}
	if err != nil {
		return err
	}
	all, err := j.weighAll(&part)
	if err != nil {
		return err
	}
	vote.Reads, vote.Bytes = change.RefProtos(all.reads), uint64(all.bytes)
	if vote.Refusal, err = j.findTorn(h, part.Writes); vote.Refusal == nil && err == nil {
		vote.Refusal, err = j.refusalOf(&part, all)
	}
	if err == nil && (vote.Refusal == nil || vote.Refusal.Breach != nil) && j.writer.Has(format.AllBreaches) {
		vote.Breaches, err = j.gate.AllBreaches(len(part.Writes), j.proposalsOf(&part, all))
	}
	return err
}

var errNewlyPartitioned = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node that was called has yet to hear that these keys are in one partition")

func (j *acrossJudge) Decide(encoded []byte, members []*txn.Member, vote *txn.Vote, commit func() (hlc.Timestamp, error)) (at hlc.Timestamp, refusal *recantpb.Error, _ error) {
	h, err := j.open(encoded)
	if err != nil || h.writes == 0 {
		return 0, vote.Refusal, err
	}
	anchor := members[0].Key
	if h.request != 0 {
		if earlier, err := j.earlierOutcome(anchor, h.request, h.body); err != nil {
			return 0, nil, err
		} else if earlier != nil {
			return earlier.Version, earlier.Refusal, nil
		}
	}
	// A repeat through another node would be judged as one of a partition, which is remembered otherwise.
	if len(members) == h.members && inOnePartition(keysOfMembers(members), j.writer.Partitioning().Prefixes) {
		return 0, errNewlyPartitioned, nil
	}
	if refusal = vote.Refusal; refusal == nil || refusal.Breach != nil {
		refusal = cmp.Or(checkSize(int(vote.Bytes), h.writes, change.AppendRefs(nil, vote.Reads)), refusal)
	}
	if refusal == nil {
		at, err = commit()
	} else {
		err = j.gate.NoteOutcome(refusal, vote.Breaches...)
	}
	if err == nil && h.request != 0 && (refusal == nil || FinalRefusal(refusal) != nil && !lacksRole(refusal)) {
		err = j.outcomes.Add(anchor, h.request, Outcome{Version: at, Refusal: refusal, Body: h.body.sum})
	}
	return at, refusal, err
}

func keysOfMembers(members []*txn.Member) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, m := range members {
			if !yield(m.Key) {
				return
			}
		}
	}
}

func (j *acrossJudge) Append(encoded []byte, m *txn.Member, join func(*change.Change)) error {
	write := &recantpb.Write{}
	h, err := j.open(encoded)
	if err != nil {
		return err
	}
	if err := strict.Unmarshal(m.Body, write); err != nil {
		return err
	}
	j.hasDelta = false
	if err := j.writer.Look(m.Key, func(_ hlc.Timestamp, value []byte) { j.findDelta(write, value) }); err != nil {
		return err
	}
	c := j.changeOf(write, change.Digest{})
	join(c)
	j.written = append(j.written, m.Key)
	if err := j.noteMember(h, c); err != nil {
		return err
	}
	return j.append(c, write)
}
