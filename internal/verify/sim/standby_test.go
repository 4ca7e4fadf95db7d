package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func (r *regions) requireInLog(text string, want bool) {
	r.t.Helper()
	if strings.Contains(r.diary.String(), text) != want {
		r.t.Fatalf("the logs should have %q: %v", text, want)
	}
}

func (r *regions) copies() int { return strings.Count(r.diary.String(), "fetched a copy") }

func TestAStandbyTakesOverAndTheOldRegionIsFenced(t *testing.T) {
	inRegions(t, longLogs(3), func(r *regions) {
		old := r.machines
		if _, err := r.tryWrite(r.standby[0]); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Fatalf("a write through the standby gives %v", err)
		}
		if _, err := r.shift(r.standby[0], recantpb.ShiftTakeover, recantpb.TokensKeep); err == nil || !strings.Contains(err.Error(), "still serves") {
			t.Fatalf("a takeover from a region that serves gives %v", err)
		}
		r.write(old[0], 20)
		r.awaitStandby()
		parted, heal := time.Now(), r.cut(old, r.standby)
		r.write(old[1], 20)
		began := time.Now()
		cut, lost := r.takeOver(r.standby[1], recantpb.TokensKeep)
		if took, age := time.Since(began), parted.Sub(time.Unix(0, int64(cut))); took > 3*time.Second || age > 500*time.Millisecond || len(lost) != 20 {
			t.Fatalf("it took %v, and lost the last %v and %d writes", took, age, len(lost))
		}
		r.write(r.machines[0], 5)

		heal()
		time.Sleep(2 * time.Second)
		for _, m := range old {
			if record, err := get(m, lost[0].Key); err == nil { // it may have stopped, to salvage
				t.Fatalf("a read through %s gives %v", m, record)
			}
		}
		r.await(func() error {
			if n := strings.Count(r.adviceOf(r.machines[0]), "holds committed writes"); n != len(old) {
				return fmt.Errorf("%d nodes have salvaged", n)
			}
			return nil
		})
		if n := r.requireSalvaged(r.machines[0], old[0], lost); n != len(lost) {
			t.Fatalf("%d of %d writes are lost", n, len(lost))
		}
		r.settleStandby()
		r.switchOver(r.machines[0])
		r.write(old[0], 3)
	})
}

func TestASwitchAndTheSwitchBackLoseAndCopyNothing(t *testing.T) {
	inRegions(t, longLogs(3), func(r *regions) {
		token, copies := r.issue("ann", time.Hour), r.copies()
		for round := range 3 {
			r.write(r.machines[0], 10)
			r.switchOver([]*machine{r.machines[1], r.standby[1]}[round%2])
			r.requireAcked(r.machines[0].bearer(token))
			if _, err := r.tryWrite(r.standby[0]); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
				t.Fatalf("a write through the former region gives %v", err)
			}
			r.awaitStandby()
		}
		r.mustRevoke(r.machines[0], "ann")
		if gaps := answer(r.scenario, api.Audit, &recantpb.AuditRequest{}).Gaps; len(gaps) > 0 || r.copies() != copies {
			t.Fatalf("there are the gaps %v, and %d new copies", gaps, r.copies()-copies)
		}
	})
}

func TestAnOrderSaysWhetherTheStandbyHasIt(t *testing.T) {
	for _, tokens := range []string{recantpb.TokensKeep, recantpb.TokensVoid} {
		t.Run(tokens, func(t *testing.T) {
			inRegions(t, longLogs(2), func(r *regions) {
				ann, bob := r.issue("ann", time.Hour), r.issue("bob", time.Hour)
				revoked := answer(r.scenario, api.Revoke, &recantpb.RevokeRequest{Subject: "ann"})
				suspended := answer(r.scenario, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
				r.cut(r.machines, r.standby)
				if revoked.Standby != recantpb.StandbyHasIt || suspended.Standby != recantpb.StandbyHasIt {
					t.Fatalf("the replies are %v and %v", revoked, suspended)
				}
				time.Sleep(2 * time.Second)
				began := time.Now()
				if revoked := answer(r.scenario, api.Revoke, &recantpb.RevokeRequest{Subject: "bob"}); revoked.Standby != recantpb.StandbyMayLackIt || time.Since(began) > 200*time.Millisecond {
					t.Fatalf("with the standby cut off, the reply is %v, after %v", revoked, time.Since(began))
				}
				powerOff(r.machines...)
				if _, err := r.shift(r.standby[0], recantpb.ShiftTakeover, ""); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
					t.Fatalf("a takeover with no choice of tokens gives %v", err)
				}
				r.takeOver(r.standby[0], tokens)
				r.requireShutOut(ann, r.machines...)
				if good := served(r.machines[0].bearer(bob)) > 0; good != (tokens == recantpb.TokensKeep) {
					t.Fatalf("an earlier token is good: %v", good)
				}
				if list := answer(r.scenario, api.ListSuspensions, &recantpb.ListSuspensionsRequest{}).Suspensions; len(list) != 1 {
					t.Fatalf("the suspensions are %v", list)
				}
				r.mustRevoke(r.machines[0], "bob") // the old region's keepers are gone
			})
		})
	}
}

