package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// TestCatchUpSeeds has bulk loads and bursts meet slow, full and absent mirrors, splits and long outages. After each, the standby
// must be whole and lag by under 2 s. The region is then lost as the standby catches up, and a takeover must keep all that it once had.
func TestCatchUpSeeds(t *testing.T) {
	slow.Test(t)
	for i := range (*seedCount + 9) / 10 {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) { runCatchUpSeed(t, *firstSeed+i) })
	}
}

func runCatchUpSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 12))
	sh := shortLogs(1 + rng.IntN(3))
	sh.keptLogBytes = pick[int64](rng, 0, 1, 1)
	runScenario(t, sh, func(s *scenario) {
		r := s.addStandby(3 + rng.IntN(2))
		for range 1 + rng.IntN(3) {
			r.loadAmid(rng, r.strain(rng))
			r.awaitWholeStandby()
			if rng.IntN(4) == 0 {
				r.await(func() error { _, err := r.shift(r.machines[0], recantpb.ShiftSwitch, ""); return err })
				r.awaitWholeStandby()
			}
		}
		had := len(r.acked)
		r.loadAmid(rng, r.strain(rng))
		time.Sleep(upTo(rng, pick(rng, time.Second, 4*time.Second)))
		powerOff(r.machines...)
		time.Sleep(5 * time.Second)
		if r.takeOver(r.standby[0], recantpb.TokensKeep); len(r.acked) < had {
			t.Fatalf("it had %d writes, and has kept %d", had, len(r.acked))
		}
		r.requireAcked(r.machines[0])
	})
}

// strain begins a fault in some of the standby's nodes, or in all.
func (r *regions) strain(rng *rand.Rand) (mend func()) {
	some := shuffled(rng, r.standby)[:pick(rng, 1, 2, len(r.standby), len(r.standby))]
	each := func(do func(*machine)) {
		for _, m := range some {
			do(m)
		}
	}
	switch rng.IntN(5) {
	case 0:
		powerOff(some...)
		return func() { startAll(some...) }
	case 1:
		return r.cut(r.machines, some)
	case 2: // as if they were paused
		return r.cut(some, slices.DeleteFunc(slices.Concat(r.machines, r.standby), func(m *machine) bool { return slices.Contains(some, m) }))
	case 3:
		each(func(m *machine) { m.disk.SetSyncTime(2 * time.Second) })
		return func() { each(func(m *machine) { m.disk.SetSyncTime(r.syncTime) }) }
	default:
		each(func(m *machine) { m.disk.SetFree(1 << 20) })
		return func() { each(func(m *machine) { m.disk.SetFree(roomy) }) }
	}
}

func (r *regions) loadAmid(rng *rand.Rand, mend func()) {
	defer mend()
	for range 1 + rng.IntN(3) {
		switch groups := len(answer(r.scenario, api.Status, &recantpb.StatusRequest{}).Groups); rng.IntN(5) {
		case 0:
			r.burst(600)
		case 1:
			powerOff(r.machines[1:]...)
			time.Sleep(33 * time.Second)
			startAll(r.machines[1:]...)
			r.await(func() error {
				status, err := r.machines[0].status()
				if err == nil && slices.ContainsFunc(status.Groups, func(g *recantpb.GroupStatus) bool { return !isWhole(g) }) {
					err = fmt.Errorf("the groups are %v", status.Groups)
				}
				return err
			})
		case 2:
			if groups <= 3 {
				r.splitInto(uint32(2 * groups))
				time.Sleep(12 * time.Second) // a new control leader splits nothing while a node is unheard
			}
		default:
			r.outrunTheLog()
		}
		r.write(r.machines[0], 5)
	}
}
