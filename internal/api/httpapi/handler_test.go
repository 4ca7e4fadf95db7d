package httpapi_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/httpapi"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	pb "github.com/harbor-mutual/recant/recantpb"
)

type api struct {
	*servicetest.Backend
	handler http.Handler
	token   string
}

func newAPI(t testing.TB, answer servicetest.Answer) api {
	b := servicetest.New(answer)
	metrics := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") })
	return api{b, httpapi.New(b.Service, metrics), b.Token(t, auth.AllRoles)}
}

// send serves r, and checks what holds for every reply.
func (a api) send(t *testing.T, r *http.Request) *httptest.ResponseRecorder {
	t.Helper()
	if a.token != "" {
		r.Header.Set("Authorization", "Bearer "+a.token)
	}
	w := httptest.NewRecorder()
	a.handler.ServeHTTP(w, r)
	var reply struct {
		Error struct{ Code, Message string }
	}
	if err := json.Unmarshal(w.Body.Bytes(), &reply); err != nil || (w.Code != http.StatusOK) != (reply.Error.Code != "" && reply.Error.Message != "") {
		t.Errorf("%s %s: status %d with %.200s", r.Method, r.URL, w.Code, w.Body)
	}
	if got := w.Header().Get("Recant-After"); got != servicetest.Present.String() {
		t.Errorf("%s %s: Recant-After is %q", r.Method, r.URL, got)
	}
	return w
}

// do sends a request written as "METHOD /path BODY".
func (a api) do(t *testing.T, request string) *httptest.ResponseRecorder {
	t.Helper()
	parts := append(strings.SplitN(request, " ", 3), "")
	return a.send(t, httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])))
}

func write(w *pb.Write) proto.Message { return &pb.WriteRequest{Writes: []*pb.Write{w}} }

func control(action pb.RollbackAction) proto.Message {
	return &pb.ControlRollbackRequest{Id: "r1", Action: action}
}

const v1 = `"0000000000000001"`

var calls = map[string]proto.Message{
	`GET /v1/records/k?as_of=1970-01-01T00:00:01Z`: &pb.GetRequest{Keys: []string{"k"}, AsOf: 1e9},
	`PUT /v1/records/k {"value":null,"overwrite":true,"run":"7","reason":"why","reads":[{"key":"r","version":` + v1 + `}]}`: write(&pb.Write{
		Op: pb.Op_OP_PUT, Key: "k", Value: []byte("null"), Overwrite: true, Run: "7", Reason: "why", Reads: []*pb.Ref{{Key: "r", Version: 1}}}),
	`PATCH /v1/records/k {"patch": {"a": "\u00e9", "n": 1.0}, "unconditional":true}`: write(&pb.Write{
		Op: pb.Op_OP_PATCH, Key: "k", Value: []byte(`{"a":"\u00e9","n":1.0}`), Unconditional: true}),
	`DELETE /v1/records/k {"if_version":` + v1 + `}`:                             write(&pb.Write{Op: pb.Op_OP_DELETE, Key: "k", IfVersion: 1}),
	`POST /v1/write {"writes":[{"op":"put","key":"k","value":1,"actor":"bob"}]}`: write(&pb.Write{Op: pb.Op_OP_PUT, Key: "k", Value: []byte("1"), Actor: "bob"}),
	`POST /v1/read {"keys":["a","b"],"as_of":` + v1 + `}`:                        &pb.ReadRequest{Keys: []string{"a", "b"}, AsOf: 1, WithReadSet: true},
	`GET /v1/records?prefix=a%2Fb&limit=5&cursor=&as_of=0000000000000002`:        &pb.ScanRequest{Prefix: "a/b", Limit: 5, AsOf: 2},
	`POST /v1/audit {"actor":["a","b"],"via":"app","from":` + v1 + `,"limit":3}`: &pb.AuditRequest{Actors: []string{"a", "b"}, Via: "app", From: 1, Limit: 3},
	`POST /v1/rollbacks {"select":{"actor":"job","run":"7"},"dry_run":true}`:     &pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{"job"}, Run: "7"}, DryRun: true},
	`GET /v1/rollbacks`:                                  &pb.ListRollbacksRequest{Limit: 100},
	`GET /v1/rollbacks/r1`:                               &pb.GetRollbackRequest{Id: "r1"},
	`POST /v1/rollbacks/r1/start`:                        control(pb.RollbackAction_ROLLBACK_ACTION_START),
	`POST /v1/rollbacks/r1/pause {}`:                     control(pb.RollbackAction_ROLLBACK_ACTION_PAUSE),
	`POST /v1/rollbacks/r1/resume`:                       control(pb.RollbackAction_ROLLBACK_ACTION_RESUME),
	`POST /v1/rollbacks/r1/cancel`:                       control(pb.RollbackAction_ROLLBACK_ACTION_CANCEL),
	`GET /v1/rollbacks/r1/keys?deleted=true`:             &pb.ListRollbackKeysRequest{Id: "r1", Deleted: true, Limit: 100},
	`GET /v1/rollbacks/r1/keys?outcome=reverted`:         &pb.ListRollbackKeysRequest{Id: "r1", Outcome: pb.Outcome_OUTCOME_REVERTED, Limit: 100},
	`GET /v1/rollbacks/r1/conflicts?state=open&prefix=p`: &pb.ListConflictsRequest{Id: "r1", State: pb.ConflictState_CONFLICT_STATE_OPEN, Prefix: "p", Limit: 100},
	`GET /v1/rollbacks/r1/conflicts/a%2Fb/c`:             &pb.GetConflictRequest{Id: "r1", Key: "a/b/c", Limit: 100},
	`GET /v1/suspensions`:                                &pb.ListSuspensionsRequest{},
	`PUT /v1/suspensions/job%2F7 {"reason":"bad"}`:       &pb.SetSuspensionRequest{Actor: "job/7", Suspended: true, Reason: "bad"},
	`DELETE /v1/suspensions/job`:                         &pb.SetSuspensionRequest{Actor: "job"},
	`GET /v1/status`:                                     &pb.StatusRequest{},
}

