package apijson

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// A Found is the commonest reply, and Encode would scan its value again, which was checked when it was
// written. Its text can instead be put together from what AppendHead gives, the value, and FoundTail.

// FoundTail ends a Found.
const FoundTail = "}\n"

// AppendHead appends all that comes before the value. The Found must have no gaps.
func (f Found) AppendHead(text []byte) []byte {
	quote := func(name, value string) {
		text, _ = jsontext.AppendQuote(append(text, name...), value) // it replaces bad UTF-8, as Encode does
	}
	version := hlc.Timestamp(f.Version)
	quote(`{"key":`, f.Key)
	quote(`,"version":`, version.String())
	text = append(version.Time().AppendFormat(append(text, `,"time":"`...), hlc.TimeLayout), '"')
	if f.Actor != "" {
		quote(`,"actor":`, f.Actor)
	}
	quote(`,"read_set":`, readSetOf(f.Record))
	for i, rollback := range f.OpenConflicts {
		if i == 0 {
			quote(`,"open_conflicts":[`, rollback)
		} else {
			quote(`,`, rollback)
		}
	}
	if len(f.OpenConflicts) > 0 {
		text = append(text, ']')
	}
	if f.Partial {
		text = append(text, `,"partial":true`...)
	}
	return append(text, `,"value":`...)
}
