package readset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	pb "github.com/harbor-mutual/recant/recantpb"
)

var (
	// valuesByType are in ascending order.
	valuesByType = [][]string{{`null`}, {`false`, `true`}, {`-1`, `0`, `5`, `1000`}, {`""`, `"a"`, `"b"`}}
	someKeys     = []string{"k/", "k/1", "k/2", "k/3"}
)

// reads says, without sort keys, whether a scan stands for a record whose field has one of a type's values.
func reads(s *pb.ScanRange, key string, ofType []string, value int) bool {
	afterLow, withinHigh := key > s.After, s.Through == "" || key <= s.Through
	if s.Field == "" || len(s.Equals) > 0 {
		return afterLow && withinHigh && (s.Field == "" || string(s.Equals) == ofType[value])
	}
	from, to := slices.Index(ofType, string(s.From)), slices.Index(ofType, string(s.To))
	return max(from, to) >= 0 && (value > from || value == from && afterLow) && (to < 0 || value < to || value == to && key <= s.Through)
}

func randomScan(rng *rand.Rand) *pb.ScanRange {
	maybe := func(of []string) string { return []string{"", of[rng.IntN(len(of))]}[rng.IntN(2)] }
	for {
		s := &pb.ScanRange{Prefix: "k/", After: maybe(someKeys), Through: maybe(someKeys), AsOf: 1 + rng.Uint64N(8)/7}
		switch ofType := valuesByType[rng.IntN(len(valuesByType))]; rng.IntN(6) {
		case 0:
			return s
		case 1:
			s.Field, s.Equals = "f", []byte(maybe(ofType))
		default:
			s.Field, s.From, s.To = "f", []byte(maybe(ofType)), []byte(maybe(ofType))
		}
		if fieldrange.Normalize(s, false) == nil {
			return s
		}
	}
}

func recordsRead(scans []*pb.ScanRange) (all []string) {
	for _, s := range scans {
		for _, key := range someKeys {
			for _, ofType := range valuesByType {
				for i, value := range ofType {
					if reads(s, key, ofType, i) {
						all = append(all, fmt.Sprint(s.AsOf, s.Field, key, "=", value))
					}
				}
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func TestJoinedScansAreValidAndReadTheSameRecords(t *testing.T) {
	rng, shortened := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		scans := make([]*pb.ScanRange, 2+rng.IntN(6))
		for i := range scans {
			scans[i] = randomScan(rng)
		}
		joined := Join(scans)
		if got, want := recordsRead(joined), recordsRead(scans); !slices.Equal(got, want) {
			t.Fatalf("%v read %v,\nand joined into %v they read %v", scans, want, joined, got)
		}
		for _, s := range joined {
			if err := fieldrange.Normalize(proto.CloneOf(s), false); s.Field != "" && err != nil {
				t.Fatalf("%v were joined into %v: %v", scans, s, err)
			}
		}
		shortened += len(scans) - len(joined)
	}
	if shortened < 1000 {
		t.Errorf("only %d scans were joined", shortened)
	}
}
