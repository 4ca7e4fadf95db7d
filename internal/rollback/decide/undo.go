package decide

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// undoKind is the txn.Kind that reverts a bundle of units. Each revert commits with its outcome, so the counts are right whenever a pass stops.
type undoKind struct{}

func (undoKind) Update(ctx context.Context, r *replica.Replica, p replica.Priority, fn func(*store.Writer, txn.Judge) error) error {
	return r.Update(ctx, p, func(w *store.Writer) error {
		j := &undoJudge{w: w, floor: r.Store().Floor()}
		if err := fn(w, j); err != nil {
			return err
		}
		return j.writeOutcomes()
	})
}

// undoJudge is for one fragment.
type undoJudge struct {
	w       *store.Writer
	floor   hlc.Timestamp
	batches []*undoBatch
	commits commitTimes
}

// undoBatch is the fragment's transactions that have one header.
type undoBatch struct {
	pb.Undo
	header []byte
	// refusal is for them all, once weighed is set.
	weighed bool
	refusal *recantpb.Error

	decisions pb.Decisions
	targets   uint64
}

func (j *undoJudge) batchOf(header []byte) (*undoBatch, error) {
	for _, b := range slices.Backward(j.batches) {
		if bytes.Equal(b.header, header) {
			return b, nil
		}
	}
	b := &undoBatch{header: header}
	j.batches = append(j.batches, b)
	return b, strict.Unmarshal(header, &b.Undo)
}

var (
	errClosed  = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "the unit has been decided")
	errDivided = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "a split has parted the first keys of a bundle")
	errMoved   = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "a key of a unit has changed since it was judged")
)

func (j *undoJudge) Weigh(header []byte, members []*txn.Member, vote *txn.Vote) error {
	b, err := j.batchOf(header)
	if err == nil && !b.weighed {
		b.weighed = true
		b.refusal, err = j.checkWanted(b)
	}
	if err != nil {
		return err
	}
	vote.Refusal = b.refusal
	for i := 0; i < len(members) && vote.Refusal == nil; i++ {
		m := members[i]
		var key pb.Revert
		head, err := j.w.VersionAt(m.Key, hlc.Max)
		if err := cmp.Or(err, strict.Unmarshal(m.Body, &key)); err != nil {
			return err
		}
		if key.GetFirst() && key.GetPlace() != uint32(i) {
			vote.Refusal = errDivided
		} else if uint64(head) != key.GetHead() {
			vote.Refusal = errMoved
		} else if restores := hlc.Timestamp(key.GetRestores()); restores != 0 && restores <= j.floor {
			// No key is locked for a value that the archive cannot give.
			if _, err := j.w.Value(restores); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *undoJudge) checkWanted(b *undoBatch) (*recantpb.Error, error) {
	pass, by := b.GetOrder().GetPass(), b.GetOrder().GetAuthor()
	if refusal, err := gate.Of(j.w).Admit(gate.Proposal{Op: change.Revert, Actor: by.GetActor(), Via: by.GetVia()}); refusal != nil || err != nil {
		return refusal, err
	}
	if fenced, err := table.CheckFence(j.w, pass.GetId(), hlc.Timestamp(b.GetOrder().GetOrder())); fenced != nil || err != nil {
		return fenced, err
	}
	if tally, err := table.ReadTally(j.w, pass); err != nil || !Closed(tally, b.GetBatch()) {
		return nil, err
	}
	return errClosed, nil
}

func (*undoJudge) Decide(_ []byte, _ []*txn.Member, vote *txn.Vote, commit func() (hlc.Timestamp, error)) (hlc.Timestamp, *recantpb.Error, error) {
	if vote.Refusal != nil {
		return 0, vote.Refusal, nil
	}
	at, err := commit()
	return at, nil, err
}

func (j *undoJudge) Append(header []byte, m *txn.Member, join func(*change.Change)) error {
	var key pb.Revert
	b, err := j.batchOf(header)
	if err := cmp.Or(err, strict.Unmarshal(m.Body, &key)); err != nil {
		return err
	}
	c := revertOf(b.GetOrder(), m.Key, hlc.Timestamp(key.GetRestores()))
	join(&c)
	c.Txn, c.Members, c.Others = change.TxnID{Commit: j.commits.at(c.Txn.Commit, key.GetPlace()), Shard: key.GetShard()}, int(key.GetOf()), key.GetOthers()
	if !key.GetFirst() {
		j.w.Raise(c.Txn.Commit)
	} else if j.w.Upcoming() != c.Txn.Commit {
		return fmt.Errorf("the revert of %.100q would not have its commit time as its version", m.Key)
	}
	if err := gate.Of(j.w).Append(&c, store.Content{}); err != nil {
		return err
	}
	if b.decisions.Reverted, b.targets = append(b.decisions.Reverted, m.Key), b.targets+key.GetTargets(); key.GetDeletes() {
		b.decisions.Deleted = append(b.decisions.Deleted, m.Key)
	}
	return nil
}

func (j *undoJudge) writeOutcomes() error {
	for _, b := range j.batches {
		if len(b.decisions.GetReverted()) == 0 {
			continue
		}
		pass := b.GetOrder().GetPass()
		tally, err := table.ReadTally(j.w, pass)
		if err != nil {
			return err
		}
		countTargets(tally, b.GetOrder().GetOrder(), b.targets)
		if err := cmp.Or(writeDecisions(j.w, pass, &b.decisions, tally), table.SetMessage(j.w, table.TallyRow(pass), tally)); err != nil {
			return err
		}
	}
	return nil
}
