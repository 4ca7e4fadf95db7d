package grpcserve

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	handshakeTimeout = 10 * time.Second
	// These are HTTP/2's defaults.
	firstWindowBytes, frameBytes, headerTableBytes = 65535, 16 << 10, 4096
)

// conn is one client's connection.
type conn struct {
	server *Server
	raw    net.Conn
	// handlers has a token for each running handler, which may outlast a call that the client cancels.
	handlers chan struct{}
	running  sync.WaitGroup

	// ungranted is how much has been read since the connection's window was last raised. Only the reader uses it.
	ungranted uint32

	// mu guards the rest, and the calls' state. It is never held while waiting for the socket.
	mu sync.Mutex
	// socket is raw, or TLS over it. It is nil until the handshake is over.
	socket net.Conn
	closed bool
	// greeted says that the client has sent its settings.
	greeted bool
	// calls has those that are open: neither side has reset them, and their trailers have yet to be sent.
	calls map[uint32]*Call
	// lastID is the highest stream that the client has opened, and lastReset the highest that the server has reset.
	lastID, lastReset uint32
	output
	life
}

func newConn(s *Server, raw net.Conn) *conn {
	c := &conn{server: s, raw: raw, handlers: make(chan struct{}, maxCallsPerConn), calls: map[uint32]*Call{}}
	c.window, c.callWindow = firstWindowBytes, firstWindowBytes
	c.controlFramer = http2.NewFramer(&c.control, nil)
	return c
}

// serve reads frames until the connection ends, and then waits for its handlers.
func (c *conn) serve() {
	defer c.running.Wait()
	defer c.close()
	frames, err := c.greet()
	for err == nil {
		var frame http2.Frame
		if frame, err = frames.next(); err == nil {
			err = c.take(frame)
		}
		if failure, ok := errors.AsType[http2.StreamError](err); ok {
			err = c.refuse(failure)
		}
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.giveUp(http2.ErrCode(code))
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		c.giveUp(http2.ErrCodeFrameSize)
	}
}

// greet exchanges the prefaces.
func (c *conn) greet() (_ *frameReader, err error) {
	socket := c.raw
	_ = c.raw.SetDeadline(time.Now().Add(handshakeTimeout)) // it fails only once closed, as the reads then do
	if credentials := c.server.config.Credentials; credentials != nil {
		if socket, _, err = credentials.ServerHandshake(c.raw); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	c.socket = socket
	// Writes to a buffer do not fail, here or elsewhere.
	_ = c.controlFramer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxCallsPerConn},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: callWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = c.controlFramer.WriteWindowUpdate(0, connWindowBytes-firstWindowBytes)
	_ = c.flushSoon() // too little is queued for it to fail
	c.watch()
	c.mu.Unlock()

	in, preface := &input{from: socket}, make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(in, preface); err != nil || !bytes.Equal(preface, []byte(http2.ClientPreface)) {
		return nil, errors.Join(errors.New("the client does not speak HTTP/2"), err)
	}
	_ = c.raw.SetDeadline(time.Time{})
	return newFrameReader(in), nil
}

// take acts on a frame. An error that is not a StreamError ends the connection.
func (c *conn) take(frame http2.Frame) error {
	c.mu.Lock()
	c.heard = true
	opened, err := c.dispatch(frame)
	if err == nil {
		err = c.flushSoon()
	}
	c.mu.Unlock()
	if opened != nil && err == nil {
		c.handlers <- struct{}{}
		c.running.Add(1)
		c.server.workers.Go(opened.run)
	}
	return err
}

// dispatch returns the call that a frame opens, if any. The lock is held.
func (c *conn) dispatch(frame http2.Frame) (opened *Call, err error) {
	if err := c.checkOrder(frame.Header()); err != nil {
		return nil, err
	}
	switch f := frame.(type) {
	case *request:
		if call := c.calls[f.StreamID]; call != nil && f.StreamEnded() && (len(f.fields) == 0 || !f.fields[0].IsPseudo()) { // trailers, which gRPC does not use
			return nil, call.takeInput(nil, 0, true)
		}
		return c.open(f)
	case *http2.DataFrame:
		err = c.takeData(f)
	case *http2.RSTStreamFrame:
		if call := c.calls[f.StreamID]; call != nil {
			call.abandon()
		}
	case *http2.WindowUpdateFrame:
		err = c.widen(f)
	case *http2.SettingsFrame:
		err = c.takeSettings(f)
	case *http2.PingFrame:
		c.takePing(f)
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			err = errProtocol
		}
	case *http2.PushPromiseFrame:
		err = errProtocol
	}
	return nil, err
}

// open returns a new call, or nil if its client has been told that it will not start.
func (c *conn) open(f *request) (*Call, error) {
	id := f.StreamID
	if id%2 == 0 || id <= c.lastID {
		return nil, errProtocol
	}
	length, ok := wellFormed(f.fields)
	switch c.lastID = id; {
	case c.closed:
		return nil, net.ErrClosed
	case c.stage >= goneAway:
		return nil, nil
	case f.room < 0:
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeFrameSize}
	case !ok || f.Priority.StreamDep == id:
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case len(c.calls) >= maxCallsPerConn:
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	call := newCall(c, f, length)
	c.calls[id] = call
	return call, nil
}

// takeData raises the connection's window at once, so that a call that does not read holds up no other.
func (c *conn) takeData(f *http2.DataFrame) error {
	if c.ungranted += f.Length; c.ungranted >= connWindowBytes/4 {
		_ = c.controlFramer.WriteWindowUpdate(0, c.ungranted)
		c.ungranted = 0
	}
	if call := c.calls[f.StreamID]; call != nil {
		return call.takeInput(f.Data(), f.Length, f.StreamEnded())
	}
	if f.StreamID <= c.lastReset || c.stage >= goneAway { // it may have been on its way
		return nil
	}
	return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeStreamClosed}
}

func (c *conn) widen(f *http2.WindowUpdateFrame) error {
	if f.StreamID == 0 {
		if c.window += int64(f.Increment); c.window > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if call := c.calls[f.StreamID]; call != nil {
		if call.granted += int64(f.Increment); call.window() > math.MaxInt32 {
			return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeFlowControl}
		}
		call.schedule()
	}
	if f.StreamID == 0 && c.starved {
		c.scheduleAll()
	}
	return nil
}

func (c *conn) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	defer c.scheduleAll()
	_ = c.controlFramer.WriteSettingsAck()
	return f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingInitialWindowSize:
			c.callWindow = int64(s.Val)
		case http2.SettingHeaderTableSize:
			c.owesTableSize = true
		}
		return s.Valid()
	})
}

// refuse resets one call.
func (c *conn) refuse(failure http2.StreamError) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.calls[failure.StreamID]; call != nil {
		call.abandon()
	}
	c.lastID = max(c.lastID, failure.StreamID) // the reader refuses some headers before open sees them
	c.reset(failure.StreamID, failure.Code)
	return c.flushSoon()
}

func (c *conn) reset(id uint32, code http2.ErrCode) {
	c.lastReset = max(c.lastReset, id)
	_ = c.controlFramer.WriteRSTStream(id, code)
}

// close ends the connection at once, and cancels its calls.
func (c *conn) close() {
	c.mu.Lock()
	c.closed = true
	c.stopTimers()
	for _, call := range c.calls {
		call.abandon()
	}
	c.mu.Unlock()
	_ = c.raw.Close() // it may be closed already
}
