package client_test

import (
	"errors"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestIfCleanRefusesAMarkedValueThatWasReadWithAPermit(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	ctx := t.Context()
	_, err := c.Put(ctx, client.Write{Key: "rate", Value: []byte("1")})
	wantCode(t, err, 0)
	_, err = c.Put(ctx, client.Write{Key: "rate", Value: []byte("9"), Overwrite: true, Run: "bad"})
	wantCode(t, err, 0)
	plan, err := c.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}, DryRun: true, Mark: true})
	wantCode(t, err, 0)
	_, err = c.WaitRollback(ctx, plan.Id, nil)
	wantCode(t, err, 0)

	first, err := c.ScanPage(ctx, client.ScanQuery{Prefix: "account/"})
	wantCode(t, err, 0)
	permitted, err := c.ReadAt(ctx, []string{"rate"}, first)
	wantCode(t, err, 0)
	plain, err := c.Get(ctx, "rate")
	wantCode(t, err, 0)
	bill := func(key string, rate client.Record) error {
		_, err := c.Put(ctx, client.Write{Key: key, Value: rate.Value, ReadSets: []client.ReadSet{client.ReadSetOf(rate)}, IfClean: true})
		return err
	}
	wantCode(t, bill("early", permitted.Records[0]), client.CodeMarked)

	_, err = c.Service().ControlRollback(ctx, &recantpb.ControlRollbackRequest{Id: plan.Id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START})
	wantCode(t, err, 0)
	_, err = c.WaitRollback(ctx, plan.Id, nil)
	wantCode(t, err, 0)
	wantCode(t, bill("plain", plain), client.CodeMarked)
	var broken error
	if err := bill("late", permitted.Records[0]); err == nil {
		broken = errors.New("if_clean passed a bill on a rate that was marked when it was read, and has since been reverted")
	} else {
		wantCode(t, err, client.CodeMarked)
	}
	knownbug.Shows(t, "permit-read-shows-no-mark", broken)
}
