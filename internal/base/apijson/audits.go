package apijson

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// auditPage is a request for a page of history.
type auditPage struct {
	Filter filter `json:",embed"`
	Txn    name   `json:"txn"`
	Limit  uint32 `json:"limit"`
	Cursor string `json:"cursor"`
	Before bool   `json:"before"`
	Fields bool   `json:"fields"`
}

func (p auditPage) proto() *recantpb.AuditRequest {
	f := p.Filter
	return &recantpb.AuditRequest{
		Actors: f.Actor, Via: string(f.Via), Run: string(f.Run), Rollback: string(f.Rollback), Keys: f.Keys,
		Prefix: string(f.Prefix), From: uint64(f.From), To: uint64(f.To), Limit: p.Limit, Cursor: p.Cursor, Before: p.Before, Fields: p.Fields,
		Txn: string(p.Txn),
	}
}

// DecodeAudit decodes a request for a page of history.
func DecodeAudit(body []byte) (*recantpb.AuditRequest, error) {
	var form auditPage
	err := Decode(body, &form)
	return form.proto(), err
}

// DecodeFeed decodes a request for the changes after a cursor.
func DecodeFeed(body []byte) (*recantpb.FeedRequest, error) {
	var form struct {
		Page    auditPage `json:",embed"`
		FromNow bool      `json:"from_now"`
		WaitMs  uint32    `json:"wait_ms"`
		Part    *uint32   `json:"part"`
		Parts   *uint32   `json:"parts"`
	}
	err := Decode(body, &form)
	req := &recantpb.FeedRequest{Audit: form.Page.proto(), FromNow: form.FromNow, WaitMs: form.WaitMs}
	if form.Part != nil {
		req.Part = *form.Part
	}
	if form.Parts != nil {
		req.Parts = *form.Parts
	}
	if err == nil && (form.Part != nil || form.Parts != nil) && req.Parts == 0 { // or else two zeros would be the whole feed
		err = recantpb.ErrBadPart
	}
	return req, err
}

// DecodeSummarize decodes a request for an audit's counts.
func DecodeSummarize(body []byte) (*recantpb.SummarizeRequest, error) {
	var form struct {
		Filter filter `json:",embed"`
		Txn    name   `json:"txn"`
		Limit  uint32 `json:"limit"`
		By     names  `json:"by"`
	}
	err := Decode(body, &form)
	return &recantpb.SummarizeRequest{Audit: auditPage{Filter: form.Filter, Txn: form.Txn, Limit: form.Limit}.proto(), By: form.By}, err
}

func fieldChangeForm(f *recantpb.FieldChange) any {
	return struct {
		Path   string         `json:"path"`
		Before jsontext.Value `json:"before,omitzero"`
		After  jsontext.Value `json:"after,omitzero"`
	}{f.Path, document(f.Before), document(f.After)}
}

type count struct {
	Name      string  `json:"name"`
	Changes   uint64  `json:"changes"`
	First     version `json:"first"`
	Last      version `json:"last"`
	MaybeMore uint64  `json:"maybe_more,omitzero"`
}

func countForm(c *recantpb.Count) count {
	return count{c.Name, c.Changes, version(c.First), version(c.Last), c.MaybeMore}
}

func summaryForm(s *recantpb.Summary) any {
	type breakdown struct {
		Counts       []count `json:"counts"`
		OthersAtMost uint64  `json:"others_at_most,omitzero"`
	}
	by := map[string]breakdown{}
	for _, b := range s.Breakdowns {
		by[b.By] = breakdown{mapped(b.Counts, countForm), b.OthersAtMost}
	}
	return struct {
		AsOf  version              `json:"as_of"`
		Total uint64               `json:"total"`
		By    map[string]breakdown `json:"by"`
		Gaps  []*recantpb.Gap      `json:"gaps,omitempty"`
	}{version(s.AsOf), s.Total, by, s.Gaps}
}
