package quickhttp

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestATLSConnectionIsTakenAndGivenBack(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // for its certificate
	defer lender.Close()
	l, err := tls.Listen("tcp", "127.0.0.1:0", lender.TLS)
	if err != nil {
		t.Fatal(err)
	}
	s := New(&http.Server{Handler: http.HandlerFunc(echo), ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute}, "/r/")
	defer s.Close()
	go func() { _ = s.Serve(l) }()
	conn, err := tls.Dial("tcp", l.Addr().String(), lender.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	replies := bufio.NewReader(conn)
	for _, request := range slices.Repeat(slices.Concat(plainRequests, otherRequests), 3) {
		if _, _ = io.WriteString(conn, request); wantReply(t, replies, request) != slices.Contains(plainRequests, request) {
			t.Errorf("%.80q went the wrong way", request)
		}
	}
}
