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

// dialScripted returns a client of one node, whose answer to each call but Routes is told how many there have been.
func dialScripted(t *testing.T, answer func(attempt int32, call grpc.ServerStream) error) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	var attempts atomic.Int32
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		if method, _ := grpc.MethodFromServerStream(call); method == recantpb.Recant_Routes_FullMethodName {
			return call.SendMsg(&recantpb.RoutesResponse{
				Shards: 1, Nodes: []*recantpb.NodeAddress{{Grpc: addr}}, Groups: []*recantpb.GroupRoute{{Replicas: []uint32{0}}},
			})
		}
		return answer(attempts.Add(1), call)
	}))
	go func() { _ = server.Serve(listener) }() // ends with Stop
	t.Cleanup(server.Stop)
	return dial(t, client.Config{Addrs: []string{addr}, Token: "token"})
}

func TestABatchThatIsTooLargeIsNotLeftInDoubtByALostAttempt(t *testing.T) {
	c := dialScripted(t, func(attempt int32, _ grpc.ServerStream) error {
		if attempt == 1 {
			return status.Error(codes.Unavailable, "the connection ended")
		}
		return recantpb.Errorf(client.CodeTooLarge, "there are too many writes")
	})
	_, err := c.Service().Write(t.Context(), &recantpb.WriteRequest{Writes: []*recantpb.Write{{Key: "k"}}})
	wantCode(t, err, client.CodeTooLarge)
}

// A connection can end between a reply and the trailers that complete its call.
func TestARetryKeepsNothingOfAReplyWhoseCallFailed(t *testing.T) {
	c := dialScripted(t, func(attempt int32, call grpc.ServerStream) error {
		if attempt > 1 {
			return call.SendMsg(&recantpb.AuditResponse{Changes: []*recantpb.Change{{Key: "second"}}})
		}
		if err := call.SendMsg(&recantpb.AuditResponse{Changes: []*recantpb.Change{{Key: "first"}}, Cursor: "stale"}); err != nil {
			return err
		}
		return status.Error(codes.Unavailable, "the connection ended")
	})
	page, err := c.AuditPage(t.Context(), &recantpb.AuditRequest{})
	if err != nil || len(page.Changes) != 1 || page.Changes[0].Key != "second" || page.Cursor != "" {
		t.Errorf("got %v, %v; want only the second attempt's page", page, err)
	}
}
