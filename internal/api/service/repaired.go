package service

import (
	"context"

	"github.com/harbor-mutual/recant/recantpb"
)

// Repairs brings what follows from history into line with what a recovery has kept.
type Repairs interface {
	// AwaitRepair returns once every shard takes writes after the last recovery.
	AwaitRepair(ctx context.Context) error
}

// finishRecovery waits until a recovery that has been committed lets the shards serve. If it has made the caller's token void, it returns a new one.
func (s *Service) finishRecovery(ctx context.Context, c Caller) (token string, err error) {
	if err = s.deps.Repairs.AwaitRepair(ctx); err == nil {
		token, err = s.deps.SignIn.Replace(ctx, c.token)
	}
	if err != nil {
		return "", recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the recovery is committed, and has yet to finish (%v); "+
			"repeat the command with the same token; if the status asks for a recovery, as after another reboot, make a new plan", err)
	}
	return token, nil
}
