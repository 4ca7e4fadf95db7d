package grpcapi_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/grpcapi"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

type rig struct {
	*servicetest.Backend
	server *grpcapi.Server
	conn   *grpc.ClientConn
	client pb.RecantClient
	// ctx carries a token with every role.
	ctx context.Context
}

// start serves in memory, to a client with the standard codec and small windows.
func start(t *testing.T, answer servicetest.Answer) rig {
	listener := bufconn.Listen(1 << 20)
	return startOn(t, listener, answer, grpc.WithStaticStreamWindowSize(64<<10),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
}

func startOn(t testing.TB, listener net.Listener, answer servicetest.Answer, opts ...grpc.DialOption) rig {
	b := servicetest.New(answer)
	server := grpcapi.NewServer(b.Service, nil)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), append(opts,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(pb.MaxMessageBytes)))...)
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+b.Token(t, auth.AllRoles), pb.AnyHeader, "actors,keys")
	return rig{b, server, conn, pb.NewRecantClient(conn), ctx}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryCallIsBoundAndNeedsAToken(t *testing.T) {
	r := start(t, nil)
	for _, method := range pb.Recant_ServiceDesc.Methods {
		var header metadata.MD
		err := r.conn.Invoke(t.Context(), "/recant.v1.Recant/"+method.MethodName, new(emptypb.Empty), new(emptypb.Empty), grpc.Header(&header))
		if after := header.Get("recant-after"); pb.CodeOf(err) != pb.Code_CODE_UNAUTHENTICATED || len(after) != 1 {
			t.Errorf("%s: %v, with the causal token %q", method.MethodName, err, after)
		}
	}
}

func TestMetadataReachesTheCall(t *testing.T) {
	r := start(t, nil)
	var header metadata.MD
	ctx := metadata.AppendToOutgoingContext(r.ctx, "recant-actor", "bob", "recant-after", "0000000000000009", "idempotency-key", "once")
	_, err := r.client.CreateRollback(ctx, &pb.CreateRollbackRequest{}, grpc.Header(&header))
	check(t, err)
	if by := r.Calls()[0].By; by.Subject != "ann" || by.Actor != "bob" || by.After != 9 || by.IdempotencyKey != "once" {
		t.Errorf("called by %+v", by)
	}
	if got := header.Get("recant-after"); len(got) != 1 || got[0] != servicetest.Present.String() {
		t.Errorf("the causal token is %q", got)
	}
}

// raw returns a message whose encoding is data.
func raw(data []byte) *emptypb.Empty {
	m := new(emptypb.Empty)
	m.ProtoReflect().SetUnknown(data)
	return m
}

func field(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func TestUndecodableRequests(t *testing.T) {
	r := start(t, nil)
	for name, c := range map[string]struct {
		method string
		data   []byte
		want   pb.Code
	}{
		"cut short":               {"Write", []byte{0x0a, 0x05}, pb.Code_CODE_INVALID},
		"wrong type":              {"Scan", field(2, nil), pb.Code_CODE_INVALID},
		"unknown field, nested":   {"CreateRollback", field(1, field(99, nil)), pb.Code_CODE_INVALID},
		"not UTF-8":               {"Audit", field(2, []byte{0xff}), pb.Code_CODE_INVALID},
		"unknown enum":            {"ControlRollback", append(field(1, []byte("r")), 0x10, 9), pb.Code_CODE_INVALID},
		"millions of empty reads": {"Write", field(1, bytes.Repeat(field(7, nil), 3_000_000)), pb.Code_CODE_TOO_LARGE},
	} {
		err := r.conn.Invoke(r.ctx, "/recant.v1.Recant/"+c.method, raw(c.data), new(emptypb.Empty))
		if pb.CodeOf(err) != c.want || len(r.Calls()) > 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWatchFollowsReadinessAndEndsWithTheServer(t *testing.T) {
	r := start(t, nil)
	watch, err := grpc_health_v1.NewHealthClient(r.conn).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	check(t, err)
	for _, want := range []string{"SERVING", "NOT_SERVING"} {
		if health, err := watch.Recv(); health.GetStatus().String() != want {
			t.Fatal(want, health, err)
		}
		r.Service.GiveNotice()
	}
	r.server.GracefulStop()
	if _, err := watch.Recv(); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Error(err)
	}
}

func TestACallerWithNoTokenCannotLeaveALargeRequest(t *testing.T) {
	watch, err := grpc_health_v1.NewHealthClient(start(t, nil).conn).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 1<<20)})
	check(t, err)
	if health, err := watch.Recv(); status.Code(err) != codes.ResourceExhausted {
		t.Error(health, err)
	}
}

func TestHealthAndReflection(t *testing.T) {
	r := start(t, nil)
	for _, name := range []string{"", pb.Recant_ServiceDesc.ServiceName, pb.Evidence_ServiceDesc.ServiceName} {
		health, err := grpc_health_v1.NewHealthClient(r.conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: name})
		if health.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
			t.Error(name, health, err)
		}
	}
	stream, err := grpc_reflection_v1.NewServerReflectionClient(r.conn).ServerReflectionInfo(t.Context())
	check(t, err)
	check(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "recant.v1.Recant"}}))
	if resp, err := stream.Recv(); len(resp.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Error(resp, err)
	}
}
