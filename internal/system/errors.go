package system

import (
	"errors"

	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// BeforeWriting is for a failure that certainly left no change.
func BeforeWriting(err error) error {
	if errors.Is(err, admit.ErrNoRoom) { // the router will run the call again
		return err
	}
	return recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
}

// Unfinished is for a failure after something was recorded, which "unavailable" would deny.
func Unfinished(err error, done string) error {
	cause := recantpb.AsError(err, recantpb.Code_CODE_OUTCOME_UNKNOWN)
	return recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "%s, but %s; it is safe to ask again", done, cause.GetMessage())
}
