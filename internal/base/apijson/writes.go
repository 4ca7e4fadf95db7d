package apijson

import (
	"bytes"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// write is the body of a put, a patch or a delete.
type write struct {
	Value         jsontext.Value `json:"value"`
	Patch         jsontext.Value `json:"patch"`
	IfVersion     version        `json:"if_version"`
	Overwrite     bool           `json:"overwrite"`
	Unconditional bool           `json:"unconditional"`
	IfChanged     bool           `json:"if_changed"`
	IfClean       bool           `json:"if_clean"`
	Reads         reads          `json:"reads"`
	Scans         scans          `json:"scans"`
	ReadSets      readSets       `json:"read_sets"`
	Run           string         `json:"run"`
	Reason        string         `json:"reason"`
	Resolves      name           `json:"resolves"`
	Intent        *intent        `json:"intent"`
}

type reads []*recantpb.Ref

func (r *reads) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readCounted(dec, func() (bool, error) {
		var read ref
		if err := json.UnmarshalDecode(dec, &read); err != nil {
			return false, err
		}
		// Checked this early because a batch could hold ten million empty objects.
		if read.Version == 0 {
			return false, recantpb.Invalidf("each read needs a key and a version")
		}
		*r = append(*r, read.proto())
		return read.Version != recantpb.NeverExisted, nil // any number of absences can be widened
	})
}

type scans []*recantpb.ScanRange

func (s *scans) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readList(dec, func() error {
		var scan scanRange
		if err := json.UnmarshalDecode(dec, &scan); err != nil {
			return err
		}
		if scan.AsOf == 0 { // as for reads
			return recantpb.Invalidf("each scan needs the as_of of its reply")
		}
		equals, from, to := scan.Values.given()
		*s = append(*s, &recantpb.ScanRange{
			Prefix: scan.Prefix, After: scan.After, Through: scan.Through, AsOf: uint64(scan.AsOf), Field: scan.Field, Equals: equals, From: from, To: to,
		})
		return nil
	})
}

type readSets []string

func (s *readSets) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readList(dec, func() error {
		var text string
		if err := json.UnmarshalDecode(dec, &text); err != nil {
			return err
		}
		if text == "" { // as for reads
			return recantpb.Invalidf("each read set is the read_set of a reply, which is never empty")
		}
		*s = append(*s, text)
		return nil
	})
}

func (f *write) proto(op recantpb.Op, key string) (*recantpb.Write, error) {
	w := &recantpb.Write{
		Op: op, Key: key, Value: f.Value, IfVersion: uint64(f.IfVersion), Overwrite: f.Overwrite,
		Unconditional: f.Unconditional, IfChanged: f.IfChanged, IfClean: f.IfClean, Run: f.Run, Reason: f.Reason,
		Reads: f.Reads, Scans: f.Scans, ReadSets: f.ReadSets, Resolves: string(f.Resolves), Intent: f.Intent.proto(),
	}
	switch {
	case op == recantpb.Op_OP_PATCH && f.Value != nil:
		return nil, recantpb.Invalidf(`a patch takes "patch", not "value"`)
	case op == recantpb.Op_OP_PATCH:
		w.Value = f.Patch
	case f.Patch != nil:
		return nil, recantpb.Invalidf(`only a patch takes "patch"`)
	}
	return w, nil
}

// valuesMayRepeatNames leaves that check to the service, which makes it for every transport. For a large
// value it is a quarter of a write's cost.
var valuesMayRepeatNames = json.WithUnmarshalers(json.UnmarshalFromFunc(func(dec *jsontext.Decoder, value *jsontext.Value) error {
	return json.UnmarshalDecode(dec, value, jsontext.AllowDuplicateNames(true), json.WithUnmarshalers(nil))
}))

// DecodeWrite decodes the body of a single write, whose op and key are given apart from it.
func DecodeWrite(op recantpb.Op, key string, body []byte) (*recantpb.Write, error) {
	var form write
	if err := Decode(body, &form, valuesMayRepeatNames); err != nil {
		return nil, err
	}
	return form.proto(op, key)
}

// Item is one element of a batch. It has either a Write or an Err.
type Item struct {
	// Key is set even with Err, if it could be read.
	Key   string
	Write *recantpb.Write
	Err   error
}

var writeOps = map[string]recantpb.Op{"put": recantpb.Op_OP_PUT, "patch": recantpb.Op_OP_PATCH, "delete": recantpb.Op_OP_DELETE}

// ItemForm is a write that names its own op and key.
type ItemForm struct {
	Op             string `json:"op"`
	Key            string `json:"key"`
	Actor          name   `json:"actor"`
	IdempotencyKey name   `json:"idempotency_key"`
	Write          write  `json:",embed"`
}

// DecodeItem decodes an ItemForm.
func DecodeItem(text []byte) Item {
	var form ItemForm
	if err := Decode(text, &form); err != nil {
		return Item{Key: keyOf(text), Err: err}
	}
	return form.Item()
}

// Item returns the write that the form stands for.
func (form *ItemForm) Item() Item {
	op, ok := writeOps[form.Op]
	if !ok {
		return Item{Key: form.Key, Err: recantpb.Invalidf("op is %.40q, and must be put, patch or delete", form.Op)}
	}
	w, err := form.Write.proto(op, form.Key)
	if err == nil {
		w.Actor, w.IdempotencyKey = string(form.Actor), []byte(form.IdempotencyKey)
	}
	return Item{form.Key, w, err}
}

// lenient accepts whatever has the shape of JSON, and leaves the rest to be judged for each item.
var lenient = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// keyOf returns the key of an item that was refused, or "" if it has none that can be read.
func keyOf(item []byte) string {
	var form struct {
		Key string `json:"key"`
	}
	if json.Unmarshal(item, &form, lenient) != nil {
		return ""
	}
	return form.Key
}

// DecodeBatch decodes {"writes": [...]}. It fails only if it cannot tell the items apart. It may change the body, and keep parts of it.
func DecodeBatch(body []byte) ([]Item, error) {
	if items, ok := usualBatch(body); ok {
		return items, nil
	}
	return batchByForms(body)
}

func batchByForms(body []byte) ([]Item, error) {
	dec := jsontext.NewDecoder(bytes.NewBuffer(body), lenient)
	errShape := recantpb.Invalidf(`a batch is an object whose one field is the list "writes"`)
	expect := func(kind jsontext.Kind, text string) bool {
		token, err := dec.ReadToken()
		return err == nil && token.Kind() == kind && token.String() == text
	}
	if !expect('{', "{") || !expect('"', "writes") || dec.PeekKind() != '[' {
		return nil, errShape
	}
	var items []Item
	err := readList(dec, func() error {
		text, err := dec.ReadValue()
		if err != nil {
			return explain(err)
		}
		items = append(items, DecodeItem(text))
		return nil
	})
	if err != nil {
		return nil, recantpb.AsError(err, recantpb.Code_CODE_INVALID)
	}
	if !expect('}', "}") {
		return nil, errShape
	}
	return items, expectEnd(dec)
}
