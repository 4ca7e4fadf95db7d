package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func addOne(value []byte) ([]byte, error) {
	n, _ := strconv.Atoi(string(value))
	return fmt.Append(nil, n+1), nil
}

func TestAMalformedUpdateIsNotSent(t *testing.T) {
	f := startFake(t)
	_, err := dial(t, f.config()).Update(t.Context(), client.Write{Key: "k"}, func([]byte) ([]byte, error) { return []byte("{"), nil })
	wantCode(t, err, client.CodeInvalid)
	if sent := f.appliedValues(); len(sent) > 0 {
		t.Errorf("it sent %q", sent)
	}
}

// Two clients race for two counters while each node in turn fails. Some updates are declined or refused.
func TestUpdatesApplyOnceEachThroughFailures(t *testing.T) {
	t.Parallel()
	nodes, first := startReal(t)
	clients := []*client.Client{first, dial(t, client.Config{Addrs: []string{nodes.Layout.Nodes[1].GRPC}, Token: nodes.Token})}
	running, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var saved atomic.Int64
	var acknowledged sync.Map // from key@version to actor=value
	errDeclined := errors.New("declined")
	for i := range 24 {
		callers.Go(func() {
			w, c := client.Write{Key: fmt.Sprint("counter/", i%2)}, clients[i/2%2]
			for n := 0; running.Err() == nil; n++ {
				var value []byte
				actor := fmt.Sprint("clerk-", i)
				version, err := c.Update(client.ActingFor(t.Context(), actor), w, func(old []byte) ([]byte, error) {
					value, _ = addOne(old)
					return [][]byte{value, value, value, []byte("{"), nil}[n%5], []error{4: errDeclined}[n%5]
				})
				switch {
				case n%5 < 3 && err == nil:
					acknowledged.Store(fmt.Sprint(w.Key, "@", version), actor+"="+string(value))
					saved.Add(1)
				case n%5 == 3 && client.CodeOf(err) == client.CodeInvalid, n%5 == 4 && errors.Is(err, errDeclined):
				case n%5 == 3 && client.CodeOf(err) == client.CodeOutcomeUnknown: // its refusal was lost
				default:
					t.Errorf("update %d: %v", n, err)
					return
				}
			}
		})
	}
	var logged []client.Result // of a job that writes rising numbers to one key, many to a batch
	callers.Go(func() {
		for running.Err() == nil {
			writes := make([]client.Write, 200)
			for i := range writes {
				writes[i] = overwrite("log", strconv.Itoa(len(logged)+i))
			}
			logged = append(logged, first.Write(t.Context(), writes)...)
		}
	})
	progress := func() {
		for goal := saved.Load() + 100; saved.Load() < goal && !t.Failed(); {
			time.Sleep(time.Millisecond)
		}
	}
	for i, fail := range []func(int){nodes.Kill, nodes.Stop, nodes.Kill} {
		progress()
		fail(i)
		progress()
		nodes.Restart(i)
		nodes.AwaitReady(i)
	}
	stop()
	callers.Wait()

	log := history(t, first, "log")
	for i, result := range logged {
		if len(log) != len(logged) || result.Err != nil || log[i].Version != uint64(result.Version) || string(log[i].Value) != strconv.Itoa(i) {
			t.Fatalf("write %d of %d got %v, and history has %d", i, len(logged), result, len(log))
		}
	}
	total := 0
	for _, key := range []string{"counter/0", "counter/1"} {
		for n, change := range history(t, first, key) {
			told, _ := acknowledged.Load(fmt.Sprint(key, "@", client.Version(change.Version)))
			if total++; string(change.Value) != strconv.Itoa(n+1) || told != change.Actor+"="+string(change.Value) {
				t.Fatalf("change %d is %v, and its caller was told %v", n+1, change, told)
			}
		}
	}
	if total != int(saved.Load()) {
		t.Errorf("history has %d changes after %d updates", total, saved.Load())
	}
}

