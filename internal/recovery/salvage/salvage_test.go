package salvage

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func changes(failure error) Changes {
	return func(yield func(Change, error) bool) {
		for _, c := range []*recantpb.Change{
			{Key: "edited", Prev: 1, Version: 10, Actor: "ann", Value: []byte(`1`)},
			{Key: "fleeting", Version: 11, Actor: "ann", Value: []byte(`1`)},
			{Key: "edited", Prev: 10, Version: 12, Actor: "bob", Value: []byte(`{"n":1.50}`)},
			{Key: "fleeting", Prev: 11, Version: 13, Actor: "ann"},
			{Key: "deleted", Prev: 2, Version: 14, Actor: "ann"},
			{Key: "new", Version: 15, Actor: "ann", Value: []byte(`null`)},
		} {
			if !yield(Change{Change: c}, nil) {
				return
			}
		}
		if failure != nil {
			yield(Change{}, failure)
		}
	}
}

func TestEachKeyGetsItsLastStateOnConditionOfItsFirst(t *testing.T) {
	var writes, history strings.Builder
	if err := errors.Join(Write(&writes, changes(nil)), WriteHistory(&history, changes(nil))); err != nil {
		t.Fatal(err)
	}
	const want = `{"op":"put","key":"edited","value":{"n":1.50},"if_version":"0000000000000001","reason":"salvaged: version 000000000000000c by bob"}
{"op":"delete","key":"deleted","if_version":"0000000000000002","reason":"salvaged: version 000000000000000e by ann"}
{"op":"put","key":"new","value":null,"reason":"salvaged: version 000000000000000f by ann"}
`
	if writes.String() != want || strings.Count(history.String(), `"actor"`) != 6 {
		t.Fatalf("got:\n%s\n%s", &writes, &history)
	}
	for line := range strings.Lines(want) {
		if err := apijson.DecodeItem([]byte(line)).Err; err != nil {
			t.Errorf("an import would refuse %s: %v", line, err)
		}
	}
}

func TestAChangeThatCannotBeReadFailsTheExport(t *testing.T) {
	for _, write := range []func(io.Writer, Changes) error{Write, WriteHistory} {
		if err := write(io.Discard, changes(io.ErrUnexpectedEOF)); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("got %v", err)
		}
	}
}