func TestEachChangeCrossesOnceAndCompressed(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		before, written := r.across(), 0
		for i := range 100 {
			value := fmt.Appendf(nil, `{"noise":%q}`, rand.Text()+rand.Text())
			for len(value) < 8<<10 {
				value = fmt.Appendf(value[:len(value)-2], `%s"}`, rand.Text())
			}
			answer(r.scenario, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("noise/", i), Value: value}}})
			written += len(value)
		}
		r.awaitStandby()
		if sent := r.across() - before; sent > written { // base32 has five bits in each byte
			t.Fatalf("%d bytes were written, and %d sent", written, sent)
		}
	})
}

func TestAStandbyThatWasDownCatchesUpAlone(t *testing.T) {
	slow.Test(t)
	for _, keptLogBytes := range []int64{0, 1} {
		t.Run(fmt.Sprint(keptLogBytes), func(t *testing.T) {
			sh := longLogs(2)
			sh.keptLogBytes, sh.retainBytes, sh.logFileBytes = keptLogBytes, 16<<10, 4<<10
			inRegions(t, sh, func(r *regions) {
				powerOff(r.standby...)
				for range 10 {
					began := time.Now()
					if r.write(r.machines[0], 40); time.Since(began) > time.Second {
						t.Fatalf("40 writes took %v", time.Since(began))
					}
					time.Sleep(10 * time.Second)
				}
				if status := answer(r.scenario, api.Status, &recantpb.StatusRequest{}); status.Standby.Ready || !strings.Contains(strings.Join(status.Advice, " "), "could not take over") {
					t.Fatalf("the status is %v", status)
				}
				startAll(r.standby...)
				r.awaitStandby()
				r.requireInLog("so it needs a copy", keptLogBytes == 1)
				powerOff(r.machines...)
				if _, lost := r.takeOver(r.standby[0], recantpb.TokensKeep); len(lost) > 0 {
					t.Fatalf("%v are lost", lost)
				}
			})
		})
	}
}

// One group is held back while the others go on, and then every machine of both regions loses power.
func TestAStandbyThatRebootsStillHasItsCut(t *testing.T) {
	inRegions(t, longLogs(3), func(r *regions) {
		r.write(r.machines[0], 20)
		r.awaitStandby()
		r.cut(r.machines[:1], r.standby)
		r.write(r.machines[1], 30)
		time.Sleep(300 * time.Millisecond)
		powerOff(append(r.machines, r.standby...)...)
		startAll(r.standby...)
		time.Sleep(5 * time.Second)
		_, lost := r.takeOver(r.standby[2], recantpb.TokensKeep)
		for _, ref := range lost {
			if record, _ := get(r.machines[0], ref.Key); record.GetVersion() != 0 {
				t.Fatalf("%v is after the cut, and has been kept", ref)
			}
		}
		if len(r.acked) < 23 || len(lost) == 0 {
			t.Fatalf("%d writes are kept, and %d lost", len(r.acked), len(lost))
		}
	})
}

// One mirror alone moves no cut, so it has the parent's end and the heirs' entries only on its tape.
func TestAStandbyThatRebootsAmidASplitStillHasItsTape(t *testing.T) {
	inRegions(t, longLogs(1), func(r *regions) {
		powerOff(r.standby[1:]...)
		r.write(r.machines[0], 10)
		r.splitInto(2)
		time.Sleep(2 * time.Second)
		r.write(r.machines[0], 10)
		time.Sleep(time.Second)
		powerOff(append(r.machines, r.standby[0])...)
		startAll(r.standby...)
		if _, lost := r.takeOver(r.standby[0], recantpb.TokensKeep); len(lost) > 0 {
			t.Fatalf("%v are lost", lost)
		}
	})
}

func TestAStandbyFollowsSplitsAndGrowsWithNoCopyFromAfar(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		r.write(r.machines[0], 30)
		copies := r.copies()
		r.splitInto(8)
		r.awaitGroups(8)
		r.write(r.machines[0], 30)
		if r.awaitStandby(); r.copies() != copies {
			t.Fatalf("the splits took %d copies", r.copies()-copies)
		}
		added := r.growStandby()
		r.awaitRest()
		r.requireInLog(`"fetched a copy" node=`+added.name, true)
		r.standby[0].kill()
		r.awaitStandby()
		powerOff(r.machines...)
		r.standby, r.machines = r.standby[1:], append(r.machines, r.standby[0])
		if _, lost := r.takeOver(added, recantpb.TokensKeep); len(lost) > 0 {
			t.Fatalf("%v are lost", lost)
		}
		r.requireAcked(added)
		r.machines, r.standby = append(r.machines, r.standby[3]), r.standby[:3]
		r.machines[3].start()
	})
}

func TestARecoveryThatLosesNothingKeepsTheStandby(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		copies := r.copies()
		r.write(r.machines[0], 10)
		r.recover(r.machines[0])
		r.write(r.machines[0], 10)
		if r.awaitStandby(); r.copies() != copies {
			t.Fatalf("the recovery took %d copies", r.copies()-copies)
		}
		r.switchOver(r.machines[0])
	})
}

