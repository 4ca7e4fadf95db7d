package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnOperatorCanGoBackToAFencedStandby(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		first := r.token
		lost := r.loseWhatOnlyTheStandbyHas()
		r.awaitSalvage(len(r.standby))
		if _, err := r.shift(r.standby[0], recantpb.ShiftTakeover, recantpb.TokensVoid); err == nil {
			t.Fatal("a fenced standby took over from a region that serves")
		}
		kept := len(r.acked)
		r.write(r.machines[0], 3)
		givenUp := slices.Clone(r.acked[kept:])
		if _, err := r.standby[0].status(); err == nil || !strings.Contains(err.Error(), "--rescue") {
			t.Errorf("the fenced standby answers the recovery's token with %v", err)
		}
		r.acked, r.token = append(r.acked[:kept], lost...), first
		giveUpHistoryOf(r.machines...)
		if _, lost := r.takeOver(r.standby[0], recantpb.TokensKeep); len(lost) > 0 {
			t.Fatalf("%v are lost", lost)
		}
		r.requireAcked(r.machines[0])
		r.requireShutOut(first, r.machines...)
		gaps := answer(r.scenario, api.Audit, &recantpb.AuditRequest{}).Gaps
		for _, ref := range givenUp {
			if !r.inGap(ref, gaps) {
				t.Errorf("%v is given up, and the gaps are %v", ref, gaps)
			}
		}
		r.settleStandby()
	})
}

func TestAFencedRegionSalvagesSoonAndSendsItsCallersOn(t *testing.T) {
	inRegions(t, longLogs(12), func(r *regions) {
		old, heal := r.machines, r.cut(r.machines, r.standby)
		r.write(old[0], 100)
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		heal()
		began := time.Now()
		if r.awaitSalvage(len(old)); time.Since(began) > 10*time.Second { // of the simulation's time
			t.Errorf("the salvage took %v", time.Since(began))
		}
		c, err := r.dial(old[0])
		r.must(err)
		defer c.Close()
		if status, err := c.Service().Status(context.Background(), &recantpb.StatusRequest{}); err != nil || status.ShardsAvailable != status.Shards {
			t.Errorf("a client of the fenced region is told %v, %v", status.GetAdvice(), err)
		}
	})
}

func TestAFeedGivesNoEmptyPageAmidASwitch(t *testing.T) {
	inRegions(t, longLogs(2), func(r *regions) {
		req := &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{}}
		req.Audit.Cursor = answer(r.scenario, api.Feed, req).Cursor
		r.write(r.machines[0], 2)
		var consumers sync.WaitGroup
		var done atomic.Bool
		for _, m := range slices.Concat(r.machines, r.standby) {
			consumers.Go(func() {
				for ; !done.Load(); time.Sleep(20 * time.Millisecond) {
					if page, err := call(m, api.Feed, req); err == nil && len(page.Changes) == 0 {
						t.Errorf("%s gave an empty page", m)
					}
				}
			})
		}
		r.recover(r.machines[0])
		r.switchOver(r.machines[0])
		done.Store(true)
		consumers.Wait()
	})
}

func TestASaveOnAScanPastTheGapIsListed(t *testing.T) {
	inRegions(t, longLogs(1), func(r *regions) {
		old := r.machines
		r.cut(old, r.standby)
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		time.Sleep(2 * time.Second)
		_, err := r.tryWrite(old[0])
		r.must(err)
		r.acked = r.acked[:len(r.acked)-1]
		scan := mustCall(old[0], api.Scan, &recantpb.ScanRequest{})
		powerOff(old...)
		total := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "total", Value: []byte("1"), Scans: []*recantpb.ScanRange{{AsOf: scan.AsOf}}}
		if failure := answer(r.scenario, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{total}}).Results[0].Error; failure != nil {
			t.Fatal(failure)
		}
		r.awaitRollback("rb-recovery-1")
		listed := answer(r.scenario, api.ListConflicts, &recantpb.ListConflictsRequest{Id: "rb-recovery-1"}).Conflicts
		if !slices.ContainsFunc(listed, func(c *recantpb.Conflict) bool { return c.Key == total.Key }) {
			err = fmt.Errorf("the conflicts are %v", listed)
		}
		knownbug.Shows(t, "scan-past-gap-is-not-listed", err)
	})
}
