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

// Policy is the record policy/NUMBER. The other records are numbers: rate, account/NAME and due/YEAR.
type Policy struct {
	Holder   string `json:"holder"`
	RenewsOn string `json:"renews_on"`
	Cover    int    `json:"cover"`
	Premium  int    `json:"premium"`
}

// ErrNoFunds refuses a payment.
var ErrNoFunds = errors.New("the account has too little")

// Insurer labels its changes with Run. With Resolves, a rollback's ID, its jobs settle that rollback's conflicts.
type Insurer struct {
	Client        *client.Client
	Run, Resolves string
}

// SetUp is needed once.
func (in Insurer) SetUp(ctx context.Context) error {
	_, err := in.Client.CreateIndex(ctx, "renewals", "policy/", "renews_on")
	return err
}

// Issue prices a new policy.
func (in Insurer) Issue(ctx context.Context, number string, p Policy) error {
	return in.edit(ctx, func(e *client.Editor) error { return price(e, "policy/"+number, p) })
}

// Pay moves money between two accounts.
func (in Insurer) Pay(ctx context.Context, from, to string, amount int) error {
	_, err := in.Client.Transact(ctx, func(tx *client.Tx) error {
		tx.Run = in.Run
		add := func(key string, amount int) error {
			balance, err := decode[int](tx.Get(key))
			if err != nil || balance+amount < 0 {
				return cmp.Or(err, ErrNoFunds)
			}
			return tx.Put(key, fmt.Append(nil, balance+amount))
		}
		return cmp.Or(add("account/"+from, -amount), add("account/"+to, amount))
	})
	return err
}

// Reprice is a job that applies the rate to every policy. Each has an edit of its own, so none is built on another.
func (in Insurer) Reprice(ctx context.Context) error {
	for r, err := range in.Client.Scan(ctx, client.ScanQuery{Prefix: "policy/"}) {
		if err != nil {
			return err
		}
		err = in.edit(ctx, func(e *client.Editor) error {
			p, err := decode[Policy](e.Get(r.Key))
			if err != nil {
				return err
			}
			return price(e, r.Key, p)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// SumRenewals is a job that adds up the premiums which fall due in a year.
func (in Insurer) SumRenewals(ctx context.Context, year int) error {
	return in.edit(ctx, func(e *client.Editor) error {
		key, sum := fmt.Sprint("due/", year), 0
		if _, err := e.GetMany([]string{key}); err != nil { // an edit replaces only what it has read
			return err
		}
		for r, err := range e.Query(client.Query{Index: "renewals", From: fmt.Sprint(year), To: fmt.Sprint(year + 1)}) {
			p, err := decode[Policy](r, err)
			if err != nil {
				return err
			}
			sum += p.Premium
		}
		_, err := e.Put(key, fmt.Append(nil, sum))
		return err
	})
}

// Undo rolls a run back. What was built on its changes is left as conflicts.
func (in Insurer) Undo(ctx context.Context, run string) (*recantpb.Rollback, error) {
	r, err := in.Client.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}})
	if err != nil {
		return nil, err
	}
	return in.Client.WaitRollback(ctx, r.Id, nil)
}

func price(e *client.Editor, key string, p Policy) error {
	perThousand, err := decode[int](e.Get("rate"))
	if err != nil {
		return err
	}
	p.Premium = p.Cover * perThousand / 1000
	value, err := json.Marshal(p)
	if err == nil {
		_, err = e.Put(key, value)
	}
	return err
}

func (in Insurer) edit(ctx context.Context, fn func(*client.Editor) error) error {
	return in.Client.Edit(ctx, func(e *client.Editor) error {
		e.Run, e.Resolves = in.Run, in.Resolves
		return fn(e)
	})
}

func decode[T any](r client.Record, err error) (T, error) {
	var value T
	if err == nil {
		err = json.Unmarshal(r.Value, &value)
	}
	return value, err
}
