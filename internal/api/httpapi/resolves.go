package httpapi

import (
	"context"
	"net/http"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// resolveCalls lists the routes that review and resolve conflicts.
func (h *handler) resolveCalls() []route {
	const (
		get, put, post = http.MethodGet, http.MethodPut, http.MethodPost

		rollback = "/v1/rollbacks/{id}"
		job      = rollback + "/resolutions/{name}"
		setting  = "/v1/settings/second_operator"
	)
	s := h.service
	return []route{
		bind(h, get, rollback+"/preview", fromURL(previewRequest), s.PreviewRollback),
		bind(h, get, rollback+"/groups", fromURL(groupsRequest), s.GroupConflicts),
		bind(h, post, rollback+"/groups", aboutRollback(apijson.DecodeGroupConflicts), s.GroupConflicts),
		bind(h, post, rollback+"/conflicts", aboutRollback(apijson.DecodeListConflicts), s.ListConflicts),
		bind(h, get, rollback+"/path/{name...}", fromURL(pathRequest), s.GetConflictPath),
		bind(h, post, rollback+"/resolve", aboutRollback(apijson.DecodeResolve), h.resolve),
		bind(h, post, rollback+"/replay", aboutRollback(apijson.DecodeReplay), s.Replay),
		bind(h, post, rollback+"/resolutions", aboutRollback(apijson.DecodeCreateResolution), s.CreateResolution),
		bind(h, get, rollback+"/resolutions", fromURL(resolutionsRequest), s.ListResolutions),
		bind(h, get, job, fromURL(resolutionRequest), s.GetResolution),
		bind(h, post, job+"/cancel", fromURL(cancelResolutionRequest), s.CancelResolution),
		bind(h, get, job+"/skipped", fromURL(skipsRequest), s.ListSkips),
		bind(h, get, setting, noInput[recantpb.GetSecondOperatorRequest], s.GetSecondOperator),
		bind(h, put, setting, fromBody(maxBodyBytes, apijson.DecodeSecondOperator), s.SetSecondOperator),
	}
}

// aboutRollback is fromBody for a request whose path names a rollback.
func aboutRollback[Req any](decode func(id string, body []byte) (Req, error)) func(*input) (Req, error) {
	return func(in *input) (Req, error) {
		return decodeBody(in, maxBodyBytes, func(body []byte) (Req, error) { return decode(in.id, body) })
	}
}

func (h *handler) resolve(ctx context.Context, c service.Caller, req *recantpb.ResolveRequest) (apijson.Result, error) {
	written, err := h.service.Resolve(ctx, c, req)
	return apijson.ResultOf(req.Key, &recantpb.WriteResult{Version: written.GetVersion()}), err
}

// each takes a parameter that may be repeated.
func (q *query) each(name string) []string {
	texts := q.left[name]
	delete(q.left, name)
	return texts
}

func (q *query) conflictFilter() *recantpb.ConflictFilter {
	return &recantpb.ConflictFilter{
		Kind: enum[recantpb.ConflictKind](q, "kind"), State: enum[recantpb.ConflictState](q, "state"), Prefix: q.filter("prefix"),
		Actors: q.each("actor"), Fields: q.each("field"), Match: enum[recantpb.Match](q, "match"),
		Mergeable: take(q, "mergeable", func(text string) (*bool, error) {
			mergeable, err := parseBoolean(text)
			return &mergeable, err
		}),
	}
}

func parseBoolean(text string) (bool, error) {
	if text != "true" && text != "false" {
		return false, recantpb.Invalidf("%.40q is not true or false", text)
	}
	return text == "true", nil
}

func conflictsRequest(in *input) *recantpb.ListConflictsRequest {
	q := &in.query
	req := q.conflictFilter().ListRequest(in.id)
	req.AsOf, req.Limit, req.Cursor = q.asOf(), q.limit(), q.text("cursor")
	req.Values = take(q, "values", parseBoolean)
	return req
}

func groupsRequest(in *input) *recantpb.GroupConflictsRequest {
	q := &in.query
	return &recantpb.GroupConflictsRequest{Id: in.id, Filter: q.conflictFilter(), By: take(q, "by", apijson.ParseFacets), AsOf: q.asOf(), Limit: q.limit()}
}

func previewRequest(in *input) *recantpb.PreviewRollbackRequest {
	return &recantpb.PreviewRollbackRequest{Id: in.id}
}

func pathRequest(in *input) *recantpb.GetConflictPathRequest {
	return &recantpb.GetConflictPathRequest{Id: in.id, Key: in.conflictKey(), Limit: in.query.limit(), Cursor: in.query.text("cursor")}
}

func resolutionsRequest(in *input) *recantpb.ListResolutionsRequest {
	return &recantpb.ListResolutionsRequest{Id: in.id, Limit: in.query.limit(), Cursor: in.query.text("cursor")}
}

func resolutionRequest(in *input) *recantpb.GetResolutionRequest {
	return &recantpb.GetResolutionRequest{Id: in.id, Job: in.name}
}

func cancelResolutionRequest(in *input) *recantpb.CancelResolutionRequest {
	return &recantpb.CancelResolutionRequest{Id: in.id, Job: in.name}
}

func skipsRequest(in *input) *recantpb.ListSkipsRequest {
	return &recantpb.ListSkipsRequest{Id: in.id, Job: in.name, Limit: in.query.limit(), Cursor: in.query.text("cursor")}
}
