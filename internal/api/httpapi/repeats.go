package httpapi

import (
	"net/http"
	"slices"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// Libraries and proxies send some requests again by themselves, and pass on only the last answer. A repeat has the
// same bytes as a first attempt, so a node that does not judge such a request cannot say that it was not applied.

// PerhapsRepeated begins the message of an "outcome_unknown" that stands for a refusal. The refusal's own text follows.
const PerhapsRepeated = "a library or a proxy may have sent this request before, with success; this attempt was refused as "

// readingPosts are the calls that change nothing, though their method is POST.
var readingPosts = []string{
	"/v1/read", "/v1/audit", "/v1/audit/feed", "/v1/audit/summary", "/v1/key-lists", "/v1/rollbacks/{id}/conflicts", "/v1/rollbacks/{id}/groups",
	"/v1/checkpoints", "/v1/verify", "/v1/export", "/v1/backups", "/v1/backups/rows", "/v1/backups/history", "/v1/backups/image",
}

func isReadingPost(path string) bool {
	return slices.ContainsFunc(readingPosts, func(pattern string) bool {
		_, ok := match(pattern, path)
		return ok
	})
}

// mayRepeatAChange reports whether r changes something, and is of a kind that may be sent again unasked.
func mayRepeatAChange(r *http.Request) bool {
	switch r.Method {
	case http.MethodPut, http.MethodDelete:
		return true
	case http.MethodPost, http.MethodPatch:
		keyed := r.Header[service.HeaderIdempotencyKey] != nil || r.Header["X-Idempotency-Key"] != nil // net/http goes by either
		return keyed && !isReadingPost(r.URL.Path)
	}
	return false
}

// forAllAttempts returns a reply that is true of r's earlier attempts too, if it may have had any.
func forAllAttempts(r *http.Request, reply any) any {
	switch reply := reply.(type) {
	case apijson.Failure:
		if mayRepeatAChange(r) {
			reply.Error = inDoubt(reply.Error)
		}
		return reply
	case apijson.Results:
		if mayRepeatAChange(r) {
			for i := range reply.Results {
				reply.Results[i].Error = inDoubt(reply.Results[i].Error)
			}
		}
	}
	return reply
}

func inDoubt(e *recantpb.Error) *recantpb.Error {
	if code := e.GetCode(); code != recantpb.Code_CODE_UNAVAILABLE && code != recantpb.Code_CODE_OVERLOADED {
		return e
	}
	return &recantpb.Error{Code: recantpb.Code_CODE_OUTCOME_UNKNOWN, Message: PerhapsRepeated + e.Error(), RetryAfterMs: e.RetryAfterMs}
}

// RequireKeys says whether to refuse a write that has no idempotency key, as its repeat could not be recognized.
func RequireKeys(required bool) Option { return func(h *handler) { h.requireKeys = required } }

func (h *handler) checkKeyed(c service.Caller, w *recantpb.Write) error {
	if !h.requireKeys || c.IdempotencyKey != "" || len(w.IdempotencyKey) > 0 {
		return nil
	}
	return h.service.Refuse(recantpb.Invalidf("this node requires an idempotency key on each write; send the header %s, with a new value for each change that you mean to make",
		service.HeaderIdempotencyKey))
}
