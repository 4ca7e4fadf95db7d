package replay_test

import (
	"cmp"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// quotes are so many writes that read the bad premium. It returns the rollback, and their function, which saves what price gives.
func (b books) quotes(count int, price func(*client.Tx) ([]byte, error)) (string, client.Functions) {
	b.overcharge("ann")
	bad, err := b.Get(b.ctx, "premium/ann")
	b.must(err)
	writes := make([]client.Write, count)
	for i := range writes {
		n := strconv.Itoa(i)
		writes[i] = client.Write{Op: client.OpPut, Key: "quote/" + n, Value: []byte("0"), Reads: []client.Ref{bad.Ref()}, Intent: &client.Intent{Name: "quote", Args: []byte(n)}}
	}
	for _, r := range b.Write(b.ctx, writes) {
		b.must(r.Err)
	}
	return b.undo("bad"), client.Functions{"quote": func(tx *client.Tx, n []byte) error {
		value, err := price(tx)
		if err != nil {
			return err
		}
		return tx.Put("quote/"+string(n), value)
	}}
}

func TestAVersionThatManyStepsNewlyReadCountsOnce(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.set("", "tariff", strconv.Quote(strings.Repeat("x", 600<<10)))
	id, fns := b.quotes(50, func(tx *client.Tx) ([]byte, error) {
		_, err := tx.Get("tariff")
		return []byte("1"), err
	})
	b.replay(id, fns, client.ReplayOptions{}, 50, "")
}

func TestCallsGrowWithTheWork(t *testing.T) {
	t.Parallel()
	const count = 100
	b, calls := open(t, 1), 0
	b.set("", "total", "0")
	id, fns := b.quotes(count, func(tx *client.Tx) ([]byte, error) {
		calls++
		total, err := tx.Get("total")
		return []byte("1"), cmp.Or(err, tx.Put("total", fmt.Append(nil, number(total)+1)))
	})
	_, err := b.Replay(b.ctx, id, fns, client.ReplayOptions{})
	if b.must(err); calls > 2*count {
		t.Errorf("%d steps took %d calls", count, calls)
	}
}

func TestTooManyNewReadsAreTooLarge(t *testing.T) {
	t.Parallel()
	b, keys := open(t, 1), make([]string, recantpb.MaxReads+1)
	for i := range keys {
		keys[i] = fmt.Sprint("none/", i)
	}
	id, fns := b.quotes(1, func(tx *client.Tx) ([]byte, error) {
		_, err := tx.GetMany(keys)
		return []byte("1"), err
	})
	b.replay(id, fns, client.ReplayOptions{}, 0, "quote/0 too_large")
}

func TestALastingErrorIsRepeatedUntilItsCauseIsGone(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	id, _ := b.quotes(1, nil)
	backups, asAdmin := recantpb.NewBackupsClient(b.cluster.Conn(t, 0)), metadata.AppendToOutgoingContext(b.ctx, "authorization", "Bearer "+b.cluster.Token)
	setReadOnly := func(on bool) {
		_, err := backups.SetReadOnly(asAdmin, &recantpb.SetReadOnlyRequest{ReadOnly: on})
		b.must(err)
	}
	setReadOnly(true)
	conn, req := b.dialOnce(), &recantpb.ReplayRequest{Id: id}
	for failures := 0; failures < 3; {
		resp, err := conn.Service().Replay(b.ctx, req)
		if err != nil {
			failures++
			continue
		} else if failures > 0 {
			t.Fatalf("the turn failed, and its repeat got %v", resp)
		}
		req.Cursor, req.Results = resp.Cursor, nil
		for range resp.Calls {
			req.Results = append(req.Results, &recantpb.ReplayResult{Saves: []*recantpb.ReplaySave{{Key: "quote/0", Value: []byte("1")}}})
		}
	}
	setReadOnly(false)
	_, err := b.Service().Replay(b.ctx, req)
	b.must(err)
	b.want("quote/0", "1")
}

func TestABadResultFailsOnlyItsStep(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	bad := []string{
		`{"saves":[{"key":"","value":1}]}`,
		`{"saves":[{"key":"` + strings.Repeat("k", 2000) + `","value":1}]}`,
		`{"saves":[{"key":"quote/2","value":` + strings.Repeat("[", 900) + strings.Repeat("]", 900) + `}]}`,
		`{"needs_keys":["_indexes"]}`,
		`{"needs_list":{"prefix":"a","after":"b"}}`,
		`{"needs_list":{"index":"none","equals":[1]}}`,
	}
	id, _ := b.quotes(len(bad)+1, nil)
	fates := map[string]int{}
	for cursor, results := "", []string(nil); ; {
		req, err := apijson.DecodeReplay(id, fmt.Appendf(nil, `{"cursor":%q,"results":[%s]}`, cursor, strings.Join(results, ",")))
		b.must(err)
		resp, err := b.Service().Replay(b.ctx, req)
		b.must(err)
		cursor, results = resp.Cursor, nil
		for _, call := range resp.Calls {
			n, _ := strconv.Atoi(string(call.Intent.Args))
			results = append(results, append(bad, `{}`)[n])
		}
		for _, o := range resp.Outcomes {
			fates[o.LeftOpen]++
		}
		if cursor == "" {
			break
		}
	}
	if fates["failed"] != len(bad) || fates[""] != 1 {
		t.Errorf("the outcomes are %v", fates)
	}
}

// dialOnce returns a client that makes no second attempt.
func (b books) dialOnce() *client.Client {
	c, err := client.Dial(b.ctx, client.Config{Token: b.cluster.Token, Addrs: []string{b.cluster.Layout.Nodes[0].GRPC}, RetryFor: -1})
	b.must(err)
	b.Cleanup(func() { _ = c.Close() })
	return c
}

// It runs alone, as it weighs the whole process.
func TestAReplayStaysWithinItsMemory(t *testing.T) {
	slow.Test(t)
	large := []byte(strconv.Quote(strings.Repeat("x", 900<<10)))
	for name, work := range map[string]struct {
		steps int
		price func(*client.Tx) ([]byte, error)
	}{
		"large saves": {700, func(*client.Tx) ([]byte, error) { return large, nil }},
		"scans": {700, func(tx *client.Tx) ([]byte, error) {
			for _, err := range tx.Scan(client.ScanQuery{Prefix: "rate/"}) {
				return []byte("1"), err
			}
			return nil, nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b, calls := open(t, 1), 0
			b.overwrite("", "rate/", 3000, "1")
			live := func() int64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return int64(stats.HeapAlloc)
			}
			before, most := live(), int64(0)
			id, fns := b.quotes(work.steps, func(tx *client.Tx) ([]byte, error) {
				if calls++; calls%100 == 0 {
					most = max(most, live()-before)
				}
				return work.price(tx)
			})
			if b.replay(id, fns, client.ReplayOptions{DryRun: true}, work.steps, ""); most > 320<<20 {
				t.Errorf("it held %d MiB", most>>20)
			}
		})
	}
}
