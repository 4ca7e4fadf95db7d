package trace

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

func TestAJoinFindsEachScansFirstTaintedKey(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 7))
		text := func(most int) string { return fmt.Sprintf("%05o", rng.IntN(1<<15))[:rng.IntN(most+1)] }
		var j join
		scans, periods := map[uint64]change.Scan{}, []period{}
		for range 500 {
			s := change.Scan{Prefix: text(2), AsOf: hlc.Timestamp(rng.IntN(1000))}
			s.After, s.Through = []string{"", s.Prefix + text(3), text(5)}[rng.IntN(3)], []string{"", s.Prefix + text(3), text(5)}[rng.IntN(3)]
			plain := appendPlainScan(nil, s)
			if scans[hashOfBytes(plain)] = s; j.hear(plain, nil, func() {}) != nil {
				t.Fatal("a scan was refused")
			}
		}
		j.begin(func() {})
		for range 5 {
			var some []byte
			for range rng.IntN(1 << rng.IntN(11)) {
				from := hlc.Timestamp(1 + rng.IntN(1000))
				p := period{from + 3, from, []hlc.Timestamp{from + 1 + hlc.Timestamp(rng.IntN(50)), hlc.Max}[rng.IntN(20)/19], []byte(text(4) + "0")}
				periods, some = append(periods, p), p.appendTo(some)
			}
			if err := j.hear(nil, some, func() {}); err != nil {
				t.Fatal(err)
			}
			j.match(func() {})
		}
		got := map[uint64]string{}
		for len(j.hits) > 0 {
			for r := codec.NewReader(j.takeHits(100)); r.More(); {
				h := readHit(&r)
				got[h.scan] = string(h.key)
			}
		}
		for hash, s := range scans {
			want := ""
			for _, p := range periods {
				if key := string(p.key); s.Place(key) == 0 && p.from <= s.AsOf && s.AsOf < p.until && (want == "" || key < want) {
					want = key
				}
			}
			if got[hash] != want {
				t.Fatalf("seed %d: %+v first read %q, want %q", seed, s, got[hash], want)
			}
		}
	}
}

func TestAnyNumberOfPlainScansIsSearched(t *testing.T) {
	const scanners = 2 * maxSearchedScans
	w := manyScanners(scanners)
	w.length, w.format, w.fewScans = plenty, format.Newest, 100
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if req.GetDo() == pb.StepRequest_READ || len(req.GetScans()) > 0 {
			t.Fatalf("a %v has %d scans", req.GetDo(), len(req.GetScans()))
		}
	}
	if derived := w.saveThrough(t, 2*scanners).Progress().Derived; derived != scanners {
		t.Errorf("%d totals are flagged", derived)
	}
}

// BenchmarkJoin is the driver's part for Harbor: a million scans of a page each, against the periods of 4.7 million versions.
func BenchmarkJoin(b *testing.B) {
	const records, page, batch = 2_000_000_000, 1000, 1_000_000
	rng, key := rand.New(rand.NewPCG(1, 1)), func(i int) string { return fmt.Sprintf("policy/%010d", i) }
	var scans []byte
	for range 1_000_000 {
		first := rng.IntN(records)
		scans = appendPlainScan(scans, change.Scan{Prefix: "policy/", After: key(first), Through: key(first + page), AsOf: hlc.Timestamp(rng.IntN(harborHistory))})
	}
	periods := make([][]byte, 5)
	for i := range 4_700_000 {
		from := hlc.Timestamp(1 + rng.IntN(harborHistory))
		periods[i/batch] = (&period{from, from, hlc.Max, []byte(key(rng.IntN(records)))}).appendTo(periods[i/batch])
	}
	for b.Loop() {
		var j join
		err := j.hear(scans, nil, func() {})
		j.begin(func() {})
		for _, some := range periods {
			if err == nil {
				err = j.hear(nil, some, func() {})
			}
			j.match(func() {})
		}
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(j.hits))/1e6, "MB-of-hits")
	}
}
