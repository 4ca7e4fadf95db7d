package policies_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/examples/policies"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// play runs one day's business on a new cluster. On the bad day, the rate is mistyped and applied in the middle of it.
func play(t *testing.T, bad bool, annHas string) policies.Insurer {
	ctx, staff := t.Context(), policies.Insurer{Client: nodetest.Start(t, 1).Dial()}
	set := func(key, value, run string) {
		_, err := staff.Client.Put(ctx, client.Write{Key: key, Value: []byte(value), Overwrite: true, Run: run})
		must(t, err)
	}
	must(t, staff.SetUp(ctx))
	for key, value := range map[string]string{"rate": "2", "account/ann": annHas, "account/bob": "2000", "account/cy": "400", "account/insurer": "0"} {
		set(key, value, "")
	}
	must(t, staff.Issue(ctx, "1", policies.Policy{Holder: "ann", RenewsOn: "2028-03-01", Cover: 100_000}))
	must(t, staff.Issue(ctx, "2", policies.Policy{Holder: "bob", RenewsOn: "2029-01-01", Cover: 50_000}))
	if bad {
		set("rate", "30", "new-rate")
		must(t, policies.Insurer{Client: staff.Client, Run: "new-rate"}.Reprice(ctx))
	}
	must(t, staff.Issue(ctx, "3", policies.Policy{Holder: "cy", RenewsOn: "2028-07-01", Cover: 10_000}))
	must(t, staff.SumRenewals(ctx, 2028))
	for _, number := range []string{"1", "2", "3"} { // on the bad day those who can pay, pay too much
		must(t, staff.Charge(ctx, number, 2027))
	}
	must(t, staff.Pay(ctx, "bob", "ann", 200))
	if err := staff.Pay(ctx, "ann", "insurer", 30_000); !errors.Is(err, policies.ErrNoFunds) {
		t.Errorf("an overdraft got %v", err)
	}
	return staff
}

func books(t *testing.T, in policies.Insurer) map[string]string {
	all := map[string]string{}
	for r, err := range in.Client.Scan(t.Context(), client.ScanQuery{}) {
		must(t, err)
		all[r.Key] = string(r.Value)
	}
	return all
}

func TestABadDayEndsLikeAGoodOne(t *testing.T) {
	ctx, good, staff := t.Context(), books(t, play(t, false, "5000")), play(t, true, "5000")

	// The undo takes back the run's own changes, and lists what was built on them.
	rollback, err := staff.Undo(ctx, "new-rate")
	must(t, err)
	undone := books(t, staff)
	if undone["policy/1"] != good["policy/1"] || undone["due/2028"] != "3300" || undone["ledger/1/2027"] != "3000" || rollback.Counts.Open != 9 {
		t.Errorf("the undo left %v, with the counts %v", undone, rollback.Counts)
	}

	// A dry run says who was overcharged, and by how much.
	report, err := staff.Replay(ctx, rollback.Id, true)
	must(t, err)
	deltas := map[string]string{}
	for _, record := range report.Changed {
		deltas[record.Key] = record.Fields[0].Delta
	}
	if deltas["account/bob"] != "1400" || deltas["account/ann"] != "2800" || report.Totals[client.ReplayField{Prefix: "account/", Path: "."}] != "0" || !maps.Equal(books(t, staff), undone) {
		t.Errorf("the dry run gave %v and %v", deltas, report.Totals)
	}

	// The replay runs that work again, with the same functions.
	_, err = staff.Replay(ctx, rollback.Id, false)
	must(t, err)
	if replayed := books(t, staff); !maps.Equal(replayed, good) {
		t.Errorf("the bad day ends with %v, and the good one with %v", replayed, good)
	}
	for conflict, err := range staff.Client.Conflicts(ctx, &recantpb.ListConflictsRequest{Id: rollback.Id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN}) {
		t.Errorf("%v is still open (%v)", conflict, err)
	}
}

// On the bad day Ann cannot pay, so her charge writes other records than it would have.
func TestADayWithArrearsEndsLikeAGoodOne(t *testing.T) {
	ctx, good, staff := t.Context(), books(t, play(t, false, "500")), play(t, true, "500")
	rollback, err := staff.Undo(ctx, "new-rate")
	must(t, err)
	report, err := staff.Replay(ctx, rollback.Id, false)
	must(t, err)
	var broken error
	if !maps.Equal(books(t, staff), good) {
		broken = errors.New(report.LeftOpen[0].Why)
	}
	knownbug.Shows(t, "replay-leaves-other-records-open", broken)
}
