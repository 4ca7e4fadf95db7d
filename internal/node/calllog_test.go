package node_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

type keptLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *keptLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *keptLog) linesWith(part string) (lines []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for line := range strings.Lines(l.text.String()) {
		if strings.Contains(line, part) {
			lines = append(lines, line)
		}
	}
	return lines
}

func TestACallCanBeFoundByItsRequestID(t *testing.T) {
	t.Parallel()
	const trace, secret = "0af7651916cd43dd8448eb211c80319c", "a-private-value"
	log := new(keptLog)
	c := nodetest.StartWith(t, 1, node.Init, func(o *node.Options) { o.SlowCall, o.Log = time.Nanosecond, slog.New(slog.NewTextHandler(log, nil)) })
	send := func(path, body, token, parent string) string {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Layout.Nodes[0].URL()+path, strings.NewReader(body))
		req.Header = http.Header{"Authorization": {"Bearer " + token}, "Traceparent": {parent}, "Content-Type": {"application/json"}}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		return resp.Header.Get("X-Request-Id")
	}
	requireLine := func(id string, parts ...string) {
		t.Helper()
		lines := log.linesWith("request=" + id)
		for _, part := range parts {
			if id == "" || len(lines) != 1 || !strings.Contains(lines[0], part) {
				t.Errorf("the request %q has the lines %q, and should have one with %q", id, lines, part)
			}
		}
	}
	if id := send("/v1/audit", "{}", c.Token, "00-"+trace+"-b7ad6b7169203331-01"); id != trace {
		t.Errorf("the ID is %q", id)
	}
	requireLine(trace, "call=audit", "caller=admin", "working=")
	requireLine(send("/v1/transact", `{"writes":[{"op":"put","key":"_k","value":"`+secret+`"}]}`, c.Token, "unsound"), "a call failed", "call=transact")
	if refused, absent := send("/v1/audit", "{}", "no-token", ""), send("/v1/none", "", c.Token, ""); len(refused) != 32 || len(absent) != 32 || refused == absent {
		t.Errorf("two refusals have the IDs %q and %q", refused, absent)
	}

	api, header := recantpb.NewRecantClient(c.Conn(t, 0)), metadata.MD{}
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token)
	write := &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: "k", Value: []byte(`"` + secret + `"`), Overwrite: true}}}
	if _, err := api.Write(ctx, write, grpc.Header(&header)); err != nil {
		t.Fatal(err)
	}
	requireLine(strings.Join(header.Get("x-request-id"), ""), "call=write")
	if _, err := api.Get(ctx, &recantpb.GetRequest{Keys: []string{"k", ""}}, grpc.Header(&header)); err != nil {
		t.Fatal(err)
	}
	requireLine(strings.Join(header.Get("x-request-id"), ""), "a call failed", "call=get", "code=invalid")
	stream, err := api.Stream(ctx)
	if err == nil {
		err = stream.Send(&recantpb.StreamRequest{Id: 7, Call: &recantpb.StreamRequest_Write{Write: write}})
	}
	if err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}
	header, _ = stream.Header()
	requireLine(strings.Join(header.Get("x-request-id"), "")+"-7", "call=write")
	if leaks := append(log.linesWith(secret), log.linesWith(c.Token)...); len(leaks) > 0 {
		t.Errorf("the log has %q", leaks)
	}
}
