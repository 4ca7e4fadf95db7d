package apijson

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

type replayRange struct {
	Prefix  string         `json:"prefix,omitzero"`
	After   string         `json:"after,omitzero"`
	Through string         `json:"through,omitzero"`
	Index   string         `json:"index,omitzero"`
	Equals  jsontext.Value `json:"equals,omitzero"`
	From    jsontext.Value `json:"from,omitzero"`
	To      jsontext.Value `json:"to,omitzero"`
	Name    string         `json:"name,omitzero"`
}

type replaySave struct {
	Key     string         `json:"key"`
	Value   jsontext.Value `json:"value"`
	Patch   jsontext.Value `json:"patch"`
	Creates bool           `json:"creates"`
}

type replaySaves []*recantpb.ReplaySave

func (s *replaySaves) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readList(dec, func() error {
		var form replaySave
		if err := json.UnmarshalDecode(dec, &form); err != nil {
			return err
		}
		// One with no key fails its step, so no more are kept: a turn could hold ten million empty objects.
		if n := len(*s); n == 0 || (*s)[n-1].Key != "" {
			*s = append(*s, &recantpb.ReplaySave{Key: form.Key, Value: form.Value, Patch: form.Patch, Creates: form.Creates})
		}
		return nil
	})
}

type replayKeys []string

func (k *replayKeys) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readList(dec, func() error {
		*k = append(*k, "")
		return json.UnmarshalDecode(dec, &(*k)[len(*k)-1])
	})
}

type replayResults []*recantpb.ReplayResult

func (r *replayResults) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return readList(dec, func() error {
		var form struct {
			NoFunction bool         `json:"no_function"`
			NeedsKeys  replayKeys   `json:"needs_keys"`
			NeedsList  *replayRange `json:"needs_list"`
			Failure    string       `json:"failure"`
			Saves      replaySaves  `json:"saves"`
		}
		err := json.UnmarshalDecode(dec, &form)
		result := &recantpb.ReplayResult{NoFunction: form.NoFunction, NeedsKeys: form.NeedsKeys, Failure: form.Failure, Saves: form.Saves}
		if q := form.NeedsList; q != nil {
			result.NeedsList = &recantpb.ReplayRange{Prefix: q.Prefix, After: q.After, Through: q.Through, Index: q.Index, Equals: q.Equals, From: q.From, To: q.To, Name: q.Name}
		}
		*r = append(*r, result)
		return err
	})
}

// DecodeReplay decodes one turn of a rollback's replay.
func DecodeReplay(id string, body []byte) (*recantpb.ReplayRequest, error) {
	var form struct {
		DryRun  bool          `json:"dry_run"`
		Merge   bool          `json:"merge"`
		Reason  string        `json:"reason"`
		Cursor  string        `json:"cursor"`
		Results replayResults `json:"results"`
	}
	err := Decode(body, &form)
	return &recantpb.ReplayRequest{Id: id, DryRun: form.DryRun, Merge: form.Merge, Reason: form.Reason, Cursor: form.Cursor, Results: form.Results}, err
}

type replayRecord struct {
	Key   string         `json:"key"`
	Value jsontext.Value `json:"value,omitzero"`
}

func replayRecordForm(r *recantpb.ReplayRecord) replayRecord {
	return replayRecord{r.Key, document(r.Value)}
}

type replayList struct {
	Range   replayRange    `json:"range"`
	Prefix  string         `json:"prefix"`
	Records []replayRecord `json:"records"`
}

type replayCall struct {
	Intent  *intent        `json:"intent"`
	Records []replayRecord `json:"records"`
	Lists   []replayList   `json:"lists,omitempty"`
}

func replayCallForm(c *recantpb.ReplayCall) replayCall {
	return replayCall{intentForm(c.Intent), mapped(c.Records, replayRecordForm), mapped(c.Lists, func(l *recantpb.ReplayList) replayList {
		q := l.Range
		return replayList{replayRange{q.Prefix, q.After, q.Through, q.Index, document(q.Equals), document(q.From), document(q.To), q.Name}, l.Prefix, mapped(l.Records, replayRecordForm)}
	})}
}

type replayDifference struct {
	Path   string         `json:"path"`
	Before jsontext.Value `json:"before,omitzero"`
	After  jsontext.Value `json:"after,omitzero"`
	Delta  string         `json:"delta,omitzero"`
}

type replayOutcome struct {
	Key           string             `json:"key"`
	Version       version            `json:"version,omitzero"`
	Fields        []replayDifference `json:"fields,omitempty"`
	FieldsOmitted uint32             `json:"fields_omitted,omitzero"`
	LeftOpen      string             `json:"left_open,omitzero"`
	Why           string             `json:"why,omitzero"`
}

func replayOutcomeForm(o *recantpb.ReplayOutcome) replayOutcome {
	return replayOutcome{o.Key, version(o.Version), mapped(o.Fields, func(d *recantpb.ReplayDifference) replayDifference {
		return replayDifference{d.Path, document(d.Before), document(d.After), d.Delta}
	}), o.FieldsOmitted, o.LeftOpen, o.Why}
}

func replayForm(r *recantpb.ReplayResponse) any {
	return struct {
		Run      string          `json:"run"`
		Calls    []replayCall    `json:"calls"`
		Outcomes []replayOutcome `json:"outcomes"`
		Cursor   string          `json:"cursor,omitzero"`
	}{r.Run, mapped(r.Calls, replayCallForm), mapped(r.Outcomes, replayOutcomeForm), r.Cursor}
}
