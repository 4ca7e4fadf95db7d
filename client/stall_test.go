package client_test

import (
	"context"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/client"
)

// eachStreamedCall runs a test with a get and with a write. The client makes one attempt, so each is past RetryFor from the start.
func eachStreamedCall(t *testing.T, test func(t *testing.T, n *stoppingNode, db *client.Client, result func() error)) {
	for name, call := range map[string]func(context.Context, *client.Client) error{
		"get": func(ctx context.Context, c *client.Client) error {
			_, err := c.Get(ctx, "a")
			return err
		},
		"write": func(ctx context.Context, c *client.Client) error {
			_, err := c.Put(ctx, overwrite("a", "2"))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, db := startStoppingNode(t, 20*time.Second)
				mustPut(t, db, "a", "1")
				test(t, n, db, begin(func() error { return call(t.Context(), db) }))
			})
		})
	}
}

func wantCutWithin(t *testing.T, limit time.Duration, result func() error) {
	t.Helper()
	began, code := time.Now(), client.CodeUnavailable
	if path.Base(t.Name()) == "write" {
		code = client.CodeOutcomeUnknown
	}
	if wantCode(t, result(), code); time.Since(began) > limit {
		t.Errorf("it ended after %v", time.Since(began))
	}
}

func TestAGetOrWritePastRetryForOutlastsAStallOfItsNode(t *testing.T) {
	eachStreamedCall(t, func(t *testing.T, n *stoppingNode, _ *client.Client, result func() error) {
		for _, stall := range []time.Duration{2 * time.Second, 10 * time.Second} {
			time.Sleep(time.Second)
			n.pause()
			time.Sleep(stall)
			n.resume()
		}
		wantCode(t, result(), 0)
	})
}

func TestAGetOrWritePastRetryForEndsWithItsNodeOrItsClient(t *testing.T) {
	for name, c := range map[string]struct {
		end    func(*stoppingNode, *client.Client)
		within time.Duration
	}{
		"silent": {func(*stoppingNode, *client.Client) {}, 12 * time.Second},
		"killed": {func(n *stoppingNode, _ *client.Client) { n.kill() }, time.Second},
		"closed": {func(_ *stoppingNode, db *client.Client) { db.Close() }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			eachStreamedCall(t, func(t *testing.T, n *stoppingNode, db *client.Client, result func() error) {
				time.Sleep(time.Second)
				n.pause()
				time.Sleep(2 * time.Second)
				wantCutWithin(t, c.within, func() error {
					c.end(n, db)
					return result()
				})
			})
		})
	}
}

func TestAYoungGetOrWriteDoesNotWaitForASilentNode(t *testing.T) {
	eachStreamedCall(t, func(t *testing.T, n *stoppingNode, _ *client.Client, result func() error) {
		time.Sleep(300 * time.Millisecond) // in which it answers probes
		n.pause()
		wantCutWithin(t, time.Second, result)
	})
}

// Gets begin 100 µs apart and share requests. The node is given up just as RetryFor ends for some of them.
func TestGetsPastRetryForKeepNoOthersAtASilentNode(t *testing.T) {
	const gets, apart, retryFor, work = 3000, 100 * time.Microsecond, 3 * time.Second, 6 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n, _ := startStoppingNode(t, work)
		config := n.cluster.config()
		config.RetryFor = retryFor
		db := dial(t, config)
		var writes []client.Write
		for i := range gets {
			writes = append(writes, overwrite(strconv.Itoa(i), strconv.Itoa(i)))
		}
		wantCode(t, db.Write(t.Context(), writes)[gets-1].Err, 0)
		var answered, cut atomic.Int32
		var calls sync.WaitGroup
		for _, w := range writes {
			calls.Go(func() {
				began := time.Now()
				switch record, err := db.Get(t.Context(), w.Key); {
				case err == nil && string(record.Value) == w.Key:
					answered.Add(1)
				case client.CodeOf(err) == client.CodeUnavailable && time.Since(began) < work:
					cut.Add(1)
				default:
					t.Errorf("after %v, the get of %s gave %s, %v", time.Since(began), w.Key, record.Value, err)
				}
			})
			time.Sleep(apart)
		}
		time.Sleep(retryFor - gets*apart/2 - 810*time.Millisecond)
		n.pause()
		time.Sleep(work)
		n.resume()
		if calls.Wait(); answered.Load() == 0 || cut.Load() == 0 {
			t.Errorf("%d gets were answered, and %d left the node", answered.Load(), cut.Load())
		}
	})
}