func TestIfPrevious(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	put := func(key, value string, ifPrevious bool) *recantpb.Write {
		return &recantpb.Write{Op: client.OpPut, Key: key, Value: []byte(value), IfPrevious: ifPrevious, IdempotencyKey: []byte(key + value)}
	}
	send := func(writes ...*recantpb.Write) []*recantpb.WriteResult {
		reply, err := c.Service().Write(t.Context(), &recantpb.WriteRequest{Writes: writes})
		wantCode(t, err, 0)
		return reply.Results
	}

	long := make([]*recantpb.Write, 600) // several transactions
	for i := range long {
		long[i] = put("long", strconv.Itoa(i), i > 0)
	}
	results := send(long...)
	long[300].IfPrevious, long[300].IfVersion = false, results[299].Version
	repeats, changes := send(long[300:]...), history(t, c, "long")
	if len(changes) != len(long) {
		t.Fatalf("%d writes made %d changes", len(long), len(changes))
	}
	for i, change := range changes {
		if results[i].Version != change.Version || string(change.Value) != strconv.Itoa(i) || i >= 300 && repeats[i-300].Version != change.Version {
			t.Fatalf("write %d got %v, and history has %v", i, results[i], change)
		}
	}

	long[0], long[300] = put("long", "-1", false), put("long", "300", true)
	for i, result := range send(long...)[1:] {
		if result.Error.GetCode() != client.CodeVersionMismatch {
			t.Fatalf("write %d after a rejected one got %v", i+1, result)
		}
	}

	both := put("c", "3", true)
	both.IfVersion = results[0].Version
	want := []client.Code{client.CodeInvalid, 0, client.CodeInvalid, client.CodeInvalid, client.CodeVersionMismatch, 0, client.CodeVersionMismatch}
	for i, result := range send(put("a", "1", true), put("a", "2", false), put("b", "1", true), put("c", "{", false), put("c", "1", true), put("c", "2", false), both) {
		if result.Error.GetCode() != want[i] {
			t.Errorf("item %d got %v, not %v", i, result, want[i])
		}
	}
}

// Whatever mix of writes a batch has for a few keys, it gives what sending them one at a time does.
func TestRunsOfWritesToOneKeyMatchSingleWrites(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	_, c := startReal(t)
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	kinds := []client.Write{
		{Op: client.OpPut}, {Op: client.OpPut, IfVersion: 1}, {Op: client.OpDelete, Overwrite: true}, {Op: client.OpPatch},
		{Op: client.OpPut, Overwrite: true, IfChanged: true}, {Op: client.OpPut, Overwrite: true}, {Op: client.OpPatch, Unconditional: true},
	}
	writes := make([]client.Write, 500)
	for i := range writes {
		w := &writes[i]
		if *w = kinds[5+random.IntN(2)]; i >= 300 {
			*w = kinds[random.IntN(len(kinds))]
		}
		if w.Key = fmt.Sprint(random.IntN(2)); w.Op != client.OpDelete {
			w.Value = fmt.Appendf(nil, `{"f%d":%d}`, random.IntN(2), random.IntN(2))
		}
	}
	for i, result := range c.Write(t.Context(), writes) {
		key := writes[i].Key
		writes[i].Key = "single/" + key
		single := c.Write(t.Context(), writes[i:i+1])[0]
		if client.CodeOf(result.Err) != client.CodeOf(single.Err) {
			t.Fatalf("seed %d: write %d got %v in the batch, and %v alone", seed, i, result.Err, single.Err)
		}
	}
	for _, key := range []string{"0", "1"} {
		same := func(a, b *recantpb.Change) bool {
			return a.Op == b.Op && string(a.Value) == string(b.Value) && len(a.Reads) == len(b.Reads)
		}
		if !slices.EqualFunc(history(t, c, key), history(t, c, "single/"+key), same) {
			t.Errorf("seed %d: the histories of %s differ", seed, key)
		}
	}
}

// startLine starts updates of one key that reach the node as one chain, and returns a wait for their results.
func startLine(ctx context.Context, t *testing.T, f *fakeCluster, c *client.Client, changes ...func([]byte) ([]byte, error)) func() []error {
	f.delay = func(*recantpb.StreamRequest) time.Duration { return 10 * time.Millisecond }
	var calls sync.WaitGroup
	calls.Go(func() { // the others gather during its read
		_, err := c.Update(t.Context(), client.Write{Key: "k"}, func([]byte) ([]byte, error) { return nil, errors.ErrUnsupported })
		if !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("a declined update returned %v", err)
		}
	})
	errs := make([]error, len(changes))
	for i, change := range changes {
		synctest.Wait()
		calls.Go(func() {
			defer func() { _ = recover() }()
			_, errs[i] = c.Update(ctx, client.Write{Key: "k"}, change)
		})
	}
	return func() []error { calls.Wait(); return errs }
}

