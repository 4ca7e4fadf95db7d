package policy

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"testing"
)

func TestSmallEditsRewriteFiftyBytesOfASmallRecord(t *testing.T) {
	const data = Small(1)
	for n := range uint32(1000) {
		before := data.Record(n)
		after, _ := data.Apply(nil, before, n, Edit(n))
		var patched, want map[string]any
		var patch map[string]map[string]any
		for text, into := range map[string]any{
			string(before.AppendJSON(nil)): &patched, string(after.AppendJSON(nil)): &want, string(data.AppendPatch(nil, n, Edit(n))): &patch,
		} {
			if err := json.Unmarshal([]byte(text), into); err != nil || len(text) > 300 {
				t.Fatalf("%s: %v", text, err)
			}
		}
		for section := range maps.Keys(patch) {
			if patched[section] = patch[section]; len(patch[section]["note"].(string)) < minEditBytes {
				t.Fatalf("the edit %v is too short", patch)
			}
		}
		if len(patch) != 1 || !reflect.DeepEqual(patched, want) {
			t.Fatalf("the patch %v gives %v, not %v", patch, patched, want)
		}
	}
}

func TestLatestStandsForAllTheEdits(t *testing.T) {
	for _, data := range []Data{Seed(1), Small(1)} {
		var latest Latest
		want := data.Record(5)
		for e := range Edit(200) {
			want, _ = data.Apply(nil, want, 5, e)
			latest.Add(data, 5, e)
			if got, _ := latest.Record(data, nil, 5); !bytes.Equal(got.AppendJSON(nil), want.AppendJSON(nil)) {
				t.Fatalf("after %d edits: %s, not %s", e+1, got.AppendJSON(nil), want.AppendJSON(nil))
			}
		}
	}
}
