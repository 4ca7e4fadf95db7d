package salvage

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/tools/intake"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func each(changes ...Change) Changes {
	return func(yield func(Change, error) bool) {
		_ = slices.ContainsFunc(changes, func(c Change) bool { return !yield(c, nil) })
	}
}

func TestWhatFollowsAPartOfATransactionIsHeldBackWithIt(t *testing.T) {
	// Each is a key and a transaction of two changes. Its value is its version.
	var changes []Change
	last := map[string]uint64{}
	for i, member := range strings.Fields("a1 b1 a2 a3 c3 c d") {
		key, version := member[:1], uint64(i+1)
		changes = append(changes, Change{&pb.Change{Key: key, Txn: member[1:], Prev: last[key], Version: version, Value: fmt.Append(nil, version)}, 2})
		last[key] = version
	}
	slices.Reverse(changes)
	for kept, want := range map[string]string{"": "d=7 c=6! a=4! b=2+ a=1+", "a": "d=7 c=6! a=4! b=2+ a=1+", "z": "d=7 c=6+ a=4+ b=2+"} {
		var file strings.Builder
		if err := Join(&file, each(slices.Concat(changes, changes)...), func(string) ([]*pb.Ref, error) { return []*pb.Ref{{Key: kept}}[:len(kept)], nil }); err != nil {
			t.Fatal(err)
		}
		var got []string
		for row, err := range intake.NewFile(strings.NewReader(file.String()), intake.Options{}).Rows {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, fmt.Sprintf("%s=%s%s%s", row.Write.Key, row.Write.Value, map[bool]string{true: "+"}[row.Together != ""], map[bool]string{true: "!"}[row.Err != nil]))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("if the cluster has kept %q, the rows are %q, want %q", kept, got, want)
		}
	}
}

func TestARowKeepsItsRunOrIsListed(t *testing.T) {
	rows, _ := rowsOf(t, []*pb.Change{
		{Key: "one", Version: 1, Run: "bad", Value: []byte("1")},
		{Key: "two", Version: 2, Run: "bad", Value: []byte("1")}, {Key: "two", Prev: 2, Version: 3, Value: []byte("2")},
	})
	if one, two := rows["one"], rows["two"]; one.Run != "bad" || len(one.Reads) > 0 || len(two.Reads) != 1 || two.Reads[0].Version != 3 {
		t.Errorf("the rows are %v", rows)
	}
}

func TestAnUndoOfARowsRunTakesNobodyElsesEdit(t *testing.T) {
	one := []byte("1")
	rows, _ := rowsOf(t, []*pb.Change{
		{Key: "edited", Version: 1, Value: one}, {Key: "edited", Prev: 1, Version: 2, Run: "bad", Value: one},
		{Key: "a", Version: 3, Txn: "ann's", Value: one}, {Key: "b", Version: 4, Txn: "ann's", Value: one},
		{Key: "b", Prev: 4, Version: 5, Txn: "job's", Run: "bad", Value: one}, {Key: "c", Version: 6, Txn: "job's", Run: "bad", Value: one},
	})
	for key, listed := range map[string]int{"edited": 1, "a": 0, "b": 1, "c": 1} {
		if row := rows[key]; row.Run != "" || len(row.Reads) != listed {
			t.Errorf("the row is %v", row)
		}
	}
}

func TestATransactionOfUnknownSizeIsHeldBack(t *testing.T) {
	const line = `{"key":"k","version":"0000000000000002","op":"put","txn":"t","value":1}`
	var file strings.Builder
	err := Write(&file, func(yield func(Change, error) bool) { ReadHistory(strings.NewReader(line))(yield) })
	if err != nil || !strings.Contains(file.String(), `"lacks":"t"`) {
		t.Errorf("got %s, %v", &file, err)
	}
}

func TestAnyFileMayGiveATransactionsSize(t *testing.T) {
	const old = `{"key":"k","version":"0000000000000002","op":"put","txn":"t","value":1}` + "\n"
	for size, heldBack := range map[int]bool{1: false, 2: true} {
		sized := strings.Replace(old, "}", fmt.Sprintf(`,"txn_changes":%d}`, size), 1)
		for _, history := range []string{old + sized, sized + old} {
			var file strings.Builder
			err := Write(&file, func(yield func(Change, error) bool) { ReadHistory(strings.NewReader(history))(yield) })
			if err != nil || strings.Count(file.String(), "\n") != 1 || strings.Contains(file.String(), `"lacks"`) != heldBack {
				t.Errorf("%s gives %s, %v", history, &file, err)
			}
		}
	}
}

func TestDifferentHistoriesAreNotJoined(t *testing.T) {
	rivals := each(Change{Change: &pb.Change{Key: "k", Prev: 1, Version: 2}}, Change{Change: &pb.Change{Key: "k", Prev: 1, Version: 3}})
	if err := Write(&strings.Builder{}, rivals); pb.CodeOf(err) != pb.Code_CODE_INVALID {
		t.Errorf("got %v", err)
	}
}

func TestAHistoryReadsBack(t *testing.T) {
	want := Change{&pb.Change{Key: "k", Version: 9, Prev: 8, Actor: "ann", Op: pb.Op_OP_REVERT, Restores: 7, Run: "r", Txn: "t", Value: []byte(`{"n":1.50,"s":"\u00e9"}`),
		Reads: []*pb.Ref{{Key: "r", Version: 2}}, Scans: []*pb.ScanRange{{Prefix: "p/", Field: "f", Equals: []byte("1"), AsOf: 3}}}, 3}
	var file strings.Builder
	if err := WriteHistory(&file, each(want, want)); err != nil {
		t.Fatal(err)
	}
	read := 0
	for got, err := range ReadHistory(strings.NewReader(file.String())) {
		if read++; err != nil || got.Members != want.Members || !proto.Equal(got.Change, want.Change) {
			t.Errorf("%s reads as %v, %v", &file, got, err)
		}
	}
	if read != 2 {
		t.Errorf("%d changes were read", read)
	}
}
