package client_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// wantServedBy writes key and checks that only the given node heard of it.
func wantServedBy(t *testing.T, f *fakeCluster, c *client.Client, key string, node int) {
	t.Helper()
	synctest.Wait()
	f.seen()
	mustPut(t, c, key, "1")
	if got := f.seen(); len(got) != 1 || got[0].node != node {
		t.Fatalf("the requests were %+v, want one to node %d", got, node)
	}
}

func TestCallsFollowTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		for shard := range uint32(fakeNodes) {
			wantServedBy(t, f, c, keyOn(shard), int(shard))
		}
		time.Sleep(time.Second)
		f.with(func() { f.leaders[0], f.epoch = 2, f.epoch+1 })
		wantServedBy(t, f, c, keyOn(0), 0)
		time.Sleep(100 * time.Millisecond)
		wantServedBy(t, f, c, keyOn(0), 2)
	})
}

// Nodes 0 and 1 hold shard 0, and node 2 takes the wrong one for its leader.
func TestAGuessAtTheLeaderDoesNotLast(t *testing.T) {
	for name, guess := range map[string]struct {
		replicas  []uint32
		firstCall int
	}{
		"the leader is listed":     {[]uint32{1, 0}, 0},
		"the leader is not listed": {[]uint32{1}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFake(t)
				c := dial(t, f.config())
				f.with(func() {
					f.amend = func(node int, routes *recantpb.RoutesResponse) {
						if routes.Groups[0].Replicas = []uint32{0, 1}; node == 2 {
							routes.Groups[0].Replicas = guess.replicas
						}
					}
				})
				for shard := range uint32(fakeNodes) { // the client hears from node 2 last
					wantServedBy(t, f, c, keyOn(shard), int(shard))
					time.Sleep(100 * time.Millisecond)
				}
				wantServedBy(t, f, c, keyOn(0), guess.firstCall)
				time.Sleep(100 * time.Millisecond)
				wantServedBy(t, f, c, keyOn(0), 0)
			})
		})
	}
}

// Nodes 0 and 1 hold shard 0. Node 2 holds no replica, but is the first to say that node 1 has taken over.
func TestALeaderThatWasKeptAgainstAGuessIsLeftWhenItHandsOverOrDies(t *testing.T) {
	for name, dies := range map[string]bool{"hands over": false, "dies": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFake(t)
				c := dial(t, f.config())
				wantServedBy(t, f, c, keyOn(0), 0)
				time.Sleep(100 * time.Millisecond)
				f.with(func() {
					f.epoch++
					f.amend = func(_ int, routes *recantpb.RoutesResponse) { routes.Groups[0].Replicas = []uint32{1, 0} }
				})
				wantServedBy(t, f, c, keyOn(2), 2)
				time.Sleep(100 * time.Millisecond)
				if dies {
					f.nodes[0].kill()
				}
				mustPut(t, c, keyOn(0), "1")
				time.Sleep(100 * time.Millisecond)
				wantServedBy(t, f, c, keyOn(0), 1)
			})
		})
	}
}

func TestCallsGoRoundAFailedNodeAndReturnToIt(t *testing.T) {
	faults := map[string]struct{ begin, end func(*fakeNode) }{
		"killed": {(*fakeNode).kill, (*fakeNode).start},
		"paused": {(*fakeNode).pause, (*fakeNode).resume},
	}
	for name, fault := range faults {
		for _, connected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/connected=%v", name, connected), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := startFake(t)
					c := dial(t, f.config())
					key := keyOn(1)
					if connected {
						mustPut(t, c, key, "0")
					}
					synctest.Wait()
					fault.begin(f.nodes[1])

					start := time.Now()
					mustPut(t, c, key, "once")
					if took := time.Since(start); took > 1100*time.Millisecond {
						t.Errorf("the first write took %v", took)
					}
					time.Sleep(time.Minute)
					start = time.Now()
					wantServedBy(t, f, c, key, 2)
					for range 2 * fakeNodes {
						_, err := c.Service().Routes(t.Context(), &recantpb.RoutesRequest{})
						wantCode(t, err, 0)
					}
					if took := time.Since(start); took > 0 {
						t.Errorf("later calls took %v", took)
					}

					fault.end(f.nodes[1])
					time.Sleep(300 * time.Millisecond)
					wantServedBy(t, f, c, key, 1)
					if values := f.appliedValues(); strings.Count(strings.Join(values, " "), "once") != 1 {
						t.Errorf("applied %q", values)
					}
				})
			})
		}
	}
}

func TestOtherCallsGoRoundASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		create := func() {
			for range fakeNodes {
				_, err := c.CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{})
				wantCode(t, err, 0)
			}
		}
		create()
		f.nodes[1].pause()
		start := time.Now()
		create()
		if took := time.Since(start); took > 1100*time.Millisecond {
			t.Errorf("took %v", took)
		}
		f.nodes[1].resume()
		synctest.Wait()
		if got := len(f.appliedValues()); got != 2*fakeNodes {
			t.Errorf("%d rollbacks were created, want %d", got, 2*fakeNodes)
		}
	})
}

func TestCallsGoRoundANodeCutOffFromItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		f.judge = func(node int, _ *recantpb.Write) (bool, *recantpb.Error) {
			if node != 2 {
				return false, recantpb.Errorf(client.CodeUnavailable, "no majority")
			}
			return true, nil
		}
		mustPut(t, c, keyOn(0), "1")
		wantServedBy(t, f, c, keyOn(0), 2)
	})
}

func TestASlowNodeIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		f.delay = func(*recantpb.StreamRequest) time.Duration { return 20 * time.Second }
		wantServedBy(t, f, c, keyOn(1), 1)
	})
}

func TestConcurrentCallsShareRequestsAndLoneOnesDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, roundTrip = 300, time.Millisecond
		f := startFake(t)
		c := dial(t, f.config())
		f.delay = func(*recantpb.StreamRequest) time.Duration { return roundTrip }
		start := time.Now()
		mustPut(t, c, "alone", "1")
		if took := time.Since(start); took != roundTrip {
			t.Errorf("a lone write took %v", took)
		}

		var calls sync.WaitGroup
		for i := range callers {
			calls.Go(func() {
				key := fmt.Sprint("k", i)
				version, err := c.Put(t.Context(), overwrite(key, key))
				record, getErr := c.Get(t.Context(), key)
				if err != nil || getErr != nil || record.Version != version || string(record.Value) != key {
					t.Errorf("%s: wrote %v (%v), read %+v (%v)", key, version, err, record, getErr)
				}
			})
		}
		calls.Wait()
		if got := len(f.seen()); got > callers/2 {
			t.Errorf("%d calls took %d requests", 2*callers, got)
		}
	})
}

func TestSmallPartsOfBatchesShareRequestsAndStayBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs, items = 30, 90 // about 30 for each node
		f := startFake(t)
		c := dial(t, f.config())
		f.delay = func(*recantpb.StreamRequest) time.Duration { return 5 * time.Millisecond }
		var calls sync.WaitGroup
		for job := range jobs {
			calls.Go(func() {
				keys, writes := make([]string, items), make([]client.Write, items)
				for i := range keys {
					keys[i] = fmt.Sprint(job*items + i)
					writes[i] = overwrite(keys[i], keys[i])
				}
				results := c.Write(t.Context(), writes)
				records, err := c.GetMany(t.Context(), keys)
				for i, key := range keys {
					if err != nil || results[i].Err != nil || records[i].Version != results[i].Version || string(records[i].Value) != key {
						t.Errorf("%s: wrote %+v, read %v", key, results[i], err)
						return
					}
				}
			})
		}
		calls.Wait()
		requests := f.seen()
		if parts := 2 * jobs * fakeNodes; len(requests) > parts/2 {
			t.Errorf("%d parts took %d requests", parts, len(requests))
		}
		if slices.ContainsFunc(requests, func(r fakeRequest) bool { return !r.bulk }) {
			t.Errorf("some would pass for people's: %+v", requests)
		}
		mustPut(t, c, "person", "1")
		if f.seen()[0].bulk {
			t.Error("a single save would wait behind batches")
		}
	})
}