func TestEachRouteMakesItsCall(t *testing.T) {
	for request, want := range calls {
		a := newAPI(t, nil)
		w := a.do(t, request)
		if got := a.Calls(); len(got) == 0 || !proto.Equal(got[len(got)-1].Req, want) {
			t.Errorf("%s: made %v, and replied %s", request, got, w.Body)
		}
	}
}

func TestAnyKeyWorksInAPath(t *testing.T) {
	a := newAPI(t, nil)
	for _, key := range []string{"a/b", ".", "..", "a/../b", "a//b", "/", "a/", "100%", "%2F", "a b+c", "a?b#c", "é\n", "{id}"} {
		for _, path := range []string{url.PathEscape(key), (&url.URL{Path: key}).EscapedPath()} {
			w := a.do(t, "PUT /v1/records/"+path+` {"value":1}`)
			if got := a.Calls(); w.Code != http.StatusOK || got[0].Req.(*pb.WriteRequest).Writes[0].Key != key {
				t.Errorf("%s: status %d, calls %v", path, w.Code, got)
			}
		}
	}
}

func TestRefusals(t *testing.T) {
	a := newAPI(t, nil)
	for status, requests := range map[int][]string{
		http.StatusBadRequest: {
			`GET /v1/records/k?asof=1`, `GET /v1/records/k?as_of=`, `GET /v1/records?limit=1&limit=2`, `GET /v1/records?limit=-1`,
			`GET /v1/records?limit=10001`, `GET /v1/records?prefix=%zz`, `GET /v1/records?prefix=%ff`, `GET /v1/records?cursor=abc`,
			`PUT /v1/records/ {"value":1}`, `PUT /v1/records/%ff {"value":1}`, `PUT /v1/records/k?overwrite=true {"value":1}`,
			`PUT /v1/records/k`, `DELETE /v1/records/k`, `POST /v1/write`, `POST /v1/read {}`, `POST /v1/audit?limit=1 {}`,
			`POST /v1/audit {"from":"0000000000000002","to":` + v1 + `}`, `GET /v1/rollbacks/r1/keys?outcome=lost`,
			`POST /v1/rollbacks {"select":{"run":"7","prefix":""}}`, `POST /v1/audit {"prefix":""}`, `GET /v1/rollbacks/r1/conflicts?kind=`,
			`GET /v1/rollbacks/r1/conflicts?prefix=`, `GET /v1/rollbacks/r1/groups?match=`,
			`POST /v1/rollbacks/r1/start {"dry_run":true}`, `GET /v1/status?verbose`,
		},
		http.StatusNotFound:         {`POST /`, `GET /v1`, `GET /v2/status`, `GET /v1/status/`, `GET //v1/status`, `GET /v1/rollbacks/`, `POST /v1/rollbacks/r1/finish`},
		http.StatusMethodNotAllowed: {`POST /v1/records/k`, `GET /v1/write`, `DELETE /v1/rollbacks/r1`, `POST /healthz`},
	} {
		for _, request := range requests {
			if w := a.do(t, request); w.Code != status || len(a.Calls()) > 0 {
				t.Errorf("%s: %d %s", request, w.Code, w.Body)
			}
		}
	}
	if got := a.do(t, `POST /v1/records/k`).Header().Get("Allow"); got != "DELETE, GET, PATCH, PUT" {
		t.Errorf("Allow: %s", got)
	}
}

