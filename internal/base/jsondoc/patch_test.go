package jsondoc_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

func wantPatch(t testing.TB, doc, patch, want string) delta.Delta {
	t.Helper()
	d := jsondoc.Patch([]byte("stale"), []byte(doc), []byte(patch))
	wantApplies(t, []byte(doc), d, []byte(want))
	return d
}

func TestPatch(t *testing.T) {
	for _, c := range []struct {
		doc, patch, want string
		deltaBytes       int
	}{
		{`{"a":1,"b":2}`, `{}`, `{"a":1,"b":2}`, 0},
		{`{"a":1,"b":{"c":[1]}}`, `{"b":{"c":[1],"z":null},"a":1}`, `{"a":1,"b":{"c":[1]}}`, 0},
		{`{"a":1.10,"b":{"c":1234,"d":1E400}}`, `{"b":{"c":1294}}`, `{"a":1.10,"b":{"c":1294,"d":1E400}}`, 3},
		{`{"a":1,"b":2,"c":3}`, `{"a":null}`, `{"b":2,"c":3}`, 3},
		{`{"a":1,"b":2,"c":3}`, `{"c":null,"b":null}`, `{"a":1}`, 3},
		{`{"a":1,"b":2}`, `{"z":1,"b":null,"a":null,"y":2}`, `{"z":1,"y":2}`, 13},
		{`{"\u0061":1}`, `{"a":2}`, `{"\u0061":2}`, 3},
		{`{"a":null}`, `{"b":{"c":null,"d":[{"e":null}]}}`, `{"a":null,"b":{"d":[{"e":null}]}}`, 26},
		{`{"a":[1,2,3,4,5]}`, `{"a":[1,2,3,4,5,6]}`, `{"a":[1,2,3,4,5,6]}`, 5},
		{`[1]`, `{"a":{"b":null}}`, `{"a":{}}`, 11},
		{`{"a":1}`, `null`, `null`, 7},
		{`7`, `"x"`, `"x"`, 6},
	} {
		if d := wantPatch(t, c.doc, c.patch, c.want); len(d) != c.deltaBytes {
			t.Errorf("%s on %s: the delta %q has %d bytes, want %d", c.patch, c.doc, d, len(d), c.deltaBytes)
		}
	}
}

func TestPatchMatchesModel(t *testing.T) {
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		doc, patch := randomJSON(rng, 1+rng.IntN(4), ""), randomJSON(rng, 1+rng.IntN(4), "")
		wantPatch(t, doc, patch, modelPatch(doc, patch))
	}
}

// The document is cut short, so reading past the patched member would panic.
func TestPatchStopsAtItsLastMember(t *testing.T) {
	wantPatch(t, `{"a":0,"b":{"c":1,"d":[`, `{"b":{"c":2}}`, `{"a":0,"b":{"c":2,"d":[`)
}

// wide returns an object of about 1 MB, and a patch that sets every member, last first.
func wide() (doc, patch, want string) {
	var old, changed []string
	for i := range 80_000 {
		old, changed = append(old, fmt.Sprintf(`"k%d":1`, i)), append(changed, fmt.Sprintf(`"k%d":2`, i))
	}
	object := func(members []string) string { return "{" + strings.Join(members, ",") + "}" }
	want = object(changed)
	slices.Reverse(changed)
	return object(old), object(changed), want
}

func TestPatchOfWideObject(t *testing.T) {
	doc, patch, want := wide()
	wantPatch(t, doc, patch, want)
}

func FuzzPatch(f *testing.F) {
	f.Add(`{"a":{"b":1,"\u0063":[{}]},"d":"\\"}`, `{"d":null,"a":{"c":{"x":null},"e":2}}`)
	f.Fuzz(func(t *testing.T, docText, patchText string) {
		doc, docErr := jsondoc.Compact([]byte(docText))
		patch, patchErr := jsondoc.Compact([]byte(patchText))
		if docErr == nil && patchErr == nil {
			wantPatch(t, string(doc), string(patch), modelPatch(string(doc), string(patch)))
		}
	})
}

func BenchmarkPatch(b *testing.B) {
	docs, buf := claims(), make([]byte, 0, 1<<20)
	wideDoc, widePatch, _ := wide()
	nest := func(leaf string) []byte {
		return []byte(strings.Repeat(`{"a":`, 99) + "[" + strings.Repeat("1,", 500_000) + leaf + "]" + strings.Repeat(`,"b":1}`, 99))
	}
	for _, c := range []struct {
		name  string
		docs  [][]byte
		patch []byte
	}{
		{"first", docs, []byte(`{"first":2}`)},
		{"middle", docs, []byte(`{"holder":{"middle":2}}`)},
		{"three", docs, []byte(`{"first":2,"holder":{"middle":2},"last":2}`)},
		{"wide", [][]byte{[]byte(wideDoc)}, []byte(widePatch)},
		{"deep", [][]byte{nest("1")}, nest("2")},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				jsondoc.Patch(buf, c.docs[i%len(c.docs)], c.patch)
			}
		})
	}
}

// BenchmarkSpliceWithDecoder is the yardstick for Patch: the least that a splice built on
// jsontext must do, which is to find one top-level member and replace its value.
func BenchmarkSpliceWithDecoder(b *testing.B) {
	docs, buf := claims(), make([]byte, 0, 100)
	for _, name := range []string{`"first"`, `"holder"`, `"last"`} {
		b.Run(strings.Trim(name, `"`), func(b *testing.B) {
			var dec jsontext.Decoder
			var in bytes.Buffer
			var out delta.Builder
			trusting := []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
			for i := 0; b.Loop(); i++ {
				in = *bytes.NewBuffer(docs[i%len(docs)])
				dec.Reset(&in, trusting...)
				_, _ = dec.ReadToken()
				var value jsontext.Value
				for found := false; !found; {
					quoted, _ := dec.ReadValue()
					found = string(quoted) == name
					value, _ = dec.ReadValue()
				}
				out.Reset(buf)
				out.Keep(int(dec.InputOffset()) - len(value))
				out.Drop(len(value))
				out.Insert([]byte("2"))
				out.Delta()
			}
		})
	}
}
