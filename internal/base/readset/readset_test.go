package readset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/harbor-mutual/recant/recantpb"
)

func records(n int) []*pb.Record {
	all := make([]*pb.Record, n)
	for i := range all {
		all[i] = &pb.Record{Key: fmt.Sprintf("%0*d", pb.MaxKeyBytes, i), Version: uint64(pb.NeverExisted + 1 + i)}
	}
	return all
}

func TestExpand(t *testing.T) {
	w := &pb.Write{Key: "own", IfVersion: 3, Reads: []*pb.Ref{{Key: "a", Version: 1}}, ReadSets: []string{
		OfRecords([]*pb.Record{{Key: "a", Version: 1}, {Key: "a", Version: 2}, {Key: "never"}, {Key: "unread", Error: pb.Invalidf("no")}, {Key: "own", Version: 3}, {Key: "own", Version: 2}}),
		OfRecords(nil),
		OfScan(&pb.ScanRange{Prefix: "é/", After: "é/1", Through: "é/\x00", AsOf: 9}),
	}}
	want := &pb.Write{
		Key: "own", IfVersion: 3, Reads: []*pb.Ref{{Key: "a", Version: 1}, {Key: "a", Version: 2}, {Key: "never", Version: pb.NeverExisted}, {Key: "own", Version: 2}},
		Scans: []*pb.ScanRange{{Prefix: "é/", After: "é/1", Through: "é/\x00", AsOf: 9}},
	}
	if err := Expand(w, new(LeftOut)); err != nil || !proto.Equal(w, want) {
		t.Errorf("got %v, %v; want %v", w, err, want)
	}
}

func TestTooManyReadsAreRefusedWhole(t *testing.T) {
	most := records(pb.MaxReads + 1)
	for name, c := range map[string]struct {
		write *pb.Write
		want  pb.Code
	}{
		"the limit":                  {&pb.Write{ReadSets: []string{OfRecords(most[1:])}}, 0},
		"the limit, many times":      {&pb.Write{ReadSets: []string{OfRecords(slices.Repeat(most[1:], 3)), OfRecords(most[1:])}}, 0},
		"the limit and its own base": {&pb.Write{Key: most[0].Key, IfVersion: most[0].Version, ReadSets: []string{OfRecords(most)}}, 0},
		"one more":                   {&pb.Write{ReadSets: []string{OfRecords(most)}}, pb.Code_CODE_TOO_LARGE},
		"one more in another set":    {&pb.Write{ReadSets: []string{OfRecords(most[1:]), OfRecords(most[:1])}}, pb.Code_CODE_TOO_LARGE},
		"the largest snapshot":       {&pb.Write{ReadSets: []string{OfRecords(records(pb.MaxBatchItems))}}, pb.Code_CODE_TOO_LARGE},
	} {
		if err := Expand(c.write, new(LeftOut)); pb.CodeOf(err) != c.want || err == nil && len(c.write.Reads) != pb.MaxReads {
			t.Errorf("%s: %d reads, and the error %v", name, len(c.write.Reads), err)
		}
	}
}

func TestASetThatIsCutOrChangedIsRefused(t *testing.T) {
	text := OfRecords([]*pb.Record{{Key: "abc", Version: 1}, {Key: "def", Version: 2}, {Key: "ghi", Version: 3}})
	for i := range text {
		other := "A"
		if text[i] == 'A' {
			other = "B"
		}
		for _, damaged := range []string{text[:i], text[:i] + other + text[i+1:]} {
			if set, err := Decode(damaged); pb.CodeOf(err) != pb.Code_CODE_INVALID {
				t.Errorf("%q gave %v, %v", damaged, set, err)
			}
		}
	}
}

// Callers may have kept these.
func TestIssuedSetsDecode(t *testing.T) {
	if set, err := Decode("kTgTcgEBawcAAAAAAAAA"); err != nil || len(set.Refs) != 1 || !proto.Equal(set.Refs[0], &pb.Ref{Key: "k", Version: 7}) {
		t.Errorf("got %v, %v", set, err)
	}
	if set, err := Decode("xdY1EQIBcAJwMQJwMgcAAAAAAAAA"); err != nil || !proto.Equal(set.Scan, &pb.ScanRange{Prefix: "p", After: "p1", Through: "p2", AsOf: 7}) {
		t.Errorf("got %v, %v", set, err)
	}
}

func TestJoinKeepsTheSameReadsInTheFewestRanges(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	reads := func(scans []*pb.ScanRange) (all []string) {
		for _, s := range scans {
			for _, key := range []string{"a", "a1", "a15", "a2", "a25", "a3", "a35", "a4", "a5", "b"} {
				if strings.HasPrefix(key, s.Prefix) && key > s.After && (s.Through == "" || key <= s.Through) {
					all = append(all, fmt.Sprint(s.Prefix, " ", key, " ", s.AsOf))
				}
			}
		}
		slices.Sort(all)
		return all
	}
	bounds := []string{"", "a1", "a2", "a3", "a4", ""}
	for range 2000 {
		var scans []*pb.ScanRange
		for range rng.IntN(7) {
			i := rng.IntN(len(bounds) - 1)
			through := bounds[i+1+rng.IntN(min(2, len(bounds)-1-i))]
			scans = append(scans, &pb.ScanRange{Prefix: "a"[:rng.IntN(2)], After: bounds[i], Through: through, AsOf: 1 + rng.Uint64N(2)})
		}
		want := slices.Compact(reads(scans))
		joined := Join(scans)
		if !slices.Equal(reads(joined), want) {
			t.Fatalf("%v became %v", scans, joined)
		}
		for i := 1; i < len(joined); i++ {
			if a, b := joined[i-1], joined[i]; a.Prefix == b.Prefix && a.AsOf == b.AsOf && a.Through == b.After {
				t.Fatalf("%v are not joined", joined)
			}
		}
	}
}

// FuzzDecode gives each body a right checksum too, or hardly any would get past that.
func FuzzDecode(f *testing.F) {
	for _, text := range []string{OfRecords(records(2)), OfRecords(nil), OfScan(&pb.ScanRange{Prefix: "p", Through: "p2", AsOf: 7}), OfRecords(records(2000))} {
		b, _ := encoding.DecodeString(text)
		f.Add(b[checksumBytes:])
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, text := range []string{string(body), finish(append(make([]byte, checksumBytes), body...))} {
			set, err := Decode(text)
			switch code := pb.CodeOf(err); {
			case err != nil && code != pb.Code_CODE_INVALID && code != pb.Code_CODE_TOO_LARGE:
				t.Fatalf("the error is %v", err)
			case len(set.Refs) > min(maxRefs, len(text)/9):
				t.Fatalf("%d bytes gave %d reads", len(text), len(set.Refs))
			case set.Scan != nil:
				if again, err := Decode(OfScan(set.Scan)); err != nil || again.Scan.String() != set.Scan.String() {
					t.Fatalf("%v came back as %v, %v", set.Scan, again.Scan, err)
				}
			}
		}
	})
}
