package httpapi_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// The write is applied, its connection breaks, and its shard goes down. Go's client then sends it again by itself.
func TestAWriteThatTheHTTPLibrarySendsAgain(t *testing.T) {
	var attempts atomic.Int32
	a := newAPI(t, func(_ context.Context, req proto.Message) (proto.Message, error) {
		if _, writes := req.(*pb.WriteRequest); writes && attempts.Add(1) > 1 {
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no majority")
		}
		return nil, nil
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && attempts.Load() == 0 {
			a.handler.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		a.handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	var broken error
	for _, method := range []string{http.MethodGet, http.MethodPut} { // only a connection that has been used is given a second try
		req, _ := http.NewRequestWithContext(t.Context(), method, server.URL+"/v1/records/k", strings.NewReader(map[string]string{http.MethodPut: `{"value":1}`}[method]))
		req.Header = http.Header{"Authorization": {"Bearer " + a.token}, "Idempotency-Key": {"once"}}
		resp, err := server.Client().Do(req)
		if err != nil {
			t.Fatal(err)
		}
		text, err := io.ReadAll(resp.Body)
		if err := errors.Join(err, resp.Body.Close()); err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(text), `"unavailable"`) {
			broken = errors.New("a write that was applied is reported as unavailable")
		}
	}
	knownbug.Shows(t, "library-resend-hides-applied-write", broken)
}
