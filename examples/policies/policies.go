// Package policies is a small insurer built on Recant. Its test takes it through a bad day.
package policies

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// Policy is the record policy/NUMBER. The other records are numbers: rate, account/NAME, ledger/NUMBER/YEAR, arrears/NUMBER and due/YEAR.
type Policy struct {
	Holder   string `json:"holder"`
	RenewsOn string `json:"renews_on"`
	Cover    int    `json:"cover"`
	Premium  int    `json:"premium"`
}

// ErrNoFunds refuses a payment.
var ErrNoFunds = errors.New("the account has too little")

// Insurer labels its changes with Run.
type Insurer struct {
	Client *client.Client
	Run    string
}

// order is what comes from outside. It never holds a value that was read, as that may turn out to be wrong.
type order struct {
	Number, From, To string `json:",omitempty"`
	Year, Amount     int    `json:",omitempty"`
	Policy           Policy `json:",omitzero"`
}

// work has the insurer's functions by name. The same ones serve the day's business and a replay.
var work = client.Functions{"issue": taking(issue), "reprice": taking(reprice), "pay": taking(pay), "charge": taking(charge), "sum": taking(sum)}

func taking(fn func(*client.Tx, order) error) func(*client.Tx, []byte) error {
	return func(tx *client.Tx, args []byte) error {
		var o order
		if err := json.Unmarshal(args, &o); err != nil {
			return err
		}
		return fn(tx, o)
	}
}

// do runs a function in a transaction that carries its intent.
func (in Insurer) do(ctx context.Context, name string, o order) error {
	args, err := json.Marshal(o)
	if err != nil {
		return err
	}
	_, err = in.Client.Transact(ctx, func(tx *client.Tx) error {
		tx.Run, tx.Intent = in.Run, &client.Intent{Name: name, Args: args}
		return work[name](tx, args)
	})
	return err
}

// SetUp is needed once.
func (in Insurer) SetUp(ctx context.Context) error {
	_, err := in.Client.CreateIndex(ctx, "renewals", "policy/", "renews_on")
	return err
}

// Issue prices a new policy.
func (in Insurer) Issue(ctx context.Context, number string, p Policy) error {
	return in.do(ctx, "issue", order{Number: number, Policy: p})
}

// Pay moves money between two accounts.
func (in Insurer) Pay(ctx context.Context, from, to string, amount int) error {
	return in.do(ctx, "pay", order{From: from, To: to, Amount: amount})
}

// Charge takes a year's premium from the holder's account or, if that has too little, notes it as arrears.
func (in Insurer) Charge(ctx context.Context, number string, year int) error {
	return in.do(ctx, "charge", order{Number: number, Year: year})
}

// SumRenewals is a job that adds up the premiums which fall due in a year.
func (in Insurer) SumRenewals(ctx context.Context, year int) error {
	return in.do(ctx, "sum", order{Year: year})
}

// Reprice is a job that applies the rate to every policy. Each has a transaction of its own, so none is built on another.
func (in Insurer) Reprice(ctx context.Context) error {
	for r, err := range in.Client.Scan(ctx, client.ScanQuery{Prefix: "policy/"}) {
		if err == nil {
			err = in.do(ctx, "reprice", order{Number: r.Key[len("policy/"):]})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Undo rolls a run back. What was built on its changes is left as conflicts.
func (in Insurer) Undo(ctx context.Context, run string) (*recantpb.Rollback, error) {
	r, err := in.Client.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}})
	if err != nil {
		return nil, err
	}
	return in.Client.WaitRollback(ctx, r.Id, nil)
}

// Replay settles those, or in a dry run says how.
func (in Insurer) Replay(ctx context.Context, rollback string, dryRun bool) (*client.ReplayReport, error) {
	return in.Client.Replay(ctx, rollback, work, client.ReplayOptions{DryRun: dryRun})
}

func issue(tx *client.Tx, o order) error {
	perThousand, err := decode[int](tx.Get("rate"))
	o.Policy.Premium = o.Policy.Cover * perThousand / 1000
	return cmp.Or(err, put(tx, "policy/"+o.Number, o.Policy))
}

func reprice(tx *client.Tx, o order) (err error) {
	if o.Policy, err = decode[Policy](tx.Get("policy/" + o.Number)); err != nil {
		return err
	}
	return issue(tx, o)
}

func pay(tx *client.Tx, o order) error {
	add := func(key string, amount int) error {
		balance, err := decode[int](tx.Get(key))
		if err != nil || balance+amount < 0 {
			return cmp.Or(err, ErrNoFunds)
		}
		return put(tx, key, balance+amount)
	}
	if err := add("account/"+o.From, -o.Amount); err != nil {
		return err
	}
	return add("account/"+o.To, o.Amount)
}

func charge(tx *client.Tx, o order) error {
	p, err := decode[Policy](tx.Get("policy/" + o.Number))
	if err != nil {
		return err
	}
	if err = pay(tx, order{From: p.Holder, To: "insurer", Amount: p.Premium}); errors.Is(err, ErrNoFunds) {
		return put(tx, "arrears/"+o.Number, p.Premium)
	}
	return cmp.Or(err, put(tx, fmt.Sprint("ledger/", o.Number, "/", o.Year), p.Premium))
}

func sum(tx *client.Tx, o order) error {
	key, total := fmt.Sprint("due/", o.Year), 0
	if _, err := tx.GetMany([]string{key}); err != nil { // a transaction replaces only what it has read
		return err
	}
	for r, err := range tx.Query(client.Query{Index: "renewals", From: fmt.Sprint(o.Year), To: fmt.Sprint(o.Year + 1)}) {
		p, err := decode[Policy](r, err)
		if err != nil {
			return err
		}
		total += p.Premium
	}
	return put(tx, key, total)
}

func put(tx *client.Tx, key string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return tx.Put(key, text)
}

func decode[T any](r client.Record, err error) (T, error) {
	var value T
	if err == nil {
		err = json.Unmarshal(r.Value, &value)
	}
	return value, err
}
