package shelf

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func testBucket(t *testing.T, endpoint string) *bucket {
	s, err := openBucket("backups", S3Config{Endpoint: endpoint, AccessKey: "a", SecretKey: "s"}, 500*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	return s.(*bucket)
}

// Signing a URL makes no connection.
func TestTheEndpointThatIsNamedIsTheOneCalled(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		signed, err := testBucket(t, "https://"+host).client.PresignedGetObject(t.Context(), "backups", "piece", time.Minute, nil)
		if err != nil || signed.Host != "backups."+host {
			t.Errorf("with the endpoint %s, a request goes to %v (%v)", host, signed, err)
		}
	}
}

func TestADownloadThatBreaksOffIsRepeated(t *testing.T) {
	want := bytes.Repeat([]byte("piece"), 10_000)
	for name, c := range map[string]struct {
		failures int32
		stalls   bool
	}{"cut": {2, false}, "stalled": {1, true}, "cut every time": {attempts, false}} {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				w.Header().Set("Content-Length", fmt.Sprint(len(want)))
				if requests.Add(1) > c.failures {
					_, _ = w.Write(want)
				} else if _, _ = w.Write(want[:len(want)/2]); c.stalls {
					<-r.Context().Done()
				}
			}))
			defer server.Close()
			got, err := testBucket(t, server.URL).Get(t.Context(), "piece", 1<<20)
			if hopeless := c.failures == attempts; hopeless != (err != nil) || !hopeless && !bytes.Equal(got, want) {
				t.Errorf("got %d of %d bytes in %d requests: %v", len(got), len(want), requests.Load(), err)
			}
		})
	}
}

func TestAnUploadThatStallsIsRepeated(t *testing.T) {
	const size = 32 << 20 // more than the sockets hold
	var requests, received atomic.Int64
	done := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if requests.Add(1) == 1 {
			<-done
			return
		}
		n, _ := io.Copy(io.Discard, r.Body)
		received.Store(n)
	}))
	defer server.Close()
	defer close(done)
	if err := testBucket(t, server.URL).Put(t.Context(), "piece", make([]byte, size)); err != nil || received.Load() < size {
		t.Errorf("%d of %d bytes arrived: %v", received.Load(), size, err)
	}
}

func TestNothingIsWrittenUnderAPrefixThatServersTidy(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was sent", r.URL) }))
	defer server.Close()
	for _, prefix := range []string{"prod//harbor", "./dot", "x/../y", `back\slash`} {
		b := testBucket(t, server.URL)
		if b.prefix = prefix + "/"; b.Put(t.Context(), "pieces/1", nil) == nil {
			t.Errorf("%s took an object", prefix)
		}
	}
}

func TestARequestThatWasSpoiledOnItsWayIsRepeated(t *testing.T) {
	const listing = `<ListBucketResult><Contents><Key>pieces/a</Key><Size>5</Size></Contents></ListBucketResult>`
	refusal := func(code string) string { return "<Error><Code>" + code + "</Code></Error>" }
	for name, c := range map[string]struct {
		status      int
		body        string
		cut, isList bool
		hopeless    bool
	}{
		"a listing that breaks off": {status: 200, body: listing, cut: true, isList: true},
		"an error that breaks off":  {status: 503, body: refusal("SlowDown"), cut: true},
		"a bad digest":              {status: 400, body: refusal("BadDigest")},
		"an incomplete body":        {status: 400, body: refusal("IncompleteBody")},
		"a conflict":                {status: 409, body: refusal("OperationAborted")},
		"a denial":                  {status: 403, body: refusal("AccessDenied"), hopeless: true},
	} {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if requests.Add(1) > 1 {
					_, _ = io.WriteString(w, listing)
					return
				}
				w.Header().Set("Content-Length", fmt.Sprint(len(c.body)))
				w.WriteHeader(c.status)
				if c.cut {
					c.body = c.body[:len(c.body)/2]
				}
				_, _ = io.WriteString(w, c.body)
			}))
			defer server.Close()
			b := testBucket(t, server.URL)
			if !c.isList {
				if err := b.Put(t.Context(), "pieces/a", []byte("piece")); c.hopeless != (err != nil) {
					t.Errorf("after %d requests: %v", requests.Load(), err)
				}
			} else if sizes, err := b.List(t.Context(), "pieces"); err != nil || sizes["pieces/a"] != 5 {
				t.Errorf("listed %v: %v", sizes, err)
			}
		})
	}
}
