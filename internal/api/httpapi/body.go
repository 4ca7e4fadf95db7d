package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxBodyBytes fits 10,000 of the longest keys, or the largest write with all its reads.
	maxBodyBytes      = 16 << 20
	maxBatchBodyBytes = recantpb.MaxMessageBytes

	// maxEmptyBodyBytes is for the calls that take no body.
	maxEmptyBodyBytes = 64 << 10

	// bodyTimeout frees the share that a stalled upload holds.
	bodyTimeout = time.Minute

	// The rest of a refused body must keep this pace, so that a stalled one holds up no stop.
	drainStepBytes, drainStepTime = 16 << 10, 3 * time.Second
)

// body is a request's body, which draws on its caller's share as its bytes arrive.
type body struct {
	w       http.ResponseWriter
	r       *http.Request
	ticket  admit.Ticket
	limited io.Reader
	read    int64
}

// readAll returns the body. It reads nothing if the declared length is over the limit, and
// otherwise stops at the limit.
func (b *body) readAll(limit int64) ([]byte, error) {
	tooLarge := func() error {
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the body is over the limit of %d bytes for this call", limit)
	}
	if b.r.ContentLength > limit {
		return nil, tooLarge()
	}
	// Setting a deadline fails only on a connection that is closed, and then so does the read.
	conn := http.NewResponseController(b.w)
	_ = conn.SetReadDeadline(time.Now().Add(bodyTimeout))
	b.limited = http.MaxBytesReader(b.w, b.r.Body, limit)
	data, err := io.ReadAll(b)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, tooLarge()
	}
	if err != nil { // with no code, it is the connection's: nothing says that the request is malformed
		return nil, recantpb.AsError(fmt.Errorf("the body did not arrive whole: %w", err), recantpb.Code_CODE_UNAVAILABLE)
	}
	// Left in place, the deadline would cancel a call that is still running.
	_ = conn.SetReadDeadline(time.Time{})
	// Not sooner: a client that is still sending would see a broken connection in place of the refusal.
	return data, b.ticket.MayDecode(b.read)
}

// answerEarly sends a refusal, and then takes the rest of a body that a node could have accepted. Many clients read nothing until
// they have sent all, and would take a broken connection for a lost reply.
func answerEarly(w http.ResponseWriter, r *http.Request, answer func()) {
	conn := http.NewResponseController(w)
	if r.ContentLength == 0 || r.ContentLength > maxBatchBodyBytes || conn.EnableFullDuplex() != nil {
		answer()
		return
	}
	answer()
	err := conn.Flush()
	for left, end := maxBatchBodyBytes, time.Now().Add(bodyTimeout); err == nil && left >= 0 && time.Now().Before(end); left -= drainStepBytes {
		_ = conn.SetReadDeadline(time.Now().Add(drainStepTime)) // as in readAll
		_, err = io.CopyN(io.Discard, r.Body, drainStepBytes)
	}
	if !errors.Is(err, io.EOF) {
		panic(http.ErrAbortHandler) // or the rest of the body would be taken for the next request
	}
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.limited.Read(p)
	b.read += int64(n)
	return n, cmp.Or(b.ticket.Hold(b.read), err)
}
