package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

var (
	succeeds    = step{apply: true}
	unavailable = step{code: client.CodeUnavailable}
	overloaded  = step{code: client.CodeOverloaded}
	replyLost   = step{apply: true, code: client.CodeOutcomeUnknown}
	requestLost = step{code: client.CodeOutcomeUnknown}
)

func TestFinalErrorSaysWhetherAWriteMayHaveBeenApplied(t *testing.T) {
	calls := map[string]func(context.Context, *client.Client) error{
		"put": func(ctx context.Context, c *client.Client) error {
			_, err := c.Put(ctx, overwrite("k", "1"))
			return err
		},
		"rollback": func(ctx context.Context, c *client.Client) error {
			_, err := c.CreateRollback(ctx, &recantpb.CreateRollbackRequest{})
			return err
		},
	}
	for _, test := range []struct {
		name    string
		steps   []step
		want    client.Code
		applied int
	}{
		{"transient failures", []step{unavailable, overloaded, requestLost, succeeds}, 0, 1},
		{"a lost reply", []step{replyLost, replyLost, succeeds}, 0, 1},
		{"never available", []step{unavailable}, client.CodeUnavailable, 0},
		{"always overloaded", []step{overloaded}, client.CodeOverloaded, 0},
		{"a refusal", []step{{code: client.CodeForbidden}, succeeds}, client.CodeForbidden, 0},
		{"unknown then unavailable", []step{replyLost, unavailable}, client.CodeOutcomeUnknown, 1},
		{"unknown then overloaded", []step{replyLost, overloaded}, client.CodeOutcomeUnknown, 1},
		{"unknown then expired", []step{replyLost, {code: client.CodeUnauthenticated}}, client.CodeOutcomeUnknown, 1},
		{"unknown then suspended", []step{requestLost, {code: client.CodeActorSuspended}}, client.CodeOutcomeUnknown, 0},
	} {
		for name, call := range calls {
			t.Run(test.name+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := startFake(t)
					c := dial(t, f.config())
					f.script(test.steps...)
					start := time.Now()
					wantCode(t, call(t.Context(), c), test.want)
					if got := len(f.appliedValues()); got != test.applied {
						t.Errorf("applied %d times, want %d", got, test.applied)
					}
					if took := time.Since(start); took > client.DefaultRetryFor {
						t.Errorf("retried for %v", took)
					}
				})
			})
		}
	}
}

func TestAMismatchSettlesAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		old := mustPut(t, c, "k", "1")
		mustPut(t, c, "k", "2")
		f.script(requestLost, succeeds)
		_, err := c.Put(t.Context(), client.Write{Key: "k", Value: []byte("3"), IfVersion: old})
		wantCode(t, err, client.CodeVersionMismatch)
	})
}

func TestAMismatchSettlesAnUnknownResolve(t *testing.T) {
	for _, test := range []struct {
		name  string
		stale bool
		steps []step
		want  client.Code
	}{
		{"a mismatch", true, []step{requestLost, succeeds}, client.CodeVersionMismatch},
		{"its own first attempt", false, []step{replyLost, succeeds}, 0},
		{"another refusal", false, []step{replyLost, {code: client.CodeForbidden}}, client.CodeOutcomeUnknown},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFake(t)
				c := dial(t, f.config())
				version := mustPut(t, c, "k", "1")
				if test.stale {
					mustPut(t, c, "k", "2")
				}
				f.script(test.steps...)
				_, err := c.Resolve(t.Context(), &recantpb.ResolveRequest{Key: "k", IfVersion: uint64(version)})
				wantCode(t, err, test.want)
			})
		})
	}
}

// Only the node's own word says that an unanswered write was not started. The retry is refused, so
// the final code shows what the client made of the first attempt.
func TestAStreamThatANodeDrainsLeavesNoUnknownOutcome(t *testing.T) {
	for _, test := range []struct {
		name   string
		ending error
		want   client.Code
	}{
		{"drained", recantpb.Errorf(client.CodeUnavailable, "this node is stopping"), client.CodeForbidden},
		{"broken", status.Error(codes.Unavailable, "the connection was reset"), client.CodeOutcomeUnknown},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFake(t)
				c := dial(t, f.config())
				f.with(func() { f.hangUp = test.ending })
				f.script(step{code: client.CodeForbidden})
				_, err := c.Put(t.Context(), overwrite("k", "1"))
				wantCode(t, err, test.want)
			})
		})
	}
}