func TestOnlyProbesAndMetricsNeedNoToken(t *testing.T) {
	a := newAPI(t, nil)
	a.token = ""
	for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
		if w := a.do(t, "GET "+path); w.Code != http.StatusOK {
			t.Errorf("%s: %d", path, w.Code)
		}
	}
	for request := range calls {
		if w := a.do(t, request); w.Code != http.StatusUnauthorized || w.Header().Get("WWW-Authenticate") != "Bearer" {
			t.Errorf("%s: %d", request, w.Code)
		}
	}
}

func TestEachCodeHasItsStatus(t *testing.T) {
	for code, status := range []int{1: 400, 401, 403, 403, 404, 409, 409, 413, 429, 503, 503} {
		if code == 0 {
			continue
		}
		w := newAPI(t, func(context.Context, proto.Message) (proto.Message, error) {
			return nil, &pb.Error{Code: pb.Code(code), Message: "no", RetryAfterMs: 1001}
		}).do(t, `PATCH /v1/records/k {"patch":1,"unconditional":true}`)
		waits := status == http.StatusTooManyRequests || pb.Code(code) == pb.Code_CODE_OUTCOME_UNKNOWN
		if w.Code != status || (w.Header().Get("Retry-After") == "2") != waits {
			t.Errorf("%v: %d %v", pb.Code(code), w.Code, w.Header())
		}
	}
}

func TestReplies(t *testing.T) {
	a := newAPI(t, func(_ context.Context, req proto.Message) (proto.Message, error) {
		if get, ok := req.(*pb.GetRequest); ok && get.Keys[0] != "never" {
			value := map[string][]byte{"null": []byte("null")}[get.Keys[0]]
			return &pb.GetResponse{Records: []*pb.Record{{Key: get.Keys[0], Version: 1, Actor: "ann", Value: value}}}, nil
		}
		return nil, nil
	})
	const written = `"version":"18fae27693b40000","time":"2027-01-15T08:00:00.000000000Z"`
	for request, want := range map[string]string{
		`GET /v1/records/null`:           `{"key":"null","version":` + v1 + `,"time":"1970-01-01T00:00:00.000000001Z","actor":"ann","read_set":"fz0lUAEEbnVsbAEAAAAAAAAA","value":null}`,
		`GET /v1/records/gone`:           `{"error":{"code":"not_found","message":"\"gone\" was deleted"},"version":` + v1 + `,"read_set":"Bpvl6AEEZ29uZQEAAAAAAAAA"}`,
		`GET /v1/records/never`:          `{"error":{"code":"not_found","message":"\"never\" does not exist"},"read_set":"ncnH3QEFbmV2ZXIBAAAAAAAAAA"}`,
		`PUT /v1/records/k {"value":{}}`: `{"key":"k",` + written + `}`,
		`POST /v1/write {"writes":[]}`:   `{"results":[]}`,
		`POST /v1/write {"writes":[{"op":"put","key":"a","x":1},{"op":"put","key":"b"},{"op":"put","key":"c","value":1}]}`: `{"results":[` +
			`{"key":"a","error":{"code":"invalid","message":"unknown field \"x\""}},` +
			`{"key":"b","error":{"code":"invalid","message":"a put needs \"value\""}},{"key":"c",` + written + `}]}`,
	} {
		if got := a.do(t, request).Body.String(); got != want+"\n" {
			t.Errorf("%s\n got %swant %s", request, got, want)
		}
	}
}

