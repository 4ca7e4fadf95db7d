package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// awaitSalvage waits until so many nodes keep their data, for writes that the cluster lacks.
func (r *regions) awaitSalvage(nodes int) {
	r.t.Helper()
	r.await(func() error {
		if advice := r.adviceOf(r.machines[0]); strings.Count(advice, "holds committed writes") != nodes {
			return fmt.Errorf("the advice is %q", advice)
		}
		return nil
	})
}

// loseWhatOnlyTheStandbyHas recovers from one disk that missed some writes, which it returns.
func (r *regions) loseWhatOnlyTheStandbyHas() (lost []*recantpb.Ref) {
	left := r.machines[2]
	left.stop()
	kept := len(r.acked)
	r.await(func() error { _, err := r.tryWrite(r.machines[0]); return err })
	r.write(r.machines[0], 20)
	r.awaitStandby()
	for _, m := range r.machines[:2] {
		m.lose(dataDir)
	}
	startAll(r.machines...)
	r.recoverWithLoss(left)
	lost, r.acked = slices.Clone(r.acked[kept:]), r.acked[:kept]
	return lost
}

func TestAFencedStandbySalvagesWhatCameAfterItsCheckpoint(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		lost := r.loseWhatOnlyTheStandbyHas()
		r.awaitSalvage(len(r.standby))
		for _, m := range r.standby {
			if n := r.requireSalvaged(r.machines[0], m, lost); n != len(lost) {
				t.Errorf("%d of %d writes are lost", n, len(lost))
			}
		}
	})
}

// One mirror alone moves no cut, so it has the parent's end and the heirs' entries only on its tape.
func TestAFencedMirrorSalvagesTheHeirsThatItHasYetToMake(t *testing.T) {
	inRegions(t, longLogs(1), func(r *regions) {
		powerOff(r.standby[1:]...)
		r.splitInto(2)
		r.awaitGroups(2)
		r.write(r.machines[0], 5)
		r.machines[2].stop()
		kept := len(r.acked)
		r.await(func() error { _, err := r.tryWrite(r.machines[0]); return err })
		r.write(r.machines[0], 10)
		time.Sleep(time.Second) // of the simulation's time, in which the mirror logs them
		for _, m := range r.machines[:2] {
			m.lose(dataDir)
		}
		startAll(r.machines...)
		r.recoverWithLoss(r.machines[2])
		lost := slices.Clone(r.acked[kept:])
		r.acked = r.acked[:kept]
		r.awaitSalvage(1)
		if n := r.requireSalvaged(r.machines[0], r.standby[0], lost); n != len(lost) {
			t.Errorf("%d of %d writes are lost", n, len(lost))
		}
	})
}

func TestATakeoverFencesARegionWhoseRecoveriesItHasMissed(t *testing.T) {
	for _, missed := range []int{1, 2} {
		t.Run(fmt.Sprint(missed), func(t *testing.T) {
			inRegions(t, longLogs(2), func(r *regions) {
				old, ann := r.machines, r.issue("ann", time.Hour)
				r.awaitStandby()
				powerOff(r.standby...)
				for range missed {
					r.recover(old[0])
				}
				r.write(old[0], 10)
				r.mustRevoke(old[0], "ann")
				cursor := answer(r.scenario, api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{}}).Cursor
				killSettled(old...)
				startAll(r.standby...)
				_, lost := r.takeOver(r.standby[0], recantpb.TokensKeep)
				startAll(old...)
				r.awaitSalvage(len(old))
				if n := r.requireSalvaged(r.machines[0], old[0], lost); n != 10 {
					t.Errorf("%d writes are lost", n)
				}
				time.Sleep(2 * time.Second) // for which a node may go by an earlier policy
				r.requireShutOut(ann, r.machines...)
				if page, err := call(r.machines[0], api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Cursor: cursor}}); err == nil {
					t.Errorf("a cursor of the overruled epoch gives %v", page)
				}
				r.settleStandby()
				r.switchOver(r.machines[0])
			})
		})
	}
}

