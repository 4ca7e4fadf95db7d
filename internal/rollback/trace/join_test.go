package trace

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// unpaced is a Pacer that never waits.
type unpaced struct{}

func (unpaced) Step(context.Context) error { return nil }
func (unpaced) Pause()                     {}

func crewOf(cores int) crew {
	return crew{context.Background(), unpaced{}, slices.Repeat([]Pacer{unpaced{}}, cores-1)}
}

// madeUpKey is a tainted key. Each of its versions lasts 10, and from each of its moves on it has another value too.
type madeUpKey struct {
	name     string
	from     hlc.Timestamp
	versions int
	values   []string
}

func (k *madeUpKey) until() hlc.Timestamp {
	if k.versions == 1 && k.from%10 == 0 {
		return hlc.Max
	}
	return k.from + hlc.Timestamp(10*k.versions)
}

func (k *madeUpKey) tell(resp *pb.StepResponse, fields []*pb.JoinedField) {
	var versions, places []byte
	for i := range k.versions {
		p := period{from: k.from + hlc.Timestamp(10*i), until: k.from + hlc.Timestamp(10*i+10), key: []byte(k.name)}
		if p.version = p.from + 3; i == k.versions-1 {
			p.until = k.until()
		}
		resp.Periods = p.appendTo(resp.Periods)
		versions = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(versions, uint64(p.from)), uint64(p.version))
	}
	for i, value := range k.values {
		from := k.from + hlc.Timestamp(4*i)
		places = (&period{from, from, k.until(), []byte(fieldrange.SortKey([]byte(value)))}).appendTo(places)
	}
	for i, field := range fields {
		if strings.HasPrefix(k.name, field.GetPrefix()) {
			resp.Placings = appendPlacing(resp.Placings, i, owner{[]byte(k.name), versions}, places)
		}
	}
}

// readBy returns the version that a scan read, or zero.
func (k *madeUpKey) readBy(s change.Scan, places fieldrange.Range) hlc.Timestamp {
	if s.AsOf < k.from || s.AsOf >= k.until() {
		return 0
	}
	read := !s.IsLookup() && s.Place(k.name) == 0
	for i, value := range k.values {
		if s.IsLookup() && strings.HasPrefix(k.name, s.Prefix) && s.AsOf >= k.from+hlc.Timestamp(4*i) {
			place := fieldrange.SortKey([]byte(value)) + k.name
			read = read || places.Low <= place && place < places.High
		}
	}
	if !read {
		return 0
	}
	return k.from + min((s.AsOf-k.from)/10, hlc.Timestamp(k.versions-1))*10 + 3
}

func TestAJoinFindsEachScansFirstTaintedKey(t *testing.T) {
	beside(t)
	// Half the scans are lookups. The last two seeds have enough for several stretches.
	for seed := range uint64(42) {
		rng := rand.New(rand.NewPCG(seed, 7))
		text := func(most int) string { return fmt.Sprintf("%05o", rng.IntN(1<<15))[:rng.IntN(most+1)] }
		j, scans, begin := join{crew: crewOf(1 + int(seed%3))}, map[uint64]change.Scan{}, &pb.StepRequest{}
		for range []int{500, 8 * scansPerStretch}[seed/40] {
			s := change.Scan{Prefix: text(2), AsOf: hlc.Timestamp(rng.IntN(1000))}
			s.After, s.Through = []string{"", s.Prefix + text(3), text(5)}[rng.IntN(3)], []string{"", s.Prefix + text(3), text(5)}[rng.IntN(3)]
			if value := rng.IntN(100); rng.IntN(2) == 0 {
				if s.Prefix, s.Field, s.Equals = text(1), "n", fmt.Sprint(value); rng.IntN(2) == 0 {
					s.Equals, s.From, s.To = "", fmt.Sprint(value), fmt.Sprint(value+rng.IntN(1<<rng.IntN(7)))
				}
			}
			encoded := appendScan(nil, s)
			if scans[hashOfBytes(encoded)] = s; j.hear(&pb.StepResponse{JoinedScans: encoded}, func() {}) != nil {
				t.Fatal("a scan was refused")
			}
		}
		if theirs := j.begin(begin, 0, func() {}); len(theirs) > 0 {
			t.Fatalf("%d scans were left to the groups", len(theirs))
		}
		keys, least := map[string]*madeUpKey{}, []int{6, 6, 0, 0}[seed%4]
		for range 5 {
			resp := &pb.StepResponse{}
			for range rng.IntN(1 << (least + rng.IntN(12-least))) {
				name := text(4+int(seed%2)) + "0"
				if keys[name] == nil {
					keys[name] = &madeUpKey{name, hlc.Timestamp(1 + rng.IntN(1000)), 1 + rng.IntN(4), []string{fmt.Sprint(rng.IntN(100)), fmt.Sprint(rng.IntN(100))}}
				}
				keys[name].tell(resp, begin.GetFields())
			}
			if err := j.hear(resp, func() {}); err != nil {
				t.Fatal(err)
			}
			j.match(func() {})
		}
		got, names := map[uint64]change.Ref{}, slices.Sorted(maps.Keys(keys))
		for len(j.hits) > 0 {
			for r := codec.NewReader(j.takeHits(100)); r.More(); {
				h := readHit(&r)
				got[h.scan] = change.Ref{Key: string(h.key), Version: h.version}
			}
		}
		for hash, s := range scans {
			var want change.Ref
			for i, places := 0, fieldrange.Of(s.Proto()); i < len(names) && want.Version == 0; i++ {
				if version := keys[names[i]].readBy(s, places); version != 0 {
					want = change.Ref{Key: names[i], Version: version}
				}
			}
			if got[hash] != want {
				t.Fatalf("seed %d: %+v first read %v, want %v", seed, s, got[hash], want)
			}
		}
	}
}

