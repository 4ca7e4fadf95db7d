package workload

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// api is the part of the public service that the workload uses.
type api interface {
	Get(context.Context, *pb.GetRequest, ...grpc.CallOption) (*pb.GetResponse, error)
	Write(context.Context, *pb.WriteRequest, ...grpc.CallOption) (*pb.WriteResponse, error)
	Read(context.Context, *pb.ReadRequest, ...grpc.CallOption) (*pb.ReadResponse, error)
	Scan(context.Context, *pb.ScanRequest, ...grpc.CallOption) (*pb.ScanResponse, error)
	Transact(context.Context, *pb.TransactRequest, ...grpc.CallOption) (*pb.TransactResponse, error)
	DeclarePartition(context.Context, *pb.DeclarePartitionRequest, ...grpc.CallOption) (*pb.PartitionList, error)
	Query(context.Context, *pb.QueryRequest, ...grpc.CallOption) (*pb.ScanResponse, error)
	CreateIndex(context.Context, *pb.CreateIndexRequest, ...grpc.CallOption) (*pb.Index, error)
	GetIndex(context.Context, *pb.GetIndexRequest, ...grpc.CallOption) (*pb.Index, error)
	DeleteIndex(context.Context, *pb.DeleteIndexRequest, ...grpc.CallOption) (*pb.DeleteIndexResponse, error)
	Audit(context.Context, *pb.AuditRequest, ...grpc.CallOption) (*pb.AuditResponse, error)
	Feed(context.Context, *pb.FeedRequest, ...grpc.CallOption) (*pb.AuditResponse, error)
	CreateRollback(context.Context, *pb.CreateRollbackRequest, ...grpc.CallOption) (*pb.Rollback, error)
	ControlRollback(context.Context, *pb.ControlRollbackRequest, ...grpc.CallOption) (*pb.Rollback, error)
	GetRollback(context.Context, *pb.GetRollbackRequest, ...grpc.CallOption) (*pb.Rollback, error)
	ListRollbacks(context.Context, *pb.ListRollbacksRequest, ...grpc.CallOption) (*pb.ListRollbacksResponse, error)
	ListRollbackKeys(context.Context, *pb.ListRollbackKeysRequest, ...grpc.CallOption) (*pb.ListRollbackKeysResponse, error)
	ListConflicts(context.Context, *pb.ListConflictsRequest, ...grpc.CallOption) (*pb.ListConflictsResponse, error)
	GetConflict(context.Context, *pb.GetConflictRequest, ...grpc.CallOption) (*pb.ConflictDetail, error)
	Resolve(context.Context, *pb.ResolveRequest, ...grpc.CallOption) (*pb.Ref, error)
	CreateResolution(context.Context, *pb.CreateResolutionRequest, ...grpc.CallOption) (*pb.Resolution, error)
	GetResolution(context.Context, *pb.GetResolutionRequest, ...grpc.CallOption) (*pb.Resolution, error)
	CancelResolution(context.Context, *pb.CancelResolutionRequest, ...grpc.CallOption) (*pb.Resolution, error)
	ListResolutions(context.Context, *pb.ListResolutionsRequest, ...grpc.CallOption) (*pb.ListResolutionsResponse, error)
	ListSkips(context.Context, *pb.ListSkipsRequest, ...grpc.CallOption) (*pb.ListSkipsResponse, error)
	SetSuspension(context.Context, *pb.SetSuspensionRequest, ...grpc.CallOption) (*pb.Suspension, error)
	Routes(context.Context, *pb.RoutesRequest, ...grpc.CallOption) (*pb.RoutesResponse, error)
	Status(context.Context, *pb.StatusRequest, ...grpc.CallOption) (*pb.StatusResponse, error)
}

// door is one way into the cluster.
type door struct {
	api        api
	kind, node string
	// client is set if this door is the Go client.
	client *client.Client
	// gone is set once its node has left the cluster.
	gone atomic.Bool
}

// headers travels in a call's context, to the door and back.
type headers struct {
	after          uint64
	idempotencyKey string
	token          uint64
	// itemError is a failure of part of a call that succeeded as a whole.
	itemError *pb.Error
}

type headersKey struct{}

func headersOf(ctx context.Context) *headers { return ctx.Value(headersKey{}).(*headers) }

// each passes the request's headers to set.
func (h *headers) each(token string, set func(name, value string)) {
	set("authorization", "Bearer "+token)
	if h.after != 0 {
		set("recant-after", versionText(h.after))
	}
	if h.idempotencyKey != "" {
		set("idempotency-key", h.idempotencyKey)
	}
}

func versionText(version uint64) string { return fmt.Sprintf("%016x", version) }

