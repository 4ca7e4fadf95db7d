package readable

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestCells(t *testing.T) {
	var examples []struct {
		Text, Cell string
		JSON       bool
	}
	file, err := os.ReadFile("testdata/cells.json")
	if err := errors.Join(err, json.Unmarshal(file, &examples)); err != nil {
		t.Fatal(err)
	}
	for _, e := range examples {
		content := Text
		if e.JSON {
			content = JSON
		}
		if cell := content.Cell(e.Text); cell != e.Cell || content.FromCell(cell) != e.Text {
			t.Errorf("%q became %q and then %q, want %q", e.Text, cell, content.FromCell(cell), e.Cell)
		}
	}
}

func FuzzACellReadsBack(f *testing.F) {
	f.Add("'\t;\"=\\u003b\\\u200f ")
	f.Fuzz(func(t *testing.T, text string) {
		if cell := Text.Cell(text); utf8.ValidString(text) && (Text.FromCell(cell) != text || strings.TrimSpace(cell) != cell || startsFormula(cell)) {
			t.Fatalf("%q became %q, and then %q", text, cell, Text.FromCell(cell))
		}
	})
}
