package grpcserve

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

const (
	// A message's prefix says whether it is compressed, and how long it is.
	prefixBytes = 5
	// A send waits while maxQueuedBytes of its call's earlier messages do.
	maxQueuedBytes = 64 << 10
	// keptInputBytes is the largest buffer that a call reuses for its next message.
	keptInputBytes = 256 << 10
	// maxStandardMessageBytes is for gRPC's own services, health and reflection. Anybody may call them, and they keep a request while they wait.
	maxStandardMessageBytes = 4 << 10
)

// Call is one call in progress: a grpc.ServerStream, and its own context. Unlike grpc-go's streams,
// it takes sends from several goroutines at once.
type Call struct {
	conn   *conn
	id     uint32
	fields []hpack.HeaderField
	lazyContext
	// refusal, if set, is the answer to a request that is not a proper call.
	refusal         *refusal
	maxMessageBytes int

	// The connection's lock guards the rest. changed is signalled for all that the call can wait for.
	changed sync.Cond
	// watched says that the end of the context will signal changed.
	watched bool
	// finished says that the handler has returned result. closed says that nothing more will be sent.
	finished, closed bool
	result           error

	// input has the bytes received and not yet taken, and credit is how many more the client may send.
	input []byte
	// inputMemory, if it is kept, is where input lies. It is reused unless a message may be decoding there.
	inputMemory []byte
	decoding    bool
	credit      int
	inputEnded  bool
	// undelivered is what has yet to come of the request's content-length, or noLength.
	undelivered int64
	// receiving says that RecvMsg waits for a message. readable, if set, is to run once it would not.
	receiving bool
	readable  func()

	header, trailer       []hpack.HeaderField
	headerDue, headerSent bool
	queue                 []message
	queuedBytes           int
	// granted is what the client has added to the call's window, less what has been sent.
	granted   int64
	scheduled bool

	firstHeader [1]hpack.HeaderField
	firstQueue  [1]message
}

func newCall(conn *conn, f *request, length int64) *Call {
	c := &Call{conn: conn, id: f.StreamID, fields: f.fields, credit: callWindowBytes, inputEnded: f.StreamEnded(), undelivered: length}
	conn.hold(c.fieldBytes())
	c.changed.L, c.header, c.queue = &conn.mu, c.firstHeader[:0], c.firstQueue[:0]
	if c.maxMessageBytes = conn.server.config.MaxMessageBytes; strings.HasPrefix(c.field(":path"), "/grpc.") {
		c.maxMessageBytes = min(c.maxMessageBytes, maxStandardMessageBytes)
	}
	var timeout time.Duration
	if timeout, c.refusal = c.checkHeaders(); timeout != noTimeout {
		c.deadline = time.Now().Add(timeout)
	}
	return c
}

// Context returns the call itself.
func (c *Call) Context() context.Context { return c }

// Conn returns the connection as the listener gave it.
func (c *Call) Conn() net.Conn { return c.conn.raw }

// run serves the call, and sends what is left of its reply in one write.
func (c *Call) run() {
	conn := c.conn
	defer conn.running.Done()
	var result error
	if c.refusal != nil {
		result = c.refusal.err
	} else if handler := conn.server.methods[c.field(":path")]; handler != nil {
		result = handler(c)
	} else {
		result = status.Errorf(codes.Unimplemented, "unknown method %.200q", c.field(":path"))
	}
	<-conn.handlers
	conn.mu.Lock()
	conn.hold(-len(c.input))
	c.finished, c.result, c.input = true, result, nil
	c.headerDue = !c.headerSent && (c.headerDue || len(c.header) > 0 && !invitesRetry(result))
	c.changed.Broadcast()
	c.schedule()
	conn.flushAndUnlock()
	c.cancel()
}

// invitesRetry reports whether a result must come with no header before it, as gRPC's retry policies repeat no call that got one.
// The header's fields then go in the trailer.
func invitesRetry(result error) bool {
	code := status.Code(result)
	return code == codes.Unavailable || code == codes.ResourceExhausted
}

