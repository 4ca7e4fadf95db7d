package client_test

import (
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// A connection can end between a reply and the trailers that complete its call.
func TestARetryKeepsNothingOfAReplyWhoseCallFailed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	var audits atomic.Int32
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		if method, _ := grpc.MethodFromServerStream(call); method == recantpb.Recant_Routes_FullMethodName {
			return call.SendMsg(&recantpb.RoutesResponse{
				Shards: 1, Nodes: []*recantpb.NodeAddress{{Grpc: addr}}, Groups: []*recantpb.GroupRoute{{Replicas: []uint32{0}}},
			})
		}
		if audits.Add(1) > 1 {
			return call.SendMsg(&recantpb.AuditResponse{Changes: []*recantpb.Change{{Key: "second"}}})
		}
		if err := call.SendMsg(&recantpb.AuditResponse{Changes: []*recantpb.Change{{Key: "first"}}, Cursor: "stale"}); err != nil {
			return err
		}
		return status.Error(codes.Unavailable, "the connection ended")
	}))
	go func() { _ = server.Serve(listener) }() // ends with Stop
	defer server.Stop()

	page, err := dial(t, client.Config{Addrs: []string{addr}, Token: "token"}).AuditPage(t.Context(), &recantpb.AuditRequest{})
	if err != nil || len(page.Changes) != 1 || page.Changes[0].Key != "second" || page.Cursor != "" {
		t.Errorf("got %v, %v; want only the second attempt's page", page, err)
	}
}
