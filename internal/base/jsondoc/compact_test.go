package jsondoc_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestCompactRemovesOnlyWhiteSpace(t *testing.T) {
	for seed := range uint64(2000) {
		want := randomJSON(rand.New(rand.NewPCG(seed, 0)), 3, "")
		spaced := " " + randomJSON(rand.New(rand.NewPCG(seed, 0)), 3, " \t\r\n") + "\n"
		for _, doc := range []string{want, spaced} {
			if got, err := jsondoc.Compact([]byte(doc)); err != nil || string(got) != want {
				t.Fatalf("Compact(%q) = %q, %v", doc, got, err)
			}
		}
	}
}

func TestCompactLimitsAndErrors(t *testing.T) {
	const ok, invalid, tooLarge = recantpb.Code_CODE_UNSPECIFIED, recantpb.Code_CODE_INVALID, recantpb.Code_CODE_TOO_LARGE
	nested := func(n int) string { return strings.Repeat("[", n) + strings.Repeat("]", n) }
	text := func(n int) string { return `"` + strings.Repeat(" ", n-2) + `"` }
	for doc, want := range map[string]recantpb.Code{
		nested(100): ok, nested(101): invalid, `"` + nested(200) + `"`: ok, "[" + nested(99) + "," + nested(99) + "]": ok,
		text(1 << 20): ok, " " + text(1<<20) + " ": ok, text(1<<20 + 1): tooLarge, strings.Repeat("1", 2<<20): tooLarge,
		``: invalid, ` `: invalid, `1 2`: invalid, `[1 2]`: invalid, `tr ue`: invalid, `{"a":1,}`: invalid, `01`: invalid,
		`NaN`: invalid, `"open`: invalid, `"open\`: invalid, "\"\n\"": invalid, "\"\xff\"": invalid, `"\ud800"`: invalid,
		`{"a":1,"\u0061":2}`: invalid, `[{"a":{"b":1,"b":1}}]`: invalid, "{" + text(9999) + ":1," + text(9999) + ":1}": invalid,
	} {
		input := []byte(doc)
		_, err := jsondoc.Compact(input)
		if recantpb.CodeOf(err) != want || (err == nil) != (want == ok) {
			t.Errorf("Compact(%.40q) fails with %v, want %v", doc, err, want)
		}
		if err != nil && (string(input) != doc || len(err.Error()) > 400) {
			t.Errorf("Compact(%.40q) changed its input, or has a long error: %.500v", doc, err)
		}
	}
}

func FuzzCompact(f *testing.F) {
	f.Add([]byte(` { "a b" : [ 1.0 , "\\\" \u0041" ] } `))
	f.Fuzz(func(t *testing.T, doc []byte) {
		var want bytes.Buffer
		wantErr := json.Compact(&want, doc) // more lenient, so it judges only what Compact accepts
		if got, err := jsondoc.Compact(doc); err == nil && (wantErr != nil || !bytes.Equal(got, want.Bytes())) {
			t.Fatalf("got %q, want %q (%v)", got, want.Bytes(), wantErr)
		}
	})
}

func BenchmarkCompact(b *testing.B) {
	docs := claims()
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if _, err := jsondoc.Compact(docs[i%len(docs)]); err != nil {
			b.Fatal(err)
		}
	}
}