// A transaction that is decided before the cut and finished after it is finished again, at other versions than a feed has shown.
func TestTheGapHasTheTransactionsThatAreFinishedAgain(t *testing.T) {
	sh := longLogs(2)
	sh.syncTime = 40 * time.Millisecond
	inRegions(t, sh, func(r *regions) {
		var tellers sync.WaitGroup
		replies := make([]*recantpb.TransactResponse, 100)
		for i := range replies {
			req := settingAll("1", r.keyInGroup(fmt.Sprint("a", i, "/"), 0), r.keyInGroup(fmt.Sprint("b", i, "/"), 1))
			tellers.Go(func() { replies[i] = mustCall(r.machines[0], api.Transact, req) })
			if time.Sleep(10 * time.Millisecond); i == 70 {
				r.cut(r.machines, r.standby)
			}
		}
		tellers.Wait()
		powerOff(r.machines...)
		cut, _ := r.takeOver(r.standby[0], recantpb.TokensKeep)
		again := 0
		for _, reply := range replies {
			page, commit := answer(r.scenario, api.Audit, &recantpb.AuditRequest{Txn: reply.Txn}), uint64(commitOf(reply.Txn, 0))
			gaps := answer(r.scenario, api.Audit, &recantpb.AuditRequest{Limit: 1}).Gaps
			if want := map[bool]int{true: 2}[commit <= cut]; len(page.Changes) != want {
				t.Fatalf("the cut is %d, and history has %v of %v", cut, page.Changes, reply)
			}
			if commit <= cut && page.Changes[1].Version != reply.Results[1].Version {
				if again++; commit <= gaps[0].After {
					t.Fatalf("%v is now %v, and the gap is %v", reply, page.Changes, gaps)
				}
			}
		}
		r.awaitRollback("rb-recovery-1")
		if flagged := answer(r.scenario, api.ListConflicts, &recantpb.ListConflictsRequest{Id: "rb-recovery-1"}).Conflicts; again == 0 || len(flagged) > 0 {
			t.Fatalf("%d were finished again, and these are flagged: %v", again, flagged)
		}
	})
}

func TestAStandbysClocksMoveNothing(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		for _, m := range r.standby {
			m.skew.Store(int64(time.Hour))
		}
		time.Sleep(5 * time.Second)
		if _, err := r.shift(r.machines[0], recantpb.ShiftSwitch, ""); err == nil || !strings.Contains(err.Error(), "mend the clocks") {
			t.Fatalf("a switch gives %v", err)
		}
		r.write(r.machines[0], 5)
		if r.awaitStandby(); r.acked[len(r.acked)-1].Version > uint64(time.Now().Add(clockTolerance).UnixNano()) {
			t.Fatalf("the last write is %v", r.acked[len(r.acked)-1])
		}
	})
}

func TestAStandbyLeavesOldHistoryToTheArchive(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		s.age(5 * time.Second)
		r := s.addStandby(3)
		for premium := 30; premium < 45; premium++ {
			s.edit("ann", premium)
		}
		r.awaitStandby()
		s.awaitEviction(slices.Max([]int{s.machines[0].segments(), 12}), r.standby...)
		rows, err := auditOld(s.machines[0])
		s.must(err)
		powerOff(r.machines...)
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		s.requirePremiums(44)
		if after, err := auditOld(s.machines[0]); err != nil || after != rows || !s.verifyNow().Intact {
			t.Fatalf("an audit of old history gave %d rows, and now %d, %v; or it does not verify", rows, after, err)
		}
	})
}

func TestASlowStandbyHoldsUpNoWrite(t *testing.T) {
	slow.Test(t)
	sh := longLogs(2)
	sh.retainBytes = 4 << 10
	inRegions(t, sh, func(r *regions) {
		timed := func() time.Duration {
			began := time.Now()
			r.write(r.machines[0], 300)
			return time.Since(began)
		}
		usual := timed()
		for _, m := range r.standby {
			m.disk.SetSyncTime(2 * time.Second)
		}
		if took := timed(); took > usual*11/10 {
			t.Fatalf("the writes took %v, and before %v", took, usual)
		}
		for _, m := range r.standby {
			m.disk.SetSyncTime(sh.syncTime)
		}
		r.awaitStandby()
		r.switchOver(r.machines[0])
	})
}

func TestTheGoClientFollowsToTheOtherRegion(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		c, err := client.Dial(context.Background(), client.Config{
			Addrs: []string{r.machines[0].address()}, Token: r.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(r.callers.Dial)},
		})
		r.must(err)
		defer c.Close()
		use := func(key string) {
			_, err := c.Put(context.Background(), client.Write{Key: key, Value: []byte("1")})
			r.must(err)
			_, err = c.AuditPage(context.Background(), &recantpb.AuditRequest{Keys: []string{key}})
			r.must(err)
		}
		r.switchOver(r.machines[0])
		use("switched")
		r.awaitStandby()
		powerOff(r.machines...)
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		use("taken over")
	})
}
