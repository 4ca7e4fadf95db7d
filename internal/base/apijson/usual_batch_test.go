package apijson

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

func TestAUsualBatchIsWhatItsFormsGive(t *testing.T) {
	const version = `"18fae27693b40000"`
	usualFields := [][2]string{
		{"op", `"put"`}, {"key", `"é"`}, {"value", `{"a": [1, "]"]}`}, {"patch", `{}`}, {"if_version", version}, {"overwrite", "true"},
		{"unconditional", "false"}, {"reads", `[{"key":"r", "version":` + version + `},{"version":` + version + `}]`}, {"run", `"r"`}, {"reason", `"why not"`},
		{"actor", `"ann"`}, {"idempotency_key", `"k"`}, {"if_changed", "true"}, {"Key", `"k"`},
	}
	oddValues := strings.Fields(`null 1 "" "patch" "delete" "a\"" true false [] [1] [{}] [{"key":"r"}] [{"x":1}] {} {"a":1,"a":2} "0000000000000000" tru`)
	r, usualItems := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		var items []string
		for range r.IntN(4) {
			var members []string
			for i, field := range usualFields {
				if r.IntN(20) == 0 {
					field[1] = oddValues[r.IntN(len(oddValues))]
				}
				if r.IntN(8) == 0 != (i < 3) {
					members = append(members, fmt.Sprintf("%q: %s", field[0], field[1]))
				}
			}
			if items = append(items, "{"+strings.Join(members, ", ")+"}"); r.IntN(20) == 0 {
				items = append(items, oddValues[r.IntN(len(oddValues))])
			}
		}
		body := []byte(` {"writes": [` + strings.Join(items, ",") + []string{"]}", "]} ", "]}\n", `],"more":[]}`, "]}]"}[r.IntN(5)])
		want, wantErr := batchByForms(body)
		got, err := DecodeBatch(bytes.Clone(body))
		if fmt.Sprint(err) != fmt.Sprint(wantErr) || len(got) != len(want) {
			t.Fatalf("%s gave %v (%v), want %v (%v)", body, got, err, want, wantErr)
		}
		for i := range got {
			if w := want[i].Write; w != nil && !bytes.Equal(w.Value, got[i].Write.GetValue()) {
				w.Value, _ = jsondoc.Compact(w.Value)
				usualItems++
			}
			if got[i].Key != want[i].Key || !proto.Equal(got[i].Write, want[i].Write) || fmt.Sprint(got[i].Err) != fmt.Sprint(want[i].Err) {
				t.Fatalf("%s gave %v, want %v", body, got[i], want[i])
			}
		}
	}
	if usualItems < 1000 {
		t.Errorf("only %d items took the quick way", usualItems)
	}
}
