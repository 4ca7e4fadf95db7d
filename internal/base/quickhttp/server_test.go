package quickhttp

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/harbor-mutual/recant/internal/base/fuzztest"
)

// describe is all that a handler can learn of a request.
func describe(r *http.Request) string {
	body, err := io.ReadAll(r.Body)
	return fmt.Sprintf("%s %q %q %q %q %d %q %v", r.Method, r.URL.Path, r.URL.RawQuery, r.Host, r.Header, r.ContentLength, body, err)
}

func echo(w http.ResponseWriter, r *http.Request) {
	if pause, err := time.ParseDuration(r.Header.Get("Pause")); err == nil {
		time.Sleep(pause)
	}
	text := describe(r)
	_, quick := w.(*reply)
	w.Header().Set("Quick", strconv.FormatBool(quick))
	w.Header().Set("Content-Length", strconv.Itoa(len(text)*20))
	for range 20 {
		_, _ = io.WriteString(w, text)
	}
}

// exactDeadlines gives the server the end of a net.Pipe. In bufconn, a deadline in the past can still
// strike after it has been replaced, and net/http sets one to end each request.
type exactDeadlines struct{ net.Listener }

func (l exactDeadlines) Accept() (net.Conn, error) {
	buffered, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	server, bridge := net.Pipe()
	for _, ends := range [][2]net.Conn{{bridge, buffered}, {buffered, bridge}} {
		go func() {
			_, _ = io.Copy(ends[0], ends[1])
			_ = ends[0].Close()
		}()
	}
	return server, nil
}

func start(t *testing.T) (*Server, func() (net.Conn, *bufio.Reader)) {
	l := bufconn.Listen(1 << 20)
	s := New(&http.Server{Handler: http.HandlerFunc(echo), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}, "/r/")
	go func() { _ = s.Serve(exactDeadlines{l}) }()
	t.Cleanup(func() { _ = s.Close() })
	return s, func() (net.Conn, *bufio.Reader) {
		conn, err := l.Dial()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn, bufio.NewReader(conn)
	}
}

const plainGet = "GET /r/a HTTP/1.1\r\nHost: h\r\n\r\n"

var plainRequests = []string{
	plainGet,
	"GET /r/a%2Fb//../%C3%A9+ HTTP/1.1\r\nhost:h:80\r\nconnection: Keep-Alive\r\nrecant-actor: \t zoë \r\n\r\n",
	"PUT /r/a HTTP/1.1\r\nHost: h\r\nContent-Length: 30\r\n\r\n" + plainGet,
	"PATCH /r/ HTTP/1.1\r\nHost: h\r\nContent-Length: 5000\r\n\r\n" + strings.Repeat("x", 5000),
}

var otherRequests = []string{
	"GET /other HTTP/1.1\r\nHost: h\r\n\r\n",
	"GET /r/a?b=c HTTP/1.1\r\nHost: h\r\n\r\n",
	"DELETE /r/a HTTP/1.1\nHost: h\n\n",
	"DELETE /r/a HTTP/1.1\r\nHost: h\r\nA: 1\r\nA: 2\r\n 3\r\n\r\n",
	"PUT /r/a HTTP/1.1\r\nHost: h\r\nContent-Length: 9000\r\n\r\n" + strings.Repeat("x", 9000),
	"DELETE /r/a HTTP/1.1\r\nHost: h\r\nLong: " + strings.Repeat("x", 9000) + "\r\n\r\n",
}

var chunkedRequests = []string{
	"PUT /r/a HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
	"PUT /r/a HTTP/1.1\r\nHost: h\r\nContent-Length: 41\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
}

func wantReply(t *testing.T, replies *bufio.Reader, request string) (quick bool) {
	t.Helper()
	resp, err := http.ReadResponse(replies, nil)
	if err != nil {
		t.Fatalf("%.80q: %v", request, err)
	}
	defer resp.Body.Close()
	want, _ := http.ReadRequest(bufio.NewReader(strings.NewReader(request)))
	delete(want.Header, "Host")
	if got, err := io.ReadAll(resp.Body); err != nil || string(got) != strings.Repeat(describe(want), 20) || resp.Header.Get("Date") == "" {
		t.Fatalf("%.80q was seen as %.200q (%v)", request, got, err)
	}
	return resp.Header.Get("Quick") == "true"
}

func TestAnyMixOfRequestsIsAnsweredInOrderHoweverItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := start(t)
		conn, replies := dial()
		rng, all := rand.New(rand.NewPCG(1, 2)), slices.Concat(plainRequests, otherRequests)
		for range 200 {
			requests := []string{plainGet}
			for range rng.IntN(6) {
				requests = append(requests, all[rng.IntN(len(all))])
			}
			go func() {
				for text, rng := strings.Join(requests, ""), rand.New(rand.NewPCG(3, uint64(len(requests)))); text != ""; time.Sleep(time.Millisecond) {
					n, _ := io.WriteString(conn, text[:min(len(text), 1+rng.IntN(1<<rng.IntN(15)))])
					text = text[n:]
				}
			}()
			for _, request := range requests {
				wantReply(t, replies, request)
			}
			time.Sleep(time.Second)
		}
		for _, request := range plainRequests {
			if _, _ = io.WriteString(conn, request); !wantReply(t, replies, request) {
				t.Errorf("%.80q was left to net/http", request)
			}
		}
	})
}

