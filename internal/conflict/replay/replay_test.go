package replay_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// books has customers, each with a premium and an account, as plain numbers.
type books struct {
	testing.TB
	*client.Client
	cluster *nodetest.Cluster
	ctx     context.Context
}

func open(t testing.TB, nodes int, tune ...func(*node.Options)) books {
	cluster := nodetest.StartWith(t, nodes, node.Init, tune...)
	return books{t, cluster.Dial(), cluster, t.Context()}
}

func (b books) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b books) set(run string, pairs ...string) {
	for i := 0; i < len(pairs); i += 2 {
		_, err := b.Put(b.ctx, client.Write{Key: pairs[i], Value: []byte(pairs[i+1]), Overwrite: true, Run: run})
		b.must(err)
	}
}

func (b books) want(pairs ...string) {
	b.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if found, _ := b.Get(b.ctx, pairs[i]); string(found.Value) != pairs[i+1] {
			b.Errorf("%s is %s, want %s", pairs[i], found.Value, pairs[i+1])
		}
	}
}

type payment struct{ Who, Line string }

// charge moves a premium from an account to a new line of the ledger.
func charge(tx *client.Tx, args []byte) error {
	var p payment
	if err := json.Unmarshal(args, &p); err != nil {
		return err
	}
	found, err := tx.GetMany([]string{"premium/" + p.Who, "account/" + p.Who})
	if err != nil {
		return err
	}
	premium, _ := new(big.Rat).SetString(string(found[0].Value))
	balance, _ := new(big.Rat).SetString(string(found[1].Value))
	return cmp.Or(tx.Put(found[1].Key, []byte(balance.Sub(balance, premium).FloatString(2))), tx.Put("ledger/"+p.Who+"/"+p.Line, found[0].Value))
}

var functions = client.Functions{"charge": charge}

// run gives the work no intent if it has no name.
func (b books) run(name string, fn func(*client.Tx, []byte) error, who string, line int) {
	args, _ := json.Marshal(payment{who, fmt.Sprint(line)})
	_, err := b.Transact(b.ctx, func(tx *client.Tx) error {
		if name != "" {
			tx.Intent = &client.Intent{Name: name, Args: args}
		}
		return fn(tx, args)
	})
	b.must(err)
}

func (b books) overcharge(names ...string) {
	for _, who := range names {
		b.set("", "premium/"+who, "10.10", "account/"+who, "1000.00")
		b.set("bad", "premium/"+who, "101.00")
	}
}

func (b books) undo(run string) string { return b.undoSelected(&recantpb.Selector{Run: run}) }

// replay checks the report's count and reasons, and that just those conflicts are open, unless some are out of its sight.
func (b books) replay(id string, fns client.Functions, o client.ReplayOptions, settled int, leftOpen string) *client.ReplayReport {
	b.Helper()
	report, err := b.Replay(b.ctx, id, fns, o)
	b.must(err)
	var reasons []string
	for _, outcome := range report.LeftOpen {
		reasons = append(reasons, outcome.Key+" "+outcome.LeftOpen)
	}
	if got := strings.Join(reasons, ", "); got != leftOpen || report.Settled != settled {
		b.Errorf("it settled %d and left %q, want %d and %q: %v", report.Settled, got, settled, leftOpen, report.LeftOpen)
	}
	return report
}

func (b books) wantOpen(id string, count uint64) {
	b.Helper()
	r, err := b.Service().GetRollback(b.ctx, &recantpb.GetRollbackRequest{Id: id})
	if b.must(err); r.Counts.Open != count {
		b.Errorf("%d conflicts are open, want %d", r.Counts.Open, count)
	}
}

func TestADryRunSaysWhoWasOverchargedAndAReplayCanBeUndone(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("ann")
	for line := range 3 {
		b.run("charge", charge, "ann", line)
	}
	id := b.undo("bad")
	for _, dry := range []bool{true, false, false} {
		b.want("account/ann", "697.00")
		b.wantOpen(id, 4)
		report := b.replay(id, functions, client.ReplayOptions{DryRun: dry}, 4, "")
		if got := fmt.Sprint(report.Totals); got != "map[{account/ .}:272.7 {ledger/ .}:-272.7]" || len(report.Changed) != 4 {
			t.Errorf("the totals are %s, of %v", got, report.Changed)
		}
		if !dry {
			b.want("account/ann", "969.70", "ledger/ann/2", "10.10")
			b.wantOpen(id, 0)
			b.replay(id, functions, client.ReplayOptions{}, 0, "")
			b.undo(report.Run)
		}
	}
}

