package grpcserve_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/harbor-mutual/recant/internal/base/fuzztest"
	"github.com/harbor-mutual/recant/internal/base/grpcserve"
	"github.com/harbor-mutual/recant/internal/base/vtcodec"
)

const (
	maxMessageBytes = 20 << 20
	unaryPath       = "/test/Unary"
	streamPath      = "/test/Stream"
)

type (
	payload = wrapperspb.BytesValue
	answer  func(*grpcserve.Call, *payload) (any, error)
)

func echo(_ *grpcserve.Call, p *payload) (any, error) { return p, nil }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serve(t *testing.T, l net.Listener, answer answer) *grpcserve.Server {
	s := grpcserve.New(grpcserve.Config{Codec: vtcodec.Codec{}, MaxMessageBytes: maxMessageBytes})
	next := func(call *grpcserve.Call, receive func(any) error) (any, error) {
		p := new(payload)
		if err := receive(p); err != nil {
			return nil, err
		}
		return answer(call, p)
	}
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: "test",
		Methods: []grpc.MethodDesc{{MethodName: "Unary", Handler: func(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return next(ctx.(*grpcserve.Call), receive)
		}}},
		Streams: []grpc.StreamDesc{{StreamName: "Stream", Handler: func(_ any, stream grpc.ServerStream) (err error) {
			for err == nil {
				var reply any
				if reply, err = next(stream.(*grpcserve.Call), stream.RecvMsg); err == nil {
					err = stream.SendMsg(reply)
				}
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}}},
	}, nil)
	go func() { _ = s.Serve(l) }()
	t.Cleanup(s.Stop)
	return s
}

func dial(t *testing.T, l net.Listener, opts ...grpc.DialOption) *grpc.ClientConn {
	if memory, ok := l.(*bufconn.Listener); ok {
		opts = append(opts, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return memory.DialContext(ctx) }))
	}
	conn, err := grpc.NewClient("passthrough:///"+l.Addr().String(), append(opts,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*maxMessageBytes)))...)
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func start(t *testing.T, answer answer) (*grpcserve.Server, *grpc.ClientConn) {
	l := bufconn.Listen(64 << 10)
	return serve(t, l, answer), dial(t, l)
}

func openStream(ctx context.Context, t *testing.T, conn *grpc.ClientConn) grpc.ClientStream {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, streamPath)
	check(t, err)
	return stream
}

// countingListener's connections write vectors, and count what is owed.
type countingListener struct {
	net.Listener
	owed, writes, held *atomic.Int64
}

type countingConn struct {
	net.Conn
	countingListener
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &countingConn{conn, l}, err
}

func (c *countingConn) Close() error  { return c.Conn.Close() }
func (c *countingConn) Owe(size int)  { c.owed.Add(int64(size)) }
func (c *countingConn) Hold(size int) { c.held.Add(int64(size)) }

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (c *countingConn) WriteBuffers(buffers *net.Buffers) error {
	c.writes.Add(1)
	_, err := buffers.WriteTo(c.Conn)
	return err
}

func counting(l net.Listener) countingListener {
	return countingListener{l, new(atomic.Int64), new(atomic.Int64), new(atomic.Int64)}
}

// Each reply is in pieces that are spoiled on release, so one that is released early comes back wrong.
func TestMessagesOfAnySizeComeBackWholeAmidCancellations(t *testing.T) {
	var unreleased atomic.Int64
	inPieces := func(_ *grpcserve.Call, p *payload) (any, error) {
		buffers, err := vtcodec.Codec{}.Marshal(p)
		data := buffers.Materialize()
		pieces := grpcserve.Pieces{Release: func() { clear(data); unreleased.Add(-1) }}
		for rest := data; len(rest) > 0; {
			n := min(len(rest), rand.IntN(1<<rand.IntN(17)))
			pieces.List, rest = append(pieces.List, rest[:n]), rest[n:]
		}
		unreleased.Add(1)
		return pieces, err
	}
	noise := make([]byte, 10<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for name, vectors := range map[string]bool{"copied": false, "vectors": true} {
		t.Run(name, func(t *testing.T) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			check(t, err)
			if vectors {
				l = counting(l)
			}
			server, conns := serve(t, l, inPieces), []*grpc.ClientConn{dial(t, l), dial(t, l, grpc.WithStaticStreamWindowSize(64<<10))}
			var callers sync.WaitGroup
			for caller := range 12 {
				rng, conn := rand.New(rand.NewPCG(1, uint64(caller))), conns[caller%2]
				stream := openStream(t.Context(), t, conn)
				callers.Go(func() {
					for i := range 40 {
						sent, got := &payload{Value: noise[i:][:rng.IntN(1<<rng.IntN(20))]}, new(payload)
						if i == 0 && caller < 2 {
							sent.Value = noise // larger than a window
						}
						var err error
						switch rng.IntN(3) {
						case 0:
							err = errors.Join(stream.SendMsg(sent), stream.RecvMsg(got))
						case 1:
							ctx, cancel := context.WithTimeout(t.Context(), time.Duration(rng.IntN(2000))*time.Microsecond)
							_ = conn.Invoke(ctx, unaryPath, sent, new(payload))
							cancel()
							fallthrough
						default:
							err = conn.Invoke(t.Context(), unaryPath, sent, got)
						}
						if err != nil || !bytes.Equal(got.Value, sent.Value) {
							t.Errorf("%d bytes came back as %d others (%v)", len(sent.Value), len(got.Value), err)
						}
					}
					if err := errors.Join(stream.CloseSend(), stream.RecvMsg(new(payload))); !errors.Is(err, io.EOF) {
						t.Errorf("the stream ended with %v", err)
					}
				})
			}
			callers.Wait()
			server.GracefulStop()
			if left := unreleased.Load(); left != 0 {
				t.Errorf("%d replies were not released", left)
			}
		})
	}
}