func TestWhatTheOldRegionTakesAfterATakeoverIsNamedOnce(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		save := func(via *machine, key string, reads ...*recantpb.Ref) *recantpb.Ref {
			write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1"), Reads: reads}
			result := mustCall(via, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}}).Results[0]
			if result.Error != nil {
				t.Fatal(result.Error)
			}
			return &recantpb.Ref{Key: key, Version: result.Version}
		}
		old, heal := r.machines, r.cut(r.machines, r.standby)
		time.Sleep(time.Second)
		before := save(old[0], "lost/before")
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		time.Sleep(2 * time.Second)
		after, sound := save(old[0], "lost/after"), save(r.machines[0], "sound")
		cursor := mustCall(old[0], api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{}}).Cursor

		page := answer(r.scenario, api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Cursor: cursor}})
		if !r.inGap(before, page.Gaps) || !r.inGap(after, page.Gaps) {
			t.Errorf("the feed had passed %v and %v, and is told of %v", before, after, page.Gaps)
		}
		save(r.machines[0], "invoice/1", before)
		save(r.machines[0], "invoice/2", sound, after)
		save(r.machines[0], "invoice/3", sound)
		r.awaitRollback("rb-recovery-1")
		r.requireConflicts("rb-recovery-1", "invoice/1", "invoice/2")

		heal()
		r.awaitSalvage(len(old))
		r.awaitRollback("rb-recovery-1-2")
		r.requireConflicts("rb-recovery-1-2")
		r.requireConflicts("rb-recovery-1", "invoice/1", "invoice/2")
	})
}

// One mirror alone moves no cut, so it has the changes only on its tape when the plan is made.
func TestATakeoverKeepsTheRevocationsThatItsMirrorsHaveYetToApply(t *testing.T) {
	inRegions(t, longLogs(1), func(r *regions) {
		tokens := []string{r.issue("ann", time.Hour), r.issue("bob", time.Hour)}
		r.awaitStandby()
		heal := r.cut(r.standby[1:], append(r.standby[:1:1], r.machines...))
		r.mustRevoke(r.machines[0], "ann")
		r.mustRevoke(r.machines[0], "bob")
		time.Sleep(400 * time.Millisecond) // of the simulation's time, in which the first mirror logs them
		powerOff(append(r.machines, r.standby[0])...)
		r.standby[0].disk.Remove("/signin") // so that no poll has brought them
		r.standby[0].start()
		time.Sleep(5 * time.Second)
		heal()
		r.takeOver(r.standby[1], recantpb.TokensKeep)
		for _, token := range tokens {
			r.requireShutOut(token, r.machines...)
		}
	})
}

func TestARepeatedTakeoverSucceedsOnlyIfItsTokensAreAsAsked(t *testing.T) {
	for first, code := range map[string]recantpb.Code{recantpb.TokensKeep: recantpb.Code_CODE_INVALID, recantpb.TokensVoid: recantpb.Code_CODE_UNSPECIFIED} {
		t.Run(first, func(t *testing.T) {
			inRegions(t, longLogs(1), func(r *regions) {
				powerOff(r.machines...)
				made, err := r.shift(r.standby[0], recantpb.ShiftTakeover, first)
				r.must(err)
				again := &recantpb.RecoverRequest{Plan: made.Plan.Id, Shift: recantpb.ShiftTakeover, Tokens: recantpb.TokensVoid, AcceptLoss: true, Reason: "a test"}
				if reply, err := call(r.machines[0], api.Recover, again); recantpb.CodeOf(err) != code || err == nil && !reply.Plan.VoidsTokens {
					t.Errorf("a repeat that voids tokens gives %v, %v", reply, err)
				}
			})
		})
	}
}

func TestAStandbysMendedClocksLeaveNoTrace(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		for _, skew := range []time.Duration{time.Hour, 0} {
			for _, m := range r.standby {
				m.skew.Store(int64(skew))
			}
			time.Sleep(10 * time.Second)
			c, err := r.dial(r.standby[0], r.machines[0])
			r.must(err)
			_, err = c.Put(context.Background(), client.Write{Key: fmt.Sprint("after/", skew), Value: []byte("1")})
			c.Close()
			r.must(err)
		}
		r.switchOver(r.machines[0])
		r.write(r.machines[0], 1)
		if ahead := time.Until(time.Unix(0, int64(r.acked[len(r.acked)-1].Version))); ahead > clockTolerance {
			t.Errorf("a write is dated %v ahead", ahead)
		}
	})
}

func (r *regions) dial(machines ...*machine) (*client.Client, error) {
	config := client.Config{Token: r.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(r.callers.Dial)}}
	for _, m := range machines {
		config.Addrs = append(config.Addrs, m.address())
	}
	return client.Dial(context.Background(), config)
}

func TestAnIdleGoClientFindsTheNewRegionOnceTheOldIsRemoved(t *testing.T) {
	inRegions(t, longLogs(1), func(r *regions) {
		old := r.machines
		c, err := r.dial(old[0])
		r.must(err)
		defer c.Close()
		powerOff(old...)
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		for _, m := range old {
			answer(r.scenario, api.ChangeNode, &recantpb.ChangeNodeRequest{Node: m.name, Action: remove})
		}
		_, err = c.Put(context.Background(), client.Write{Key: "nightly", Value: []byte("1")})
		r.must(err)
	})
}