func TestWhatCannotBeReplayedStaysOpenWithItsReason(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("a", "b", "c", "d", "e")
	b.run("charge", charge, "a", 0)
	b.run("", charge, "a", 1)
	b.run("broken", charge, "c", 0)
	b.run("charge", charge, "d", 0)
	b.run("charge", charge, "e", 0)
	b.run("lost", charge, "b", 0)
	id := b.undo("bad")
	b.must(b.SetGuard(b.ctx, client.Guard{Name: "cap", Prefix: "account/d", Rule: "after < 950"}, ""))
	fns := client.Functions{"charge": charge, "broken": func(*client.Tx, []byte) error { return errors.New("no funds") }}
	b.replay(id, fns, client.ReplayOptions{}, 2, "account/a no_intent, account/b no_function, account/c failed, account/d guard_violated, "+
		"ledger/a/0 no_intent, ledger/a/1 no_intent, ledger/b/0 no_function, ledger/c/0 failed, ledger/d/0 guard_violated")
	b.want("account/a", "798.00", "ledger/a/0", "101.00", "account/d", "899.00", "ledger/d/0", "101.00", "account/e", "989.90")
	b.wantOpen(id, 9)
}

func TestAWriteWithNoIntentIsCarriedOverOnlyIfAskedAndApart(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	for key, patch := range map[string]string{"apart": `{"phone":2}`, "same": `{"premium":99}`} {
		b.set("", key, `{"premium":1,"phone":1}`)
		b.set("bad", key, `{"premium":10,"phone":1}`)
		_, err := b.Patch(b.ctx, client.Write{Key: key, Value: []byte(patch), Unconditional: true})
		b.must(err)
	}
	id := b.undo("bad")
	b.replay(id, nil, client.ReplayOptions{}, 0, "apart no_intent, same no_intent")
	b.replay(id, nil, client.ReplayOptions{Merge: true}, 1, "same no_intent")
	b.want("apart", `{"premium":1,"phone":2}`, "same", `{"premium":99,"phone":1}`)
}

func TestALimitedTokenStaysWithinItsPrefixes(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("in", "reads", "writes", "half", "out", "args")
	charging := func(who string) function {
		return func(tx *client.Tx, _ []byte) error { return charge(tx, fmt.Appendf(nil, `{"Who":%q,"Line":"0"}`, who)) }
	}
	for _, who := range []string{"in", "half", "out", "reads", "writes"} {
		_, err := b.Transact(b.ctx, func(tx *client.Tx) error {
			tx.Intent = &client.Intent{Name: who}
			return charging(who)(tx, nil)
		})
		b.must(err)
	}
	b.run("args", charge, "args", 0)
	b.set("", "secret", "1")
	id := b.undo("bad")
	token, err := b.Service().IssueToken(b.ctx, &recantpb.IssueTokenRequest{Subject: "branch", Roles: []string{"resolver", "auditor", "writer"}, TtlS: 600,
		Prefixes: []string{"premium/", "account/in", "account/reads", "account/writes", "account/half", "account/args", "ledger/args", "ledger/in", "ledger/reads", "ledger/writes"}})
	b.must(err)
	limited := b
	limited.Client, err = client.Dial(b.ctx, client.Config{Token: token.Token, Addrs: []string{b.cluster.Layout.Nodes[0].GRPC}})
	b.must(err)
	defer limited.Close()
	report := limited.replay(id, client.Functions{
		"in": charging("in"), "half": charging("half"),
		"args": func(_ *client.Tx, args []byte) error {
			t.Errorf("the token was shown the arguments %s", args)
			return nil
		},
		"writes": func(tx *client.Tx, _ []byte) error { return tx.Put("elsewhere", []byte("1")) },
		"reads": func(tx *client.Tx, _ []byte) error {
			found, err := tx.Get("secret")
			if found.Exists() {
				t.Error("the function was shown a record outside the prefixes")
			}
			return err
		},
	}, client.ReplayOptions{}, 2, "account/args forbidden, account/half forbidden, account/reads forbidden, account/writes forbidden, "+
		"ledger/args/0 forbidden, ledger/reads/0 forbidden, ledger/writes/0 forbidden")
	if text := fmt.Sprint(report); strings.Contains(text, "ledger/half") || strings.Contains(text, "/out") {
		t.Errorf("the report names other keys: %s", text)
	}
	b.want("elsewhere", "", "account/out", "899.00", "account/half", "899.00", "account/in", "989.90")
	audit, err := limited.Service().Audit(b.ctx, &recantpb.AuditRequest{Keys: []string{"ledger/args/0"}})
	if b.must(err); audit.Changes[0].Intent.GetName() != "args" || len(audit.Changes[0].Intent.Args) > 0 {
		t.Errorf("its audit shows the intent %v", audit.Changes[0].Intent)
	}
}

