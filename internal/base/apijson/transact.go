package apijson

import (
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

type transactionWrites []jsontext.Value

func (w *transactionWrites) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readList(dec, func() error {
		text, err := dec.ReadValue()
		*w = append(*w, text.Clone())
		return err
	})
}

type checks []*recantpb.Ref

func (c *checks) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readList(dec, func() error {
		var check ref
		err := json.UnmarshalDecode(dec, &check)
		*c = append(*c, check.proto())
		return err
	})
}

// DecodeTransact decodes a transaction.
func DecodeTransact(body []byte) (*recantpb.TransactRequest, error) {
	var form struct {
		Writes         transactionWrites `json:"writes"`
		Checks         checks            `json:"checks"`
		Reads          reads             `json:"reads"`
		Scans          scans             `json:"scans"`
		ReadSets       readSets          `json:"read_sets"`
		Run            string            `json:"run"`
		Reason         string            `json:"reason"`
		Resolves       name              `json:"resolves"`
		IfClean        bool              `json:"if_clean"`
		Intent         *intent           `json:"intent"`
		IdempotencyKey name              `json:"idempotency_key"`
	}
	if err := Decode(body, &form); err != nil {
		return nil, err
	}
	t := &recantpb.TransactRequest{
		Checks: form.Checks, Reads: form.Reads, Scans: form.Scans, ReadSets: form.ReadSets, Run: form.Run, Reason: form.Reason, IdempotencyKey: []byte(form.IdempotencyKey),
		Resolves: string(form.Resolves), IfClean: form.IfClean, Intent: form.Intent.proto(),
	}
	for i, text := range form.Writes {
		item := DecodeItem(text)
		if item.Err != nil {
			refusal := recantpb.AsError(item.Err, recantpb.Code_CODE_INVALID)
			return nil, recantpb.Errorf(refusal.Code, "write %d: %s", i+1, refusal.Message).ForKey(item.Key[:min(len(item.Key), recantpb.MaxKeyBytes)])
		}
		t.Writes = append(t.Writes, item.Write)
	}
	return t, nil
}

func transactedForm(r *recantpb.TransactResponse) any {
	return struct {
		Txn     string   `json:"txn,omitzero"`
		Results []Result `json:"results"`
	}{r.Txn, mapped(r.Results, func(made *recantpb.Ref) Result {
		return Result{Key: made.Key, Version: version(made.Version), Time: instant(change.CommitOf(made.Version, r.Txn)), OutOfTurn: slices.Contains(r.OutOfTurnKeys, made.Key)}
	})}
}
