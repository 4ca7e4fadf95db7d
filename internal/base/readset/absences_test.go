package readset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestEveryAbsenceIsKeptOrWidened(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var records []*pb.Record
		w, stems := &pb.Write{}, []string{"a/", "a/é", "b/", "secret/", strings.Repeat("é", 1+rng.IntN(400))}
		for i := range []int{0, 990, 1000}[rng.IntN(3)] {
			records = append(records, &pb.Record{Key: fmt.Sprint("held/", i), Version: 7})
		}
		var absent []string
		for range 1 + rng.IntN([]int{3, 300}[rng.IntN(2)]) {
			key := fmt.Sprint(stems[rng.IntN(len(stems))], rng.IntN(1000))
			if absent = append(absent, key); rng.IntN(4) == 0 {
				w.Reads = append(w.Reads, &pb.Ref{Key: key, Version: pb.NeverExisted})
			} else {
				records = append(records, &pb.Record{Key: key})
			}
		}
		var left LeftOut
		outright := len(w.Reads)
		w.ReadSets = []string{OfRecords(records)}
		if err := Expand(w, &left); err != nil {
			t.Fatal(err)
		}
		left.Trim(w, outright, func(key string) bool { return !strings.HasPrefix(key, "secret/") })
		scans := left.Widened()
		if len(w.Reads) > pb.MaxReads || len(scans) > maxSpans || slices.ContainsFunc(scans, func(s *pb.ScanRange) bool { return !utf8.ValidString(s.Prefix) }) {
			t.Fatalf("it declares %d reads, and %v", len(w.Reads), scans)
		}
		for _, key := range absent {
			if !slices.ContainsFunc(w.Reads, func(r *pb.Ref) bool { return r.Key == key }) &&
				!slices.ContainsFunc(scans, func(s *pb.ScanRange) bool { return strings.HasPrefix(key, s.Prefix) }) {
				t.Fatalf("nothing stands for %.40q among %v", key, scans)
			}
		}
	}
}
