package recovery

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
)

// restored returns the reports of a cluster whose backup had two recoveries with gaps, and that has now lost two disks.
func restored() []Report {
	reports := atRest(3, 3)
	reports[0].Layout.Inherit([]cluster.Gap{{Epoch: 1, After: 10, UpTo: 20}, {Epoch: 2, After: 30, UpTo: 40}})
	reports[1].Replicas[0], reports[2].Replicas[0] = Replica{}, Replica{}
	return reports
}

func TestARestoredClusterNumbersItsRecoveriesOnFromItsBackups(t *testing.T) {
	p := mustMake(t, restored()...)
	last := p.Layout.LastRecovery()
	equal(t, []uint64{p.Epoch().Number(), last.Epoch, p.Layout.Gaps[2].Epoch}, []uint64{3, 3, 3})
	equal(t, PartedAt(p.Layout, 0), last.At)
}

// Release 0.3.0 began a restored cluster's numbers at 1 again.
func TestAnInheritedGapDoesNotSayWhereHistoriesParted(t *testing.T) {
	reports := restored()
	reports[0].Layout.InheritedEpochs = 0
	p := mustMake(t, reports...)
	equal(t, PartedAt(p.Layout, 0), p.Layout.LastRecovery().At)
}

func TestEveryNodeHearsOfTheEpochsThatAnUpgradeReserves(t *testing.T) {
	old := restored()[0].Layout
	old.InheritedEpochs, old.Format = 0, 3
	finalized, err := old.Amend(func(draft *cluster.Layout) error {
		draft.Format = format.Previous
		draft.ReserveInheritedEpochs()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	heard, err := old.With(finalized.Since(old.Version))
	if err != nil {
		t.Fatal(err)
	}
	equal(t, heard.EpochAfter(0), 3)
}

func TestARecoveryFinalizesAnUpgradeAndLosesNothingOnMixedBuilds(t *testing.T) {
	reports := restored()
	reports[0].Layout.InheritedEpochs, reports[0].Layout.Format = 0, 3
	reports[0].NewestFormat, reports[1].NewestFormat = format.Newest, format.Newest
	if _, err := Make(Order{}, reports); err == nil {
		t.Error("a plan with a gap lists a node of the last release")
	}
	p := mustMake(t, reports[:2]...)
	equal(t, []uint64{uint64(p.Layout.Format), p.Epoch().Number()}, []uint64{uint64(format.Newest), 3})
}
