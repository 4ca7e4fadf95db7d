package cli

import (
	"encoding/csv"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// awkward has what a terminal, a spreadsheet, a shell or our own escaping could take for something else.
var awkward = []string{
	"a", "é", "😀", "7", " ", "\u00a0", "\u3000", "\t", "\n", "\r", "\x00", "\x1b", "\x7f", "\u0085", "\u200f", "\u202e", "\u2028", "\u200b", "\uFEFF", "\uFFFD",
	",", ";", "|", `"`, "'", "=", "+", "-", "--", "@", "＝", `\`, `\u`, "003b", `\u003b`, `\u005c`, `\u0020`, `\u000a`, `\u200f`, `\u200F`,
	"key", "Subtotal", "Page 1 of 1", "1.23457E+11", "[", "{", "$", "`", "!", "*", "#", "%", "--escaped",
}

func awkwardText(rng *rand.Rand) (text string) {
	for range 1 + rng.IntN(1+rng.IntN(6)) {
		text += awkward[rng.IntN(len(awkward))]
	}
	return text
}

func awkwardValue(rng *rand.Rand) []byte {
	quoted, _ := jsontext.AppendQuote(nil, awkwardText(rng))
	escapes := []string{"", `\u200f`, `\u003b-`, `\u005c`, `\u00eb`, `\u00a0`, `\u2028`, `\u0022`}
	text := string(quoted[:len(quoted)-1]) + escapes[rng.IntN(len(escapes))] + `"`
	values := []string{text, "{" + text + ":[" + text + "]}", "-1.50", "1.23457E+11", "null"}
	return []byte(values[rng.IntN(len(values))])
}

func TestOurCSVReadsBackExactlyAndIsSafeToOpen(t *testing.T) {
	formula := regexp.MustCompile(`^\s*[=+\-@＝＋－＠]|[;\t\n]"*[=+\-@＝＋－＠]`)
	obeyed := func(r rune) bool {
		return r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
	}
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var records []*recantpb.Record
		var keys []string
		for range 500 {
			if key := awkwardText(rng); !slices.Contains(keys, key) {
				keys, records = append(keys, key), append(records, &recantpb.Record{Key: key, Actor: awkwardText(rng), Value: awkwardValue(rng)})
			}
		}
		a, output := testApp(seed%4 == 0)
		scan := list[*recantpb.Record]{
			columns: []string{"key", "version", "actor", "value"},
			cells: func(r *recantpb.Record) []string {
				return []string{r.Key, readable.Version(1), r.Actor, string(r.Value)}
			},
		}
		if err := scan.printCSV(a, page[*recantpb.Record]{rows: records}, 0); err != nil {
			t.Fatal(err)
		}
		file := output()

		rows, err := csv.NewReader(strings.NewReader(file)).ReadAll()
		if err != nil || len(rows) != len(records)+1 {
			t.Fatalf("seed %d: another reader finds %d rows for %d records (%v)", seed, len(rows), len(records), err)
		}
		for _, cell := range slices.Concat(rows...) {
			if formula.MatchString(cell) || strings.ContainsFunc(cell, obeyed) {
				t.Fatalf("seed %d: the cell %q is not safe", seed, cell)
			}
		}
		if got, err := intake.Keys(strings.NewReader(file), intake.KeyOptions{}); err != nil || !slices.Equal(got, keys) {
			t.Fatalf("seed %d: as a list of keys, it gives %q (%v), want %q", seed, got, err, keys)
		}
		for row, err := range intake.NewFile(strings.NewReader(file), intake.Options{}).Rows {
			if want := records[0]; err != nil || row.Err != nil || row.Write.Key != want.Key || !slices.Equal(row.Write.Value, want.Value) {
				t.Fatalf("seed %d: %q with %q came back as %q with %q (%v, %v)", seed, want.Key, want.Value, row.Write.Key, row.Write.Value, err, row.Err)
			}
			records = records[1:]
		}
		if len(records) > 0 {
			t.Fatalf("seed %d: %d records did not come back", seed, len(records))
		}
	}
}