func (r *run) intercept(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	head := headersOf(ctx)
	ctx = metadata.AppendToOutgoingContext(ctx, pb.AnyHeader, "actors,keys,fields") // its lists are never empty by mistake
	head.each(r.Token, func(name, value string) { ctx = metadata.AppendToOutgoingContext(ctx, name, value) })
	var header, trailer metadata.MD
	err := invoke(ctx, method, req, reply, conn, append(opts, grpc.Header(&header), grpc.Trailer(&trailer))...)
	for _, token := range metadata.Join(header, trailer).Get("recant-after") {
		head.token, _ = strconv.ParseUint(token, 16, 64) // the checker objects to a missing token
	}
	return err
}

// clientAPI sends reads and writes by the Go client's own routing and batching.
type clientAPI struct {
	pb.RecantClient
	client *client.Client
}

func clientVersion(v uint64) client.Version { return client.Version(v) }

func (a clientAPI) Get(ctx context.Context, req *pb.GetRequest, _ ...grpc.CallOption) (*pb.GetResponse, error) {
	if req.AsOf != 0 {
		return a.RecantClient.Get(ctx, req)
	}
	records, err := a.client.GetMany(ctx, req.Keys)
	resp := new(pb.GetResponse)
	for _, r := range records {
		resp.Records = append(resp.Records, &pb.Record{Key: r.Key, Version: uint64(r.Version), Actor: r.Actor, Value: r.Value})
	}
	return resp, err
}

func clientRefs(refs []*pb.Ref) (converted []client.Ref) {
	for _, ref := range refs {
		converted = append(converted, client.Ref{Key: ref.Key, Version: client.Version(ref.Version)})
	}
	return converted
}

func clientWrites(requests []*pb.Write) []client.Write {
	writes := make([]client.Write, len(requests))
	for i, w := range requests {
		writes[i] = client.Write{
			Op: w.Op, Key: w.Key, Value: w.Value, IfVersion: client.Version(w.IfVersion), Overwrite: w.Overwrite,
			Unconditional: w.Unconditional, Run: w.Run, Reason: w.Reason, Actor: w.Actor, IdempotencyKey: string(w.IdempotencyKey),
			Reads: clientRefs(w.Reads), Resolves: w.Resolves,
		}
		for _, set := range w.ReadSets {
			writes[i].ReadSets = append(writes[i].ReadSets, client.ReadSet(set))
		}
	}
	return writes
}

func (a clientAPI) Transact(ctx context.Context, req *pb.TransactRequest, _ ...grpc.CallOption) (*pb.TransactResponse, error) {
	made, err := a.client.Commit(ctx, client.Transaction{
		Writes: clientWrites(req.Writes), Checks: clientRefs(req.Checks), Resolves: req.Resolves, IdempotencyKey: string(req.IdempotencyKey),
	})
	resp := &pb.TransactResponse{Txn: made.Txn}
	for _, version := range made.Versions {
		resp.Results = append(resp.Results, &pb.Ref{Version: uint64(version)})
	}
	return resp, err
}

func (a clientAPI) Write(ctx context.Context, req *pb.WriteRequest, _ ...grpc.CallOption) (*pb.WriteResponse, error) {
	resp := new(pb.WriteResponse)
	for _, result := range a.client.Write(ctx, clientWrites(req.Writes)) {
		resp.Results = append(resp.Results, &pb.WriteResult{Version: uint64(result.Version), Error: pb.AsError(result.Err, pb.Code_CODE_UNSPECIFIED)})
	}
	return resp, nil
}

func (a clientAPI) CreateRollback(ctx context.Context, req *pb.CreateRollbackRequest, _ ...grpc.CallOption) (*pb.Rollback, error) {
	return a.client.CreateRollback(client.WithIdempotencyKey(ctx, headersOf(ctx).idempotencyKey), req)
}

func (a clientAPI) ControlRollback(ctx context.Context, req *pb.ControlRollbackRequest, _ ...grpc.CallOption) (*pb.Rollback, error) {
	return a.RecantClient.ControlRollback(client.WithIdempotencyKey(ctx, headersOf(ctx).idempotencyKey), req)
}

func (a clientAPI) SetSuspension(ctx context.Context, req *pb.SetSuspensionRequest, _ ...grpc.CallOption) (*pb.Suspension, error) {
	return a.RecantClient.SetSuspension(client.WithIdempotencyKey(ctx, headersOf(ctx).idempotencyKey), req)
}

func (a clientAPI) Resolve(ctx context.Context, req *pb.ResolveRequest, _ ...grpc.CallOption) (*pb.Ref, error) {
	return a.RecantClient.Resolve(client.WithIdempotencyKey(ctx, headersOf(ctx).idempotencyKey), req)
}

func (a clientAPI) CreateResolution(ctx context.Context, req *pb.CreateResolutionRequest, _ ...grpc.CallOption) (*pb.Resolution, error) {
	return a.RecantClient.CreateResolution(client.WithIdempotencyKey(ctx, headersOf(ctx).idempotencyKey), req)
}
