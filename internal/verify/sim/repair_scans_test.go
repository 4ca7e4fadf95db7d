package sim

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

// soleRecord is a firm with one record.
type soleRecord struct {
	*firm
	head client.Version
}

func withSoleRecord(t *testing.T, run func(*soleRecord)) {
	runScenario(t, withGroups(oneGroup(1), 1, 4), func(s *scenario) {
		d := &soleRecord{firm: &firm{scenario: s, client: s.dial()}}
		defer d.client.Close()
		run(d)
	})
}

func (d *soleRecord) put(w client.Write, value string) (version client.Version) {
	w.Key, w.Value, w.IfVersion = "k", []byte(value), d.head
	version, err := d.client.Put(d.t.Context(), w)
	d.must(err)
	d.head = version
	return version
}

// repairFromScan undoes a run, and settles the record with what a scan of the past showed.
func (d *soleRecord) repairFromScan(run string, asOf client.Version, value string) {
	d.put(client.Write{Resolves: d.rollBack(run), Scans: []client.ScanRange{{Prefix: "k", AsOf: asOf}}}, value)
}

func (d *soleRecord) conflict(id string) *recantpb.ConflictDetail {
	return answer(d.scenario, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: "k"})
}

func TestNoMergeKeepsATargetsValueThatARepairsScanBroughtBack(t *testing.T) {
	withSoleRecord(t, func(d *soleRecord) {
		d.put(client.Write{}, `{"p":1,"q":1,"r":1}`)
		first := d.put(client.Write{Run: "c"}, `{"p":900,"q":1,"r":1}`)
		d.rollBack("c")
		reverted, err := d.client.Get(d.t.Context(), "k")
		d.must(err)
		d.head = reverted.Version
		d.put(client.Write{Run: "c"}, `{"p":1,"q":900,"r":1}`)
		d.put(client.Write{Run: "d"}, `{"p":1,"q":900,"r":900}`)
		d.put(client.Write{}, `{"p":1,"q":900,"r":900,"note":1}`)
		d.repairFromScan("d", first, `{"p":900,"q":900,"r":1,"note":1}`)
		if detail := d.conflict(d.rollBack("c")); detail.NoMerge == "" {
			d.t.Errorf("a merge is offered: %v", detail)
		}
	})
}

func TestARestoreGoesBackPastWhatARepairsScanBroughtBack(t *testing.T) {
	t.Run("scan", func(t *testing.T) { restoreAfterRepairFrom(t, client.ScanRange{Prefix: "k"}) })
	t.Run("lookup", func(t *testing.T) {
		restoreAfterRepairFrom(t, client.ScanRange{Prefix: "k", Field: "p", Equals: "900"})
	})
}

func restoreAfterRepairFrom(t *testing.T, scan client.ScanRange) {
	withSoleRecord(t, func(d *soleRecord) {
		good := d.put(client.Write{}, `{"p":1,"q":1}`)
		d.put(client.Write{Run: "a"}, `{"p":900,"q":1}`)
		noted := d.put(client.Write{}, `{"p":900,"q":1,"note":1}`)
		id := d.rollBack("a")
		d.put(client.Write{Resolves: id}, `{"p":2,"q":1,"note":1}`)
		d.put(client.Write{Run: "b"}, `{"p":2,"q":900,"note":1}`)
		d.put(client.Write{}, `{"p":2,"q":900,"note":2}`)
		scan.AsOf = noted
		d.put(client.Write{Resolves: d.rollBack("b"), Scans: []client.ScanRange{scan}}, `{"p":900,"q":1,"note":1}`)
		if before := d.conflict(id).Before; before.Version != uint64(good) {
			d.t.Errorf("a restore would write %s", before.Value)
		}
	})
}

func TestAPathFollowsTheTrailAtARepairsScan(t *testing.T) {
	withSoleRecord(t, func(d *soleRecord) {
		_, err := d.client.Put(d.t.Context(), client.Write{Key: "j", Value: []byte(`{}`), Run: "a"})
		d.must(err)
		d.put(client.Write{}, `{"p":1}`)
		bad := d.put(client.Write{Run: "a"}, `{"p":900}`)
		d.put(client.Write{}, `{"p":900,"note":1}`)
		id := d.rollBack("a")
		d.put(client.Write{Resolves: id}, `{"p":2}`)
		d.put(client.Write{Run: "b"}, `{"p":2,"q":900}`)
		d.put(client.Write{}, `{"p":2,"q":900,"note":2}`)
		d.put(client.Write{Resolves: d.rollBack("b"), Scans: []client.ScanRange{{Prefix: "j", AsOf: bad}, {Prefix: "k", AsOf: bad}}}, `{"p":900}`)
		var wrong error
		if steps := answer(d.scenario, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: id, Key: "k"}).Steps; steps[len(steps)-1].Version != uint64(bad) {
			wrong = fmt.Errorf("the path is %v", steps)
		}
		knownbug.Shows(d.t, "merge-keeps-bad-value-from-repairs-scan", wrong)
	})
}
