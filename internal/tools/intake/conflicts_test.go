package intake

import (
	"strings"
	"testing"
)

func TestATableOfRepairsIgnoresNoOrder(t *testing.T) {
	for _, c := range []struct {
		column, cell, value string
		refused             bool
	}{
		{"op", "patch", "1", true},
		{"Op", "delete", "1", true},
		{"op", "delete", "", true},
		{"patch", "{}", "", true},
		{"read_sets", "abc", "1", true},
		{"op", "put", "1", false},
		{"op", "", "1", false},
		{"note", "delete", "1", false},
		{"reason", "agreed", "1", false},
	} {
		text, rows := "key,if_version,value,"+c.column+"\npolicy/1,18f0a1b2c3d4e5f6,"+c.value+","+c.cell+"\n", 0
		for row, err := range NewFile(strings.NewReader(text), Options{Conflicts: true}).Rows {
			if rows++; err != nil || (row.Err != nil) != c.refused || c.column == "reason" && row.Write.Reason != c.cell {
				t.Errorf("%q gives %+v, %v", text, row, err)
			}
		}
		if rows != 1 {
			t.Errorf("%q has %d rows", text, rows)
		}
	}
}
