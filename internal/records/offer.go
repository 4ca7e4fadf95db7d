package records

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A read for an update waits for no majority, and sees the proposals in flight. The write that follows
// proves it: if that commits in the same term, so has all that the leader had proposed before. The
// version alone would not do, as a later leader can give a lost version to another value.

var (
	errTurnLapsed = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "the leader that gave this turn has been replaced; read the record again")
	errTurnTaken  = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "another editor has the turn; ask for this key alone to wait for it")
)

// offer reads keys for an update.
func (s *Records) offer(ctx context.Context, r *replica.Replica, req *wire.Reads) (_ *recantpb.GetResponse, err error) {
	var awaited ticket
	if req.Alone {
		if awaited, err = s.turns.take(ctx, req.Keys[0], editorOf(req)); err != nil {
			return nil, err
		}
	}
	resp := &recantpb.GetResponse{}
	peek := func() error {
		r.Store().Prefetch(req.Keys) // so that the lock is not held while the disk works
		return r.Peek(ctx, func(w *store.Writer, term uint64) (err error) {
			if err := w.CheckUnlocked(req.Keys...); err != nil {
				return err
			}
			resp.Records, err = s.readKeys(ctx, req, min(int(req.MaxBytes), maxTransactionBytes), int(req.MaxBytes), scratchOf(ctx).room, func(keep store.Keep, i int) (store.Record, error) {
				record, err := w.Record(req.Keys[i], hlc.Max)
				if record.Value != nil {
					record.Value = keep(record.Value)
				}
				return record, err
			})
			// Nothing is proposed under the lock, so a key whose turn is free has been read with its last editor's write.
			for i, record := range resp.Records {
				t, held := awaited, req.Alone
				if !held {
					t, held = s.turns.tryTake(record.Key)
				}
				if record.Turn = uint64(turnOf(term, t)); !held {
					resp.Records[i] = &recantpb.Record{Key: record.Key, Error: errTurnTaken}
				}
			}
			return err
		})
	}
	if err = store.Fetching(ctx, func() error { return s.paced(ctx, req, peek) }); err == nil {
		err = s.marker.Mark(r, resp.Records)
	}
	if req.Alone && (err != nil || len(resp.Records) == 0) {
		s.turns.end(req.Keys[0], awaited)
	}
	return resp, err
}

func editorOf(req *wire.Reads) editor {
	return editor{lasts: time.Duration(req.TurnMs) * time.Millisecond, plain: !req.ForUpdate}
}

// readInTurn waits for a key's turn, and for the last editor's write to commit.
func (s *Records) readInTurn(ctx context.Context, r *replica.Replica, req *wire.Reads) (resp *recantpb.GetResponse, _ error) {
	t, err := s.turns.take(ctx, req.Keys[0], editorOf(req))
	if err != nil {
		return nil, err
	}
	term, err := r.Settle(ctx)
	if err == nil {
		resp, err = s.readNewest(ctx, r, req, r.Store().Batch(req.Keys), 0, int(req.MaxBytes))
	}
	if err != nil || len(resp.Records) == 0 {
		s.turns.end(req.Keys[0], t)
		return resp, err
	}
	resp.Records[0].Turn = uint64(turnOf(term, t)) // by which a holder who does not save gives it back
	return resp, nil
}

// decline ends a turn with no write, and returns nil once what was offered with it is known to have been real.
func (s *Records) decline(ctx context.Context, r *replica.Replica, key string, t turn) error {
	s.turns.end(key, t.ticket())
	term, err := r.Settle(ctx)
	if err == nil && !t.isOf(term) {
		return errTurnLapsed
	}
	return err
}
