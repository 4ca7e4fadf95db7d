package nodetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/recantpb"
)

// Unanswered reports whether an error only says that a shard had no leader in time. A machine that
// stalls can set off an election in a sound cluster, so any call may get such an answer.
func Unanswered(err error) bool {
	code := recantpb.CodeOf(err)
	return code == recantpb.Code_CODE_UNAVAILABLE || code == recantpb.Code_CODE_OUTCOME_UNKNOWN
}

// Repeat calls attempt until its error is not Unanswered, or for a minute, and returns the last error.
// Every attempt at a write must have the same idempotency key.
func Repeat(t testing.TB, attempt func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := attempt()
		if !Unanswered(err) || time.Since(began) > time.Minute || t.Context().Err() != nil {
			return err
		}
		t.Logf("repeating a call after %.300v", err)
	}
}

// Patient returns an HTTP client that does as the API tells callers to: it gives each request that
// may write an idempotency key, and repeats it while it or one of its items is Unanswered.
func Patient(t testing.TB) *http.Client { return &http.Client{Transport: patient{t}} }

type patient struct{ t testing.TB }

func (p patient) RoundTrip(req *http.Request) (resp *http.Response, err error) {
	req = req.Clone(req.Context())
	if req.Method != http.MethodGet && req.Header.Get("Idempotency-Key") == "" {
		req.Header.Set("Idempotency-Key", rand.Text())
	}
	_ = Repeat(p.t, func() error { // the caller judges the last reply
		var body []byte
		if resp, body, err = exchange(req); err != nil { //nolint:bodyclose // it is in memory
			return err
		}
		return unansweredIn(body)
	})
	return resp, err
}

// exchange sends a request anew, and reads the whole reply.
func exchange(req *http.Request) (resp *http.Response, body []byte, err error) {
	if req = req.Clone(req.Context()); req.GetBody != nil {
		if req.Body, err = req.GetBody(); err != nil {
			return nil, nil, err
		}
	}
	if resp, err = http.DefaultTransport.RoundTrip(req); err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		return nil, nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, body, nil
}

func unansweredIn(body []byte) error {
	type outcome struct {
		Error struct{ Code, Message string }
	}
	var reply struct {
		outcome
		Results []outcome
	}
	_ = json.Unmarshal(body, &reply) // metrics are not JSON
	for _, o := range append(reply.Results, reply.outcome) {
		code := recantpb.Code(recantpb.Code_value["CODE_"+strings.ToUpper(o.Error.Code)])
		if err := recantpb.Errorf(code, "%s", o.Error.Message); Unanswered(err) {
			return err
		}
	}
	return nil
}

// Conn returns a plain gRPC connection to node i, whose unary calls are keyed and repeated as
// Patient's requests are. It is closed when t ends.
func (c *Cluster) Conn(t testing.TB, i int) *grpc.ClientConn {
	t.Helper()
	repeat := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) (err error) {
		if sent, _ := metadata.FromOutgoingContext(ctx); len(sent.Get("idempotency-key")) == 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, "idempotency-key", rand.Text())
		}
		_ = Repeat(t, func() error { // the caller judges the last reply
			if err = invoke(ctx, method, req, reply, conn, opts...); err != nil {
				return err
			}
			return unansweredItem(reply)
		})
		return err
	}
	conn, err := grpc.NewClient(c.Layout.Nodes[i].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(repeat))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func unansweredItem(reply any) error {
	var errs []error
	switch reply := reply.(type) {
	case *recantpb.GetResponse:
		for _, r := range reply.Records {
			errs = append(errs, r.GetError())
		}
	case *recantpb.WriteResponse:
		for _, r := range reply.Results {
			errs = append(errs, r.GetError())
		}
	}
	if i := slices.IndexFunc(errs, Unanswered); i >= 0 {
		return errs[i]
	}
	return nil
}