func TestACrowdedNodeGetsFewerRequestsAndADistantOneDoesNot(t *testing.T) {
	const trip, calls = 40 * time.Millisecond, 200
	for name, test := range map[string]struct {
		quickest, slowFor, slowestCall time.Duration
		mostRequests                   int
	}{
		"crowded":            {time.Millisecond, 20 * trip, 2 * trip, calls / 10},
		"crowded for a time": {time.Millisecond, 25 * time.Second, 2 * trip, calls / 10},
		"distant":            {trip, 20 * trip, trip + 2*time.Millisecond, calls},
		"slowed for good":    {time.Millisecond, 62 * time.Second, trip + 2*time.Millisecond, calls},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFake(t)
				c, key := dial(t, f.config()), keyOn(0)
				f.delay = func(*recantpb.StreamRequest) time.Duration { return test.quickest }
				mustPut(t, c, key, "1")
				f.with(func() { f.delay = func(*recantpb.StreamRequest) time.Duration { return trip } })
				for range test.slowFor / trip {
					mustPut(t, c, key, "1")
				}
				f.seen()
				var readers sync.WaitGroup
				for range calls {
					readers.Go(func() {
						start := time.Now()
						if _, err := c.Get(t.Context(), key); err != nil || time.Since(start) > test.slowestCall {
							t.Errorf("a read took %v: %v", time.Since(start), err)
						}
					})
					time.Sleep(time.Millisecond)
				}
				readers.Wait()
				if got := len(f.seen()); got > test.mostRequests {
					t.Errorf("%d calls took %d requests", calls, got)
				}
			})
		})
	}
}

// Only writes wait for a disk, so they can take far longer than reads and refusals on a node with no queue.
func TestSlowDisksAreNotTakenForCrowding(t *testing.T) {
	const read, write = time.Millisecond, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c, key := dial(t, f.config()), keyOn(0)
		f.delay = func(req *recantpb.StreamRequest) time.Duration {
			if req.GetGet() != nil || req.GetWrite().Writes[0].IfVersion != 0 {
				return read
			}
			return write
		}
		version := mustPut(t, c, key, "1")
		if _, err := c.Put(t.Context(), client.Write{Key: key, Value: []byte("2"), IfVersion: version + 1}); err == nil {
			t.Fatal("the write that was to be refused at once was applied")
		}
		if _, err := c.Get(t.Context(), key); err != nil {
			t.Fatal(err)
		}
		var writers sync.WaitGroup
		for range 40 {
			writers.Go(func() {
				start := time.Now()
				if _, err := c.Put(t.Context(), client.Write{Key: key, Value: []byte("2"), Overwrite: true}); err != nil || time.Since(start) > write {
					t.Errorf("a write took %v: %v", time.Since(start), err)
				}
			})
			time.Sleep(write / 3)
		}
		writers.Wait()
	})
}

func TestSlowRepliesDoNotHoldUpLaterCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		key := keyOn(0)
		f.delay = func(req *recantpb.StreamRequest) time.Duration {
			if string(req.GetWrite().GetWrites()[0].Value) == "slow" {
				return time.Minute
			}
			return 0
		}
		for range 20 {
			go c.Write(t.Context(), []client.Write{overwrite(key, "slow")})
			time.Sleep(5 * time.Millisecond)
		}
		start := time.Now()
		mustPut(t, c, key, "quick")
		if took := time.Since(start); took > 2*time.Millisecond {
			t.Errorf("took %v", took)
		}
	})
}

func TestBatchesPastTheLimitsAreSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		f.leaders = [fakeNodes]uint32{}
		c := dial(t, f.config())
		var writes []client.Write
		var keys []string
		for i := range 25_000 {
			w := overwrite(fmt.Sprint("k", i), fmt.Sprint(i))
			if i < 40 {
				w.Value = bytes.Repeat([]byte{byte(i)}, recantpb.MaxValueBytes)
			}
			writes, keys = append(writes, w), append(keys, w.Key)
		}
		results := c.Write(t.Context(), writes)
		records, err := c.GetMany(t.Context(), keys)
		wantCode(t, err, 0)
		for i, record := range records {
			if results[i].Err != nil || record.Version != results[i].Version || !bytes.Equal(record.Value, writes[i].Value) {
				t.Fatalf("%s: wrote %+v, read version %v", keys[i], results[i], record.Version)
			}
		}

		_, err = c.Put(t.Context(), client.Write{Key: "huge", Value: make([]byte, recantpb.MaxMessageBytes)})
		wantCode(t, err, client.CodeTooLarge)
		_, err = c.Get(t.Context(), strings.Repeat("k", recantpb.MaxKeyBytes+1))
		wantCode(t, err, client.CodeTooLarge)
	})
}

func TestTheCausalTokenGoesToEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		first, second := dial(t, f.config()), dial(t, f.config())
		version := mustPut(t, first, keyOn(0), "1")
		second.Observe(first.After())
		f.seen()
		_, err := second.Get(t.Context(), keyOn(1))
		wantCode(t, err, client.CodeNotFound)
		if got := f.seen()[0].after; got != uint64(version) {
			t.Errorf("the request came after %d, want %d", got, version)
		}
	})
}

func TestDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		synctest.Wait()
		f.nodes[0].kill()
		f.nodes[1].pause()
		for _, test := range []struct {
			change func(*client.Config)
			want   client.Code
		}{
			{func(c *client.Config) { c.Addrs = []string{"node0", "node1", "node2"} }, 0},
			{func(c *client.Config) { c.Addrs = []string{"node0", "node1"} }, client.CodeUnavailable},
			{func(c *client.Config) { c.Addrs, c.Token = []string{"node2"}, "forged" }, client.CodeUnauthenticated},
			{func(c *client.Config) { c.Addrs, c.Token = []string{"node2"}, "two\nlines" }, client.CodeInvalid},
			{func(c *client.Config) { c.Addrs = nil }, client.CodeInvalid},
			{func(c *client.Config) { c.RetryFor = time.Hour }, client.CodeInvalid},
		} {
			config := f.config()
			test.change(&config)
			c, err := client.Dial(t.Context(), config)
			wantCode(t, err, test.want)
			if err == nil {
				c.Close()
			}
		}
	})
}

func TestCloseEndsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		f.delay = func(*recantpb.StreamRequest) time.Duration { return time.Hour }
		time.AfterFunc(time.Second, func() { c.Close() })
		_, err := c.Put(t.Context(), overwrite("k", "1"))
		wantCode(t, err, client.CodeOutcomeUnknown)
		_, err = c.Put(t.Context(), overwrite("k", "2"))
		wantCode(t, err, client.CodeUnavailable)
	})
}

func TestASaveDoesNotWaitForABatchOnASlowConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		f.leaders, f.bytesPerSecond = [fakeNodes]uint32{}, 1<<20
		c := dial(t, f.config())
		writes := make([]client.Write, 100)
		for i := range writes {
			writes[i] = overwrite(fmt.Sprint("k", i), strings.Repeat("1", 50_000))
		}
		results := make(chan []client.Result)
		go func() { results <- c.Write(t.Context(), writes) }()
		time.Sleep(300 * time.Millisecond)

		start := time.Now()
		mustPut(t, c, "staff", "1")
		if took := time.Since(start); took > 5*time.Millisecond {
			t.Errorf("the save took %v", took)
		}
		// The batch takes longer than a probe may, and still gets through.
		for _, result := range <-results {
			wantCode(t, result.Err, 0)
		}
	})
}