func TestWorkThatLandsDuringAReplayIsTakenIn(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("ann")
	b.run("charge", charge, "ann", 0)
	id, clerk, line := b.undo("bad"), b, 0
	clerk.Client = b.cluster.Dial()
	b.replay(id, client.Functions{"charge": func(tx *client.Tx, args []byte) error {
		if line++; line < 4 {
			done := make(chan struct{})
			go func() { defer close(done); clerk.run("charge", charge, "ann", line) }()
			<-done
		}
		return charge(tx, args)
	}}, client.ReplayOptions{}, 5, "")
	b.want("account/ann", "959.60")
	b.wantOpen(id, 0)
}

// payments returns one wrong charge's later payments, which link so many more conflicts to it.
func (b books) payments(count int) (id string) {
	b.overcharge("ann")
	b.run("charge", charge, "ann", 0)
	b.set("", "premium/ann", "1")
	for line := range count {
		b.run("charge", charge, "ann", 1+line)
	}
	return b.undo("bad")
}

func TestOnlyTheRecordsThatChangeMustFitOneTransaction(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	id := b.payments(recantpb.MaxUnitKeys + 50)
	report, err := b.Replay(b.ctx, id, functions, client.ReplayOptions{})
	b.must(err)
	if b.want("account/ann", "-60.10", "ledger/ann/0", "10.10"); len(report.Changed) != 2 || report.Settled != recantpb.MaxUnitKeys+52 {
		t.Errorf("it settled %d, and changed %v", report.Settled, report.Changed)
	}
	b.wantOpen(id, 1) // the premium, which was overwritten with no intent
}

// repairOf is a transaction that settles all the conflicts of some payments.
func (b books) repairOf(payments int) client.Transaction {
	repair := client.Transaction{Resolves: b.payments(payments)}
	for _, prefix := range []string{"account/", "ledger/"} {
		for found, err := range b.Scan(b.ctx, client.ScanQuery{Prefix: prefix}) {
			b.must(err)
			repair.Writes = append(repair.Writes, client.Write{Op: client.OpPatch, Key: found.Key, Value: []byte("7"), IfVersion: found.Version})
		}
	}
	return repair
}

func TestALargeRepairIsFlaggedInAllItsKeys(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	repair := b.repairOf(2 * recantpb.MaxTransactionWrites)
	b.patch("second", "account/ann", "666")
	account, err := b.Get(b.ctx, "account/ann")
	b.must(err)
	repair.Writes[0].IfVersion = account.Version
	done, err := b.Commit(b.ctx, repair)
	b.must(err)
	b.want("account/ann", "7")
	b.wantOpen(repair.Resolves, 1)
	b.wantOpen(b.undo("second"), uint64(len(repair.Writes)))
	for i, version := range done.Versions {
		repair.Writes[i].IfVersion = version
	}
	if _, err := b.Commit(b.ctx, repair); client.CodeOf(err) != client.CodeTooLarge {
		t.Errorf("as large a transaction that settles nothing got %v", err)
	}
}

func TestARepairMayBeAsLargeAsALinkedSet(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	_, err := b.Commit(b.ctx, b.repairOf(recantpb.MaxUnitKeys-2))
	if client.CodeOf(err) != client.CodeTooLarge {
		b.must(err)
	}
	knownbug.Shows(t, "largest-repairs-are-refused", err)
}
