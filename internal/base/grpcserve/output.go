package grpcserve

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"sync"

	"golang.org/x/net/http2"
)

const (
	// One system call moves up to about batchBytes, and one call gets that much before the next has a turn.
	batchBytes = 256 << 10
	// A piece under leastPieceBytes is quicker to copy than to list, and so is a whole batch of up to copiedBytes.
	leastPieceBytes, copiedBytes = 512, 16 << 10
	// maxControlBytes of answers to pings and the like may wait for a client that does not read.
	maxControlBytes = 256 << 10
)

// output is what a connection has to send.
//
// Invariant: while anything can be sent, one goroutine is flushing, or is about to. Only it writes to the socket.
type output struct {
	flushing bool
	// writing is the batch that the socket is taking, if any.
	writing *batch
	// control has whole frames that belong to no reply. They go first.
	control       bytes.Buffer
	controlFramer *http2.Framer
	// ready has the calls that may have something to send, in the order of their turns.
	ready []*Call
	// window is how much the client lets the connection send, and callWindow how much each call starts with.
	window, callWindow int64
	// starved says that a call waits for window. largeLately says that a reply has been large since the last ping.
	starved, largeLately bool
	// owesTableSize says that the next block of headers must answer the client's limit on their table.
	owesTableSize bool
}

// A vectored socket writes many buffers in one system call.
type vectored interface {
	WriteBuffers(buffers *net.Buffers) error
}

func (c *conn) hasOutput() bool { return c.control.Len() > 0 || len(c.ready) > 0 }

func (c *conn) scheduleAll() {
	c.starved = false
	for _, call := range c.calls {
		call.schedule()
	}
}

// flushSoon is for those who must not wait for the socket. The lock is held.
func (c *conn) flushSoon() error {
	switch {
	case c.control.Len() > maxControlBytes:
		return errors.New("the client does not read")
	case c.flushing:
	case c.hasOutput():
		c.flushing = true
		c.server.workers.Go(c.flushAll)
	default:
		c.endIfDrained()
	}
	return nil
}

// flushAndUnlock writes one batch, unless another goroutine is writing. It leaves any more to a worker, so
// that one caller is not kept writing for all the others.
func (c *conn) flushAndUnlock() {
	defer c.mu.Unlock()
	if !c.flushing && c.hasOutput() {
		c.flushing = true
		c.writeBatch()
		c.flushing = false
	}
	_ = c.flushSoon() // the reader meets any error too
}

func (c *conn) flushAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.hasOutput() {
		c.writeBatch()
	}
	c.flushing = false
	c.endIfDrained()
}

// writeBatch lets go of the lock while it writes.
func (c *conn) writeBatch() {
	b := batches.Get().(*batch)
	b.socket, _ = c.socket.(vectored)
	b.text = append(b.text, c.control.Bytes()...)
	c.control.Reset()
	turns := 0
	for ; turns < len(c.ready) && b.size() < batchBytes; turns++ {
		c.ready[turns].scheduled = false
		c.ready[turns].emit(b)
	}
	left := copy(c.ready, c.ready[turns:])
	clear(c.ready[left:])
	c.ready, c.writing = c.ready[:left], b

	c.mu.Unlock()
	if b.size() > 0 && b.writeTo(c.socket) != nil {
		c.close()
	}
	c.mu.Lock()
	c.writing = nil
	b.recycle()
}

// batch is the frames of one write.
type batch struct {
	// socket is nil if everything must be copied into text.
	socket vectored
	// The frames are pieces, and then text[cut:]. Pieces may point into an array that text has outgrown.
	pieces, unwritten net.Buffers
	text              []byte
	cut, pieceBytes   int
	// block is where headers are encoded.
	block []byte
	// releases are for the messages whose memory is free once the batch has been written.
	releases []func()
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) size() int { return len(b.text) + b.pieceBytes }

func (b *batch) addFrameHeader(size int, kind http2.FrameType, flags http2.Flags, id uint32) {
	b.text = binary.BigEndian.AppendUint32(append(b.text, byte(size>>16), byte(size>>8), byte(size), byte(kind), byte(flags)), id)
}