// abandon ends the call, and drops what it has queued. The lock is held.
func (c *Call) abandon() {
	c.closed = true
	delete(c.conn.calls, c.id)
	for _, m := range c.queue {
		if b := c.conn.writing; b != nil { // which may hold the start of it
			b.releases = append(b.releases, m.release)
		} else {
			m.release()
		}
	}
	c.conn.owe(-c.queuedBytes)
	c.conn.hold(-len(c.input) - c.fieldBytes())
	c.queue, c.queuedBytes, c.input = nil, 0, nil
	clear(c.firstQueue[:])
	c.cancel()
	c.changed.Broadcast()
}

// ended returns why the call can neither send nor receive, or nil.
func (c *Call) ended() error {
	if c.finished {
		return status.Error(codes.Canceled, "the call is over")
	}
	if err := c.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	return nil
}

// wait returns once something about the call may have changed.
func (c *Call) wait() {
	if _, timed := c.Deadline(); timed && !c.watched {
		c.watched = true
		context.AfterFunc(c, func() {
			c.conn.mu.Lock()
			defer c.conn.mu.Unlock()
			c.changed.Broadcast()
		})
	}
	c.changed.Wait()
}

// takeInput takes the data of a frame that uses up so much of the window.
func (c *Call) takeInput(data []byte, windowBytes uint32, last bool) error {
	if c.inputEnded {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeStreamClosed}
	}
	if c.credit -= int(windowBytes); c.credit < 0 {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeFlowControl}
	}
	if c.undelivered != noLength {
		if c.undelivered -= int64(len(data)); c.undelivered < 0 || last && c.undelivered > 0 {
			return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeProtocol}
		}
	}
	if c.inputEnded = last; c.finished {
		return nil
	}
	c.conn.hold(len(data))
	if len(data) > cap(c.input)-len(c.input) {
		c.makeRoom(len(data))
	}
	if c.input = append(c.input, data...); !c.receiving && c.readable == nil {
		return nil
	}
	c.offerInput()
	return nil
}

// makeRoom grows the input with what has come, and not by what a prefix claims.
func (c *Call) makeRoom(more int) {
	if !c.decoding && 2*len(c.input)+more <= cap(c.inputMemory) {
		c.input = append(c.inputMemory, c.input...)
		return
	}
	c.input, c.inputMemory = slices.Grow(c.input, max(len(c.input)+more, cap(c.inputMemory)-len(c.input))), nil
	if cap(c.input) <= keptInputBytes {
		c.inputMemory = c.input[:0]
	}
}

// offerInput tells the receiver if it need wait no longer, and otherwise lets the client send what is missing.
func (c *Call) offerInput() {
	if missing, err := c.missing(); missing > 0 && err == nil && !c.inputEnded {
		c.grant(missing)
	} else if c.readable == nil {
		c.changed.Broadcast()
	} else {
		c.conn.server.workers.Go(c.readable)
		c.readable = nil
	}
}

// WhenReadable runs receive on a worker, once, as soon as RecvMsg would not wait. So a stream needs no goroutine of
// its own to read. If the call ends first, receive may never run.
func (c *Call) WhenReadable(receive func()) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.ended() == nil {
		c.readable = receive
		c.offerInput()
	}
}

// missing returns how many bytes the next message lacks. Any that are over count against it.
func (c *Call) missing() (int, error) {
	if len(c.input) < prefixBytes {
		return prefixBytes - len(c.input), nil
	}
	switch size, most := binary.BigEndian.Uint32(c.input[1:]), c.maxMessageBytes; {
	case c.input[0] != 0:
		return 0, status.Error(codes.Unimplemented, "compressed messages are not supported")
	case int64(size) > int64(most):
		return 0, status.Errorf(codes.ResourceExhausted, "the message has %d bytes, and the limit is %d", size, most)
	default:
		return prefixBytes + int(size) - len(c.input), nil
	}
}

