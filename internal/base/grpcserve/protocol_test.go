package grpcserve_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/harbor-mutual/recant/internal/base/grpcserve"
)

func callHeaders(more ...string) []string {
	return append([]string{":method", "POST", ":scheme", "http", ":path", unaryPath, "content-type", "application/grpc"}, more...)
}

// endings sends frames, and lists the resets, statuses and goodbyes that come back.
func endings(t *testing.T, answer answer, sent []byte) (got []string) {
	synctest.Test(t, func(t *testing.T) {
		l := bufconn.Listen(64 << 10)
		serve(t, l, answer)
		conn, err := l.Dial()
		check(t, err)
		defer conn.Close()
		_, err = conn.Write(append([]byte(http2.ClientPreface), sent...))
		check(t, err)
		check(t, conn.SetReadDeadline(time.Now().Add(5*time.Second)))
		framer := http2.NewFramer(nil, conn)
		framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			switch f := frame.(type) {
			case *http2.GoAwayFrame:
				got = append(got, fmt.Sprint("goaway ", f.ErrCode))
			case *http2.RSTStreamFrame:
				got = append(got, fmt.Sprint("reset ", f.ErrCode))
			case *http2.MetaHeadersFrame:
				for _, field := range f.Fields {
					if field.Name == "grpc-status" || field.Name == "grpc-accept-encoding" {
						got = append(got, field.Name+" "+field.Value)
					}
				}
			}
		}
	})
	return got
}

