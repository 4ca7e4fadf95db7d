package replay_test

import (
	"cmp"
	"errors"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func (b books) undoSelected(selector *recantpb.Selector) string {
	r, err := b.CreateRollback(b.ctx, &recantpb.CreateRollbackRequest{Select: selector})
	b.must(err)
	_, err = b.WaitRollback(b.ctx, r.Id, nil)
	b.must(err)
	return r.Id
}

func (b books) undoChange(r client.Record) string {
	return b.undoSelected(&recantpb.Selector{Changes: []*recantpb.Ref{{Key: r.Key, Version: uint64(r.Version)}}})
}

func (b books) patch(run, key, patch string) {
	_, err := b.Patch(b.ctx, client.Write{Key: key, Value: []byte(patch), Unconditional: true, Run: run})
	b.must(err)
}

func TestARollbackThatWasUndoneIsNotReplayed(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("ann")
	b.run("charge", charge, "ann", 0)
	id := b.undo("bad")
	b.undoSelected(&recantpb.Selector{Rollback: id})
	if _, err := b.Replay(b.ctx, id, functions, client.ReplayOptions{}); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("the replay got %v", err)
	}
	b.want("account/ann", "899.00")
}

func TestAnOvertakenConflictStaysOpen(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.set("", "policy", `{"premium":1}`)
	b.patch("job", "policy", `{"premium":10}`)
	b.patch("import", "policy", `{"driver":1}`)
	mistake := b.undo("import")
	b.undo("job")
	b.replay(b.undoSelected(&recantpb.Selector{Rollback: mistake}), nil, client.ReplayOptions{}, 0, "policy other_rollback")
}

func TestWhatAnotherRollbackHasSettledIsNotRunAgain(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	quote := func(tx *client.Tx, _ []byte) error {
		found, err := tx.GetMany([]string{"premium/ann", "rate"})
		if err != nil || string(found[0].Value) != "10.10" {
			return cmp.Or(err, tx.Put("quote", []byte(`"referred"`)))
		}
		return tx.Put("quote", found[1].Value)
	}
	b.set("", "rate", "2")
	b.overcharge("ann")
	b.set("second", "rate", "30")
	b.run("quote", quote, "", 0)
	b.replay(b.undo("bad"), client.Functions{"quote": quote}, client.ReplayOptions{}, 1, "")
	second := b.undo("second")
	for _, fns := range []client.Functions{nil, {"quote": quote}} {
		b.replay(second, fns, client.ReplayOptions{}, 0, "quote other_rollback")
	}
}

func TestARollbackThatWasUndoneCanBeClosed(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("ann")
	id := b.undo("bad")
	b.undoSelected(&recantpb.Selector{Rollback: id})
	for c, err := range b.Conflicts(b.ctx, &recantpb.ListConflictsRequest{Id: id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN}) {
		b.must(err)
		b.keep(id, c.Key)
	}
	var broken error
	if b.run("charge", charge, "ann", 0); b.isOpen(id, "account/ann") {
		broken = errors.New("every conflict was kept, and new work on the restored premium is flagged")
	}
	knownbug.Shows(t, "undone-rollback-marks-new-work-for-good", broken)
}
