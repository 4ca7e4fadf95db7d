package cli

import (
	"encoding/csv"

	"github.com/harbor-mutual/recant/internal/readable"
)

func (l list[Row]) printCSV(a *app, p page[Row], before uint64) error {
	var lines [][]string
	if before == 0 {
		if lines = append(lines, l.columns); !a.stdoutTerminal {
			a.printf(readable.ByteOrderMark)
		}
	}
	for n, row := range p.rows {
		cells := l.cells(row)
		for i, cell := range cells {
			var cut bool
			if cells[i], cut = spreadsheetCell(cell, readable.ContentOf(l.columns[i]), a.stdoutTerminal); cut {
				a.notef("Row %d: its %s is cut to fit a spreadsheet's cell. --format jsonl has it whole.", before+uint64(n)+2, l.columns[i])
			}
		}
		lines = append(lines, cells)
	}
	return csv.NewWriter(a.out()).WriteAll(lines)
}

// spreadsheetCell returns text as a cell that stays one cell, does not run as a formula and, unless it is cut, reads back.
func spreadsheetCell(text string, content readable.Content, terminal bool) (cell string, cut bool) {
	if cell = content.Cell(text); terminal {
		cell = escape(cell, "")
	}
	return readable.Fit(cell, len(text))
}
