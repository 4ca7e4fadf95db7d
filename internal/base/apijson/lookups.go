package apijson

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/recantpb"
)

// fieldValues are those that a lookup asks for.
type fieldValues struct {
	Equals jsontext.Value `json:"equals,omitzero"`
	From   jsontext.Value `json:"from,omitzero"`
	To     jsontext.Value `json:"to,omitzero"`
}

// given takes a null for an absent field, as everywhere, unless it is what the lookup equals.
func (v fieldValues) given() (equals, from, to []byte) {
	return v.Equals, fieldrange.Bound(v.From), fieldrange.Bound(v.To)
}

// DecodeQuery decodes a lookup.
func DecodeQuery(body []byte) (*recantpb.QueryRequest, error) {
	var form struct {
		Index  string         `json:"index"`
		Values fieldValues    `json:",embed"`
		AsOf   instant        `json:"as_of"`
		Permit string         `json:"permit"`
		Fields someOf[string] `json:"fields"`
		Limit  uint32         `json:"limit"`
		Cursor string         `json:"cursor"`
	}
	err := Decode(body, &form)
	req := &recantpb.QueryRequest{Index: form.Index, AsOf: uint64(form.AsOf), Permit: form.Permit, Fields: form.Fields, Limit: form.Limit, Cursor: form.Cursor}
	req.Equals, req.From, req.To = form.Values.given()
	return req, err
}

// DecodeCreateIndex decodes a request for an index with a name.
func DecodeCreateIndex(name string, body []byte) (*recantpb.CreateIndexRequest, error) {
	var form struct {
		Prefix string  `json:"prefix"`
		Field  string  `json:"field"`
		Since  instant `json:"since"`
		Reason string  `json:"reason"`
	}
	err := Decode(body, &form)
	return &recantpb.CreateIndexRequest{Name: name, Prefix: form.Prefix, Field: form.Field, Since: uint64(form.Since), Reason: form.Reason}, err
}

type leftOutForm struct {
	Examined uint32 `json:"examined"`
	More     bool   `json:"more"`
	Missing  uint32 `json:"missing"`
	Arrays   uint32 `json:"arrays"`
	Objects  uint32 `json:"objects"`
}

func indexForm(x *recantpb.Index) any {
	var leftOut *leftOutForm
	if l := x.LeftOut; l != nil {
		leftOut = &leftOutForm{l.Examined, l.More, l.Missing, l.Arrays, l.Objects}
	}
	return struct {
		Name    string       `json:"name"`
		Prefix  string       `json:"prefix"`
		Field   string       `json:"field"`
		Since   instant      `json:"since"`
		State   string       `json:"state"`
		LeftOut *leftOutForm `json:"left_out,omitzero"`
	}{x.Name, x.Prefix, x.Field, instant(x.Since), Name(x.State), leftOut}
}

func indexesForm(list *recantpb.IndexList) any {
	return struct {
		Indexes []*recantpb.Index `json:"indexes"`
	}{list.Indexes}
}

func deletedIndexForm(*recantpb.DeleteIndexResponse) struct{} { return struct{}{} }
