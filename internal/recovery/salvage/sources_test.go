package salvage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// rowsOf returns each key's row as an import reads it, and its set.
func rowsOf(t *testing.T, changes []*pb.Change) (rows map[string]*pb.Write, sets map[string]string) {
	var file strings.Builder
	err := Write(&file, func(yield func(Change, error) bool) {
		for _, c := range changes {
			yield(Change{Change: c}, nil)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	rows, sets = map[string]*pb.Write{}, map[string]string{}
	for row, err := range intake.NewFile(strings.NewReader(file.String()), intake.Options{}).Rows {
		if err != nil || row.Err != nil {
			t.Fatalf("line %d of %s: %v, %v", row.Line, &file, err, row.Err)
		}
		rows[row.Write.Key], sets[row.Write.Key] = row.Item, row.Together
	}
	return rows, sets
}

func TestARowDeclaresWhatItsLostChangesWereBuiltOn(t *testing.T) {
	rows, _ := rowsOf(t, []*pb.Change{
		{Key: "premium", Prev: 2, Version: 12, Value: []byte("1"), Reads: []*pb.Ref{{Key: "premium", Version: 2}, {Key: "total", Version: 10}}},
		{Key: "premium", Prev: 12, Version: 13, Value: []byte("2"), Reads: []*pb.Ref{{Key: "premium", Version: 12}}},
		{Key: "total", Version: 10, Value: []byte("1"), Reads: []*pb.Ref{{Key: "rate", Version: 1}}, Scans: []*pb.ScanRange{{Prefix: "p/", Field: "f", AsOf: 3}}},
		{Key: "total", Prev: 10, Version: 14, Value: []byte("2")},
		{Key: "undone", Prev: 5, Version: 15, Value: []byte("1"), Op: pb.Op_OP_REVERT, Restores: 4},
	})
	for key, want := range map[string]string{"premium": `total@000000000000000a rate@0000000000000001 "p/"@0000000000000003`, "total": "", "undone": "undone@0000000000000004 "} {
		got := ""
		for _, read := range rows[key].Reads {
			got += readable.Ref(read) + " "
		}
		if got += readable.Scans(rows[key].Scans); got != want {
			t.Errorf("%s declares %q, want %q", key, got, want)
		}
	}
}

func TestARowWithTooManySourcesDeclaresItsLostVersion(t *testing.T) {
	const first, last = 10_000, 10_000 + 2*pb.MaxReads
	var changes []*pb.Change
	for v := uint64(first); v <= last; v++ {
		changes = append(changes, &pb.Change{Key: "sum", Prev: v - 1, Version: v, Value: []byte("1"), Reads: []*pb.Ref{{Key: "sum", Version: v - 1}, {Key: fmt.Sprint(v), Version: 1}}})
	}
	rows, _ := rowsOf(t, changes)
	if reads := rows["sum"].Reads; len(reads) == 0 || len(reads) > pb.MaxReads || reads[len(reads)-1].Version != last {
		t.Errorf("the row declares %v", reads)
	}
}

func TestRowsThatTransactionsJoinAreOneSet(t *testing.T) {
	var changes []*pb.Change
	last := map[string]uint64{}
	for i, member := range []string{"a1", "b1", "c2", "d2", "e3", "f3", "b4", "c4", "a", "g"} {
		changes = append(changes, &pb.Change{Key: member[:1], Txn: member[1:], Prev: last[member[:1]], Version: uint64(i + 1), Value: []byte("1")})
		last[member[:1]] = uint64(i + 1)
	}
	if _, s := rowsOf(t, changes); s["a"] == "" || s["a"] != s["b"] || s["a"] != s["c"] || s["a"] != s["d"] || s["e"] == "" || s["e"] != s["f"] || s["e"] == s["a"] || s["g"] != "" {
		t.Errorf("the sets are %v", s)
	}
}