func TestMetadataAndErrorsTravel(t *testing.T) {
	message := "100% naïve\n" + strings.Repeat("long ", 5000)
	_, conn := start(t, func(call *grpcserve.Call, _ *payload) (any, error) {
		call.AddHeader("seen", "yes")
		failure, _ := status.New(codes.Aborted, message).WithDetails(&payload{Value: []byte(strings.Join(call.Metadata("Who"), ","))})
		return nil, failure.Err()
	})
	var header metadata.MD
	ctx := metadata.AppendToOutgoingContext(t.Context(), "who", "ann", "whom", "bob")
	failure := status.Convert(conn.Invoke(metadata.AppendToOutgoingContext(ctx, "who-bin", "zoë"), unaryPath, new(payload), new(payload), grpc.Header(&header)))
	if failure.Code() != codes.Aborted || failure.Message() != message || len(header["seen"]) != 1 {
		t.Fatalf("got %.100v, with the header %v", failure, header)
	}
	if who := string(failure.Details()[0].(*payload).Value); who != "ann,zoë" && who != "zoë,ann" {
		t.Errorf("the handler saw %q", who)
	}
}

func TestImproperCallsFailAlone(t *testing.T) {
	_, conn := start(t, echo)
	for want, err := range map[codes.Code]error{
		codes.Unimplemented:     conn.Invoke(t.Context(), "/test/Other", new(payload), new(payload)),
		codes.ResourceExhausted: conn.Invoke(t.Context(), unaryPath, &payload{Value: make([]byte, maxMessageBytes)}, new(payload)),
		codes.Internal:          conn.Invoke(metadata.AppendToOutgoingContext(t.Context(), "a", strings.Repeat("x", 40<<10)), unaryPath, new(payload), new(payload)),
		codes.OK:                conn.Invoke(t.Context(), unaryPath, new(payload), new(payload)),
	} {
		if status.Code(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAHandlerEndsWithItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan time.Time, 1)
		_, conn := start(t, func(call *grpcserve.Call, _ *payload) (any, error) {
			<-call.Done()
			deadline, _ := call.Deadline()
			ended <- deadline
			return nil, call.Err()
		})
		want := time.Now().Add(time.Hour) // which outlasts many pings
		ctx, cancel := context.WithDeadline(t.Context(), want)
		defer cancel()
		if err := conn.Invoke(ctx, unaryPath, new(payload), new(payload)); status.Code(err) != codes.DeadlineExceeded || !(<-ended).Equal(want) {
			t.Errorf("got %v", err)
		}
		time.AfterFunc(time.Second, func() { _ = conn.Close() })
		_ = conn.Invoke(t.Context(), unaryPath, new(payload), new(payload))
		<-ended
	})
}

func TestACleanStopAnswersAllThatStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started, answered atomic.Int64
		server, conn := start(t, func(_ *grpcserve.Call, p *payload) (any, error) {
			started.Add(1)
			time.Sleep(rand.N(10 * time.Second))
			return p, nil
		})
		var callers sync.WaitGroup
		for range 1500 { // more than a connection takes at once
			callers.Go(func() {
				for conn.Invoke(t.Context(), unaryPath, new(payload), new(payload)) == nil {
					answered.Add(1)
				}
			})
		}
		time.Sleep(12 * time.Second)
		server.GracefulStop()
		if callers.Wait(); started.Load() != answered.Load() || answered.Load() < 1500 {
			t.Errorf("%d calls started, and %d were answered", started.Load(), answered.Load())
		}
	})
}

func TestAStockClientsCallTakesOneWrite(t *testing.T) {
	countWrites(t, 2*time.Millisecond)
	countWrites(t, 200*time.Millisecond)
}

func countWrites(t *testing.T, between time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		memory := bufconn.Listen(64 << 10)
		l, conn := counting(memory), dial(t, memory)
		serve(t, l, echo)
		const calls = 200
		for range calls {
			check(t, conn.Invoke(t.Context(), unaryPath, &payload{Value: make([]byte, 2000)}, new(payload)))
			time.Sleep(between)
		}
		if writes := l.writes.Load(); writes > calls*11/10 {
			t.Errorf("%d calls took %d writes", calls, writes)
		}
	})
}

