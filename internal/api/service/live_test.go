package service_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// live calls a real cluster: HTTP on one node, and gRPC on another.
type live struct {
	t *testing.T
	*nodetest.Cluster
	conn *grpc.ClientConn
}

func startLive(t *testing.T) live {
	c := nodetest.Start(t, 3)
	return live{t, c, c.Conn(t, 1)}
}

// httpReply has the fields that the tests look at, and the whole text.
type httpReply struct {
	ID, State, Token, Version, Cursor string
	Records                           []struct {
		Key   string
		Value json.RawMessage
	}
	Error   struct{ Code string }
	Results []httpReply
	Changes []struct{ Actor, Key string }
	text    string
}

// http sends a request written as "METHOD /path BODY".
func (l live) http(token, request string) (reply httpReply) {
	parts := append(strings.SplitN(request, " ", 3), "")
	req := must[*http.Request](l.t)(http.NewRequestWithContext(l.t.Context(), parts[0], l.Layout.Nodes[0].URL()+parts[1], strings.NewReader(parts[2])))
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := nodetest.Patient(l.t).Do(req)
	if err != nil {
		l.t.Fatal(err)
	}
	defer resp.Body.Close()
	reply.text = string(must[[]byte](l.t)(io.ReadAll(resp.Body)))
	if err := json.Unmarshal([]byte(reply.text), &reply); err != nil {
		l.t.Fatalf("%s: %v in %s", request, err, reply.text)
	}
	if len(reply.Results) == 1 {
		reply.Error = reply.Results[0].Error
	}
	return reply
}

func (l live) mustHTTP(token, format string, args ...any) httpReply {
	l.t.Helper()
	reply := l.http(token, fmt.Sprintf(format, args...))
	if reply.Error.Code != "" {
		l.t.Fatalf("%s: %s", format, reply.text)
	}
	return reply
}

func (l live) token(subject, roles, prefixes string) string {
	return l.mustHTTP(l.Token, `POST /v1/tokens {"subject":%q,"roles":%s,"prefixes":%s}`, subject, roles, prefixes).Token
}

// grpc returns the error of a call or of its one item, by each way of making it.
func (l live) grpc(token string, req proto.Message) map[string]error {
	ctx, client := withToken(l.t.Context(), token), pb.NewRecantClient(l.conn)
	var item pb.StreamRequest
	var unary error
	switch req := req.(type) {
	case *pb.GetRequest:
		resp, err := client.Get(ctx, req)
		unary, item.Call = firstError(resp.GetRecords(), err), &pb.StreamRequest_Get{Get: req}
	case *pb.WriteRequest:
		resp, err := client.Write(ctx, req)
		unary, item.Call = firstError(resp.GetResults(), err), &pb.StreamRequest_Write{Write: keyed(req)}
	default:
		return map[string]error{"gRPC": l.conn.Invoke(ctx, fullMethod(methodOf(req)), req, new(emptypb.Empty))}
	}
	streamed := nodetest.Repeat(l.t, func() error {
		stream := must[pb.Recant_StreamClient](l.t)(client.Stream(ctx))
		_, _ = stream.Send(&item), stream.CloseSend() // Recv reports a failure
		return errorOf(stream.Recv())
	})
	return map[string]error{"gRPC": unary, "a stream": streamed}
}

// keyed returns a copy of a batch that is safe to repeat on a stream.
func keyed(req *pb.WriteRequest) *pb.WriteRequest {
	req = proto.CloneOf(req)
	for _, w := range req.Writes {
		w.IdempotencyKey = []byte(rand.Text())
	}
	return req
}

// errorOf returns the error of a stream, of its reply, or of the reply's one item.
func errorOf(resp *pb.StreamResponse, err error) error {
	if resp.GetError() != nil {
		err = resp.GetError()
	}
	return firstError(resp.GetGet().GetRecords(), firstError(resp.GetWrite().GetResults(), err))
}

func withToken(ctx context.Context, token string) context.Context {
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token, pb.AnyHeader, "actors,keys,fields")
}

func methodOf(req proto.Message) string {
	return strings.TrimSuffix(string(proto.MessageName(req).Name()), "Request")
}

func firstError[Item interface{ GetError() *pb.Error }](items []Item, err error) error {
	if len(items) > 0 && items[0].GetError() != nil {
		return items[0].GetError()
	}
	return err
}

