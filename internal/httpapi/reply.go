package httpapi

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/internal/service"
	"github.com/harbor-mutual/recant/recantpb"
)

var statuses = map[recantpb.Code]int{
	recantpb.Code_CODE_INVALID:          http.StatusBadRequest,
	recantpb.Code_CODE_UNAUTHENTICATED:  http.StatusUnauthorized,
	recantpb.Code_CODE_FORBIDDEN:        http.StatusForbidden,
	recantpb.Code_CODE_ACTOR_SUSPENDED:  http.StatusForbidden,
	recantpb.Code_CODE_NOT_FOUND:        http.StatusNotFound,
	recantpb.Code_CODE_EXISTS:           http.StatusConflict,
	recantpb.Code_CODE_UNCHANGED:        http.StatusConflict,
	recantpb.Code_CODE_VERSION_MISMATCH: http.StatusConflict,
	recantpb.Code_CODE_TOO_LARGE:        http.StatusRequestEntityTooLarge,
	recantpb.Code_CODE_OVERLOADED:       http.StatusTooManyRequests,
	recantpb.Code_CODE_UNAVAILABLE:      http.StatusServiceUnavailable,
	recantpb.Code_CODE_OUTCOME_UNKNOWN:  http.StatusServiceUnavailable,
}

func failure(err error) apijson.Failure {
	return apijson.Failure{Error: recantpb.AsError(err, recantpb.Code_CODE_OUTCOME_UNKNOWN)}
}

func (h *handler) fail(w http.ResponseWriter, err error) { h.respond(w, failure(err)) }

// respond sends body, with the status and the headers that its error calls for if it is a failure.
func (h *handler) respond(w http.ResponseWriter, body any) {
	f, failed := body.(apijson.Failure)
	if !failed {
		h.reply(w, http.StatusOK, body)
		return
	}
	status := cmp.Or(statuses[f.Error.Code], http.StatusInternalServerError)
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests:
		seconds := max((uint64(f.Error.RetryAfterMs)+999)/1000, 1)
		w.Header().Set("Retry-After", strconv.FormatUint(seconds, 10))
	}
	h.reply(w, status, f)
}

func (h *handler) reply(w http.ResponseWriter, status int, body any) {
	text, err := apijson.Marshal(body)
	if err != nil {
		h.fail(w, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the reply could not be encoded: %v", err))
		return
	}
	text = append(text, '\n')
	h.setAfter(w)
	header := w.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(text)))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = w.Write(text) // it fails only if the client has gone
}

func (h *handler) setAfter(w http.ResponseWriter) {
	w.Header().Set(service.HeaderAfter, h.service.After().String())
}
