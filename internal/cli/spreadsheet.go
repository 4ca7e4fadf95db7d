package cli

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf16"

	"github.com/harbor-mutual/recant/internal/intake"
)

// maxCellUnits is a little under the 32,767 UTF-16 units that a spreadsheet's cell can hold.
const maxCellUnits = 32_700

// innerFormula is what would begin a formula in a spreadsheet that splits on semicolons or tabs, as many do.
var innerFormula = regexp.MustCompile(`[;\t\n]"*[=+@-]`)

func (l list[Row]) printCSV(a *app, p page[Row], before uint64) error {
	var lines [][]string
	if before == 0 {
		if lines = append(lines, l.columns); !a.stdoutTerminal {
			a.printf("\uFEFF") // without it, a spreadsheet does not read the file as UTF-8
		}
	}
	for n, row := range p.rows {
		cells := l.cells(row)
		for i, cell := range cells {
			var cut bool
			if cells[i], cut = spreadsheetCell(cell, a.stdoutTerminal); cut {
				a.notef("Row %d: its %s is cut to fit a spreadsheet's cell. --format jsonl has it whole.", before+uint64(n)+2, l.columns[i])
			}
		}
		lines = append(lines, cells)
	}
	return csv.NewWriter(a.out()).WriteAll(lines)
}

// spreadsheetCell returns text as a cell that stays one cell, and does not run as a formula.
func spreadsheetCell(text string, terminal bool) (cell string, cut bool) {
	keep := "\n\t"
	if terminal {
		keep = ""
	}
	if cell = intake.Defuse(escape(text, keep)); strings.ContainsAny(cell, ";\t\n") {
		cell = innerFormula.ReplaceAllStringFunc(cell, func(match string) string { return fmt.Sprintf(`\u%04x%s`, match[0], match[1:]) })
	}
	if len(cell) <= maxCellUnits {
		return cell, false
	}
	units := 0
	for at, r := range cell {
		if units += utf16.RuneLen(r); units > maxCellUnits {
			return fmt.Sprintf("%s… (cut from %d bytes)", cell[:at], len(text)), true
		}
	}
	return cell, false
}
