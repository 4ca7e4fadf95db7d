package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

var statuses = map[recantpb.Code]int{
	recantpb.Code_CODE_INVALID:          http.StatusBadRequest,
	recantpb.Code_CODE_UNAUTHENTICATED:  http.StatusUnauthorized,
	recantpb.Code_CODE_FORBIDDEN:        http.StatusForbidden,
	recantpb.Code_CODE_GUARD_VIOLATED:   http.StatusUnprocessableEntity,
	recantpb.Code_CODE_MARKED:           http.StatusConflict,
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
	switch {
	case status == http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case status == http.StatusTooManyRequests, f.Error.Code == recantpb.Code_CODE_OUTCOME_UNKNOWN && f.Error.RetryAfterMs > 0:
		seconds := max((uint64(f.Error.RetryAfterMs)+999)/1000, 1)
		w.Header().Set("Retry-After", strconv.FormatUint(seconds, 10))
	}
	h.reply(w, status, f)
}

// Rows of over maxWholeBytes are encoded as the client takes them. Their text would otherwise be a second
// copy, which no reservation covers.
const maxWholeBytes = 64 << 10

var texts = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (h *handler) reply(w http.ResponseWriter, status int, body any) {
	if found, ok := body.(*apijson.Found); ok && len(found.Gaps) == 0 && found.Turn == 0 {
		h.replyFound(w, found)
		return
	}
	if sizeOf(body) > maxWholeBytes {
		h.begin(w, status)
		if stream(w, body) != nil {
			panic(http.ErrAbortHandler) // so that a part cannot pass for the whole
		}
		return
	}
	text := texts.Get().(*bytes.Buffer)
	if err := apijson.EncodeReply(text, body); err != nil {
		h.fail(w, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the reply could not be encoded: %v", err))
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(text.Len()))
	h.begin(w, status)
	_, _ = w.Write(text.Bytes()) // it fails only if the client has gone
	if text.Reset(); text.Cap() <= 4*maxWholeBytes {
		texts.Put(text)
	}
}

func (h *handler) replyFound(w http.ResponseWriter, found *apijson.Found) {
	text := texts.Get().(*bytes.Buffer)
	defer texts.Put(text)
	head := found.AppendHead(text.AvailableBuffer())
	text.Grow(len(head)) // for the next time
	w.Header().Set("Content-Length", strconv.Itoa(len(head)+len(found.Value)+len(foundTail)))
	h.begin(w, http.StatusOK)
	for _, piece := range [...][]byte{head, found.Value, foundTail} {
		_, _ = w.Write(piece) // it fails only if the client has gone
	}
}

var foundTail = []byte(apijson.FoundTail)

// sizeOf returns about how large a reply is, or zero if it is not a message.
func sizeOf(body any) int {
	if message, ok := body.(interface{ SizeVT() int }); ok {
		return message.SizeVT()
	}
	return 0
}

func stream(w io.Writer, body any) (err error) {
	out := bufio.NewWriterSize(w, maxWholeBytes)
	if page, ok := body.(*recantpb.ExportPage); ok {
		err = apijson.EncodeExportPage(out, page)
	} else {
		err = apijson.EncodeReply(out, body)
	}
	return cmp.Or(err, out.Flush())
}

var contentType, noSniff, noStore = []string{"application/json"}, []string{"nosniff"}, []string{"no-store"}

func (h *handler) begin(w http.ResponseWriter, status int) {
	header := w.Header()
	if len(header[service.HeaderAfter]) == 0 {
		h.setAfter(w)
	}
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = contentType, noSniff, noStore
	w.WriteHeader(status)
}

func (h *handler) setAfter(w http.ResponseWriter) {
	w.Header().Set(service.HeaderAfter, h.service.After().String())
}
