package apijson

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// DecodeChange reads from a change, as an audit gives it, who wrote what, and what that was built on.
func DecodeChange(text []byte) (*recantpb.Change, error) {
	var form struct {
		Key      string         `json:"key"`
		Version  version        `json:"version"`
		Actor    string         `json:"actor"`
		Op       string         `json:"op"`
		Prev     version        `json:"prev"`
		Reads    []ref          `json:"reads"`
		Scans    scans          `json:"scans"`
		Restores version        `json:"restores"`
		Run      string         `json:"run"`
		Txn      string         `json:"txn"`
		Value    jsontext.Value `json:"value"`
	}
	if err := json.Unmarshal(text, &form, encodeOptions); err != nil {
		return nil, explain(err)
	}
	if form.Version == 0 {
		return nil, recantpb.Invalidf("a change needs a version")
	}
	op, err := ParseName[recantpb.Op](form.Op)
	return &recantpb.Change{Key: form.Key, Version: uint64(form.Version), Actor: form.Actor, Op: op, Prev: uint64(form.Prev),
		Reads: mapped(form.Reads, ref.proto), Scans: form.Scans, Restores: uint64(form.Restores), Run: form.Run, Txn: form.Txn, Value: form.Value}, err
}
