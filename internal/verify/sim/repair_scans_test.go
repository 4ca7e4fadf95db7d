package sim

import (
	"testing"

	"github.com/harbor-mutual/recant/client"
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

// The repair is tainted by another record, whether or not its lookup finds the bad version of its own.
func TestALookupThatMissedItsRecordMakesNoJump(t *testing.T) {
	for name, c := range map[string]struct {
		lookup client.ScanRange
		found  bool
	}{
		"another value":  {lookup: client.ScanRange{Equals: "7"}},
		"a range below":  {lookup: client.ScanRange{From: "5", To: "9"}},
		"a range above":  {lookup: client.ScanRange{From: "901", To: "999"}},
		"a range around": {lookup: client.ScanRange{From: "899", To: "901"}, found: true},
	} {
		t.Run(name, func(t *testing.T) {
			withSoleRecord(t, func(d *soleRecord) {
				good := d.put(client.Write{}, `{"p":1}`)
				other, err := d.client.Put(d.t.Context(), client.Write{Key: "j", Value: []byte(`{}`), Run: "a"})
				d.must(err)
				c.lookup.Prefix, c.lookup.Field, c.lookup.AsOf = "k", "p", d.put(client.Write{Run: "a"}, `{"p":900}`)
				id := d.rollBack("a")
				reverted, err := d.client.Get(d.t.Context(), "k")
				d.must(err)
				d.head = reverted.Version
				d.put(client.Write{Run: "b"}, `{"p":1,"q":900}`)
				want := d.put(client.Write{}, `{"p":1,"q":900,"note":1}`)
				if c.found {
					want = good
				}
				d.put(client.Write{Resolves: d.rollBack("b"), Reads: []client.Ref{{Key: "j", Version: other}}, Scans: []client.ScanRange{c.lookup}}, `{"p":1,"note":1}`)
				if before := d.conflict(id).Before; before.Version != uint64(want) {
					d.t.Errorf("a restore would write %s", before.Value)
				}
			})
		})
	}
}

// Run a writes j once and k twice. Its conflict on k is settled, and then the repair for another rollback reads some of that again.
func TestAPathFollowsTheTrailAtARepairsScan(t *testing.T) {
	const good, other, bad, worse = 0, 1, 2, 3
	type reading struct {
		prefix, equals string
		at             int
	}
	for name, c := range map[string]struct {
		gets  []int
		scans []reading
		// spoiled says that the repair replaces a tainted version.
		spoiled bool
		want    int
	}{
		"a scan after another":           {scans: []reading{{"j", "", bad}, {"k", "", bad}}, want: bad},
		"one scan of both":               {scans: []reading{{"", "", bad}}, want: bad},
		"the older of two scans":         {scans: []reading{{"k", "", worse}, {"k", "", bad}}, want: bad},
		"a scan older than a get":        {gets: []int{worse}, scans: []reading{{"k", "", bad}}, want: bad},
		"a get older than a scan":        {gets: []int{bad}, scans: []reading{{"k", "", worse}}, want: bad},
		"a lookup that found it":         {gets: []int{other}, scans: []reading{{"k", "900", bad}}, want: bad},
		"a lookup that did not":          {gets: []int{other}, scans: []reading{{"k", "7", bad}}, want: other},
		"a scan of a good version":       {gets: []int{other}, scans: []reading{{"k", "", good}}, want: other},
		"a scan before the replaced one": {scans: []reading{{"k", "", bad}}, spoiled: true, want: bad},
		"the replaced one before a get":  {gets: []int{good, other}, spoiled: true, want: worse},
	} {
		t.Run(name, func(t *testing.T) {
			withSoleRecord(t, func(d *soleRecord) {
				put := func(w client.Write, value string) client.Ref { return client.Ref{Key: "k", Version: d.put(w, value)} }
				putElsewhere := func(w client.Write) client.Ref {
					w.Value = []byte(`{}`)
					version, err := d.client.Put(d.t.Context(), w)
					d.must(err)
					return client.Ref{Key: w.Key, Version: version}
				}
				refs := []client.Ref{
					good: put(client.Write{}, `{"p":1}`), other: putElsewhere(client.Write{Key: "j", Run: "a"}),
					bad: put(client.Write{Run: "a"}, `{"p":900}`), worse: put(client.Write{Run: "a"}, `{"p":901}`),
				}
				d.put(client.Write{}, `{"p":901,"note":1}`)
				id := d.rollBack("a")
				d.put(client.Write{Resolves: id}, `{"p":2}`)
				d.put(client.Write{Run: "b"}, `{"p":2,"q":900}`)
				if d.put(client.Write{}, `{"p":2,"q":900,"note":2}`); c.spoiled {
					d.put(client.Write{Reads: []client.Ref{refs[worse]}}, `{"p":901,"q":900,"note":2}`)
				}
				repair := client.Write{Resolves: d.rollBack("b")}
				for _, i := range c.gets {
					repair.Reads = append(repair.Reads, refs[i])
				}
				for _, r := range c.scans {
					scan := client.ScanRange{Prefix: r.prefix, AsOf: refs[r.at].Version}
					if r.equals != "" {
						scan.Field, scan.Equals = "p", r.equals
					}
					repair.Scans = append(repair.Scans, scan)
				}
				d.put(repair, `{"p":900}`)
				// A second record leads into the path, so that it passes the repair and a run of edits after it.
				last := put(client.Write{}, `{"p":900,"note":3}`)
				putElsewhere(client.Write{Key: "report", Reads: []client.Ref{last}})
				steps := answer(d.scenario, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: id, Key: "report"}).Steps
				if steps[len(steps)-1].Version != uint64(refs[c.want].Version) {
					d.t.Errorf("the path is %v, and should end at %v", steps, refs[c.want])
				}
			})
		})
	}
}

func TestAPathTakesTheVersionThatAnOverwriteReplaced(t *testing.T) {
	withSoleRecord(t, func(d *soleRecord) {
		other, err := d.client.Put(d.t.Context(), client.Write{Key: "j", Value: []byte(`{}`), Run: "a"})
		d.must(err)
		replaced := d.put(client.Write{Run: "a"}, `{"p":900}`)
		reads := []client.Ref{{Key: "j", Version: other}, {Key: "k", Version: replaced}}
		_, err = d.client.Put(d.t.Context(), client.Write{Key: "k", Value: []byte(`{"p":901}`), Overwrite: true, Reads: reads})
		d.must(err)
		if steps := answer(d.scenario, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: d.rollBack("a"), Key: "k"}).Steps; steps[len(steps)-1].Version != uint64(replaced) {
			d.t.Errorf("the path is %v", steps)
		}
	})
}

func TestNoMergePutsBackAFieldThatARepairWentBackPast(t *testing.T) {
	for _, byScan := range []bool{false, true} {
		withSoleRecord(t, func(d *soleRecord) {
			old := d.put(client.Write{}, `{"p":1}`)
			d.put(client.Write{}, `{"p":1,"f":1}`)
			d.put(client.Write{Run: "a"}, `{"p":1}`)
			d.put(client.Write{Run: "b"}, `{"p":1,"q":900}`)
			d.put(client.Write{}, `{"p":1,"q":900,"note":1}`)
			if byScan {
				d.repairFromScan("b", old, `{"p":1}`)
			} else {
				d.put(client.Write{Resolves: d.rollBack("b"), Reads: []client.Ref{{Key: "k", Version: old}}}, `{"p":1}`)
			}
			if detail := d.conflict(d.rollBack("a")); detail.NoMerge == "" {
				d.t.Errorf("with byScan %t, a merge is offered: %s", byScan, detail.Merged)
			}
		})
	}
}
