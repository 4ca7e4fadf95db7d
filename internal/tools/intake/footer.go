package intake

import (
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// reportLabel is what only a report would say.
	reportLabel = regexp.MustCompile(`(?i)^\W*((sub|grand)[ -]?totals?\b|totals?( for\b| of\b|\s*[:(])|(page|seite|p[aá]gina) \d+ ?(of|von|de|di|sur|van|/) ?\d+\W*$|end of report\b)`)
	// footerWords could be a record's too.
	footerWords = []string{"total", "totals", "sum", "trailer", "trl", "footer", "eof", "end of file", "record count",
		"summe", "zwischensumme", "gesamtsumme", "gesamt", "gesamtergebnis", "sous-total", "totaal", "totale", "合計", "小計"}
)

// withoutFooter leaves out the last n rows.
func withoutFooter(rows iter.Seq2[tableRow, error], n int) iter.Seq2[tableRow, error] {
	return func(yield func(tableRow, error) bool) {
		var held []tableRow
		for row, err := range rows {
			if err == nil && n > 0 {
				if held = append(held, row); len(held) <= n {
					continue
				}
				row, held = held[0], held[1:]
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// doubtingFooters fails each row that could as well be a total or a trailer, so that the user says which it is.
func (h header) doubtingFooters(rows iter.Seq2[tableRow, error]) iter.Seq2[tableRow, error] {
	return func(yield func(tableRow, error) bool) {
		above := rowsAbove{keyColumns: h.keyColumns, worded: map[int]bool{}}
		var held tableRow // until it is known whether a record follows
		release := func(last bool) bool {
			if held.cells != nil && held.err == nil {
				if label := above.footerLabel(held, last); label != "" {
					held.err = h.ambiguous("if it is a record", "--all-rows", "the row %.40q looks like a total or a footer; remove it", label)
				}
			}
			return held.cells == nil || yield(held, nil)
		}
		for row, err := range rows {
			if !release(row.err != nil || row.belowHeader) {
				return
			}
			if held = row; err != nil {
				yield(row, err)
				return
			}
		}
		release(true)
	}
}

// rowsAbove is what the records so far have shown.
type rowsAbove struct {
	keyColumns   []int
	records, ids int
	// worded has the columns in which a record has had one of footerWords.
	worded map[int]bool
}

// footerLabel returns the cell that makes a row look like a footer. Without one, it counts the row as a record.
func (a *rowsAbove) footerLabel(row tableRow, last bool) string {
	key, first := a.keyColumns[0], slices.IndexFunc(row.cells, func(c cell) bool { return !c.blank() })
	hasID := slices.ContainsFunc(a.keyColumns, func(i int) bool { return row.cells[i].isID() })
	if !hasID {
		label, others := row.cells[key].text, slices.Delete(slices.Clone(row.cells), key, key+1)
		amongIDs, figuresOnly := a.records > 0 && a.ids == a.records, len(others) > 0 && !slices.ContainsFunc(others, cell.hasWords)
		if reportLabel.MatchString(label) || isFooterWord(label) && (amongIDs || figuresOnly) || amongIDs && figuresOnly && slices.ContainsFunc(others, cell.blank) {
			return label
		}
	}
	for i, c := range row.cells {
		switch {
		case i == first && i < key && reportLabel.MatchString(c.text):
			return c.text
		case !isFooterWord(c.text):
		case last && a.records > 0 && !a.worded[i]:
			return c.text
		default:
			a.worded[i] = true
		}
	}
	if a.records++; hasID {
		a.ids++
	}
	return ""
}

func isFooterWord(text string) bool {
	text = strings.Trim(text, "*-=#:. ")
	return slices.ContainsFunc(footerWords, func(word string) bool { return len(word) == len(text) && strings.EqualFold(word, text) })
}

func (c cell) isID() bool {
	return strings.ContainsFunc(c.text, unicode.IsDigit) && !strings.Contains(c.text, " ")
}

func (c cell) hasWords() bool {
	return strings.ContainsFunc(c.text, unicode.IsLetter) && !looksNumeric(c.text)
}
