package client_test

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// meanwhile does what somebody else would while a function runs.
func meanwhile(rival func()) {
	var done sync.WaitGroup
	done.Go(rival)
	done.Wait()
}

// runners each run a function that has read a key, and then save that key.
var runners = map[string]func(ctx context.Context, c *client.Client, key string, fn func() error) error{
	"an edit": func(ctx context.Context, c *client.Client, key string, fn func() error) error {
		return c.Edit(ctx, func(e *client.Editor) error {
			_, err := e.Get(key)
			if err = cmp.Or(err, fn()); err != nil {
				return err
			}
			_, err = e.Put(key, []byte("1"))
			return err
		})
	},
	"a transaction": func(ctx context.Context, c *client.Client, key string, fn func() error) error {
		_, err := c.Transact(ctx, func(tx *client.Tx) error {
			_, err := tx.Get(key)
			return cmp.Or(err, fn(), tx.Put(key, []byte("1")))
		})
		return err
	},
	"an update": func(ctx context.Context, c *client.Client, key string, fn func() error) error {
		_, err := c.Update(ctx, client.Write{Key: key}, func([]byte) ([]byte, error) { return []byte("1"), fn() })
		return err
	},
}

func deep(frames int, fn func() error) error {
	if frames == 0 {
		return fn()
	}
	return deep(frames-1, fn)
}

func TestAFunctionChangesNothingPastItsHandle(t *testing.T) {
	t.Parallel()
	nodes, ctx := nodetest.Start(t, 1), t.Context()
	c, other, fee := nodes.Dial(), nodes.Dial(), overwrite("fee", "1")
	mustPut(t, c, "account", "0")
	mustPut(t, c, "fee", "0")
	fee.Op = client.OpPut
	changes := map[string]func() error{
		"a put":    func() error { _, err := c.Put(ctx, fee); return err },
		"a batch":  func() error { return c.Write(ctx, []client.Write{fee})[0].Err },
		"a commit": func() error { _, err := c.Commit(ctx, client.Transaction{Writes: []client.Write{fee}}); return err },
		"the service's write": func() error {
			_, err := c.Service().Write(ctx, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: fee.Op, Key: fee.Key, Value: fee.Value, Overwrite: true}}})
			return err
		},
	}
	for name, run := range runners {
		changes[name] = func() error { return run(ctx, c, "fee", func() error { return nil }) }
		changes[name+" of another client"] = func() error { return run(ctx, other, "fee", func() error { return nil }) }
	}
	for outer, run := range runners {
		for inner, change := range changes {
			for _, frames := range []int{0, 60, 200, 5000} {
				if err := run(ctx, c, "account", func() error { return deep(frames, change) }); client.CodeOf(err) != client.CodeInvalid {
					t.Errorf("%s, %d calls deep in %s, gave %v", inner, frames, outer, err)
				}
			}
		}
	}
	if got := len(history(t, c, "account")) + len(history(t, c, "fee")); got != 2 {
		t.Errorf("there are %d changes", got)
	}
}

func TestAWriteThatAFunctionHandsToAGoroutineIsAppliedOnce(t *testing.T) {
	t.Parallel()
	nodes, ctx := nodetest.Start(t, 1), t.Context()
	c, rival, runs := nodes.Dial(), nodes.Dial(), 0
	mustPut(t, c, "account", "0")
	err := runners["a transaction"](ctx, c, "account", func() (err error) {
		if runs++; runs == 1 {
			mustPut(t, rival, "account", "2")
		}
		meanwhile(func() { _, err = c.Put(ctx, overwrite("fee", "5")) })
		return err
	})
	if err != nil && client.CodeOf(err) != client.CodeInvalid {
		t.Fatal(err)
	}
	var broken error
	if fees := len(history(t, c, "fee")); fees > 1 {
		broken = fmt.Errorf("one transaction charged %d fees", fees)
	}
	knownbug.Shows(t, "thread-in-function-writes-at-every-run", broken)
}

