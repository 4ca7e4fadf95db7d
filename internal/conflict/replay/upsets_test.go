package replay_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// pay writes the payout only if the premium is right.
var pay = unlessOvercharged(copying("premium/ann", "payout"))

// lookers are the ways to find that a record does not exist, and to save that in another. Between the two they call meanwhile.
var lookers = map[string]func(b books, from, to string, meanwhile func()) error{
	"a transaction's get": func(b books, from, to string, meanwhile func()) error {
		_, err := b.Transact(b.ctx, func(tx *client.Tx) error {
			found, _ := tx.Get(from)
			meanwhile()
			return tx.Put(to, fmt.Append(nil, found.Exists()))
		})
		return err
	},
	"a peek": func(b books, from, to string, meanwhile func()) error {
		_, err := b.Transact(b.ctx, func(tx *client.Tx) error {
			found, _ := tx.Peek(from)
			meanwhile()
			return tx.Put(to, fmt.Append(nil, found.Exists()))
		})
		return err
	},
	"an edit": func(b books, from, to string, meanwhile func()) error {
		return b.Edit(b.ctx, func(e *client.Editor) error {
			found, _ := e.Get(from)
			meanwhile()
			_, err := e.Put(to, fmt.Append(nil, found.Exists()))
			return err
		})
	},
	"a read set": func(b books, from, to string, meanwhile func()) error {
		found, err := b.Service().Read(b.ctx, &recantpb.ReadRequest{Keys: []string{from}, WithReadSet: true})
		b.must(err)
		meanwhile()
		_, err = b.Put(b.ctx, client.Write{Key: to, Value: fmt.Append(nil, found.Records[0].Value != nil), ReadSets: []client.ReadSet{client.ReadSet(found.ReadSet)}})
		return err
	},
}

// doubted is work whose conflict is on key, and which copies a record, or null, once the premium is right.
func doubted(from, key string) function {
	return func(tx *client.Tx, _ []byte) error {
		found, err := tx.GetMany([]string{"premium/ann", key})
		if err != nil || string(found[0].Value) != "10.10" {
			return cmp.Or(err, tx.Put(key, found[0].Value))
		}
		found, err = tx.GetMany([]string{from})
		if err != nil || !found[0].Exists() {
			return cmp.Or(err, tx.Put(key, []byte("null")))
		}
		return tx.Put(key, found[0].Value)
	}
}

func TestWorkThatWouldWriteAnotherRecordIsReplayed(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	id := b.unpaid()
	report, err := b.Replay(b.ctx, id, client.Functions{"pay": pay}, client.ReplayOptions{})
	b.must(err)
	var broken error
	if len(report.LeftOpen) > 0 {
		b.want("payout", "", "out", "101.00")
		b.wantOpen(id, 1)
		broken = errors.New(report.LeftOpen[0].Why)
	}
	knownbug.Shows(t, "replay-leaves-other-records-open", broken)
}

func TestNothingIsSettledOnWhatAStepWouldHaveChanged(t *testing.T) {
	t.Parallel()
	all := lateLookers()
	all["a transaction's get"] = lookers["a transaction's get"]
	for name, look := range all {
		for reader, batch := range map[string]int{"direct": 1, "indirect": 2, "listed": 100} {
			t.Run(fmt.Sprint(name, ", ", reader), func(t *testing.T) {
				t.Parallel()
				b := open(t, 1, func(o *node.Options) { o.ReplayPage = batch })
				paid := writtenBy(name, "paid")
				fns := client.Functions{
					"pay": pay, "later": doubted("account/ann", "a later one"), "before": doubted("payout", "before"), "apart": doubted("account/ann", "apart"),
					"direct": doubted("payout", "direct"), "indirect": doubted(paid[len(paid)-1], "indirect"), "listed": func(tx *client.Tx, _ []byte) error {
						if found, err := tx.Get("premium/ann"); err != nil || string(found.Value) != "10.10" {
							return cmp.Or(err, tx.Put("listed", found.Value))
						}
						return counting("payout", "listed")(tx, nil)
					},
				}
				b.overcharge("ann")
				b.run("before", fns["before"], "", 0)
				b.run("pay", pay, "", 0)
				b.must(look(b, "payout", "paid", func() {}))
				for _, name := range []string{"apart", reader, "later"} {
					b.run(name, fns[name], "", 0)
				}
				id := b.undo("bad")
				for _, dry := range []bool{true, false} {
					b.replay(id, fns, client.ReplayOptions{DryRun: dry}, 1, "a later one other_records, apart other_records, "+reader+" other_records, out other_records")
				}
				b.keep(id, "out")
				for _, dry := range []bool{true, false} {
					b.replay(id, fns, client.ReplayOptions{DryRun: dry}, 1, "a later one other_records, "+reader+" other_records")
				}
				b.keep(id, reader)
				b.replay(id, fns, client.ReplayOptions{}, 1, "")
				b.want("payout", "", "before", "null", "apart", "1000.00", "a later one", "1000.00")
			})
		}
	}
}

