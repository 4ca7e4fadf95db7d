package apijson

import "cmp"

// A Found is the commonest reply, and Encode would scan its value again, which was checked when it was
// written. Its text can instead be put together from what AppendHead gives, the value, and FoundTail.

// FoundTail ends a Found.
const FoundTail = "}\n"

// AppendHead appends all that comes before the value. The Found must have no gaps, and no turn.
func (f Found) AppendHead(text []byte) []byte {
	text = appendMember(appendRowHead(text, f.Key, f.Version, cmp.Or(f.Commit, f.Version), f.Actor), `,"read_set":`, readSetOf(f.Record))
	for i, rollback := range f.OpenConflicts {
		if i == 0 {
			text = appendMember(text, `,"open_conflicts":[`, rollback)
		} else {
			text = appendMember(text, `,`, rollback)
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
