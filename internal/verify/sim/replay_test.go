package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/conflict/replay/replaytest"
	"github.com/harbor-mutual/recant/internal/verify/twodays"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *scenario) dialForReplay() *client.Client {
	config := client.Config{Token: s.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(s.callers.Dial)}}
	for _, m := range s.machines {
		config.Addrs = append(config.Addrs, m.address())
	}
	c, err := client.Dial(s.t.Context(), config)
	if err != nil {
		s.t.Fatal(err)
	}
	return c
}

// playDays plays some random days. RECANT_REPLAY_DAYS plays so many others instead.
func playDays(t *testing.T, days int, prepare func(s *scenario, d *twodays.Day) (stop func())) {
	first := uint64(1)
	if more, err := strconv.Atoi(os.Getenv("RECANT_REPLAY_DAYS")); err == nil {
		days, first = more, rand.Uint64N(1e9)
	}
	for seed := first; seed < first+uint64(days); seed++ {
		for _, steady := range []bool{false, true} {
			t.Run(fmt.Sprint(seed, map[bool]string{true: "-steady"}[steady]), func(t *testing.T) {
				sh := fourGroups()
				sh.seed = seed
				runScenario(t, sh, func(s *scenario) {
					c := s.dialForReplay()
					defer c.Close()
					ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Minute)
					defer cancel()
					d := &twodays.Day{Client: c, Name: "day", Seed: seed, Customers: 3 + int(seed%5)*4, Steps: 80, Lookups: seed%3 == 0, Live: seed%2 == 0, Steady: steady}
					defer prepare(s, d)()
					if report, err := d.Play(ctx); err != nil {
						s.t.Fatalf("%v\nleft open: %v", err, report)
					} else if len(report.Changed) == 0 {
						s.t.Log("the replay had nothing to change")
					}
				})
			})
		}
	}
}

func TestADayThatIsUndoneAndReplayedEqualsOneWithoutTheJob(t *testing.T) {
	playDays(t, 6, func(*scenario, *twodays.Day) func() { return func() {} })
}

// The replay's few turns are soon over, so faults come by the millisecond.
func TestAReplayOutlivesKillsCutsAndASplit(t *testing.T) {
	slow.Test(t)
	playDays(t, 6, func(s *scenario, d *twodays.Day) func() {
		var faults sync.WaitGroup
		d.BeforeReplay = func() {
			faults.Go(func() {
				rng := rand.New(rand.NewPCG(d.Seed, 2))
				if d.Seed%3 == 1 {
					s.splitInto(8)
				}
				for range 4 {
					time.Sleep(time.Duration(rng.IntN(400)) * time.Millisecond)
					m := s.machines[rng.IntN(len(s.machines))]
					mend := m.start
					if rng.IntN(3) == 0 {
						mend = s.isolate(m)
					} else {
						m.killAtOnce()
					}
					time.Sleep(time.Duration(rng.IntN(2000)) * time.Millisecond)
					mend()
				}
			})
		}
		return faults.Wait
	})
}

func TestALateReaderIsTaintedAfterASplitAndUnderEachLeader(t *testing.T) {
	sh, old := fourGroups(), &replaytest.LastRelease{}
	sh.tuneReplays = old.Join
	runScenario(t, sh, func(s *scenario) {
		c, ctx := s.dialForReplay(), s.t.Context()
		defer c.Close()
		must := func(_ any, err error) {
			s.t.Helper()
			if err != nil {
				s.t.Fatal(err)
			}
		}
		pay := func(tx *client.Tx, _ []byte) error {
			premium, err := tx.Get("premium")
			if err != nil {
				return err
			} else if string(premium.Value) == "1" {
				return tx.Put("payout", premium.Value)
			}
			return tx.Put("refused", premium.Value)
		}
		must(c.Put(ctx, client.Write{Key: "premium", Value: []byte("1")}))
		must(c.Put(ctx, client.Write{Key: "premium", Value: []byte("10"), Overwrite: true, Run: "bad"}))
		must(c.Transact(ctx, func(tx *client.Tx) error {
			tx.Intent = &client.Intent{Name: "pay", Args: []byte("{}")}
			return pay(tx, nil)
		}))
		r, err := c.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}})
		must(r, err)
		must(c.WaitRollback(ctx, r.Id, nil))
		must(nil, old.Replay(ctx, c, r.Id, "premium", "refused", "payout", "1"))

		late := uint64(0)
		readLate := func(when string) {
			absent := client.Transaction{ReadSets: []client.ReadSet{client.ReadSetOf(client.Record{Key: "payout"})}}
			for range 5 {
				late++
				absent.Writes = append(absent.Writes, client.Write{Op: client.OpPut, Key: fmt.Sprint("unpaid/", late), Value: []byte("0")})
			}
			must(c.Commit(ctx, absent))
			now, err := c.WaitRollback(ctx, r.Id, nil)
			if must(now, err); now.Counts.Open != late {
				s.t.Fatalf("%s %d conflicts are open, want %d", when, now.Counts.Open, late)
			}
		}
		readLate("at first")
		s.splitInto(8)
		readLate("after the split")
		for _, m := range s.machines {
			m.killAtOnce()
			readLate("with a node down")
			m.start()
			readLate("once it is back")
		}
	})
}

func TestALateReaderIsTaintedAfterTheRollbacksOwnGroupIsSetBack(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		old := &replaytest.LastRelease{}
		r.tuneReplays = old.Join
		r.machines[0].stop()
		r.machines[0].start()
		r.awaitHealth()
		premium, refused, payout, letter := r.keyIn(r.apart, "premium/"), r.keyIn(r.apart, "refused/"), r.keyIn(r.apart, "payout/"), r.keyIn(r.apart, "letter/")
		unpaid, bad := r.overwrite("ann", payout, "0"), r.overwrite("job", premium, "10")
		r.overwrite("ann", refused, "10", bad)
		var id string
		for id == "" || r.layout.GroupOf("_rollback/"+id) != 0 {
			id = answer(r.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Changes: []*recantpb.Ref{bad}}, DryRun: true}).Id
		}
		r.await(func() error {
			_, err := call(r.machines[0], api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START})
			return err
		})
		r.awaitRollback(id)
		r.whileAway(func() {
			c := r.dialForReplay()
			defer c.Close()
			r.await(func() error { return old.Replay(r.t.Context(), c, id, premium, refused, payout, "1") })
		})
		r.overwrite("ann", letter, "0", unpaid)
		r.requireConflicts(id, letter)
	})
}