func TestWaitsAsLongAsAnOverloadedNodeAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		config := f.config()
		config.RetryFor = 10 * time.Second
		c := dial(t, config)
		f.judge = func(int, *recantpb.Write) (bool, *recantpb.Error) {
			return false, &recantpb.Error{Code: client.CodeOverloaded, RetryAfterMs: 700}
		}
		_, err := c.Put(t.Context(), overwrite("k", "1"))
		wantCode(t, err, client.CodeOverloaded)
		requests := f.seen()
		if len(requests) < 5 {
			t.Fatalf("only %d attempts", len(requests))
		}
		for i := 1; i < len(requests); i++ {
			if gap := requests[i].at.Sub(requests[i-1].at); gap < 700*time.Millisecond {
				t.Errorf("attempt %d came after %v", i, gap)
			}
		}
	})
}

func TestAContextThatEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		f.delay = func(*recantpb.StreamRequest) time.Duration { return time.Hour }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()

		_, err := c.Put(ctx, overwrite("k", "sent"))
		wantCode(t, err, client.CodeOutcomeUnknown)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%v hides the context's error", err)
		}
		_, err = c.Put(ctx, overwrite("k", "never sent"))
		wantCode(t, err, client.CodeUnavailable)
		_, err = c.Get(ctx, "k")
		wantCode(t, err, client.CodeUnavailable)
		synctest.Wait()
		if got := f.appliedValues(); !slices.Equal(got, []string{"sent"}) {
			t.Errorf("applied %q", got)
		}
	})
}

// Whatever fails, and however a batch is cut up, each key's writes land in order, at most once,
// and as their results say.
func TestBatchesKeepOrderUnderRandomFailures(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f := startFake(t)
			config := f.config()
			config.RetryFor = time.Duration(seed) * time.Millisecond
			c := dial(t, config)
			writes := make([]client.Write, 1+random.IntN(300)+int(seed%8/7)*recantpb.MaxBatchItems)
			for i := range writes {
				writes[i] = overwrite(fmt.Sprint("k", random.IntN(1+len(writes)/3)), strconv.Itoa(i))
			}
			steps := make([]step, 10*len(writes))
			for i := range steps {
				steps[i] = []step{succeeds, succeeds, succeeds, unavailable, overloaded, replyLost, requestLost}[random.IntN(7)]
			}
			f.script(steps...)

			results := c.Write(t.Context(), writes)

			applied, newest := map[int]bool{}, map[string]int{}
			for _, value := range f.appliedValues() {
				i, _ := strconv.Atoi(value)
				if applied[i] {
					t.Fatalf("seed %d: write %d was applied twice", seed, i)
				}
				applied[i] = true
				if results[i].Err != nil {
					continue
				}
				if i < newest[writes[i].Key] {
					t.Fatalf("seed %d: write %d landed after write %d", seed, i, newest[writes[i].Key])
				}
				newest[writes[i].Key] = i
			}
			for i, result := range results {
				if client.CodeOf(result.Err) != client.CodeOutcomeUnknown && applied[i] != (result.Err == nil) {
					t.Fatalf("seed %d: write %d: applied is %v, but its error is %v", seed, i, applied[i], result.Err)
				}
			}
		})
	}
}

func TestAWriteWaitsForTheRetryOfTheOneBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		attempts := 0
		f.judge = func(_ int, w *recantpb.Write) (bool, *recantpb.Error) {
			if attempts++; attempts == 1 {
				return false, recantpb.Errorf(client.CodeUnavailable, "no leader")
			}
			if string(w.Value) == "2" && f.records["k"] == nil {
				return false, recantpb.Errorf(client.CodeNotFound, "nothing to patch")
			}
			return true, nil
		}
		for _, result := range c.Write(t.Context(), []client.Write{overwrite("k", "1"), overwrite("k", "2")}) {
			wantCode(t, result.Err, 0)
		}
		if got := f.appliedValues(); !slices.Equal(got, []string{"1", "2"}) {
			t.Errorf("applied %q", got)
		}
	})
}
