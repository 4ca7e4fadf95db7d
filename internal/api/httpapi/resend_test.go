package httpapi_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/api/httpapi"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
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
		if method == http.MethodPut && (attempts.Load() != 2 || !strings.Contains(string(text), `"code":"outcome_unknown"`)) {
			t.Errorf("after %d attempts, of which the first was applied: %s", attempts.Load(), text)
		}
	}
}

func TestOnlyARequestThatNothingRepeatsIsToldThatItWasNotApplied(t *testing.T) {
	const patch, batch = `PATCH /v1/records/k {"patch":1,"unconditional":true}`, `POST /v1/write {"writes":[{"op":"put","key":"k","value":1,"idempotency_key":"i"}]}`
	for _, c := range []struct {
		request, header string
		doubted         bool
	}{
		{`PUT /v1/records/k {"value":1}`, "", true},
		{`DELETE /v1/records/k {"overwrite":true}`, "", true},
		{`PUT /v1/suspensions/job {"reason":"why"}`, "", true},
		{patch, "Idempotency-Key", true},
		{patch, "X-Idempotency-Key", true},
		{batch, "Idempotency-Key", true},
		{`POST /v1/rollbacks/r1/pause`, "Idempotency-Key", true},
		{patch, "", false},
		{batch, "", false},
		{`POST /v1/rollbacks/r1/pause`, "", false},
		{`GET /v1/records/k`, "Idempotency-Key", false},
		{`POST /v1/read {"keys":["k"]}`, "Idempotency-Key", false},
	} {
		for _, code := range []pb.Code{pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_OVERLOADED} {
			refusal := &pb.Error{Code: code, Message: "no", RetryAfterMs: 1001}
			a := newAPI(t, func(context.Context, proto.Message) (proto.Message, error) { return nil, refusal })
			want := `"code":"` + code.Name() + `","message":"no","retry_after_ms":1001`
			if c.doubted {
				want = `"code":"outcome_unknown","message":"` + httpapi.PerhapsRepeated + code.Name() + `: no","retry_after_ms":1001`
			}
			for _, handler := range []http.Handler{a.handler, httpapi.NotServing(func() *pb.Error { return refusal })} {
				parts := append(strings.SplitN(c.request, " ", 3), "")
				r, w := httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
				r.Header.Set("Authorization", "Bearer "+a.token)
				r.Header.Set(cmp.Or(c.header, "Other"), "once")
				if handler.ServeHTTP(w, r); !strings.Contains(w.Body.String(), want) || c.doubted && w.Code == http.StatusTooManyRequests {
					t.Errorf("%s with the header %q: got %d %s, want %s", c.request, c.header, w.Code, w.Body, want)
				}
			}
		}
	}
}

// sendBare has "METHOD /path BODY" judged once, with just the given headers, and returns the reply's body.
func sendBare(t *testing.T, c *nodetest.Cluster, request string, header ...string) (reply string) {
	_ = nodetest.Repeat(t, func() error { // the caller judges the last reply
		if reply = sendOnce(t, c, request, header); strings.Contains(reply, "unavailable") {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s", reply)
		}
		return nil
	})
	return reply
}

func sendOnce(t *testing.T, c *nodetest.Cluster, request string, header []string) string {
	parts := strings.SplitN(request, " ", 3)
	req, _ := http.NewRequestWithContext(t.Context(), parts[0], c.Layout.Nodes[0].URL()+parts[1], strings.NewReader(parts[2]))
	req.Header.Set("Authorization", "Bearer "+c.Token)
	for pair := range slices.Chunk(header, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	text, err := io.ReadAll(resp.Body)
	if err := errors.Join(err, resp.Body.Close()); err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestARepeatWithNoKeyIsToldThatItMetItsOwnWrite(t *testing.T) {
	const hint = "may be an earlier attempt"
	c, version := nodetest.Start(t, 1), ""
	for _, step := range []struct{ request, unlike, code string }{
		{`PUT /v1/records/k {"value":{"n":1}}`, `PUT /v1/records/k {"value":{"n":7}}`, "exists"},
		{`PUT /v1/records/k {"value":{"n":2},"if_version":"V"}`, `PUT /v1/records/k {"value":{"n":7},"if_version":"V"}`, "version_mismatch"},
		{`PATCH /v1/records/k {"patch":{"n":3},"if_version":"V"}`, `PATCH /v1/records/k {"patch":{"n":7},"if_version":"V"}`, "version_mismatch"},
		{`DELETE /v1/records/k {"overwrite":true}`, `PATCH /v1/records/k {"patch":{},"unconditional":true}`, "not_found"},
	} {
		atVersion := strings.NewReplacer(`"V"`, `"`+version+`"`).Replace
		var first struct{ Version string }
		if reply := sendBare(t, c, atVersion(step.request)); json.Unmarshal([]byte(reply), &first) != nil || first.Version == "" {
			t.Fatalf("%s: %s", step.request, reply)
		}
		version = first.Version
		want := func(hinted bool, request string, header ...string) {
			t.Helper()
			if got := sendBare(t, c, atVersion(request), header...); !strings.Contains(got, `"code":"`+step.code) || strings.Contains(got, hint) != hinted {
				t.Errorf("%s %q: %s", request, header, got)
			}
		}
		want(true, step.request)
		want(false, step.request, "Recant-Actor", "another")
		want(false, step.request, "Idempotency-Key", step.request)
		want(false, step.unlike)
	}
}

func TestANodeCanRefuseHTTPWritesWithNoKey(t *testing.T) {
	c := nodetest.StartWith(t, 1, node.Init, func(o *node.Options) { o.RequireIdempotencyKeys = true })
	const put, refused = `PUT /v1/records/a {"value":1}`, `"code":"invalid","message":"this node requires an idempotency key`
	for _, request := range []string{put, `PATCH /v1/records/a {"patch":1,"unconditional":true}`, `DELETE /v1/records/a {"overwrite":true}`,
		`POST /v1/write {"writes":[{"op":"put","key":"a","value":2,"idempotency_key":"i"},{"op":"put","key":"b","value":1}]}`} {
		if got := sendBare(t, c, request); !strings.HasPrefix(got, `{"error":{`+refused) {
			t.Errorf("%s: %s", request, got)
		}
	}
	for _, request := range [][]string{
		{put, "Idempotency-Key", "once"},
		{`POST /v1/write {"writes":[{"op":"put","key":"b","value":1}]}`, "Idempotency-Key", "once"},
		{`POST /v1/write {"writes":[{"op":"put","key":"c","value":1,"idempotency_key":"i"}]}`},
	} {
		if first, again := sendBare(t, c, request[0], request[1:]...), sendBare(t, c, request[0], request[1:]...); strings.Contains(first, "error") || again != first {
			t.Errorf("%q: %s, and then %s", request, first, again)
		}
	}
}
