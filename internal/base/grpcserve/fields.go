package grpcserve

import (
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// usualFields is how many a stock client sends, with a token, a causal token, an actor and a deadline.
const usualFields = 12

const frameHeaderBytes = 9

// request is a HEADERS frame, with the fields of its whole block.
type request struct {
	*http2.HeadersFrame
	fields []hpack.HeaderField
	// room is how many more bytes its fields may have. Once that is negative, or one is invalid, no more are kept.
	room    int
	invalid bool
}

// frameReader is a framer that gives a *request for each block of headers. The framer's own way checks a
// token again in every call, and allocates five times, which was a tenth of a single read.
type frameReader struct {
	framer  *http2.Framer
	decoder *hpack.Decoder
	request request
	// token is the last one that was found valid.
	token string
}

func newFrameReader(in *input) *frameReader {
	r := &frameReader{framer: http2.NewFramer(nil, in)}
	r.framer.SetMaxReadFrameSize(frameBytes)
	r.framer.SetReuseFrames()
	r.decoder = hpack.NewDecoder(headerTableBytes, r.take)
	r.decoder.SetMaxStringLength(maxHeaderBytes)
	return r
}

// next returns a frame that lasts until the next call, but for a request's fields.
func (r *frameReader) next() (http2.Frame, error) {
	r.request = request{}
	frame, err := r.framer.ReadFrame()
	first, ok := frame.(*http2.HeadersFrame)
	if !ok || err != nil {
		return frame, err
	}
	req := &r.request
	*req = request{HeadersFrame: first, fields: make([]hpack.HeaderField, 0, usualFields), room: maxHeaderBytes}
	// A block that is refused is decoded all the same, as later ones build on it, unless it is far too long.
	for fragment, last, left := first.HeaderBlockFragment(), first.HeadersEnded(), 2*maxHeaderBytes; ; {
		if left -= frameHeaderBytes + len(fragment); left < 0 {
			return nil, errProtocol
		}
		if _, err := r.decoder.Write(fragment); err != nil || last && r.decoder.Close() != nil {
			return nil, http2.ConnectionError(http2.ErrCodeCompression)
		}
		if last {
			break
		}
		if frame, err = r.framer.ReadFrame(); err != nil {
			return nil, err
		}
		more := frame.(*http2.ContinuationFrame) // the framer allows no other
		fragment, last = more.HeaderBlockFragment(), more.HeadersEnded()
	}
	if req.invalid {
		return nil, http2.StreamError{StreamID: first.StreamID, Code: http2.ErrCodeProtocol}
	}
	return req, nil
}

func (r *frameReader) take(f hpack.HeaderField) {
	req := &r.request
	if req.room < 0 || req.invalid {
		return
	}
	if req.invalid = !req.mayAdd(f) || f.Value != r.token && !httpguts.ValidHeaderFieldValue(f.Value); req.invalid {
		return
	}
	if f.Name == "authorization" && len(f.Value) < headerTableBytes {
		r.token = f.Value
	}
	req.fields, req.room = append(req.fields, f), req.room-int(f.Size())
}

// mayAdd reports whether a field's name may come next.
func (req *request) mayAdd(f hpack.HeaderField) bool {
	switch f.Name {
	case ":method", ":scheme", ":path", ":authority", ":protocol":
		return !slices.ContainsFunc(req.fields, func(earlier hpack.HeaderField) bool { return !earlier.IsPseudo() || earlier.Name == f.Name })
	}
	return httpguts.ValidHeaderFieldName(f.Name) && strings.ToLower(f.Name) == f.Name
}

// appendField spells a field out. So replies need no table, whose look-ups cost more than their few bytes do.
func appendField(block []byte, name, value string) []byte {
	const neverIndexed = 0x10
	return appendText(appendText(append(block, neverIndexed), name), value)
}

// appendText appends a string literal of RFC 7541, section 5.2.
func appendText(block []byte, text string) []byte {
	const longest = 1<<7 - 1 // that one byte can say
	if block = append(block, byte(min(len(text), longest))); len(text) >= longest {
		block = binary.AppendUvarint(block, uint64(len(text)-longest))
	}
	return append(block, text...)
}
