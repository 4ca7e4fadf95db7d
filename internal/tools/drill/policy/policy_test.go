package policy

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/klauspost/compress/zstd"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func within(t *testing.T, what string, got, low, high float64) {
	t.Helper()
	t.Logf("%s: %.2f", what, got)
	if got < low || got > high {
		t.Errorf("%s is %.2f, want %v to %v", what, got, low, high)
	}
}

func TestRecordsHaveHarborsShape(t *testing.T) {
	slow.Test(t)
	const records = 30_000
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	if err != nil {
		t.Fatal(err)
	}
	var sizes []int
	var plain, packed int
	for n := range uint32(records) {
		record := Seed(1).Record(n)
		doc := record.AppendJSON(nil)
		sizes = append(sizes, len(doc))
		plain += len(doc)
		packed += len(packer.EncodeAll(doc, nil))
	}
	slices.Sort(sizes)
	within(t, "median bytes", float64(sizes[records/2]), 1950, 2150)
	within(t, "p99 bytes", float64(sizes[records*99/100]), 19_000, 22_000)
	within(t, "compression", float64(plain)/float64(packed), 2.9, 3.2)
}

func parse(t *testing.T, doc []byte) map[string]any {
	t.Helper()
	var fields map[string]any
	if err := json.Unmarshal(doc, &fields); err != nil {
		t.Fatalf("%v in %s", err, doc)
	}
	return fields
}

func TestApplyAgreesWithThePatch(t *testing.T) {
	const seed, n, edits = Seed(2), 7, 2000
	record := seed.Record(n)
	want := parse(t, record.AppendJSON(nil))
	var arena []byte
	var sections, textBytes int
	for e := range Edit(edits) {
		patch := parse(t, seed.AppendPatch(nil, n, e))
		for _, section := range patch {
			sections++
			textBytes += len(section.(map[string]any)["note"].(string))
		}
		maps.Copy(want, patch)
		record, arena = seed.Apply(arena, record, n, e)
		if diff := cmp.Diff(want, parse(t, record.AppendJSON(nil))); diff != "" {
			t.Fatalf("after edit %d:\n%s", e, diff)
		}
	}
	within(t, "sections an edit", float64(sections)/edits, 1.9, 2.1)
	within(t, "bytes an edit", float64(textBytes)/edits, 170, 180)
}

func TestEachSeedHasItsOwnData(t *testing.T) {
	first, again, other := Seed(1).Record(0), Seed(1).Record(0), Seed(2).Record(0)
	if !bytes.Equal(first.AppendJSON(nil), again.AppendJSON(nil)) {
		t.Error("one seed gave two records")
	}
	if bytes.Equal(first.AppendJSON(nil), other.AppendJSON(nil)) {
		t.Error("two seeds gave one record")
	}
}