// grant lets the client send a window beyond what has been taken, or else the bytes that a receiver waits for.
func (c *Call) grant(awaited int) {
	more := max(callWindowBytes-len(c.input), awaited) - c.credit
	if !c.inputEnded && (more >= callWindowBytes/4 || awaited > c.credit) {
		c.credit += more
		_ = c.conn.controlFramer.WriteWindowUpdate(c.id, uint32(more))
		_ = c.conn.flushSoon() // the reader meets any error too
	}
}

// RecvMsg implements grpc.ServerStream. The message must not point into what it is decoded from.
func (c *Call) RecvMsg(m any) error {
	data, err := c.next()
	if err != nil {
		return err
	}
	err = c.conn.server.config.Codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[prefixBytes:])}, m)
	if err != nil {
		return status.Errorf(codes.Internal, "decoding the request: %v", err)
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.decoding = false
	return nil
}

// next waits for a whole message, and returns it with its prefix.
func (c *Call) next() ([]byte, error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.receiving = true
	defer func() { c.receiving = false }()
	for ; ; c.wait() {
		if err := c.ended(); err != nil {
			return nil, err
		}
		switch missing, err := c.missing(); {
		case err != nil:
			return nil, err
		case missing <= 0:
			data := c.input[:len(c.input)+missing]
			if c.input = c.input[len(data):]; missing == 0 {
				c.input = nil
			} else if len(data) > keptInputBytes { // only the rest is counted, so it must not keep a large message's memory
				c.input = slices.Clone(c.input)
			}
			c.decoding = true
			c.conn.hold(-len(data))
			c.grant(0)
			return data, nil
		case c.inputEnded && len(c.input) == 0:
			return nil, io.EOF
		case c.inputEnded:
			return nil, status.Error(codes.Internal, "the request ends within a message")
		default:
			c.grant(missing)
		}
	}
}

// receiveOnly is RecvMsg for a call that must have a request.
func (c *Call) receiveOnly(m any) error {
	err := c.RecvMsg(m)
	if err == io.EOF { //nolint:errorlint // it is never wrapped
		return status.Error(codes.Internal, "the call has no request")
	}
	return err
}

// Pieces is a message that is already encoded. The server owns the list, and calls Release once it no longer reads the bytes.
type Pieces struct {
	List    [][]byte
	Release func()
}

// SendMsg implements grpc.ServerStream. m may be Pieces.
func (c *Call) SendMsg(m any) error {
	err := c.queueMessage(m)
	c.conn.mu.Lock()
	c.schedule()
	c.conn.flushAndUnlock()
	return err
}

func (c *Call) queueMessage(m any) error {
	pieces, encoded := m.(Pieces)
	if !encoded {
		buffers, err := c.conn.server.config.Codec.Marshal(m)
		if err != nil {
			return status.Errorf(codes.Internal, "encoding the reply: %v", err)
		}
		pieces = Pieces{make([][]byte, len(buffers)), buffers.Free}
		for i, buffer := range buffers {
			pieces.List[i] = buffer.ReadOnlyData()
		}
	}
	next := message{left: prefixBytes, prefixLeft: prefixBytes, pieces: pieces.List, release: pieces.Release}
	for _, piece := range pieces.List {
		next.left += len(piece)
	}
	binary.BigEndian.PutUint32(next.prefix[1:], uint32(next.left-prefixBytes))

	conn := c.conn
	conn.mu.Lock()
	for c.queuedBytes >= maxQueuedBytes && c.ended() == nil {
		c.wait()
	}
	if err := c.ended(); err != nil {
		conn.mu.Unlock()
		pieces.Release()
		return err
	}
	c.queue, c.queuedBytes, c.headerDue = append(c.queue, next), c.queuedBytes+next.left, !c.headerSent
	conn.largeLately = conn.largeLately || next.left > firstWindowBytes/2
	conn.mu.Unlock()
	conn.owe(next.left) // which may close connections
	return nil
}