func TestLookupsOfTooManyFieldsAreLeftToTheGroups(t *testing.T) {
	var j join
	var want []change.Scan
	for i := range mostFields + 3 {
		s := change.Scan{Prefix: fmt.Sprint(i, "/"), Field: "n", Equals: "1", AsOf: 5}
		if err := j.hear(&pb.StepResponse{JoinedScans: appendScan(nil, s)}, func() {}); err != nil {
			t.Fatal(err)
		} else if i >= mostFields {
			want = append(want, s)
		}
	}
	begin := &pb.StepRequest{}
	if theirs := j.begin(begin, 0, func() {}); !slices.Equal(theirs, want) || len(begin.GetFields()) != mostFields {
		t.Errorf("it joins %d fields, and leaves %v", len(begin.GetFields()), theirs)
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

// The history is so short that windows seem the quicker way, until one has been read.
func TestAWindowWithManyScansGivesWayToASearch(t *testing.T) {
	const scanners = 4000
	w := manyScanners(scanners)
	w.format, w.fewScans = format.Newest, 100
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if len(req.GetScans()) > w.fewScans {
			t.Fatalf("every group is to judge %d scans", len(req.GetScans()))
		}
	}
	if derived := w.saveThrough(t, 2*scanners).Progress().Derived; derived != scanners {
		t.Errorf("%d totals are flagged", derived)
	}
}

func TestAWindowWithTheFirstFewOfManyScansGivesWayToASearch(t *testing.T) {
	const scanners = 4000
	w := manyScanners(scanners)
	w.format, w.fewScans = format.Newest, 100
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if req.GetDo() == pb.StepRequest_READ {
			req.ReadBytes = 10 * bytesPerScan
		} else if len(req.GetScans()) > 0 {
			t.Fatalf("every group is to judge %d scans", len(req.GetScans()))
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
		scans = appendScan(scans, change.Scan{Prefix: "policy/", After: key(first), Through: key(first + page), AsOf: hlc.Timestamp(rng.IntN(harborHistory))})
	}
	periods := make([][]byte, 5)
	for i := range 4_700_000 {
		from := hlc.Timestamp(1 + rng.IntN(harborHistory))
		periods[i/batch] = (&period{from, from, hlc.Max, []byte(key(rng.IntN(records)))}).appendTo(periods[i/batch])
	}
	for _, cores := range []int{1, 4} {
		b.Run(fmt.Sprint(cores, "cores"), func(b *testing.B) {
			for b.Loop() {
				j := join{crew: crewOf(cores)}
				err := j.hear(&pb.StepResponse{JoinedScans: scans}, func() {})
				j.begin(&pb.StepRequest{}, 0, func() {})
				for _, some := range periods {
					if err == nil {
						err = j.hear(&pb.StepResponse{Periods: some}, func() {})
					}
					j.match(func() {})
				}
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(len(j.hits))/1e6, "MB-of-hits")
			}
		})
	}
}