func TestBreachesOfTheProtocolAreNamed(t *testing.T) {
	type step func(*http2.Framer, func(uint32, ...string))
	open := func(id uint32, pairs ...string) step {
		return func(_ *http2.Framer, headers func(uint32, ...string)) { headers(id, pairs...) }
	}
	raw := func(kind http2.FrameType, flags http2.Flags, id uint32, body ...byte) step {
		return func(f *http2.Framer, _ func(uint32, ...string)) { _ = f.WriteRawFrame(kind, flags, id, body) }
	}
	message := func(id uint32) step { return raw(http2.FrameData, http2.FlagDataEndStream, id, 0, 0, 0, 0, 0) }
	with := func(pairs ...string) []step { return []step{open(1, callHeaders(pairs...)...), message(1)} }
	cancel := raw(http2.FrameRSTStream, 0, 1, 0, 0, 0, 8)
	const fatal, malformed, answered = "goaway PROTOCOL_ERROR", "reset PROTOCOL_ERROR", "grpc-status 0"
	for name, c := range map[string]struct {
		steps []step
		want  string
	}{
		"data on an idle stream":     {[]step{message(1)}, fatal},
		"a reset of an idle stream":  {[]step{cancel}, fatal},
		"window for an idle stream":  {[]step{raw(http2.FrameWindowUpdate, 0, 1, 0, 0, 0, 1)}, fatal},
		"data after a reset":         {[]step{open(1, callHeaders()...), cancel, message(1)}, "reset STREAM_CLOSED"},
		"an oversized frame":         {[]step{open(1, callHeaders()...), raw(http2.FrameData, 0, 1, make([]byte, 16<<10+1)...)}, "goaway FRAME_SIZE_ERROR"},
		"no scheme":                  {[]step{open(1, ":method", "POST", ":path", unaryPath), message(1)}, malformed},
		"a header of HTTP/1":         {with("connection", "close"), malformed},
		"another te":                 {with("te", "gzip"), malformed},
		"too short a content-length": {with("content-length", "4"), malformed},
		"too long a content-length":  {with("content-length", "6"), malformed},
		"a true content-length":      {with("content-length", "5", "te", "trailers"), answered},
		"a line break in a token":    {with("authorization", "good", "authorization", "ba\nd"), malformed},
		"a late pseudo-header":       {with(":authority", "host"), malformed},
		"a path twice":               {[]step{open(1, append([]string{":path", ""}, callHeaders()...)...), message(1)}, malformed},
		"a reply's pseudo-header":    {[]step{open(1, append([]string{":status", "200"}, callHeaders()...)...), message(1)}, malformed},
		"too many headers":           {append(with(slices.Repeat([]string{"x", "y"}, 1000)...), open(3, callHeaders("x", "y")...), message(3)), "reset FRAME_SIZE_ERROR, " + answered},
		"headers that stop short":    {[]step{raw(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, 0x40, 5, 'x')}, "goaway COMPRESSION_ERROR"},
		"headers without end":        {append([]step{raw(http2.FrameHeaders, 0, 1, 0x83)}, slices.Repeat([]step{raw(http2.FrameContinuation, 0, 1, slices.Repeat([]byte{0x90}, 16<<10)...)}, 4)...), fatal},
		"a client with no table":     {append([]step{raw(http2.FrameSettings, 0, 0, 0, 1, 0, 0, 0, 0)}, with()...), answered},
		"a call after a bad one":     {append(with("Upper", "case"), open(3, callHeaders()...), message(3)), malformed + ", " + answered},
	} {
		got := endings(t, echo, frames(func(f *http2.Framer, headers func(uint32, ...string)) {
			for _, step := range c.steps {
				step(f, headers)
			}
		}))
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func callWith(pairs ...string) []byte {
	return frames(func(f *http2.Framer, headers func(uint32, ...string)) {
		headers(1, callHeaders(pairs...)...)
		_ = f.WriteData(1, true, make([]byte, 5))
	})
}

func TestJoinedBinaryValuesAreSplit(t *testing.T) {
	var seen []string
	got := endings(t, func(call *grpcserve.Call, p *payload) (any, error) {
		seen = call.Metadata("route")
		return p, nil
	}, callWith("route-bin", "ZWFzdA==, d2VzdA"))
	if !slices.Equal(seen, []string{"east", "west"}) {
		t.Errorf("the handler saw %q, and the client %q", seen, got)
	}
}

func TestARefusedEncodingComesWithThoseAccepted(t *testing.T) {
	if got := endings(t, echo, callWith("grpc-encoding", "gzip")); !slices.Contains(got, "grpc-accept-encoding identity") {
		t.Errorf("got %q", got)
	}
}

func TestAStockRetryPolicyRepeatsRefusedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, refusals := bufconn.Listen(64<<10), []codes.Code{codes.Unavailable, codes.ResourceExhausted, codes.Unavailable}
		var attempts atomic.Int64
		serve(t, l, func(call *grpcserve.Call, _ *payload) (any, error) {
			call.AddHeader("seen", "yes")
			return nil, status.Error(refusals[attempts.Add(1)-1], "not now")
		})
		conn := dial(t, l, grpc.WithDefaultServiceConfig(`{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 3,
			"initialBackoff": "0.1s", "maxBackoff": "1s", "backoffMultiplier": 2, "retryableStatusCodes": ["UNAVAILABLE", "RESOURCE_EXHAUSTED"]}}]}`))
		var trailer metadata.MD
		err := conn.Invoke(t.Context(), unaryPath, new(payload), new(payload), grpc.Trailer(&trailer))
		if attempts.Load() != 3 || len(trailer["seen"]) != 1 {
			t.Errorf("got %v after %d attempts, with the trailer %v", err, attempts.Load(), trailer)
		}
	})
}

func TestAnsweredCallsHoldNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := bufconn.Listen(64 << 10)
		l, conn := counting(memory), dial(t, memory)
		serve(t, l, echo)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", strings.Repeat("x", 8000))
		for size := range 100 {
			check(t, conn.Invoke(ctx, unaryPath, &payload{Value: make([]byte, size<<10)}, new(payload)))
			_ = conn.Invoke(ctx, "/test/Unknown", &payload{Value: make([]byte, size<<10)}, new(payload))
		}
		if synctest.Wait(); l.held.Load() != 0 {
			t.Errorf("%d bytes are held", l.held.Load())
		}
	})
}
