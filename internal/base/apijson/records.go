package apijson

import (
	"cmp"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// Failure is the reply to a call that failed.
type Failure struct {
	Error *recantpb.Error `json:"error"`
	// Version is that of the deletion, when a record is not found because it was deleted.
	Version       version         `json:"version,omitzero"`
	OpenConflicts []string        `json:"open_conflicts,omitempty"`
	ReadSet       string          `json:"read_set,omitzero"`
	Gaps          []*recantpb.Gap `json:"gaps,omitempty"`
	Turn          version         `json:"turn,omitzero"`
}

// NotFound returns the reply to a read of one record that has no value.
func NotFound(r *recantpb.Record, gaps ...*recantpb.Gap) Failure {
	state := "does not exist"
	if r.Version != 0 {
		state = "was deleted"
	}
	return Failure{recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "%q %s", r.Key, state), version(r.Version), r.OpenConflicts, readSetOf(r), gaps, version(r.Turn)}
}

// Found is the reply to a read of one record that has a value. It is encoded as a pointer.
type Found struct {
	*recantpb.Record
	Gaps []*recantpb.Gap
}

func readSetOf(r *recantpb.Record) string { return readset.OfRecords([]*recantpb.Record{r}) }

// Result is the outcome of one write.
type Result struct {
	Key       string          `json:"key,omitzero"`
	Version   version         `json:"version,omitzero"`
	Time      instant         `json:"time,omitzero"`
	Error     *recantpb.Error `json:"error,omitzero"`
	OutOfTurn bool            `json:"out_of_turn,omitzero"`
}

// ResultOf returns the outcome of a write to key.
func ResultOf(key string, r *recantpb.WriteResult) Result {
	return Result{key, version(r.Version), instant(r.Version), r.Error, r.OutOfTurn}
}

// Results is the outcome of a batch.
type Results struct {
	Results []Result `json:"results"`
}

func errorForm(e *recantpb.Error) any {
	return struct {
		Code         string  `json:"code"`
		Message      string  `json:"message"`
		RetryAfterMs uint32  `json:"retry_after_ms,omitzero"`
		Version      version `json:"version,omitzero"`
		Key          string  `json:"key,omitzero"`
		Guard        string  `json:"guard,omitzero"`
	}{e.Code.Name(), e.Message, e.RetryAfterMs, version(e.Version), e.Key, e.Guard}
}

type ref struct {
	Key     string  `json:"key"`
	Version version `json:"version"`
}

func refForm(r *recantpb.Ref) ref { return ref{r.Key, version(r.Version)} }

type scanRange struct {
	Prefix  string      `json:"prefix"`
	Field   string      `json:"field,omitzero"`
	Values  fieldValues `json:",embed"`
	After   string      `json:"after,omitzero"`
	Through string      `json:"through,omitzero"`
	AsOf    version     `json:"as_of"`
}

func scanRangeForm(s *recantpb.ScanRange) scanRange {
	return scanRange{s.Prefix, s.Field, fieldValues{document(s.Equals), document(s.From), document(s.To)}, s.After, s.Through, version(s.AsOf)}
}

type record struct {
	Key           string          `json:"key"`
	Version       version         `json:"version,omitzero"`
	Time          instant         `json:"time,omitzero"`
	Actor         string          `json:"actor,omitzero"`
	ReadSet       string          `json:"read_set,omitzero"`
	Value         jsontext.Value  `json:"value,omitzero"`
	Partial       bool            `json:"partial,omitzero"`
	Absent        bool            `json:"absent,omitzero"`
	Error         *recantpb.Error `json:"error,omitzero"`
	OpenConflicts []string        `json:"open_conflicts,omitempty"`
}

func recordForm(r *recantpb.Record) record {
	return record{r.Key, version(r.Version), instant(cmp.Or(r.Commit, r.Version)), r.Actor, "", document(r.Value), r.Partial && len(r.Value) > 0, r.Absent, r.Error, r.OpenConflicts}
}

func foundForm(f *Found) any {
	form := recordForm(f.Record)
	form.ReadSet = readSetOf(f.Record)
	return struct {
		Record record          `json:",embed"`
		Gaps   []*recantpb.Gap `json:"gaps,omitempty"`
		Turn   version         `json:"turn,omitzero"`
	}{form, f.Gaps, version(f.Turn)}
}

func changeForm(c *recantpb.Change) any {
	return struct {
		Key      string         `json:"key"`
		Version  version        `json:"version"`
		Time     instant        `json:"time"`
		Actor    string         `json:"actor"`
		Via      string         `json:"via,omitzero"`
		Op       string         `json:"op"`
		Prev     version        `json:"prev,omitzero"`
		Reads    []ref          `json:"reads"`
		Scans    []scanRange    `json:"scans,omitempty"`
		Run      string         `json:"run,omitzero"`
		Reason   string         `json:"reason,omitzero"`
		Rollback string         `json:"rollback,omitzero"`
		Restores version        `json:"restores,omitzero"`
		Txn      string         `json:"txn,omitzero"`
		Intent   *intent        `json:"intent,omitzero"`
		Value    jsontext.Value `json:"value,omitzero"`

		Before        jsontext.Value          `json:"before,omitzero"`
		Fields        []*recantpb.FieldChange `json:"fields,omitempty"`
		FieldsOmitted uint32                  `json:"fields_omitted,omitzero"`
	}{
		c.Key, version(c.Version), instant(change.CommitOf(c.Version, c.Txn)), c.Actor, c.Via, Name(c.Op), version(c.Prev),
		mapped(c.Reads, refForm), mapped(c.Scans, scanRangeForm), c.Run, c.Reason, c.Rollback, version(c.Restores), c.Txn, intentForm(c.Intent), document(c.Value),
		document(c.Before), c.Fields, c.FieldsOmitted,
	}
}

type recordPage struct {
	AsOf    version            `json:"as_of,omitzero"`
	Records []*recantpb.Record `json:"records"`
	Cursor  string             `json:"cursor,omitzero"`
	ReadSet string             `json:"read_set,omitzero"`
	Gaps    []*recantpb.Gap    `json:"gaps,omitempty"`
	Permit  string             `json:"permit,omitzero"`
}

func getForm(r *recantpb.GetResponse) recordPage {
	return recordPage{Records: r.Records, ReadSet: r.ReadSet, Gaps: r.Gaps}
}

func readForm(r *recantpb.ReadResponse) recordPage {
	return recordPage{AsOf: version(r.AsOf), Records: r.Records, ReadSet: r.ReadSet, Gaps: r.Gaps}
}

func scanForm(r *recantpb.ScanResponse) recordPage {
	return recordPage{version(r.AsOf), r.Records, r.Cursor, r.ReadSet, r.Gaps, r.Permit}
}

func auditForm(r *recantpb.AuditResponse) any {
	return struct {
		AsOf    version            `json:"as_of,omitzero"`
		Changes []*recantpb.Change `json:"changes"`
		Cursor  string             `json:"cursor,omitzero"`
		Divided bool               `json:"divided,omitzero"`
		Gaps    []*recantpb.Gap    `json:"gaps,omitempty"`
	}{version(r.AsOf), r.Changes, r.Cursor, r.Divided, r.Gaps}
}
