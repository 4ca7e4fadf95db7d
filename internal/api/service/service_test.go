package service_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	ok        = pb.Code_CODE_UNSPECIFIED
	invalid   = pb.Code_CODE_INVALID
	forbidden = pb.Code_CODE_FORBIDDEN
	tooLarge  = pb.Code_CODE_TOO_LARGE

	present = uint64(servicetest.Present)
)

func authenticate(b *servicetest.Backend, token string, headers ...string) (service.Caller, error) {
	h := http.Header{"Authorization": {"Bearer " + token}}
	for i := 0; i < len(headers); i += 2 {
		h.Add(headers[i], headers[i+1])
	}
	return b.Service.Authenticate(h.Values)
}

// admin returns a caller with every role.
func admin(t testing.TB, b *servicetest.Backend, prefixes ...string) service.Caller {
	t.Helper()
	return must[service.Caller](t)(authenticate(b, b.Token(t, auth.AllRoles, prefixes...)))
}

func must[T any](t testing.TB) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func codeOf[T any](_ T, err error) pb.Code { return pb.CodeOf(err) }

func wantEqual(t *testing.T, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got, protocmp.Transform()); diff != "" {
		t.Errorf("(-want +got)\n%s", diff)
	}
}

func TestHeaders(t *testing.T) {
	b := servicetest.New(nil)
	token := b.Token(t, auth.AllRoles)
	for _, c := range []struct {
		headers []string
		want    pb.Code
	}{
		{[]string{"Recant-Actor", "Zoë Smith", "Recant-After", "0000000000000001", "Idempotency-Key", "k"}, ok},
		{[]string{"Authorization", "Bearer " + token}, pb.Code_CODE_UNAUTHENTICATED},
		{[]string{"Recant-Actor", "a", "Recant-Actor", "b"}, invalid},
		{[]string{"Recant-Actor", ""}, invalid},
		{[]string{"Recant-Actor", "a\x1b[2J"}, invalid},
		{[]string{"Recant-Actor", strings.Repeat("a", pb.MaxNameBytes+1)}, invalid},
		{[]string{"Recant-After", "yesterday"}, invalid},
		{[]string{"Idempotency-Key", ""}, invalid},
		{[]string{"Idempotency-Key", strings.Repeat("k", pb.MaxNameBytes+1)}, invalid},
	} {
		if got := codeOf(authenticate(b, token, c.headers...)); got != c.want {
			t.Errorf("%.40q: %v, want %v", c.headers, got, c.want)
		}
	}
	if got := codeOf(authenticate(b, b.Token(t, []auth.Role{auth.Writer, auth.Operator}), "Recant-Actor", "bob")); got != forbidden {
		t.Errorf("acting for another without the role: %v", got)
	}
}

func TestAFutureCausalTokenIsRefused(t *testing.T) {
	b := servicetest.New(nil)
	c := admin(t, b)
	c.After = servicetest.Present + 1
	if got := codeOf(b.Service.Write(t.Context(), c, batchOf(put("k")))); got != invalid || len(b.Calls()) != 0 {
		t.Errorf("got %v", got)
	}
}

func TestARestoredClusterServesNobodyBeforeItHasItsGap(t *testing.T) {
	b := servicetest.New(nil)
	c, get := admin(t, b), &pb.GetRequest{Keys: []string{"k"}}
	b.Layout.OpenSeam(1)
	write, read := codeOf(b.Service.Write(t.Context(), c, batchOf(put("k")))), codeOf(b.Service.Get(t.Context(), c, get))
	if write != pb.Code_CODE_UNAVAILABLE || read != write || len(b.Calls()) != 0 {
		t.Errorf("with no gap, a write gives %v and a read %v", write, read)
	}
	b.Layout.CloseSeam(2)
	must[*pb.GetResponse](t)(b.Service.Get(t.Context(), c, get))
}

func TestAnErrorWithoutACodeNeverClaimsThatNothingHappened(t *testing.T) {
	b := servicetest.New(func(context.Context, proto.Message) (proto.Message, error) { return nil, errors.New("lost") })
	c := admin(t, b)
	wantEqual(t, codeOf(b.Service.Scan(t.Context(), c, &pb.ScanRequest{})), pb.Code_CODE_UNAVAILABLE)
	wantEqual(t, codeOf(b.Service.ControlRollback(t.Context(), c, &pb.ControlRollbackRequest{Id: "r"})), pb.Code_CODE_OUTCOME_UNKNOWN)
}

func TestPages(t *testing.T) {
	var seen *pb.ScanRequest
	b := servicetest.New(func(_ context.Context, req proto.Message) (proto.Message, error) {
		seen = req.(*pb.ScanRequest)
		return &pb.ScanResponse{Cursor: "inner"}, nil
	})
	c := admin(t, b)
	first := must[*pb.ScanResponse](t)(b.Service.Scan(t.Context(), c, &pb.ScanRequest{}))
	wantEqual(t, seen, &pb.ScanRequest{Limit: pb.DefaultPageRows})
	must[*pb.ScanResponse](t)(b.Service.Scan(t.Context(), c, &pb.ScanRequest{Limit: pb.MaxPageRows, Cursor: first.Cursor}))
	wantEqual(t, seen, &pb.ScanRequest{Limit: pb.MaxPageRows, Cursor: "inner"})

	// A reader who could make up a cursor could put any time in it.
	wantEqual(t, codeOf(b.Service.Scan(t.Context(), c, &pb.ScanRequest{Cursor: "inner"})), invalid)
	wantEqual(t, codeOf(b.Service.Scan(t.Context(), c, &pb.ScanRequest{Limit: pb.MaxPageRows + 1})), invalid)
}

func TestMetricsCountRequestsAndItems(t *testing.T) {
	b := servicetest.New(nil)
	must[*pb.WriteResponse](t)(b.Service.Write(t.Context(), admin(t, b), batchOf(put("a"), put("b"), put(""), put("c"))))
	wantEqual(t, codeOf(b.Service.Audit(t.Context(), admin(t, b, "p/"), &pb.AuditRequest{})), forbidden)
	reader := must[service.Caller](t)(b.Service.Authenticate(func(name string) []string {
		return map[string][]string{service.HeaderAuthorization: {"Bearer " + b.Token(t, []auth.Role{auth.Reader})}}[name]
	}))
	wantEqual(t, codeOf(b.Service.Write(t.Context(), reader, batchOf(put("a"), put("b")))), forbidden)
	wantEqual(t, codeOf(b.Service.Transact(t.Context(), admin(t, b), &pb.TransactRequest{Writes: []*pb.Write{put("")}})), invalid)
	page := httptest.NewRecorder()
	promhttp.HandlerFor(b.Registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
	for _, line := range []string{
		`recant_items_total{call="write",code="ok"} 3`, `recant_items_total{call="write",code="invalid"} 1`,
		`recant_requests_total{call="write",code="ok"} 1`, `recant_requests_total{call="audit",code="forbidden"} 1`,
		`recant_request_seconds_count{call="write"} 2`, `recant_items_total{call="write",code="forbidden"} 2`,
		`recant_requests_total{call="transact",code="invalid"} 1`, `recant_items_total{call="transact",code="invalid"} 1`,
	} {
		if !strings.Contains(page.Body.String(), line+"\n") {
			t.Errorf("no line %s", line)
		}
	}
}
