package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/recantpb"
)

// TestRegionSeeds has a standby follow transactions, lookups, new partitions, splits and a rollback, through faults in both regions.
// The serving region is then lost, or switched. What is left must be just what was committed up to the cut, and all of TestGapSeeds' checks hold.
func TestRegionSeeds(t *testing.T) {
	slow.Test(t)
	for i := range (*seedCount + 9) / 10 {
		seed := *firstSeed + i
		fmt.Printf("seed %d: replay with REGION=1 internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRegionSeed(t, seed) })
	}
}

func runRegionSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 11))
	sh := randomShape(rng, seed)
	sh.replicas, sh.nodes, sh.groups, sh.keptLogBytes = 3, 3+rng.IntN(2), 2+rng.IntN(2), int64(seed%4/3)
	sh.retainBytes = max(sh.retainBytes, 64<<10)
	simulate(t, sh, func(w *world) {
		w.logf("%+v", w.shape)
		d := &disasters{scenario: &scenario{world: w}, rng: rng, verdicts: map[string]int{}}
		tr := &trade{disasters: d, copied: map[change.Ref]*recantpb.Change{}, heard: map[cluster.Gap]bool{}}
		answer(d.scenario, api.CreateIndex, &recantpb.CreateIndexRequest{Name: "bands", Prefix: "account/", Field: "band"})
		r := d.addStandby(3 + rng.IntN(2))
		for round := range 1 + rng.IntN(2) {
			undo := tr.spoil(round)
			r.awaitStandby()
			stop := tr.work(round)
			tr.troubleBoth(r)
			via := &machine{world: &world{callers: w.callers, token: w.token}, host: w.machines[0].host}
			undone := make(chan struct{})
			go func() { defer close(undone); undo.start(via, 0) }()
			if rng.IntN(3) == 0 {
				tr.reshape()
			}
			tr.pause(pick(rng, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second))
			if rng.IntN(4) == 0 {
				tr.switchInTime(r)
				stop()
				<-undone
			} else {
				tr.loseRegion(r, func() { stop(); <-undone })
			}
			r.settleStandby()
			d.settle()
			tr.requireFinishable(undo)
			tr.review().requireAll()
		}
		if d.verdicts["torn"]+d.verdicts["refused and applied"] > 0 {
			t.Fatalf("the seed met %v", d.verdicts)
		}
		t.Logf("%d requests, met %v, %.1f s, fingerprint %016x", len(tr.deals), d.verdicts, time.Since(w.began).Seconds(), fingerprint(w, &history.History{}))
	})
}

// troubleBoth has a few faults come and go, in either region and between them.
func (t *trade) troubleBoth(r *regions) {
	for range t.rng.IntN(4) {
		m, mend := pick(t.rng, slices.Concat(r.machines, r.standby, r.standby)...), func() {}
		switch t.rng.IntN(7) {
		case 0:
			m.kill()
			mend = m.start
		case 1:
			m.losePower(pick(t.rng, 0, 50, 90))
			mend = m.start
		case 2:
			mend = r.cut(r.machines, r.standby)
		case 3:
			mend = r.cut(r.machines, set(pick(t.rng, r.standby...)))
		case 4:
			m = pick(t.rng, r.standby...)
			m.lose(pick(t.rng, dataDir, logDir+"/standby"))
			mend = m.start
		case 5:
			powerOff(r.standby...)
			mend = func() { startAll(r.standby...) }
		case 6:
			t.reshape()
		}
		t.pause(pick(t.rng, 200*time.Millisecond, 3*time.Second))
		mend()
		t.pause(time.Second)
		t.settle()
	}
	r.awaitStandby()
}

func (t *trade) switchInTime(r *regions) {
	t.verdicts["switch"]++
	if t.rng.IntN(3) == 0 {
		t.interrupt(r, pick(t.rng, r.standby...), time.Second)
	}
	t.await(func() error {
		_, err := r.shift(pick(t.rng, slices.Concat(r.machines, r.standby)...), recantpb.ShiftSwitch, "")
		return err
	})
}

// interrupt has a node killed, and started again, while the next plan is being applied.
func (t *trade) interrupt(r *regions, m *machine, within time.Duration) {
	after := upTo(t.rng, within+20*t.syncTime+40*t.latency)
	r.amidShift = func() func() {
		var fault sync.WaitGroup
		fault.Go(func() { time.Sleep(after); m.kill(); m.start() })
		return fault.Wait
	}
}

// loseRegion has the groups reach the standby unevenly at the end. A node of the standby may be lost too, or all may reboot.
func (t *trade) loseRegion(r *regions, stop func()) {
	t.verdicts["takeover"]++
	old, heal, down := r.machines, func() {}, []*machine(nil)
	for _, m := range shuffled(t.rng, old) {
		heal = both(heal, r.cut(set(m), r.standby))
		t.pause(pick(t.rng, 1, 100*time.Millisecond, time.Second))
	}
	runsOn := t.rng.IntN(3) == 0
	if !runsOn {
		powerOff(old...)
	}
	switch t.rng.IntN(4) {
	case 0:
		down = r.standby[len(r.standby)-1:]
		powerOff(down...)
	case 1:
		powerOff(r.standby...)
		startAll(r.standby...)
	case 2:
		t.interrupt(r, pick(t.rng, r.standby...), 0)
	}
	var reply *recantpb.RecoverResponse
	t.await(func() (err error) {
		reply, err = r.shift(r.standby[0], recantpb.ShiftTakeover, recantpb.TokensKeep)
		return err
	})
	stop()
	cut := hlc.Timestamp(reply.Plan.Cut)
	t.review().requireCutAt(cut)
	t.buildOnTheFeed()
	if heal(); !runsOn {
		startAll(old...)
	}
	startAll(down...)
}

// requireCutAt wants all that was committed up to a cut, and nothing of the old region's after it.
func (a *ledger) requireCutAt(cut hlc.Timestamp) {
	gap := a.gaps[len(a.gaps)-1]
	if gap.After > cut || gap.FirstShard != 0 || gap.LastShard != a.layout.Shards-1 {
		a.t.Fatalf("the cut is %v, and the gap %v", cut, gap)
	}
	for _, d := range a.deals {
		for _, key := range d.keys {
			commit := hlc.Timestamp(d.commit)
			lostBefore := slices.ContainsFunc(a.gaps[:len(a.gaps)-1], func(g cluster.Gap) bool { return g.Spans(commit) })
			if commit != 0 && !lostBefore && a.has(d, key) != (commit <= cut) {
				a.t.Fatalf("%s was committed at %v, the cut is %v, and history has %v", d.name, commit, cut, a.byDeal[d.name])
			}
		}
	}
	for _, c := range a.changes {
		if v := hlc.Timestamp(c.Version); cut < v && v <= gap.UpTo {
			a.t.Fatalf("%v lies in the gap %v", c, gap)
		}
	}
}