func TestNothingThatFollowsChunksIsTakenForARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := start(t)
		for _, chunked := range chunkedRequests {
			for _, requests := range [][]string{{chunked}, {plainGet, chunked}} {
				conn, replies := dial()
				_, _ = io.WriteString(conn, strings.Join(requests, "")+plainGet)
				for _, request := range requests {
					wantReply(t, replies, request)
				}
				if rest, _ := io.ReadAll(replies); len(rest) > 0 {
					t.Errorf("after %q came %.80q", requests, rest)
				}
				time.Sleep(time.Second) // net/http lingers
			}
		}
	})
}

func TestAConnectionThatIsIdleOrSlowIsClosed(t *testing.T) {
	for rest, want := range map[string]time.Duration{"": time.Minute, "GET /r/": 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			_, dial := start(t)
			conn, replies := dial()
			began := time.Now()
			_, _ = io.WriteString(conn, plainGet+rest)
			if _, _ = io.Copy(io.Discard, replies); time.Since(began) != want {
				t.Errorf("after %q it was closed in %v", rest, time.Since(began))
			}
		})
	}
}

func TestASlowBodyGetsTheTimeThatNetHTTPGivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const put = "PUT /r/a HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nslow"
		_, dial := start(t)
		conn, replies := dial()
		for _, late := range []int{4, 1} {
			_, _ = io.WriteString(conn, plainGet)
			wantReply(t, replies, plainGet)
			_, _ = io.WriteString(conn, put[:len(put)-late])
			time.Sleep(50 * time.Second)
			_, _ = io.WriteString(conn, put[len(put)-late:])
			wantReply(t, replies, put)
		}
	})
}

func TestShutdownAnswersWhatHasStartedAndWaitsForNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, dial := start(t)
		idle, idleReplies := dial()
		busy, busyReplies := dial()
		const slow = "GET /r/a HTTP/1.1\r\nHost: h\r\nPause: 3s\r\n\r\n"
		_, _ = io.WriteString(idle, plainGet)
		_, _ = io.WriteString(busy, plainGet+slow)
		synctest.Wait()
		began := time.Now()
		if err := s.Shutdown(context.Background()); err != nil || time.Since(began) != 3*time.Second {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
		wantReply(t, idleReplies, plainGet)
		wantReply(t, busyReplies, plainGet)
		last, _ := io.ReadAll(busyReplies)
		wantReply(t, bufio.NewReader(bytes.NewReader(last)), slow)
		if !bytes.Contains(last, []byte("\r\nConnection: close\r\n")) {
			t.Errorf("the last reply does not say that it is: %.200q", last)
		}
	})
}

// A request that is taken for plain must mean the same to net/http, and end at the same byte.
func FuzzParse(f *testing.F) {
	for _, request := range slices.Concat(otherRequests[:4], chunkedRequests, plainRequests[:3]) {
		for _, sent := range fuzztest.Mutants([]byte(request+"GET"), 500) {
			f.Add(sent)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		p := parsed{header: http.Header{}}
		size, verdict := p.parse(input, "/r/")
		if verdict != whole {
			return
		}
		rest := bufio.NewReader(bytes.NewReader(input))
		want, err := http.ReadRequest(rest)
		if err != nil {
			t.Fatal(err)
		}
		delete(want.Header, "Host")
		if got, want := describe(&p.request), describe(want); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
		if left, _ := io.ReadAll(rest); len(left) != len(input)-size || want.Close {
			t.Fatalf("it ends at %d, and for net/http at %d", size, len(input)-len(left))
		}
	})
}

// Whatever follows a plain request, in whatever pieces, the server goes on serving others, and stops cleanly.
func FuzzConnection(f *testing.F) {
	for i, request := range slices.Concat(otherRequests[:4], chunkedRequests, plainRequests[:3]) {
		for _, sent := range fuzztest.Mutants([]byte(request+plainGet), 200) {
			f.Add(sent, uint8(i*9))
		}
	}
	f.Fuzz(func(t *testing.T, sent []byte, pieceBytes uint8) {
		synctest.Test(t, func(t *testing.T) {
			s, dial := start(t)
			conn, replies := dial()
			_, _ = io.WriteString(conn, plainGet)
			wantReply(t, replies, plainGet)
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			for piece := range slices.Chunk(sent, 1+int(pieceBytes)) {
				_, _ = conn.Write(piece)
				synctest.Wait()
			}
			other, replies := dial()
			_, _ = io.WriteString(other, plainGet)
			wantReply(t, replies, plainGet)
			_ = conn.Close() // or echo would wait for the rest of a body for ever
			if err := s.Shutdown(t.Context()); err != nil {
				t.Error(err)
			}
		})
	})
}
