package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// rerun takes the place of the cluster for a Tx in a replay. A read of what the call lacks fails, and the node calls again with it.
type rerun struct {
	call   *recantpb.ReplayCall
	result *recantpb.ReplayResult
	// refusal fails the run even if the function passes over it.
	refusal error
}

var (
	errNotGiven     = errors.New("the replay has yet to fetch this, and will run the function again")
	errPastInReplay = recantpb.Invalidf("a replay cannot read as of a moment or from a cursor")
)

func (c *Client) rerun(ctx context.Context, functions Functions, call *recantpb.ReplayCall) *recantpb.ReplayResult {
	fn := functions[call.Intent.GetName()]
	if fn == nil {
		return &recantpb.ReplayResult{NoFunction: true}
	}
	r := &rerun{call: call, result: &recantpb.ReplayResult{}}
	tx := &Tx{reader: &Editor{client: c, ctx: ctx, read: newView()}, seen: map[string]Record{}, saved: map[string][]byte{}, rerun: r}
	if err := cmp.Or(tx.reader.run(func() error { return fn(tx, call.Intent.Args) }), r.refusal); err != nil {
		r.result.Failure = cmp.Or(strings.ToValidUTF8(fmt.Sprintf("%.500s", err), ""), "an error")
		return r.result
	}
	for _, w := range tx.writes {
		save := &recantpb.ReplaySave{Key: w.Key, Value: tx.saved[w.Key]}
		_, read := tx.seen[w.Key]
		save.Creates, r.result.Saves = !read, append(r.result.Saves, save)
	}
	return r.result
}

func (r *rerun) refuse(err error) error {
	r.refusal = err
	return err
}

func replayed(r *recantpb.ReplayRecord) Record {
	if len(r.Value) == 0 {
		return Record{Key: r.Key}
	}
	return Record{Key: r.Key, Value: r.Value}
}

func (r *rerun) getMany(keys []string) (found []Record, err error) {
next:
	for _, key := range keys {
		for _, record := range r.call.Records {
			if record.Key == key {
				found = append(found, replayed(record))
				continue next
			}
		}
		if err = errNotGiven; r.refusal == nil {
			r.result.NeedsKeys = append(r.result.NeedsKeys, key)
		}
	}
	if err != nil {
		return nil, r.refuse(err)
	}
	return found, nil
}

func (r *rerun) list(asked *recantpb.ReplayRange) (*recantpb.ReplayList, error) {
	for _, list := range r.call.Lists {
		if proto.Equal(list.Range, asked) {
			return list, nil
		}
	}
	if r.refusal == nil {
		r.result.NeedsList = asked
	}
	return nil, r.refuse(errNotGiven)
}

// listAgain is Scan and Query in a replay.
func (tx *Tx) listAgain(asked *recantpb.ReplayRange, ofPast bool, fields []string, err error) iter.Seq2[Record, error] {
	rows := func(yield func(Record, error) bool) error {
		if ofPast {
			return tx.rerun.refuse(errPastInReplay)
		}
		only, fieldsErr := jsondoc.NewProjection(fields)
		if err != nil || fieldsErr != nil {
			return errors.Join(err, fieldsErr)
		}
		list, err := tx.rerun.list(asked)
		if err != nil {
			return err
		}
		whole := ScanRange{Prefix: list.Prefix, After: asked.After, Through: asked.Through}.scan()
		if err := tx.refuseSaves(func(key string) bool { return whole.Place(key) == 0 }); err != nil {
			return err
		}
		for _, row := range list.Records {
			if _, saved := tx.saved[row.Key]; saved && asked.Index != "" {
				return tx.rerun.refuse(recantpb.Invalidf("a replay cannot show a query the function's own save of %q", row.Key))
			} else if !tx.has(row.Key) {
				tx.seen[row.Key] = replayed(row)
				tx.reader.read.noteState(tx.seen[row.Key])
			}
			record := tx.record(row.Key)
			if only != nil && record.Exists() {
				record.Value, record.Partial = only.Append(nil, record.Value), true
			}
			if record.Exists() && !yield(record, nil) {
				break
			}
		}
		return nil
	}
	return func(yield func(Record, error) bool) {
		if err := rows(yield); err != nil {
			yield(Record{}, err)
		}
	}
}

func (tx *Tx) queryAgain(q Query) iter.Seq2[Record, error] {
	req, err := q.request()
	asked := &recantpb.ReplayRange{Index: q.Index, Equals: req.GetEquals(), From: req.GetFrom(), To: req.GetTo()}
	return tx.listAgain(asked, q.AsOf != 0 || q.Cursor != "", q.Fields, err)
}