func TestAChainAtBadMoments(t *testing.T) {
	var declinedOn []string
	decline := func(value []byte) ([]byte, error) {
		declinedOn = append(declinedOn, string(value))
		return nil, recantpb.Errorf(client.CodeForbidden, "declined")
	}
	type changes = []func([]byte) ([]byte, error)
	unknown, suspended := client.CodeOutcomeUnknown, client.CodeActorSuspended
	for name, test := range map[string]struct {
		changes         changes
		steps           []step // for each write that arrives; later ones are applied
		want            []client.Code
		applied, listed string
	}{
		"a lost reply":             {changes{addOne, addOne}, []step{{true, unknown}, {true, unknown}}, []client.Code{0, 0}, "[1 2]", "[]"},
		"only the first lands":     {changes{addOne, addOne}, []step{{true, 0}, {false, client.CodeUnavailable}}, []client.Code{0, 0}, "[1 2]", "[]"},
		"the first is refused":     {changes{addOne, decline, addOne}, []step{{false, suspended}}, []client.Code{suspended, client.CodeForbidden, 0}, "[1]", ""},
		"a caller panics":          {changes{addOne, func([]byte) ([]byte, error) { panic("bug") }, addOne}, nil, []client.Code{0, 0, 0}, "[1 2]", "[]"},
		"a real value is declined": {changes{addOne, decline}, nil, []client.Code{0, client.CodeForbidden}, "[1]", "[1]"},
		"a refusal does not settle the rest": {
			changes{addOne, addOne}, []step{{false, unknown}, {false, suspended}}, []client.Code{unknown, unknown}, "[]", "[]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, steps := startFake(t), test.steps
				declinedOn = nil
				f.judge = func(int, *recantpb.Write) (bool, *recantpb.Error) {
					s := step{apply: true}
					if len(steps) > 0 {
						s, steps = steps[0], steps[1:]
					}
					if s.code == 0 {
						return s.apply, nil
					}
					return s.apply, recantpb.Errorf(s.code, "scripted")
				}
				for i, err := range startLine(t.Context(), t, f, dial(t, f.config()), test.changes...)() {
					wantCode(t, err, test.want[i])
				}
				if got := fmt.Sprint(f.appliedValues()); got != test.applied {
					t.Errorf("applied %s, not %s", got, test.applied)
				}
				// With no list given, the value first declined was never saved, so there must be a second look.
				if got := fmt.Sprint(declinedOn); test.listed == "" && len(declinedOn) != 2 || test.listed != "" && got != test.listed {
					t.Errorf("declined %s", got)
				}
			})
		})
	}
}

func TestAnUpdateThatIsGivenUpSaysWhetherItMayApply(t *testing.T) {
	for after, want := range map[time.Duration]client.Code{15 * time.Millisecond: client.CodeUnavailable, 25 * time.Millisecond: client.CodeOutcomeUnknown} {
		synctest.Test(t, func(t *testing.T) {
			f := startFake(t)
			c := dial(t, f.config())
			ctx, cancel := context.WithTimeout(t.Context(), after)
			defer cancel()
			wantCode(t, startLine(ctx, t, f, c, addOne)()[0], want)
			time.Sleep(time.Second)
			if applied := len(f.appliedValues()) > 0; applied != (want == client.CodeOutcomeUnknown) {
				t.Errorf("after %v, applied is %v", want, applied)
			}
			_, err := c.Update(t.Context(), client.Write{Key: "k", Overwrite: true}, addOne)
			wantCode(t, err, client.CodeInvalid)
			c.Close()
			_, err = c.Update(t.Context(), client.Write{Key: "k"}, addOne)
			wantCode(t, err, client.CodeUnavailable)
		})
	}
}

func TestAnUpdateRunsAgainIfItsOfferIsLost(t *testing.T) {
	for _, verdict := range []error{nil, errors.ErrUnsupported} {
		f := startFake(t)
		c := dial(t, f.config())
		version := mustPut(t, c, "k", "1")
		f.with(func() {
			f.lostOffer = &recantpb.Record{Key: "k", Version: uint64(version), Value: []byte("9"), Turn: lostTurn}
		})
		var given []string
		_, err := c.Update(t.Context(), client.Write{Key: "k"}, func(old []byte) ([]byte, error) {
			given = append(given, string(old))
			value, _ := addOne(old)
			return value, verdict
		})
		if !errors.Is(err, verdict) || fmt.Sprint(given) != "[9 1]" || slices.Contains(f.appliedValues(), "10") {
			t.Errorf("it was given %v, applied %v and returned %v", given, f.appliedValues(), err)
		}
	}
}

// An update that declines shares a round with one that saves, before or after it, and their offer is lost.
func TestNoUpdateDeclinesAValueThatALostSaveWasToProve(t *testing.T) {
	for _, verdicts := range [][]error{{errors.ErrUnsupported, nil}, {nil, errors.ErrUnsupported}} {
		synctest.Test(t, func(t *testing.T) {
			f := startFake(t)
			c := dial(t, f.config())
			var callers sync.WaitGroup
			defer callers.Wait()
			queued := make(chan struct{})
			defer close(queued)
			callers.Go(func() {
				_, err := c.Update(t.Context(), client.Write{Key: "k"}, func([]byte) ([]byte, error) { <-queued; return []byte("1"), nil })
				wantCode(t, err, 0)
			})
			synctest.Wait()
			f.with(func() { f.lostOffer = &recantpb.Record{Key: "k", Version: 1, Value: []byte("90"), Turn: lostTurn} })
			for _, verdict := range verdicts {
				callers.Go(func() {
					var last int
					_, err := c.Update(t.Context(), client.Write{Key: "k"}, func(old []byte) ([]byte, error) {
						last, _ = strconv.Atoi(string(old))
						return fmt.Append(nil, last+1), verdict
					})
					if !errors.Is(err, verdict) || last >= 90 {
						t.Errorf("it was last given %d, and returned %v", last, err)
					}
				})
				synctest.Wait()
			}
		})
	}
}
