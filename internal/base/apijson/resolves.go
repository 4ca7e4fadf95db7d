package apijson

import (
	"cmp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

var resolveForms = json.JoinMarshalers(
	as(conflictFilterForm), as(conflictGroupForm), as(conflictGroupsForm), as(pathStepForm), as(pathForm),
	as(differenceForm), as(sampleForm), as(nameCountForm), as(previewForm),
	as(resolutionForm), as(resolutionsForm), as(skipForm), as(skipsForm), as(secondOperatorForm),
)

// choice is an enum's value by name. It may be absent, but not empty.
type choice[E Enum] struct{ value E }

func (c choice[E]) MarshalText() ([]byte, error) { return []byte(Name(c.value)), nil }

func (c *choice[E]) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	var text name
	err := json.UnmarshalDecode(dec, &text)
	if err == nil && text != "" {
		c.value, err = ParseName[E](string(text))
	}
	return err
}

type conflictFilter struct {
	Kind      choice[recantpb.ConflictKind]  `json:"kind,omitzero"`
	State     choice[recantpb.ConflictState] `json:"state,omitzero"`
	Prefix    name                           `json:"prefix,omitzero"`
	Actor     names                          `json:"actor,omitempty"`
	Field     names                          `json:"field,omitempty"`
	Match     choice[recantpb.Match]         `json:"match,omitzero"`
	Mergeable *bool                          `json:"mergeable,omitzero"`
}

func conflictFilterForm(f *recantpb.ConflictFilter) conflictFilter {
	form := conflictFilter{Prefix: name(f.Prefix), Actor: f.Actors, Field: f.Fields, Mergeable: f.Mergeable}
	form.Kind.value, form.State.value, form.Match.value = f.Kind, f.State, f.Match
	return form
}

func (f conflictFilter) proto() *recantpb.ConflictFilter {
	return &recantpb.ConflictFilter{
		Kind: f.Kind.value, State: f.State.value, Prefix: string(f.Prefix), Actors: f.Actor, Fields: f.Field, Match: f.Match.value, Mergeable: f.Mergeable,
	}
}

// ParseFacets reads facets' names, with commas between them.
func ParseFacets(text string) (facets []recantpb.Facet, err error) {
	for name := range strings.SplitSeq(text, ",") {
		facet, err := ParseName[recantpb.Facet](name)
		if err != nil {
			return nil, err
		}
		facets = append(facets, facet)
	}
	return facets, nil
}

// DecodeConflictFilter decodes a filter on its own.
func DecodeConflictFilter(body []byte) (*recantpb.ConflictFilter, error) {
	var form conflictFilter
	err := Decode(body, &form)
	return form.proto(), err
}

// conflictQuery is what a list of conflicts and a count of them have in common.
type conflictQuery struct {
	Filter conflictFilter `json:"filter"`
	AsOf   instant        `json:"as_of"`
	Limit  uint32         `json:"limit"`
}

// DecodeListConflicts decodes a request for a page of a rollback's conflicts.
func DecodeListConflicts(id string, body []byte) (*recantpb.ListConflictsRequest, error) {
	var form struct {
		Query  conflictQuery `json:",embed"`
		Cursor string        `json:"cursor"`
		Values bool          `json:"values"`
	}
	err := Decode(body, &form)
	req := form.Query.Filter.proto().ListRequest(id)
	req.AsOf, req.Limit, req.Cursor, req.Values = uint64(form.Query.AsOf), form.Query.Limit, form.Cursor, form.Values
	return req, err
}

// DecodeGroupConflicts decodes a request to count a rollback's conflicts in groups.
func DecodeGroupConflicts(id string, body []byte) (*recantpb.GroupConflictsRequest, error) {
	var form struct {
		Query conflictQuery            `json:",embed"`
		By    []choice[recantpb.Facet] `json:"by"`
	}
	err := Decode(body, &form)
	return &recantpb.GroupConflictsRequest{
		Id: id, Filter: form.Query.Filter.proto(), AsOf: uint64(form.Query.AsOf), Limit: form.Query.Limit,
		By: mapped(form.By, func(c choice[recantpb.Facet]) recantpb.Facet { return c.value }),
	}, err
}