func (b *batch) add(piece []byte) {
	if b.socket == nil || len(piece) < leastPieceBytes || b.size()+len(piece) <= copiedBytes {
		b.text = append(b.text, piece...)
		return
	}
	if b.cut < len(b.text) {
		b.pieces, b.cut = append(b.pieces, b.text[b.cut:]), len(b.text)
	}
	b.pieces, b.pieceBytes = append(b.pieces, piece), b.pieceBytes+len(piece)
}

// addHeaders adds a block of headers, in as many frames as it takes.
func (b *batch) addHeaders(block []byte, flags http2.Flags, id uint32) {
	b.block = block[:0]
	for kind := http2.FrameHeaders; len(block) > 0; kind, flags = http2.FrameContinuation, 0 {
		size := min(len(block), frameBytes)
		if size == len(block) {
			flags |= http2.FlagHeadersEndHeaders
		}
		b.addFrameHeader(size, kind, flags, id)
		b.text, block = append(b.text, block[:size]...), block[size:]
	}
}

func (b *batch) writeTo(socket net.Conn) error {
	if len(b.pieces) == 0 {
		_, err := socket.Write(b.text)
		return err
	}
	b.pieces = append(b.pieces, b.text[b.cut:])
	b.unwritten = b.pieces
	return b.socket.WriteBuffers(&b.unwritten)
}

func (b *batch) recycle() {
	for _, release := range b.releases {
		release()
	}
	clear(b.pieces)
	clear(b.releases)
	*b = batch{pieces: b.pieces[:0], text: b.text[:0], block: b.block, releases: b.releases[:0]}
	batches.Put(b)
}

// message is what is left to send of one message.
type message struct {
	prefix [prefixBytes]byte
	// left counts what is unsent of the prefix and the pieces, and prefixLeft of the prefix alone.
	left, prefixLeft int
	pieces           [][]byte
	release          func()
}

// emit adds the next size bytes to a batch.
func (m *message) emit(b *batch, size int) {
	m.left -= size
	n := min(size, m.prefixLeft)
	b.add(m.prefix[prefixBytes-m.prefixLeft:][:n])
	for m.prefixLeft, size = m.prefixLeft-n, size-n; size > 0; size -= n {
		n = min(size, len(m.pieces[0]))
		b.add(m.pieces[0][:n])
		if m.pieces[0] = m.pieces[0][n:]; len(m.pieces[0]) == 0 {
			m.pieces = m.pieces[1:]
		}
	}
}

func (c *Call) window() int64 { return c.conn.callWindow + c.granted }

// schedule gives the call a turn, if it has anything to send.
func (c *Call) schedule() {
	if !c.scheduled && !c.closed && (c.headerDue || len(c.queue) > 0 || c.finished) {
		c.scheduled, c.conn.ready = true, append(c.conn.ready, c)
	}
}

// emit adds to a batch what the call has queued, as far as the windows and its turn allow.
func (c *Call) emit(b *batch) {
	conn := c.conn
	if c.closed {
		return
	}
	if c.headerDue {
		c.headerDue, c.headerSent = false, true
		b.addHeaders(c.appendHeader(conn.beginBlock(b.block)), 0, c.id)
	}
	defer c.changed.Broadcast()
	for len(c.queue) > 0 {
		m := &c.queue[0]
		size := int(min(int64(m.left), frameBytes, c.window(), conn.window))
		if size <= 0 {
			conn.starved = conn.starved || conn.window <= 0
			conn.answerPing() // which may lead to a wider window
			return
		}
		if b.size() >= batchBytes {
			c.schedule()
			return
		}
		b.addFrameHeader(size, http2.FrameData, 0, c.id)
		m.emit(b, size)
		c.granted, conn.window, c.queuedBytes = c.granted-int64(size), conn.window-int64(size), c.queuedBytes-size
		if m.left == 0 {
			b.releases = append(b.releases, m.release)
			*m, c.queue = message{}, c.queue[1:]
		}
	}
	c.queue = c.firstQueue[:0]
	if c.finished {
		b.addHeaders(c.appendTrailer(conn.beginBlock(b.block)), http2.FlagHeadersEndStream, c.id)
		if !c.inputEnded { // so that the client stops sending
			conn.reset(c.id, http2.ErrCodeNo)
		}
		c.abandon()
	}
}