// badDay leaves a complete rollback of the keys under p/, with a conflict on p/1, which read q/1.
func (l live) badDay() (rollback string) {
	job := l.token("job", `["writer"]`, "null")
	read := l.mustHTTP(job, `PUT /v1/records/q/1 {"value":1}`).Version
	l.mustHTTP(job, `PUT /v1/records/p/1 {"value":1}`)
	l.mustHTTP(l.Token, `PATCH /v1/records/p/1 {"patch":2,"unconditional":true,"reads":[{"key":"q/1","version":%q}]}`, read)
	return l.undo(`{"actor":"job","prefix":"p/","all_time":true}`)
}

func (l live) undo(selector string) string {
	id := l.mustHTTP(l.Token, `POST /v1/rollbacks {"select":%s}`, selector).ID
	for began := time.Now(); l.mustHTTP(l.Token, "GET /v1/rollbacks/%s", id).State != "complete"; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			l.t.Fatal("the rollback is not complete after a minute")
		}
	}
	return id
}

func TestOddKeysAndValuesSurviveTheWholeWay(t *testing.T) {
	const value = `{"z":1.10,"big":12345678901234567890123,"e":1E+2,"s":"<\u00e9é\/\u2028\ud83d\ude00>","n":null}`
	l := startLive(t)
	keys := []string{" ", "%", "%2F", ".", "..", "/", "a\x00b", "a/../b", "a//b", "a?b#c", strings.Repeat("é", pb.MaxKeyBytes/2)}
	for _, key := range keys {
		path := "/v1/records/" + url.PathEscape(key)
		first := l.mustHTTP(l.Token, `PUT %s {"value": %s}`, path, value).Version
		l.mustHTTP(l.Token, `PUT %s {"value":null,"if_version":%q,"run":"bad"}`, path, first)
		if got := l.mustHTTP(l.Token, "GET %s", path).text; !strings.HasSuffix(got, `"value":null}`+"\n") {
			t.Errorf("%q: %s", key, got)
		}
	}
	l.undo(`{"run":"bad"}`)

	var scanned []string
	for cursor := ""; len(scanned) == 0 || cursor != ""; {
		page := l.mustHTTP(l.Token, "GET /v1/records?limit=1&cursor=%s", cursor)
		wantEqual(t, string(page.Records[0].Value), value)
		scanned, cursor = append(scanned, page.Records[0].Key), page.Cursor
		if cursor != "" {
			if err := l.grpc(l.Token, &pb.ScanRequest{Cursor: cursor})["gRPC"]; err != nil {
				t.Errorf("another node refuses the cursor: %v", err)
			}
		}
	}
	wantEqual(t, scanned, keys)
}

// TestANodeStopsUnderLoad checks the stream's promise: when it ends cleanly, what was acknowledged
// is stored, and what had no reply is not.
func TestANodeStopsUnderLoad(t *testing.T) {
	l := startLive(t)
	stream := must[pb.Recant_StreamClient](t)(pb.NewRecantClient(l.conn).Stream(withToken(t.Context(), l.Token)))
	go func() {
		for id := uint64(0); ; id++ {
			if stream.Send(&pb.StreamRequest{Id: id, Call: &pb.StreamRequest_Write{Write: batchOf(put(fmt.Sprint(id)))}}) != nil {
				return
			}
		}
	}()
	var stopping sync.WaitGroup
	outcomes := map[string]pb.Code{}
	resp, end := stream.Recv()
	for ; end == nil; resp, end = stream.Recv() {
		outcomes[fmt.Sprint(resp.Id)] = cmp.Or(resp.GetError().GetCode(), pb.CodeOf(firstError(resp.GetWrite().GetResults(), nil)))
		if len(outcomes) == 3000 {
			stopping.Go(func() { l.Stop(1) })
		}
	}
	stopping.Wait()
	if pb.CodeOf(end) != pb.Code_CODE_UNAVAILABLE {
		t.Fatalf("the stream ended with %v", end)
	}

	stored := 0
	for cursor := ""; stored == 0 || cursor != ""; {
		page := l.mustHTTP(l.Token, "GET /v1/records?limit=10000&cursor=%s", cursor)
		if len(page.Records) == 0 {
			t.Fatal("an empty page")
		}
		for _, record := range page.Records {
			if code, answered := outcomes[record.Key]; !answered || code != ok && code != pb.Code_CODE_OUTCOME_UNKNOWN {
				t.Errorf("write %s is stored; answered: %v, with %v", record.Key, answered, code)
			}
			delete(outcomes, record.Key)
		}
		stored, cursor = stored+len(page.Records), page.Cursor
	}
	failures := map[pb.Code]int{}
	for _, code := range outcomes {
		failures[code]++
	}
	if t.Logf("%d stored; not stored: %v", stored, failures); failures[ok] > 0 {
		t.Errorf("%d acknowledged writes are lost", failures[ok])
	}
}
