package workload

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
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
	Audit(context.Context, *pb.AuditRequest, ...grpc.CallOption) (*pb.AuditResponse, error)
	CreateRollback(context.Context, *pb.CreateRollbackRequest, ...grpc.CallOption) (*pb.Rollback, error)
	ControlRollback(context.Context, *pb.ControlRollbackRequest, ...grpc.CallOption) (*pb.Rollback, error)
	GetRollback(context.Context, *pb.GetRollbackRequest, ...grpc.CallOption) (*pb.Rollback, error)
	ListRollbacks(context.Context, *pb.ListRollbacksRequest, ...grpc.CallOption) (*pb.ListRollbacksResponse, error)
	ListRollbackKeys(context.Context, *pb.ListRollbackKeysRequest, ...grpc.CallOption) (*pb.ListRollbackKeysResponse, error)
	ListConflicts(context.Context, *pb.ListConflictsRequest, ...grpc.CallOption) (*pb.ListConflictsResponse, error)
	Routes(context.Context, *pb.RoutesRequest, ...grpc.CallOption) (*pb.RoutesResponse, error)
	Status(context.Context, *pb.StatusRequest, ...grpc.CallOption) (*pb.StatusResponse, error)
}

// door is one way into the cluster.
type door struct {
	api        api
	kind, node string
	// client is set if this door is the Go client.
	client *client.Client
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

// openDoors puts the gRPC doors first, in the order of the nodes.
func (r *run) openDoors(ctx context.Context) (closeAll func(), err error) {
	dial := r.Dial
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	transport := &http.Transport{
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		TLSClientConfig:     r.TLS.Clone(),
		MaxIdleConnsPerHost: 64,
	}
	var opened []io.Closer
	closeAll = func() {
		transport.CloseIdleConnections()
		for _, c := range opened {
			_ = c.Close() // nothing is in flight
		}
	}

	creds := insecure.NewCredentials()
	if r.TLS != nil {
		creds = credentials.NewTLS(r.TLS)
	}
	var addrs []string
	for _, n := range r.Nodes {
		conn, err := grpc.NewClient("passthrough:///"+n.GRPC,
			grpc.WithContextDialer(dial), grpc.WithTransportCredentials(creds), grpc.WithUnaryInterceptor(r.intercept),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(pb.MaxMessageBytes)),
			// A restarted node is most worth calling in its first moments.
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond},
				MinConnectTimeout: 2 * time.Second,
			}))
		if err != nil {
			return closeAll, err
		}
		opened, addrs = append(opened, conn), append(addrs, n.GRPC)
		r.doors = append(r.doors, &door{api: pb.NewRecantClient(conn), kind: "grpc", node: n.Name})
	}
	for _, n := range r.Nodes {
		if n.HTTP != "" {
			r.doors = append(r.doors, &door{api: &httpAPI{&http.Client{Transport: transport}, n.HTTP, r.Token}, kind: "http", node: n.Name})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	c, err := client.Dial(ctx, client.Config{
		Addrs: addrs, Token: r.Token, TLS: r.TLS, RetryFor: patientTimeout * 2 / 3,
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
	})
	if err != nil {
		return closeAll, fmt.Errorf("dialing the cluster: %w", err)
	}
	opened = append(opened, c)
	// The client has two doors' share of the callers, as a node has.
	byClient := &door{api: clientAPI{c.Service(), c}, kind: "client", client: c}
	r.doors = append(r.doors, byClient, byClient)
	return closeAll, nil
}

func (r *run) intercept(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	head := headersOf(ctx)
	head.each(r.Token, func(name, value string) { ctx = metadata.AppendToOutgoingContext(ctx, name, value) })
	var back metadata.MD
	err := invoke(ctx, method, req, reply, conn, append(opts, grpc.Header(&back))...)
	for _, token := range back.Get("recant-after") {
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

func (a clientAPI) Write(ctx context.Context, req *pb.WriteRequest, _ ...grpc.CallOption) (*pb.WriteResponse, error) {
	writes := make([]client.Write, len(req.Writes))
	for i, w := range req.Writes {
		writes[i] = client.Write{
			Op: w.Op, Key: w.Key, Value: w.Value, IfVersion: client.Version(w.IfVersion), Overwrite: w.Overwrite,
			Unconditional: w.Unconditional, Run: w.Run, Reason: w.Reason, Actor: w.Actor, IdempotencyKey: string(w.IdempotencyKey),
		}
		for _, read := range w.Reads {
			writes[i].Reads = append(writes[i].Reads, client.Ref{Key: read.Key, Version: client.Version(read.Version)})
		}
	}
	resp := new(pb.WriteResponse)
	for _, result := range a.client.Write(ctx, writes) {
		resp.Results = append(resp.Results, &pb.WriteResult{Version: uint64(result.Version), Error: pb.AsError(result.Err, pb.Code_CODE_UNSPECIFIED)})
	}
	return resp, nil
}

func (a clientAPI) CreateRollback(ctx context.Context, req *pb.CreateRollbackRequest, _ ...grpc.CallOption) (*pb.Rollback, error) {
	return a.client.CreateRollback(client.WithIdempotencyKey(ctx, headersOf(ctx).idempotencyKey), req)
}
