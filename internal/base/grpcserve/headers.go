package grpcserve

import (
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Metadata whose name ends in binarySuffix travels in base64.
const binarySuffix = "-bin"

const noTimeout time.Duration = -1

var timeoutUnits = map[byte]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

// refusal is the answer to a request that is not a proper call.
type refusal struct {
	httpStatus int
	err        error
}

func (c *Call) field(name string) string {
	for _, f := range c.fields {
		if f.Name == name {
			return f.Value
		}
	}
	return ""
}

func (c *Call) checkHeaders() (timeout time.Duration, _ *refusal) {
	refuse := func(httpStatus int, code codes.Code, format string, args ...any) (time.Duration, *refusal) {
		return noTimeout, &refusal{httpStatus, status.Errorf(code, format, args...)}
	}
	if subtype, ok := strings.CutPrefix(c.field("content-type"), "application/grpc"); !ok || subtype != "" && subtype[0] != '+' && subtype[0] != ';' {
		return refuse(http.StatusUnsupportedMediaType, codes.InvalidArgument, "this port serves only gRPC")
	}
	if c.field(":method") != http.MethodPost {
		return refuse(http.StatusMethodNotAllowed, codes.Internal, "a call's method must be POST")
	}
	timeout = noTimeout
	for _, f := range c.fields {
		switch {
		case f.Name == "grpc-encoding" && f.Value != "identity":
			c.trailer = append(c.trailer, hpack.HeaderField{Name: "grpc-accept-encoding", Value: "identity"})
			return refuse(http.StatusOK, codes.Unimplemented, "the encoding %.20q is not supported", f.Value)
		case f.Name == "grpc-timeout":
			if timeout = parseTimeout(f.Value); timeout == noTimeout {
				return refuse(http.StatusBadRequest, codes.Internal, "malformed grpc-timeout %.20q", f.Value)
			}
		case strings.HasSuffix(f.Name, binarySuffix):
			if _, err := decodeBinary(f.Value); err != nil {
				return refuse(http.StatusBadRequest, codes.Internal, "malformed metadata %.100q: %v", f.Name, err)
			}
		}
	}
	return timeout, nil
}

// parseTimeout reads up to eight digits and a unit, or returns noTimeout.
func parseTimeout(text string) time.Duration {
	if len(text) < 2 || len(text) > 9 {
		return noTimeout
	}
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	unit := timeoutUnits[text[len(text)-1]]
	if err != nil || unit == 0 {
		return noTimeout
	}
	return min(time.Duration(count), math.MaxInt64/unit) * unit
}

// decodeBinary reads one value, or several that were joined with commas on their way.
func decodeBinary(text string) (values []string, _ error) {
	for part := range strings.SplitSeq(text, ",") {
		data, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(strings.TrimSpace(part), "="))
		if err != nil {
			return nil, err
		}
		values = append(values, string(data))
	}
	return values, nil
}

// Metadata returns what the client sent under a name, in any case. Text that is not ASCII can travel only with
// "-bin" after the name, so what came under that is included.
func (c *Call) Metadata(name string) (values []string) {
	for _, f := range c.fields {
		bare, binary := strings.CutSuffix(f.Name, binarySuffix)
		if len(bare) != len(name) || !strings.EqualFold(bare, name) {
			continue
		}
		if binary {
			decoded, _ := decodeBinary(f.Value) // it has been checked
			values = append(values, decoded...)
		} else {
			values = append(values, f.Value)
		}
	}
	return values
}

// AddHeader adds printable text to the reply's header, under a name in lower case. It does nothing once that has been sent.
func (c *Call) AddHeader(name, value string) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.header = append(c.header, hpack.HeaderField{Name: name, Value: value})
}

// SetHeader implements grpc.ServerStream.
func (c *Call) SetHeader(md metadata.MD) error {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.header = appendMetadata(c.header, md)
	return c.ended()
}

// SendHeader implements grpc.ServerStream.
func (c *Call) SendHeader(md metadata.MD) error {
	err := c.SetHeader(md)
	c.conn.mu.Lock()
	c.headerDue = !c.headerSent
	c.schedule()
	c.conn.flushAndUnlock()
	return err
}

// SetTrailer implements grpc.ServerStream.
func (c *Call) SetTrailer(md metadata.MD) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.trailer = appendMetadata(c.trailer, md)
}

func appendMetadata(fields []hpack.HeaderField, md metadata.MD) []hpack.HeaderField {
	for name, values := range md {
		for _, value := range values {
			if strings.HasSuffix(name, binarySuffix) {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			fields = append(fields, hpack.HeaderField{Name: name, Value: value})
		}
	}
	return fields
}

func (c *conn) beginBlock(block []byte) []byte {
	const noTable = 0x20
	if c.owesTableSize {
		c.owesTableSize, block = false, append(block, noTable)
	}
	return block
}

func (c *Call) appendHeader(block []byte) []byte {
	const statusOK, contentType = "\x88", "\x0f\x10" // from HPACK's fixed table
	if c.refusal == nil {
		block = append(block, statusOK...)
	} else {
		block = appendField(block, ":status", strconv.Itoa(c.refusal.httpStatus))
	}
	block = appendText(append(block, contentType...), "application/grpc")
	for _, f := range c.header {
		block = appendField(block, f.Name, f.Value)
	}
	return block
}

// appendTrailer begins with the header, if none has been sent.
func (c *Call) appendTrailer(block []byte) []byte {
	if !c.headerSent {
		block = c.appendHeader(block)
	}
	result, isStatus := status.FromError(c.result)
	if !isStatus {
		result = status.FromContextError(c.result)
	}
	block = appendField(block, "grpc-status", strconv.Itoa(int(result.Code())))
	if c.result != nil {
		md := metadata.Pairs("grpc-message", percentEncoded(result.Message()))
		if details, err := proto.Marshal(result.Proto()); err == nil && len(result.Details()) > 0 {
			md.Set("grpc-status-details-bin", string(details))
		}
		c.trailer = appendMetadata(c.trailer, md)
	}
	for _, f := range c.trailer {
		block = appendField(block, f.Name, f.Value)
	}
	return block
}

func percentEncoded(text string) string {
	var out []byte
	for _, b := range []byte(strings.ToValidUTF8(text, "\uFFFD")) {
		if b < ' ' || b > '~' || b == '%' {
			out = fmt.Appendf(out, "%%%02X", b)
		} else {
			out = append(out, b)
		}
	}
	return string(out)
}
