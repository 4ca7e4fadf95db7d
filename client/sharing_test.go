package client_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func commitOf(t *testing.T, c *client.Client, resolves string, keys ...string) {
	transaction := client.Transaction{Resolves: resolves}
	for _, key := range keys {
		transaction.Writes = append(transaction.Writes, overwrite(key, "1"))
	}
	_, _ = c.Commit(t.Context(), transaction) // the fake applies none
}

// requestsOf makes a call many times at once, and counts the requests that come of it.
func requestsOf(t *testing.T, f *fakeCluster, times int, call func(*client.Client)) int {
	var requests atomic.Int64
	f.delay = func(*recantpb.StreamRequest) time.Duration {
		requests.Add(1)
		return 10 * time.Millisecond
	}
	config := f.config()
	config.RetryFor = -1
	c := dial(t, config)
	var calls sync.WaitGroup
	for range times {
		calls.Go(func() { call(c) })
	}
	calls.Wait()
	return int(requests.Load())
}

func TestACallThatMayWaitForAnotherShardSharesNoRequest(t *testing.T) {
	for name, call := range map[string]func(*testing.T, *client.Client){
		"within a group":              func(t *testing.T, c *client.Client) { commitOf(t, c, "", keyOn(0)) },
		"across groups":               func(t *testing.T, c *client.Client) { commitOf(t, c, "", keyOn(0), keyOn(1)) },
		"a transaction that resolves": func(t *testing.T, c *client.Client) { commitOf(t, c, "rb-1", keyOn(0)) },
		"a write that resolves": func(t *testing.T, c *client.Client) {
			_, _ = c.Put(t.Context(), client.Write{Key: keyOn(0), Value: []byte("1"), Resolves: "rb-1"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				requests := requestsOf(t, startFake(t), 50, func(c *client.Client) { call(t, c) })
				if shared := requests < 50; shared != (name == "within a group") {
					t.Errorf("50 calls made %d requests", requests)
				}
			})
		})
	}
}

func TestTransactionsThatWaitForALostShardDoNotFillAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := startFake(t), []string{keyOn(0), keyOn(1)}
		f.amend = func(_ int, routes *recantpb.RoutesResponse) {
			routes.Groups[slices.Index(keys, slices.Max(keys))].Leaderless = true
		}
		if requests := requestsOf(t, f, 600, func(c *client.Client) { commitOf(t, c, "", keys...) }); requests != 512 {
			t.Errorf("%d waited at the node", requests)
		}
	})
}
