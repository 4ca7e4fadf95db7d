package grpcserve

import (
	"io"
	"math"
	"time"

	"golang.org/x/net/http2"
)

const (
	// A connection that is quiet for a whole period is pinged, and closed if it stays quiet for another.
	quietPeriod = 25 * time.Second
	// drainPatience is how long a client has to show that it has heard of a stop.
	drainPatience = 5 * time.Second
	// linger lets a client read the last frames. Closing a socket with unread input would discard them.
	linger = time.Second
	// A stock client pings after each reply, to size its windows, but only once its last ping is answered.
	// To answer at once doubles a small call's system calls. So unless a window is in the way, the answer waits.
	// It can wait longer if the ping is known to be no keepalive.
	pingDelay, sizingPingDelay = 100 * time.Millisecond, 5 * time.Second
)

// sizingPing is what grpc-go sends for that purpose alone.
var sizingPing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

// stage is how far a connection is through a clean stop.
type stage uint8

const (
	serving stage = iota
	// warned: the client has been told to start no more calls, and those already on their way are taken.
	warned
	// goneAway: it has been told which call was the last.
	goneAway
	// lingering: everything has been sent.
	lingering
)

// life is what keeps a connection open, and ends it.
type life struct {
	stage         stage
	heard, pinged bool
	// unanswered is a ping, if owesPing is set.
	unanswered [8]byte
	owesPing   bool

	quietTimer, pingTimer, stopTimer *time.Timer
}

// after runs do with the lock held, and then sends what it has queued.
func (c *conn) after(d time.Duration, do func()) *time.Timer {
	return time.AfterFunc(d, func() {
		c.mu.Lock()
		if !c.closed {
			do()
		}
		c.flushAndUnlock()
	})
}

func (c *conn) stopTimers() {
	for _, timer := range [...]*time.Timer{c.quietTimer, c.pingTimer, c.stopTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
}

func (c *conn) watch() {
	c.quietTimer = c.after(quietPeriod, func() {
		if !c.heard && c.pinged {
			go c.close()
			return
		}
		if c.pinged, c.heard = !c.heard, false; c.pinged {
			_ = c.controlFramer.WritePing(false, [8]byte{})
		}
		c.quietTimer.Reset(quietPeriod)
	})
}

func (c *conn) takePing(f *http2.PingFrame) {
	if f.IsAck() {
		if f.Data == drainPing {
			c.goAway()
		}
		return
	}
	c.answerPing()
	c.unanswered, c.owesPing = f.Data, true
	delay := pingDelay
	if f.Data == sizingPing {
		delay = sizingPingDelay
	}
	switch {
	case c.largeLately:
		c.largeLately = false
		c.answerPing()
	case c.pingTimer == nil:
		c.pingTimer = c.after(delay, c.answerPing)
	default:
		c.pingTimer.Reset(delay)
	}
}

func (c *conn) answerPing() {
	if c.owesPing {
		c.owesPing = false
		_ = c.controlFramer.WritePing(true, c.unanswered)
	}
}

// drain begins a clean stop. The ping's answer shows that no call is still on its way.
func (c *conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed || c.stage != serving:
	case c.socket == nil:
		go c.close()
	default:
		c.stage, c.stopTimer = warned, c.after(drainPatience, c.goAway)
		_ = c.controlFramer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		_ = c.controlFramer.WritePing(false, drainPing)
		_ = c.flushSoon() // the reader meets any error too
	}
}

func (c *conn) goAway() {
	if c.stage == warned {
		c.stage = goneAway
		_ = c.controlFramer.WriteGoAway(c.lastID, http2.ErrCodeNo, nil)
	}
}

// endIfDrained is for a connection with nothing left to send. The client usually closes it first.
func (c *conn) endIfDrained() {
	if c.stage == goneAway && len(c.calls) == 0 && !c.closed {
		c.stopTimer.Stop()
		c.stage, c.stopTimer = lingering, time.AfterFunc(linger, c.close)
	}
}

// giveUp tells a client why its connection is about to be closed, unless that would take long.
func (c *conn) giveUp(code http2.ErrCode) {
	defer time.AfterFunc(linger, c.close).Stop()
	c.mu.Lock()
	for _, call := range c.calls {
		call.abandon()
	}
	_ = c.controlFramer.WriteGoAway(c.lastID, code, nil)
	writes := !c.flushing
	c.flushAndUnlock()
	if half, ok := c.raw.(interface{ CloseWrite() error }); ok && writes {
		_ = half.CloseWrite() // it fails only once closed
	}
	_, _ = io.Copy(io.Discard, c.raw) // see linger
}
