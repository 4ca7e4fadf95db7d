package policies_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/examples/policies"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestABadDayIsRepaired(t *testing.T) {
	ctx, c := t.Context(), nodetest.Start(t, 1).Dial()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	set := func(key, value, run string) {
		_, err := c.Put(ctx, client.Write{Key: key, Value: []byte(value), Overwrite: true, Run: run})
		must(err)
	}
	want := func(key, value string) {
		t.Helper()
		r, err := c.Get(ctx, key)
		if must(err); string(r.Value) != value {
			t.Errorf("%s is %s, want %s", key, r.Value, value)
		}
	}
	wantOpen := func(id, keys string) {
		t.Helper()
		var open []string
		for conflict, err := range c.Conflicts(ctx, &recantpb.ListConflictsRequest{Id: id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN}) {
			must(err)
			open = append(open, conflict.Key)
		}
		if strings.Join(open, " ") != keys {
			t.Errorf("the open conflicts are %v, want [%s]", open, keys)
		}
	}

	// A good day.
	staff := policies.Insurer{Client: c}
	must(staff.SetUp(ctx))
	set("rate", "2", "")
	set("account/ann", "500", "")
	set("account/insurer", "0", "")
	must(staff.Issue(ctx, "1", policies.Policy{Holder: "ann", RenewsOn: "2028-03-01", Cover: 100_000}))
	must(staff.Issue(ctx, "2", policies.Policy{Holder: "bob", RenewsOn: "2029-01-01", Cover: 50_000}))

	// A bad one. The rate is mistyped and applied, and business goes on.
	set("rate", "30", "new-rate")
	must(policies.Insurer{Client: c, Run: "new-rate"}.Reprice(ctx))
	must(staff.Issue(ctx, "3", policies.Policy{Holder: "cy", RenewsOn: "2028-07-01", Cover: 10_000}))
	must(staff.SumRenewals(ctx, 2028))
	want("due/2028", "3300")
	if err := staff.Pay(ctx, "ann", "insurer", 3000); !errors.Is(err, policies.ErrNoFunds) {
		t.Errorf("an overdraft got %v", err)
	}
	must(staff.Pay(ctx, "ann", "insurer", 200))

	// The undo takes back the run's own changes, and lists what was built on them.
	rollback, err := staff.Undo(ctx, "new-rate")
	must(err)
	want("policy/1", `{"holder":"ann","renews_on":"2028-03-01","cover":100000,"premium":200}`)
	wantOpen(rollback.Id, "due/2028 policy/3")

	// The same jobs run again with the right rate, the policies before their sum.
	set("rate", "3", "right-rate")
	repair := policies.Insurer{Client: c, Run: "right-rate", Resolves: rollback.Id}
	must(repair.Reprice(ctx))
	must(repair.SumRenewals(ctx, 2028))
	wantOpen(rollback.Id, "")
	want("policy/3", `{"holder":"cy","renews_on":"2028-07-01","cover":10000,"premium":30}`)
	want("due/2028", "330")
	want("account/ann", "300")
	want("account/insurer", "200")
}
