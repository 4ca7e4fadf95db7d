package records

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// noteRepeat adds to the failed condition of a write with no idempotency key, if the version in its way is the same
// actor's equal write. It stays a refusal, since two callers who each add one to a counter look just so.
func (j *judge) noteRepeat(write *recantpb.Write, unfit *recantpb.Error) error {
	code := unfit.GetCode()
	if unfit == j.refusal || code != recantpb.Code_CODE_EXISTS && code != recantpb.Code_CODE_VERSION_MISMATCH && code != recantpb.Code_CODE_NOT_FOUND {
		return nil
	}
	var equal hlc.Timestamp
	err := j.writer.Look(write.Key, func(version hlc.Timestamp, value []byte) {
		if j.leavesAsIs(write, store.Record{Version: version, Value: value}) {
			equal = version
		}
	})
	if err != nil || equal == 0 {
		return err
	}
	met, err := j.writer.Change(equal)
	if actor, via := actorAndVia(j.subject, write); err == nil && met.Actor == actor && met.Via == via && met.Run == write.Run && met.Op == change.Op(write.Op) {
		unfit.Message += fmt.Sprintf(". %q made the same write at version %s, which may be an earlier attempt at this one; an idempotency key would tell", actor, equal)
	}
	return err
}