func TestRepliesThatAreDroppedAreNoLongerOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := bufconn.Listen(64 << 10)
		l, conn := counting(memory), dial(t, memory, grpc.WithStaticStreamWindowSize(64<<10))
		serve(t, l, echo)
		ctx, cancel := context.WithCancel(t.Context())
		check(t, openStream(ctx, t, conn).SendMsg(&payload{Value: make([]byte, 1<<20)}))
		synctest.Wait()
		unread := l.owed.Load()
		cancel()
		synctest.Wait()
		if sent := l.owed.Load(); unread < 1<<20 || sent > 64<<10 {
			t.Errorf("%d bytes were owed, and then %d", unread, sent)
		}
	})
}

func TestUploadsThatNoHandlerTakesAreNoLongerUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := bufconn.Listen(64 << 10)
		l := counting(memory)
		serve(t, l, echo)
		conn, err := memory.Dial()
		check(t, err)
		defer conn.Close()
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		part := append([]byte{0, 0, 1, 0, 0}, make([]byte, 995)...) // of a message of 64 KiB
		_, err = conn.Write(append([]byte(http2.ClientPreface), frames(func(f *http2.Framer, headers func(uint32, ...string)) {
			headers(1, ":method", "POST", ":scheme", "http", ":path", unaryPath, "content-type", "application/grpc")
			_ = f.WriteData(1, false, part)
			_ = f.WriteRSTStream(1, http2.ErrCodeCancel)
			_ = f.WriteData(1, false, part)
			headers(3, ":method", "POST", ":scheme", "http", ":path", "/test/Unknown", "content-type", "application/grpc")
			_ = f.WriteData(3, false, part)
			headers(5, callHeaders()...)
			_ = f.WriteData(5, false, part)
		})...))
		check(t, err)
		const headerBytes = 194
		if synctest.Wait(); l.held.Load() != headerBytes+1000 {
			t.Errorf("%d bytes are held, and only the last call's wait", l.held.Load())
		}
	})
}

// frames returns what a client might send after its preface.
func frames(write func(f *http2.Framer, headers func(id uint32, pairs ...string))) []byte {
	var out, block bytes.Buffer
	f, encoder := http2.NewFramer(&out, nil), hpack.NewEncoder(&block)
	_ = f.WriteSettings()
	write(f, func(id uint32, pairs ...string) {
		block.Reset()
		for ; len(pairs) > 0; pairs = pairs[2:] {
			_ = encoder.WriteField(hpack.HeaderField{Name: pairs[0], Value: pairs[1]})
		}
		_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
	})
	return out.Bytes()
}

func TestAClientThatFallsSilentOrNeverReadsIsClosed(t *testing.T) {
	pings := frames(func(f *http2.Framer, _ func(uint32, ...string)) {
		for range 100_000 {
			_ = f.WritePing(false, [8]byte{})
		}
	})
	for name, c := range map[string]struct {
		sent   string
		within time.Duration
	}{"no preface": {"", 11 * time.Second}, "silent": {http2.ClientPreface, 76 * time.Second}, "pings": {http2.ClientPreface + string(pings), 0}} {
		synctest.Test(t, func(t *testing.T) {
			l, began := bufconn.Listen(4<<10), time.Now()
			serve(t, l, echo)
			conn, err := l.Dial()
			check(t, err)
			_, _ = io.WriteString(conn, c.sent)
			if _, _ = io.Copy(io.Discard, conn); time.Since(began) > c.within {
				t.Errorf("%s: it was closed after %v", name, time.Since(began))
			}
		})
	}
}

// Whatever one client sends, the server goes on serving others, and leaves no goroutine when it stops.
func FuzzFrames(f *testing.F) {
	for _, path := range []string{unaryPath, streamPath} {
		for _, extra := range [][]string{nil, {"grpc-timeout", "1S"}, {"grpc-timeout", "x"}, {"a-bin", "!"}, {"grpc-encoding", "gzip"}} {
			seed := frames(func(f *http2.Framer, headers func(uint32, ...string)) {
				headers(1, append([]string{":method", "POST", ":scheme", "http", ":path", path, "content-type", "application/grpc"}, extra...)...)
				_ = f.WriteDataPadded(1, false, []byte{0, 0, 0, 0, 3, 10, 1, 7, 0, 0}, []byte{0})
				_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2}, http2.Setting{ID: http2.SettingHeaderTableSize})
				_ = f.WriteData(1, true, []byte{0, 0, 0})
				_ = f.WriteWindowUpdate(1, 1)
				headers(3, ":method", "GET", ":path", "/")
				_ = f.WriteRSTStream(3, http2.ErrCodeCancel)
			})
			for _, sent := range fuzztest.Mutants(seed, 150) {
				f.Add(sent)
			}
		}
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		synctest.Test(t, func(t *testing.T) {
			l := bufconn.Listen(64 << 10)
			server := serve(t, l, echo)
			conn, err := l.Dial()
			check(t, err)
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			_, _ = conn.Write(append([]byte(http2.ClientPreface), sent...))
			check(t, dial(t, l).Invoke(t.Context(), unaryPath, new(payload), new(payload)))
			server.GracefulStop()
		})
	})
}