// DecodeResolve decodes a request to settle one of a rollback's conflicts.
func DecodeResolve(id string, body []byte) (*recantpb.ResolveRequest, error) {
	var form struct {
		Key       string                         `json:"key"`
		Action    choice[recantpb.ResolveAction] `json:"action"`
		IfVersion version                        `json:"if_version"`
		Value     jsontext.Value                 `json:"value"`
		Others    choice[recantpb.ResolveAction] `json:"others"`
		AsOf      instant                        `json:"as_of"`
		Alone     bool                           `json:"alone"`
		Reason    string                         `json:"reason"`
	}
	err := Decode(body, &form)
	return &recantpb.ResolveRequest{
		Id: id, Key: form.Key, Action: form.Action.value, IfVersion: uint64(form.IfVersion), Value: form.Value, Reason: form.Reason,
		Others: form.Others.value, AsOf: uint64(form.AsOf), Alone: form.Alone,
	}, err
}

// DecodeCreateResolution decodes a request to settle a rollback's conflicts in bulk.
func DecodeCreateResolution(id string, body []byte) (*recantpb.CreateResolutionRequest, error) {
	var form struct {
		Filter conflictFilter                 `json:"filter"`
		Action choice[recantpb.ResolveAction] `json:"action"`
		AsOf   instant                        `json:"as_of"`
		DryRun bool                           `json:"dry_run"`
		Reason string                         `json:"reason"`
		Alone  bool                           `json:"alone"`
	}
	err := decodeChoosing(body, &form, "filter")
	return &recantpb.CreateResolutionRequest{
		Id: id, Filter: form.Filter.proto(), Action: form.Action.value, AsOf: uint64(form.AsOf), DryRun: form.DryRun, Reason: form.Reason, Alone: form.Alone,
	}, err
}

// DecodeSecondOperator decodes a request to change that setting.
func DecodeSecondOperator(body []byte) (*recantpb.SetSecondOperatorRequest, error) {
	var form struct {
		Required *bool  `json:"required"`
		Reason   string `json:"reason"`
	}
	if err := Decode(body, &form); err != nil {
		return nil, err
	}
	if form.Required == nil {
		return nil, recantpb.Invalidf(`"required" must be true or false`)
	}
	return &recantpb.SetSecondOperatorRequest{Required: *form.Required, Reason: form.Reason}, nil
}

// involved is who changed a conflict's record, and where.
type involved struct {
	Actors       []string `json:"actors,omitempty"`
	Fields       []string `json:"fields,omitempty"`
	TargetFields []string `json:"target_fields,omitempty"`
}

func conflictGroupForm(g *recantpb.ConflictGroup) any {
	return struct {
		Kind      string   `json:"kind,omitzero"`
		State     string   `json:"state,omitzero"`
		Prefix    string   `json:"prefix,omitzero"`
		Involved  involved `json:",embed"`
		Mergeable *bool    `json:"mergeable,omitzero"`
		Count     uint64   `json:"count"`
		Example   string   `json:"example"`
	}{Name(g.Kind), Name(g.State), g.Prefix, involved{g.Actors, g.Fields, g.TargetFields}, g.Mergeable, g.Count, g.Example}
}

func conflictGroupsForm(r *recantpb.GroupConflictsResponse) any {
	return struct {
		AsOf   version                   `json:"as_of"`
		Total  uint64                    `json:"total"`
		Other  uint64                    `json:"other"`
		Groups []*recantpb.ConflictGroup `json:"groups"`
	}{version(r.AsOf), r.Total, r.Other, r.Groups}
}

// authored names a change.
type authored struct {
	Key     string  `json:"key"`
	Version version `json:"version"`
	Time    instant `json:"time"`
	Actor   string  `json:"actor"`
}

func pathStepForm(s *recantpb.PathStep) any {
	if s.Lost {
		return struct {
			Key     string  `json:"key"`
			Version version `json:"version"`
			Time    instant `json:"time"`
			Lost    bool    `json:"lost"`
		}{s.Key, version(s.Version), instant(s.Version), true}
	}
	return struct {
		Change  authored `json:",embed"`
		Op      string   `json:"op"`
		Run     string   `json:"run,omitzero"`
		Omitted uint64   `json:"omitted,omitzero"`
		Target  bool     `json:"target,omitzero"`
	}{authored{s.Key, version(s.Version), instant(change.CommitOf(s.Version, s.Txn)), s.Actor}, Name(s.Op), s.Run, s.Omitted, s.Target}
}

func pathForm(p *recantpb.ConflictPath) any {
	return struct {
		AsOf   version              `json:"as_of"`
		Steps  []*recantpb.PathStep `json:"steps"`
		Cursor string               `json:"cursor,omitzero"`
	}{version(p.AsOf), p.Steps, p.Cursor}
}