func TestAFunctionHoldsUpNoOtherGoroutineOrClient(t *testing.T) {
	t.Parallel()
	nodes, ctx := nodetest.Start(t, 1), t.Context()
	c, other := nodes.Dial(), nodes.Dial()
	mustPut(t, c, "a", "0")
	mustPut(t, c, "b", "0")
	for _, run := range runners {
		wantCode(t, run(ctx, other, "a", func() (err error) {
			meanwhile(func() { // both clients are now inside a function
				err = run(ctx, c, "b", func() error { _, err := other.Put(ctx, overwrite("log", "1")); return err })
			})
			return err
		}), 0)
		func() {
			defer func() { _ = recover() }()
			_ = run(ctx, c, "a", func() error { panic("its own") })
		}()
		_, err := c.Put(ctx, overwrite("after", "1"))
		wantCode(t, err, 0)
	}
}

func TestAHandleEndsWithItsFunction(t *testing.T) {
	t.Parallel()
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	mustPut(t, c, "a", "0")
	var e *client.Editor
	var tx *client.Tx
	wantCode(t, c.Edit(ctx, func(kept *client.Editor) error { e = kept; return nil }), 0)
	_, err := c.Transact(ctx, func(kept *client.Tx) error { tx = kept; return nil })
	wantCode(t, err, 0)
	failure := func(_ any, err error) error { return err }
	firstOf := func(rows iter.Seq2[client.Record, error]) error {
		for _, err := range rows {
			return err
		}
		return nil
	}
	for i, err := range []error{
		failure(e.Put("late", []byte("1"))), failure(e.Get("a")), failure(e.Read([]string{"a"}, 0)), firstOf(e.Scan(client.ScanQuery{})),
		tx.Put("late", []byte("1")), failure(tx.Get("a")), failure(tx.Peek("a")), firstOf(tx.Scan(client.ScanQuery{})),
	} {
		if client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}

// A caller's deferred functions run on top of the stack that panicked.
func TestACallerMayWriteOnceItsFunctionHasPanicked(t *testing.T) {
	t.Parallel()
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	for _, key := range []string{"busy", "a", "b"} {
		mustPut(t, c, key, "0")
	}
	put := func() error { _, err := c.Put(ctx, overwrite("lock", "0")); return err }
	for name, run := range runners {
		for _, leave := range []func(){func() { panic("its own") }, runtime.Goexit} {
			var plain, saving, nested, within error
			caller := func() {
				defer func() {
					_ = recover()
					plain, saving, nested = put(), run(ctx, c, "b", func() error { return nil }), run(ctx, c, "b", put)
				}()
				_ = run(ctx, c, "a", func() error {
					defer func() { within = put() }()
					leave()
					return nil
				})
			}
			wantCode(t, run(ctx, c, "busy", func() error { meanwhile(caller); return nil }), 0)
			if plain != nil || saving != nil || client.CodeOf(nested) != client.CodeInvalid || client.CodeOf(within) != client.CodeInvalid {
				t.Errorf("after %s, a put gave %v, a run %v, and a put in a run %v; a put as it ended gave %v", name, plain, saving, nested, within)
			}
		}
	}
}

func TestAFunctionMayCallWhatOnlyReads(t *testing.T) {
	t.Parallel()
	nodes, ctx := nodetest.Start(t, 1), t.Context()
	c, other := nodes.Dial(), nodes.Dial()
	mustPut(t, c, "a", "0")
	rate := client.Ref{Key: "rate", Version: mustPut(t, c, "rate", "5")}
	transact := func(c *client.Client, fn func(*client.Tx) error) error { _, err := c.Transact(ctx, fn); return err }
	for _, run := range runners {
		for _, inner := range []*client.Client{c, other} {
			wantCode(t, run(ctx, c, "a", func() error {
				_, err := inner.Commit(ctx, client.Transaction{Checks: []client.Ref{rate}})
				return cmp.Or(err,
					transact(inner, func(tx *client.Tx) error { _, err := tx.GetMany([]string{"a", "rate"}); return err }),
					inner.Edit(ctx, func(e *client.Editor) error { _, err := e.Get("rate"); return err }))
			}), 0)
			for _, change := range []func(*client.Tx) error{
				func(tx *client.Tx) error { _ = tx.Put("fee", []byte("1")); return nil },
				func(*client.Tx) error { _, err := c.Put(ctx, overwrite("fee", "1")); return err },
			} {
				wantCode(t, run(ctx, c, "a", func() error { return transact(inner, change) }), client.CodeInvalid)
			}
		}
	}
}
