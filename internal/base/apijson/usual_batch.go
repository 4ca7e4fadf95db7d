package apijson

import (
	"bytes"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// To decode a batch by its forms costs more than to apply it. So a batch that is surely well formed is taken apart here. Any item
// that is not of the usual kind still goes to DecodeItem, which alone knows every field and words every refusal.

// usualBatch reports false if it leaves the body to the forms. It may remove the body's white space, and its values point into that.
func usualBatch(body []byte) (items []Item, ok bool) {
	const opening = `{"writes":`
	text, sure := jsondoc.CompactIfSure(body)
	if !sure {
		return nil, false
	}
	for i := len(text); i < len(body); i++ { // so that it is still the same JSON
		body[i] = ' '
	}
	if !bytes.HasPrefix(text, []byte(opening+"[{")) {
		return nil, false
	}
	end := len(opening + "[")
	for item := range jsondoc.Elements(text[len(opening):]) {
		if end += len(item) + 1; len(items) == recantpb.MaxBatchItems {
			return nil, false
		}
		if w := new(recantpb.Write); usualItem(item, w) {
			items = append(items, Item{Key: w.Key, Write: w})
		} else {
			items = append(items, DecodeItem(item))
		}
	}
	return items, end+len("}") == len(text)
}

func usualItem(item []byte, w *recantpb.Write) bool {
	if item[0] != '{' {
		return false
	}
	var u usual
	var patches, values bool
	for name, value := range jsondoc.Members(item) {
		switch string(name) {
		case "op":
			w.Op = writeOps[string(u.text(value))]
		case "key":
			w.Key = string(u.text(value))
		case "value":
			w.Value, values = value, true
		case "patch":
			w.Value, patches = value, true
		case "if_version":
			w.IfVersion = u.version(value)
		case "overwrite":
			w.Overwrite = u.flag(value)
		case "unconditional":
			w.Unconditional = u.flag(value)
		case "reads":
			w.Reads = u.reads(value)
		case "run":
			w.Run = string(u.text(value))
		case "reason":
			w.Reason = string(u.text(value))
		case "actor":
			w.Actor = string(u.text(value))
		case "idempotency_key":
			w.IdempotencyKey = u.text(value)
		default:
			return false
		}
	}
	isPatch := w.Op == recantpb.Op_OP_PATCH
	return !u.odd && w.Op != 0 && (isPatch && !values || !isPatch && !patches)
}

// usual reads the values of fields, and notes if any is not as they usually are.
type usual struct{ odd bool }

func (u *usual) expect(ok bool) bool {
	u.odd = u.odd || !ok
	return !u.odd
}

// text takes a string that is not empty, and has no escapes.
func (u *usual) text(value []byte) []byte {
	if !u.expect(value[0] == '"' && len(value) > 2 && bytes.IndexByte(value, '\\') < 0) {
		return nil
	}
	return value[1 : len(value)-1 : len(value)-1]
}

func (u *usual) version(value []byte) uint64 {
	version, err := hlc.Parse(string(u.text(value)))
	u.expect(err == nil)
	return uint64(version)
}

func (u *usual) flag(value []byte) bool { return value[0] != 'f' && u.expect(value[0] == 't') }

func (u *usual) reads(list []byte) (reads []*recantpb.Ref) {
	if !u.expect(list[0] == '[') {
		return nil
	}
	for item := range jsondoc.Elements(list) {
		if !u.expect(item[0] == '{' && len(reads) < recantpb.MaxReads) {
			return nil
		}
		read := new(recantpb.Ref)
		for name, value := range jsondoc.Members(item) {
			if string(name) == "key" {
				read.Key = string(u.text(value))
			} else if u.expect(string(name) == "version") {
				read.Version = u.version(value)
			}
		}
		reads = append(reads, read)
		u.expect(read.Version != 0)
	}
	return reads
}
