package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/api/httpapi"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// httpAPI makes the calls over HTTP and JSON. One key or one write takes the single-record path.
type httpAPI struct {
	client      *http.Client
	base, token string
}

// do sends fields as the query of a GET, or else as the body. It decodes the reply into resp even
// if it is an error, because a 404 may have a version.
func do[Resp proto.Message](ctx context.Context, a *httpAPI, verb, path string, fields map[string]any, resp Resp, extra ...string) (Resp, error) {
	var body []byte
	var err error
	if verb == http.MethodGet {
		query := url.Values{}
		for name, value := range fields {
			query.Set(name, fmt.Sprint(value))
		}
		path += "?" + query.Encode()
	} else if fields != nil {
		if body, err = json.Marshal(fields); err != nil {
			return resp, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, verb, a.base+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return resp, err
	}
	// With this, net/http would quietly repeat a keyed write after a lost connection, and the record would miss an attempt.
	req.GetBody = nil
	head := headersOf(ctx)
	head.each(a.token, req.Header.Set)
	req.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(extra); i += 2 {
		req.Header.Set(extra[i], extra[i+1])
	}
	reply, err := a.client.Do(req)
	if err != nil {
		return resp, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err != nil {
		return resp, err
	}
	head.token, _ = strconv.ParseUint(reply.Header.Get("Recant-After"), 16, 64) // the checker objects to a missing token
	var failure pb.WriteResult
	if err := fromJSON(text, resp.ProtoReflect()); err != nil || reply.StatusCode == http.StatusOK {
		return resp, err
	}
	if err := fromJSON(text, failure.ProtoReflect()); err != nil || failure.Error == nil {
		return resp, errors.Join(err, fmt.Errorf("status %d with no error in its body", reply.StatusCode))
	}
	if len(body) > 0 { // net/http can repeat a request that has none
		return resp, ofThisAttempt(failure.Error)
	}
	return resp, failure.Error
}

// ofThisAttempt returns the refusal that a node put in doubt for fear of a repeat. The record has every attempt, so
// the checker can hold the node to that refusal.
func ofThisAttempt(e *pb.Error) *pb.Error {
	for _, code := range []pb.Code{pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_OVERLOADED} {
		if message, ok := strings.CutPrefix(e.Message, httpapi.PerhapsRepeated+code.Name()+": "); ok {
			return &pb.Error{Code: code, Message: message, RetryAfterMs: e.RetryAfterMs}
		}
	}
	return e
}

func (a *httpAPI) Get(ctx context.Context, req *pb.GetRequest, _ ...grpc.CallOption) (*pb.GetResponse, error) {
	resp := new(pb.GetResponse)
	for _, key := range req.Keys {
		record, err := do(ctx, a, http.MethodGet, "records/"+url.PathEscape(key), toJSON(req, "keys"), &pb.Record{Key: key})
		if err != nil && pb.CodeOf(err) != pb.Code_CODE_NOT_FOUND {
			return nil, err
		}
		record.Error = nil
		resp.Records = append(resp.Records, record)
	}
	return resp, nil
}

func (a *httpAPI) Write(ctx context.Context, req *pb.WriteRequest, _ ...grpc.CallOption) (*pb.WriteResponse, error) {
	if len(req.Writes) > 1 {
		return do(ctx, a, http.MethodPost, "write", toJSON(req), new(pb.WriteResponse))
	}
	w := req.Writes[0]
	extra := []string{"Recant-Actor", w.Actor}
	if len(w.IdempotencyKey) > 0 {
		extra = append(extra, "Idempotency-Key", string(w.IdempotencyKey))
	}
	verb := strings.TrimPrefix(w.Op.String(), "OP_")
	result, err := do(ctx, a, verb, "records/"+url.PathEscape(w.Key), toJSON(w, "op", "key", "actor", "idempotency_key"), new(pb.WriteResult), extra...)
	return &pb.WriteResponse{Results: []*pb.WriteResult{result}}, err
}

func (a *httpAPI) Read(ctx context.Context, req *pb.ReadRequest, _ ...grpc.CallOption) (*pb.ReadResponse, error) {
	return do(ctx, a, http.MethodPost, "read", toJSON(req, "with_read_set"), new(pb.ReadResponse))
}

func (a *httpAPI) Scan(ctx context.Context, req *pb.ScanRequest, _ ...grpc.CallOption) (*pb.ScanResponse, error) {
	return do(ctx, a, http.MethodGet, "records", toJSON(req), new(pb.ScanResponse))
}

func (a *httpAPI) Transact(ctx context.Context, req *pb.TransactRequest, _ ...grpc.CallOption) (*pb.TransactResponse, error) {
	return do(ctx, a, http.MethodPost, "transact", toJSON(req), new(pb.TransactResponse))
}

func (a *httpAPI) DeclarePartition(ctx context.Context, req *pb.DeclarePartitionRequest, _ ...grpc.CallOption) (*pb.PartitionList, error) {
	return do(ctx, a, http.MethodPut, "partitions", toJSON(req), new(pb.PartitionList))
}

func (a *httpAPI) Query(ctx context.Context, req *pb.QueryRequest, _ ...grpc.CallOption) (*pb.ScanResponse, error) {
	return do(ctx, a, http.MethodPost, "query", toJSON(req), new(pb.ScanResponse))
}

func (a *httpAPI) CreateIndex(ctx context.Context, req *pb.CreateIndexRequest, _ ...grpc.CallOption) (*pb.Index, error) {
	return do(ctx, a, http.MethodPut, "indexes/"+req.Name, toJSON(req, "name"), new(pb.Index))
}

func (a *httpAPI) GetIndex(ctx context.Context, req *pb.GetIndexRequest, _ ...grpc.CallOption) (*pb.Index, error) {
	return do(ctx, a, http.MethodGet, "indexes/"+req.Name, nil, new(pb.Index))
}

func (a *httpAPI) DeleteIndex(ctx context.Context, req *pb.DeleteIndexRequest, _ ...grpc.CallOption) (*pb.DeleteIndexResponse, error) {
	return do(ctx, a, http.MethodDelete, "indexes/"+req.Name, nil, new(pb.DeleteIndexResponse))
}

func (a *httpAPI) Audit(ctx context.Context, req *pb.AuditRequest, _ ...grpc.CallOption) (*pb.AuditResponse, error) {
	return do(ctx, a, http.MethodPost, "audit", toJSON(req), new(pb.AuditResponse))
}

func (a *httpAPI) Feed(ctx context.Context, req *pb.FeedRequest, _ ...grpc.CallOption) (*pb.AuditResponse, error) {
	body := toJSON(req.Audit)
	maps.Copy(body, toJSON(req, "audit"))
	return do(ctx, a, http.MethodPost, "audit/feed", body, new(pb.AuditResponse))
}

func (a *httpAPI) CreateRollback(ctx context.Context, req *pb.CreateRollbackRequest, _ ...grpc.CallOption) (*pb.Rollback, error) {
	return do(ctx, a, http.MethodPost, "rollbacks", toJSON(req), new(pb.Rollback))
}

func (a *httpAPI) ControlRollback(ctx context.Context, req *pb.ControlRollbackRequest, _ ...grpc.CallOption) (*pb.Rollback, error) {
	action := strings.ToLower(strings.TrimPrefix(req.Action.String(), "ROLLBACK_ACTION_"))
	return do(ctx, a, http.MethodPost, "rollbacks/"+req.Id+"/"+action, nil, new(pb.Rollback))
}

func (a *httpAPI) GetRollback(ctx context.Context, req *pb.GetRollbackRequest, _ ...grpc.CallOption) (*pb.Rollback, error) {
	return do(ctx, a, http.MethodGet, "rollbacks/"+req.Id, nil, new(pb.Rollback))
}

func (a *httpAPI) ListRollbacks(ctx context.Context, req *pb.ListRollbacksRequest, _ ...grpc.CallOption) (*pb.ListRollbacksResponse, error) {
	return do(ctx, a, http.MethodGet, "rollbacks", toJSON(req), new(pb.ListRollbacksResponse))
}

func (a *httpAPI) ListRollbackKeys(ctx context.Context, req *pb.ListRollbackKeysRequest, _ ...grpc.CallOption) (*pb.ListRollbackKeysResponse, error) {
	return do(ctx, a, http.MethodGet, "rollbacks/"+req.Id+"/keys", toJSON(req, "id"), new(pb.ListRollbackKeysResponse))
}

func (a *httpAPI) ListConflicts(ctx context.Context, req *pb.ListConflictsRequest, _ ...grpc.CallOption) (*pb.ListConflictsResponse, error) {
	return do(ctx, a, http.MethodGet, "rollbacks/"+req.Id+"/conflicts", toJSON(req, "id"), new(pb.ListConflictsResponse))
}

func (a *httpAPI) GetConflict(ctx context.Context, req *pb.GetConflictRequest, _ ...grpc.CallOption) (*pb.ConflictDetail, error) {
	return do(ctx, a, http.MethodGet, "rollbacks/"+req.Id+"/conflicts/"+url.PathEscape(req.Key), toJSON(req, "id", "key"), new(pb.ConflictDetail))
}

func (a *httpAPI) Resolve(ctx context.Context, req *pb.ResolveRequest, _ ...grpc.CallOption) (*pb.Ref, error) {
	return do(ctx, a, http.MethodPost, "rollbacks/"+req.Id+"/resolve", toJSON(req, "id"), new(pb.Ref))
}

func (a *httpAPI) CreateResolution(ctx context.Context, req *pb.CreateResolutionRequest, _ ...grpc.CallOption) (*pb.Resolution, error) {
	return do(ctx, a, http.MethodPost, "rollbacks/"+req.Id+"/resolutions", toJSON(req, "id"), new(pb.Resolution))
}

func (a *httpAPI) GetResolution(ctx context.Context, req *pb.GetResolutionRequest, _ ...grpc.CallOption) (*pb.Resolution, error) {
	return do(ctx, a, http.MethodGet, "rollbacks/"+req.Id+"/resolutions/"+req.Job, nil, new(pb.Resolution))
}

func (a *httpAPI) CancelResolution(ctx context.Context, req *pb.CancelResolutionRequest, _ ...grpc.CallOption) (*pb.Resolution, error) {
	return do(ctx, a, http.MethodPost, "rollbacks/"+req.Id+"/resolutions/"+req.Job+"/cancel", nil, new(pb.Resolution))
}

func (a *httpAPI) ListResolutions(ctx context.Context, req *pb.ListResolutionsRequest, _ ...grpc.CallOption) (*pb.ListResolutionsResponse, error) {
	return do(ctx, a, http.MethodGet, "rollbacks/"+req.Id+"/resolutions", toJSON(req, "id"), new(pb.ListResolutionsResponse))
}

func (a *httpAPI) ListSkips(ctx context.Context, req *pb.ListSkipsRequest, _ ...grpc.CallOption) (*pb.ListSkipsResponse, error) {
	return do(ctx, a, http.MethodGet, "rollbacks/"+req.Id+"/resolutions/"+req.Job+"/skipped", toJSON(req, "id", "job"), new(pb.ListSkipsResponse))
}

func (a *httpAPI) SetSuspension(ctx context.Context, req *pb.SetSuspensionRequest, _ ...grpc.CallOption) (*pb.Suspension, error) {
	verb := http.MethodDelete
	if req.Suspended {
		verb = http.MethodPut
	}
	return do(ctx, a, verb, "suspensions/"+url.PathEscape(req.Actor), toJSON(req, "actor", "suspended"), new(pb.Suspension))
}

func (a *httpAPI) Routes(ctx context.Context, _ *pb.RoutesRequest, _ ...grpc.CallOption) (*pb.RoutesResponse, error) {
	return do(ctx, a, http.MethodGet, "routes", nil, new(pb.RoutesResponse))
}

func (a *httpAPI) Status(ctx context.Context, _ *pb.StatusRequest, _ ...grpc.CallOption) (*pb.StatusResponse, error) {
	return do(ctx, a, http.MethodGet, "status", nil, new(pb.StatusResponse))
}