// keep settles a conflict as a person would.
func (b books) keep(id, key string) {
	found, err := b.Get(b.ctx, key)
	b.must(err)
	_, err = b.Put(b.ctx, client.Write{Key: key, Value: found.Value, IfVersion: found.Version, Resolves: id})
	b.must(err)
}

func TestAConflictThatLaterWorkWouldHaveChangedStaysOpen(t *testing.T) {
	t.Parallel()
	b := open(t, 1, func(o *node.Options) { o.ReplayPage = 1 })
	fns := client.Functions{"first": copying("premium/ann", "account/ann"), "later": unlessOvercharged(copying("limit", "account/ann"))}
	b.set("", "limit", "5")
	b.overcharge("ann")
	b.run("first", fns["first"], "", 0)
	b.run("later", fns["later"], "", 0)
	b.replay(b.undo("bad"), fns, client.ReplayOptions{}, 0, "account/ann other_records, out other_records")
}

func TestTheReportNamesEveryRecordThatWorkWouldHaveChanged(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	credit := func(tx *client.Tx, args []byte) error {
		var p payment
		found, err := tx.GetMany([]string{"premium/ann", "count"})
		if err = cmp.Or(err, json.Unmarshal(args, &p)); err == nil && string(found[0].Value) == "10.10" {
			err = cmp.Or(tx.Put("debit/"+p.Who, []byte("1")), tx.Put("credit/"+p.Who, []byte("1")))
		}
		return cmp.Or(err, tx.Put("count", fmt.Append(nil, number(found[1])+1)))
	}
	b.overcharge("ann")
	b.run("credit", credit, "a", 0)
	b.run("credit", credit, "b", 0)
	report := b.replay(b.undo("bad"), client.Functions{"credit": credit}, client.ReplayOptions{}, 0, "count other_records")
	if why := report.LeftOpen[0].Why; !strings.HasSuffix(why, "credit/a, credit/b, debit/a, debit/b") {
		t.Error(why)
	}
}

func TestAnIndexThatIsMadeDuringAReplayCounts(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	id, fns := b.quotes(1, func(*client.Tx) ([]byte, error) {
		aside(func() { _, _ = b.CreateIndex(b.ctx, "band", "quote/", "band") })
		return []byte(`{"band":1}`), nil
	})
	b.replay(id, fns, client.ReplayOptions{}, 0, "quote/0 other_records")
}

func TestNothingIsSettledOnWhatWorkDuringTheReplayWouldHaveChanged(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("ann")
	bad, err := b.Get(b.ctx, "premium/ann")
	b.must(err)
	fns := client.Functions{"pay": pay, "first": copying("premium/ann", "claim"), "claim": doubted("payout", "claim")}
	b.run("first", fns["first"], "", 0)
	id, clerk := b.undo("bad"), b.cluster.Dial()
	meanwhile := sync.OnceFunc(func() {
		for _, work := range [][2]string{{"pay", "out"}, {"claim", "claim"}} {
			found, _ := clerk.Get(b.ctx, work[1])
			_, err := clerk.Put(b.ctx, client.Write{Key: work[1], Value: bad.Value, IfVersion: found.Version, Reads: []client.Ref{bad.Ref()}, Intent: &client.Intent{Name: work[0]}})
			b.must(err)
		}
	})
	fns["first"] = func(tx *client.Tx, _ []byte) error { aside(meanwhile); return copying("premium/ann", "claim")(tx, nil) }
	b.replay(id, fns, client.ReplayOptions{}, 0, "claim other_records, out other_records")
}