// spaces is an endless body that counts what is read of it.
type spaces struct{ read int }

func (s *spaces) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = ' '
	}
	s.read += len(p)
	return len(p), nil
}

func TestABodyThatIsCutShortIsNotCalledInvalid(t *testing.T) {
	body := io.MultiReader(strings.NewReader(`{"patch":`), iotest.ErrReader(io.ErrUnexpectedEOF))
	if w := newAPI(t, nil).send(t, httptest.NewRequest(http.MethodPatch, "/v1/records/k", body)); !strings.Contains(w.Body.String(), `"unavailable"`) {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

func TestALargeBodyIsNotReadToItsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		signedIn         bool
		length           int64
		status, mostRead int
	}{
		"declared":   {true, 1 << 30, http.StatusRequestEntityTooLarge, 0},
		"undeclared": {true, -1, http.StatusRequestEntityTooLarge, 16<<20 + 1},
		"no token":   {false, -1, http.StatusUnauthorized, 0},
	} {
		a, body := newAPI(t, nil), new(spaces)
		if !c.signedIn {
			a.token = ""
		}
		r := httptest.NewRequest(http.MethodPut, "/v1/records/k", body)
		r.ContentLength = c.length
		if w := a.send(t, r); w.Code != c.status || body.read > c.mostRead {
			t.Errorf("%s: status %d after %d bytes", name, w.Code, body.read)
		}
	}
}

func TestStalledUploadsCrowdOutOnlyOtherLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAPI(t, nil)
		stall, hangUp := io.Pipe()
		var uploads sync.WaitGroup
		for range 4 {
			body := io.MultiReader(io.LimitReader(new(spaces), pb.MaxMessageBytes), stall)
			uploads.Go(func() { a.send(t, httptest.NewRequest(http.MethodPost, "/v1/write", body)) })
		}
		synctest.Wait()
		small := `PATCH /v1/records/k {"patch":1,"unconditional":true}`
		large := small + strings.Repeat(" ", 1<<20)
		if got := [2]int{a.do(t, large).Code, a.do(t, small).Code}; got != [2]int{429, 200} {
			t.Errorf("a large and a small request got %d", got)
		}
		hangUp.CloseWithError(io.ErrUnexpectedEOF)
		uploads.Wait()
		if w := a.do(t, large); w.Code != http.StatusOK {
			t.Errorf("afterwards: %d", w.Code)
		}
	})
}

func FuzzRequest(f *testing.F) {
	for request := range calls {
		parts := append(strings.SplitN(request, " ", 3), "")
		f.Add(parts[0], parts[1], parts[2])
	}
	a := newAPI(f, nil)
	f.Fuzz(func(t *testing.T, method, target, body string) {
		r := httptest.NewRequest(http.MethodGet, "/", strings.NewReader(body))
		parsed, err := url.ParseRequestURI(target)
		if err != nil {
			t.Skip()
		}
		r.Method, r.URL = method, parsed
		w := a.send(t, r)
		if w.Code >= 500 || w.Code/100 == 3 {
			t.Errorf("status %d: %s", w.Code, w.Body)
		}
		for _, call := range a.Calls() {
			// The standard encoder refuses text that is not UTF-8.
			if _, err := proto.Marshal(call.Req); err != nil {
				t.Errorf("%v got through: %v", call.Req, err)
			}
			if _, changes := call.Req.(*pb.WriteRequest); changes && w.Code != http.StatusOK {
				t.Errorf("status %d, yet %v got through", w.Code, call.Req)
			}
		}
	})
}

func TestALargeBodyIsReadToItsEndButNotDecodedInABacklog(t *testing.T) {
	a, body := newAPI(t, nil), strings.NewReader(strings.Repeat("not JSON", 1<<20))
	a.Backlogged = budget.Lane{Caller: "ann"}
	if w := a.send(t, httptest.NewRequest(http.MethodPost, "/v1/write", body)); w.Code != http.StatusTooManyRequests || body.Len() > 0 {
		t.Errorf("status %d, with %d bytes unread", w.Code, body.Len())
	}
}
