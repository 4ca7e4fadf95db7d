package replica

import (
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxFragmentBytes leave room in a peer's message for the smaller fragments that may share its entry. An entry that
// cannot be sent would stop its group, under each leader in turn.
const maxFragmentBytes = peer.MaxPayloadBytes - 2*maxAppendBytes

func (r *Replica) checkBacklog(priority Priority) error {
	if r.host.proposedBytes.Load() <= maxProposedBytes[priority] {
		return nil
	}
	err := recantpb.Errorf(recantpb.Code_CODE_OVERLOADED, "the leader of %s has too many writes in flight", r)
	err.RetryAfterMs = overloadRetryMs
	return err
}

// withinBounds runs fn, with the write lock held. Those who had the lock before may each have proposed far more than they were sent.
func (r *Replica) withinBounds(priority Priority, w *store.Writer, fn func(*store.Writer) error) error {
	if err := r.checkBacklog(priority); err != nil {
		return err
	}
	if err := fn(w); err != nil || w.Size() <= maxFragmentBytes {
		return err
	}
	return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
		"the changes come to %d MiB in %s, with their rows in indexes, and one commit may have %d MiB; delete some of the indexes on their keys", w.Size()>>20, r, maxFragmentBytes>>20)
}