func TestNothingIsSettledAfterWorkWhoseFunctionIsMissing(t *testing.T) {
	t.Parallel()
	b := open(t, 1, func(o *node.Options) { o.ReplayPage = 1 })
	fns := client.Functions{"before": doubted("payout", "z"), "after": doubted("payout", "a")}
	b.overcharge("ann")
	b.run("before", fns["before"], "", 0)
	b.run("pay", pay, "", 0)
	b.run("after", fns["after"], "", 0)
	b.replay(b.undo("bad"), fns, client.ReplayOptions{}, 1, "a no_function, out no_function")
}

func TestNothingIsSettledAfterWorkThatCannotBeRun(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	fns := client.Functions{"pay": unlessOvercharged(copying("note", "payout"), "note"), "after": doubted("payout", "a")}
	b.overcharge("ann")
	b.run("", copying("premium/ann", "note"), "", 0)
	b.run("pay", fns["pay"], "", 0)
	b.run("after", fns["after"], "", 0)
	b.replay(b.undo("bad"), fns, client.ReplayOptions{}, 0, "a no_intent, note no_intent, out no_intent")
}

func TestAValueWithANewPlaceInAnIndexStaysOpen(t *testing.T) {
	t.Parallel()
	classify := func(tx *client.Tx, args []byte) error {
		var p payment
		found, err := tx.Get("premium/ann")
		return cmp.Or(err, json.Unmarshal(args, &p), tx.Patch("policy/"+p.Who, fmt.Appendf(nil, `{"band":%s}`, found.Value)))
	}
	for _, deleted := range []bool{false, true} {
		b := open(t, 1)
		_, err := b.CreateIndex(b.ctx, "band", "policy/", "band")
		b.must(err)
		b.set("", "policy/moves", `{"band":0}`, "policy/returns", `{"band":10.10}`)
		b.overcharge("ann")
		b.run("classify", classify, "returns", 0)
		if b.run("classify", classify, "moves", 0); deleted {
			b.must(b.DeleteIndex(b.ctx, "band"))
		}
		b.replay(b.undo("bad"), client.Functions{"classify": classify}, client.ReplayOptions{}, 1, "policy/moves other_records")
		b.want("policy/returns", `{"band":10.10}`)
	}
}

func TestWorkThatOnlyCreatesWhatItFoundAbsentStoresNoRead(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	for name, look := range lookers {
		b.must(look(b, name, name, func() {}))
	}
	set, one := client.ReadSetOf(client.Record{Key: "a"}, client.Record{Key: "b"}), []byte("1")
	_, err := b.Commit(b.ctx, client.Transaction{ReadSets: []client.ReadSet{set}, Writes: []client.Write{{Op: client.OpPut, Key: "a", Value: one}, {Op: client.OpPut, Key: "b", Value: one}}})
	b.must(err)
	once := client.Write{Key: "c", Value: one, ReadSets: []client.ReadSet{client.ReadSetOf(client.Record{Key: "c"})}, IdempotencyKey: "once"}
	first, err := b.Put(b.ctx, once)
	if again, againErr := b.Put(b.ctx, once); cmp.Or(err, againErr) != nil || again != first {
		t.Errorf("a write got %v (%v), and its repeat %v (%v)", first, err, again, againErr)
	}
	changes := 0
	for c, err := range b.Audit(b.ctx, &recantpb.AuditRequest{}) {
		if b.must(err); recantpb.IsSystemKey(c.Key) {
			continue
		}
		if changes++; len(c.Reads) > 0 {
			t.Errorf("%s has the reads %v", c.Key, c.Reads)
		}
	}
	if changes != len(lookers)+3 {
		t.Errorf("there are %d changes", changes)
	}
}

// aside runs some work outside any of the client's functions, and waits for it.
func aside(work func()) {
	var done sync.WaitGroup
	done.Go(work)
	done.Wait()
}

// unpaid leaves a payout unwritten because of the job, and undoes that.
func (b books) unpaid() (id string) {
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	return b.undo("bad")
}
