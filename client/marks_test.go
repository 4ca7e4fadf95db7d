package client_test

import (
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestIfCleanRefusesWorkOnAValueThatIsOrWasMarked(t *testing.T) {
	t.Parallel()
	cluster, c := startReal(t)
	ctx, operator := t.Context(), cluster.Dial()
	mark := func() (unmark func()) {
		plan, err := operator.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}, DryRun: true, Mark: true})
		wantCode(t, err, 0)
		_, err = operator.WaitRollback(ctx, plan.Id, nil)
		wantCode(t, err, 0)
		return func() {
			_, err := operator.Service().ControlRollback(ctx, &recantpb.ControlRollbackRequest{Id: plan.Id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL})
			wantCode(t, err, 0)
		}
	}
	_, err := c.Put(ctx, client.Write{Key: "rate", Value: []byte("9"), Run: "bad"})
	wantCode(t, err, 0)
	for name, bill := range map[string]func(afterReading func()) error{
		"an edit": func(afterReading func()) error {
			return c.Edit(ctx, func(e *client.Editor) error {
				e.IfClean = true
				rate, _ := e.Get("rate")
				afterReading()
				_, err := e.Put("edited", rate.Value)
				return err
			})
		},
		"a transaction": func(afterReading func()) error {
			_, err := c.Transact(ctx, func(tx *client.Tx) error {
				tx.IfClean = true
				rate, _ := tx.Get("rate")
				afterReading()
				return tx.Put("transacted", rate.Value)
			})
			return err
		},
		"a read set": func(afterReading func()) error {
			rate, _ := c.Get(ctx, "rate")
			afterReading()
			_, err := c.Put(ctx, client.Write{Key: "put", Value: rate.Value, ReadSets: []client.ReadSet{client.ReadSetOf(rate)}, IfClean: true})
			return err
		},
	} {
		var unmark func()
		t.Log(name)
		wantCode(t, bill(func() { unmark = mark() }), client.CodeMarked)
		wantCode(t, bill(unmark), client.CodeMarked)
		wantCode(t, bill(func() {}), 0)
	}
}
