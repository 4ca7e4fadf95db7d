package quickhttp

import (
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// maxHeldBytes of a reply are gathered into one write.
const maxHeldBytes = 64 << 10

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// reply is an http.ResponseWriter.
type reply struct {
	socket net.Conn
	header http.Header
	// last says that no request will be served after this one.
	last *atomic.Bool
	// held is nil until the status has been written.
	held *[]byte
	// unwritten is how much of the declared length is yet to come.
	unwritten int
	err       error

	// date is the text of dateAt, a Unix second.
	date   []byte
	dateAt int64
}

func (r *reply) Header() http.Header { return r.header }

// WriteHeader takes the header's values as they are. They must hold no line break.
func (r *reply) WriteHeader(status int) {
	if r.held != nil {
		return
	}
	if now := time.Now(); now.Unix() != r.dateAt {
		r.date, r.dateAt = now.UTC().AppendFormat(r.date[:0], http.TimeFormat), now.Unix()
	}
	r.held = buffers.Get().(*[]byte)
	text := strconv.AppendInt(append((*r.held)[:0], "HTTP/1.1 "...), int64(status), 10)
	text = append(append(append(append(text, ' '), http.StatusText(status)...), "\r\nDate: "...), r.date...)
	if r.last.Load() { // or the client's next write would go down a closing connection, and be left in doubt
		r.header.Set("Connection", "close")
	}
	for name, values := range r.header {
		for _, value := range values {
			text = append(append(append(append(text, "\r\n"...), name...), ": "...), value...)
		}
	}
	text = append(text, "\r\n\r\n"...)
	*r.held = text
	r.unwritten, r.err = strconv.Atoi(r.header.Get("Content-Length"))
}

func (r *reply) Write(p []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	if r.unwritten -= len(p); len(*r.held)+len(p) <= maxHeldBytes {
		*r.held = append(*r.held, p...)
	} else {
		r.send(*r.held)
		r.send(p)
		*r.held = (*r.held)[:0]
	}
	return len(p), r.err
}

func (r *reply) send(p []byte) {
	if r.err == nil && len(p) > 0 {
		_, r.err = r.socket.Write(p)
	}
}

// finish sends the rest, and readies the reply for the next request. After an error, the connection must be closed.
func (r *reply) finish() error {
	r.WriteHeader(http.StatusOK)
	if r.unwritten != 0 {
		r.err = errors.New("the reply is not as long as it was declared")
	}
	r.send(*r.held)
	buffers.Put(r.held)
	clear(r.header)
	r.held = nil
	return r.err
}