func differenceForm(d *recantpb.Difference) any {
	return struct {
		Field  string         `json:"field"`
		Before jsontext.Value `json:"before,omitzero"`
		After  jsontext.Value `json:"after,omitzero"`
	}{d.Field, document(d.Before), document(d.After)}
}

func sampleForm(s *recantpb.Sample) any {
	return struct {
		Change      authored               `json:",embed"`
		Outcome     string                 `json:"outcome"`
		Deleted     bool                   `json:"deleted,omitzero"`
		Differences []*recantpb.Difference `json:"differences"`
	}{authored{s.Key, version(s.Version), instant(cmp.Or(s.Commit, s.Version)), s.Actor}, Name(s.Outcome), s.Deleted, s.Differences}
}

func nameCountForm(n *recantpb.NameCount) any {
	return struct {
		Name  string `json:"name"`
		Count uint64 `json:"count"`
	}{n.Name, n.Count}
}

func previewForm(p *recantpb.Preview) any {
	return struct {
		Rollback     *recantpb.Rollback    `json:"rollback"`
		AsOf         version               `json:"as_of"`
		Samples      []*recantpb.Sample    `json:"samples"`
		DeletedKeys  []string              `json:"deleted_keys,omitempty"`
		Sampled      uint64                `json:"sampled"`
		TargetFields []*recantpb.NameCount `json:"target_fields"`
		LaterActors  []*recantpb.NameCount `json:"later_actors"`
		LaterFields  []*recantpb.NameCount `json:"later_fields"`
		Mergeable    uint64                `json:"mergeable"`
	}{p.Rollback, version(p.AsOf), p.Samples, p.DeletedKeys, p.Sampled, p.TargetFields, p.LaterActors, p.LaterFields, p.Mergeable}
}

func resolutionForm(r *recantpb.Resolution) any {
	type resolutionCounts struct {
		Matched      uint64 `json:"matched"`
		Resolved     uint64 `json:"resolved"`
		Skipped      uint64 `json:"skipped"`
		Changed      uint64 `json:"changed"`
		NotMergeable uint64 `json:"not_mergeable"`
		Linked       uint64 `json:"linked,omitzero"`
	}
	c := r.Counts
	return struct {
		ID         string                   `json:"id"`
		Rollback   string                   `json:"rollback"`
		State      string                   `json:"state"`
		Filter     *recantpb.ConflictFilter `json:"filter,omitzero"`
		Action     string                   `json:"action"`
		AsOf       version                  `json:"as_of"`
		DryRun     bool                     `json:"dry_run"`
		Alone      bool                     `json:"alone,omitzero"`
		StartedBy  string                   `json:"started_by"`
		Reason     string                   `json:"reason,omitzero"`
		Counts     resolutionCounts         `json:"counts"`
		ShardsDone uint32                   `json:"shards_done"`
		Shards     uint32                   `json:"shards"`
		LostActors []*recantpb.NameCount    `json:"lost_actors,omitempty"`
		LostFields []*recantpb.NameCount    `json:"lost_fields,omitempty"`
		Deleted    uint64                   `json:"deleted,omitzero"`
	}{
		r.Id, r.Rollback, Name(r.State), r.Filter, Name(r.Action), version(r.AsOf), r.DryRun, r.Alone, r.StartedBy, r.Reason,
		resolutionCounts{c.GetMatched(), c.GetResolved(), c.GetSkipped(), c.GetChanged(), c.GetNotMergeable(), c.GetLinked()}, r.ShardsDone, r.Shards,
		r.LostActors, r.LostFields, r.Deleted,
	}
}

func resolutionsForm(r *recantpb.ListResolutionsResponse) any {
	return struct {
		Resolutions []*recantpb.Resolution `json:"resolutions"`
		Cursor      string                 `json:"cursor,omitzero"`
	}{r.Resolutions, r.Cursor}
}

func skipForm(s *recantpb.Skip) any {
	return struct {
		Key    string `json:"key"`
		Reason string `json:"reason"`
	}{s.Key, Name(s.Reason)}
}

func skipsForm(r *recantpb.ListSkipsResponse) any {
	return struct {
		Skipped []*recantpb.Skip `json:"skipped"`
		Cursor  string           `json:"cursor,omitzero"`
	}{r.Skipped, r.Cursor}
}

func secondOperatorForm(s *recantpb.SecondOperator) any {
	return struct {
		Required bool    `json:"required"`
		Reason   string  `json:"reason,omitzero"`
		By       string  `json:"by,omitzero"`
		Version  version `json:"version,omitzero"`
		Time     instant `json:"time,omitzero"`
	}{s.Required, s.Reason, s.By, version(s.Version), instant(s.Version)}
}
