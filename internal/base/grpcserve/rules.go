package grpcserve

import (
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// This file has the rules of HTTP/2 (RFC 9113) that the framer leaves to its caller.

const noLength = -1

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// checkOrder refuses a frame that comes before the client's settings, or before its stream's headers.
func (c *conn) checkOrder(head http2.FrameHeader) error {
	if c.greeted = c.greeted || head.Type == http2.FrameSettings; !c.greeted {
		return errProtocol
	}
	needsStream := head.Type == http2.FrameData || head.Type == http2.FrameRSTStream || head.Type == http2.FrameWindowUpdate && head.StreamID != 0
	if needsStream && c.idle(head.StreamID) {
		return errProtocol
	}
	return nil
}

// idle reports whether a stream has never been opened. Even numbers are the server's, which opens none.
func (c *conn) idle(id uint32) bool { return id%2 == 0 || id > c.lastID }

// wellFormed reports whether fields make a request, and returns its content-length, or noLength.
func wellFormed(fields []hpack.HeaderField) (length int64, ok bool) {
	length, required := noLength, 0
	for _, f := range fields {
		switch f.Name {
		case ":method", ":scheme", ":path": // the reader allows each once
			if f.Value != "" {
				required++
			}
		case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
			return 0, false
		case "te":
			if f.Value != "trailers" {
				return 0, false
			}
		case "content-length":
			n, err := strconv.ParseUint(f.Value, 10, 63)
			if err != nil || length != noLength && length != int64(n) {
				return 0, false
			}
			length = int64(n)
		}
	}
	return length, required == 3
}
