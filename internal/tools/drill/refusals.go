package drill

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/recantpb"
)

// refusals counts "overloaded" answers on the wire, since the client retries them without a word.
type refusals struct {
	// requests were turned away whole, and items one by one, out of a request that was taken.
	requests, items atomic.Int64
}

func (r *refusals) dialOption() grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, options...)
		return countedStream{stream, r}, err
	})
}

type countedStream struct {
	grpc.ClientStream
	*refusals
}

func (s countedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	reply, _ := message.(*recantpb.StreamResponse)
	count := func(n *atomic.Int64, e *recantpb.Error) {
		if e.GetCode() == recantpb.Code_CODE_OVERLOADED {
			n.Add(1)
		}
	}
	count(&s.requests, reply.GetError())
	for _, record := range reply.GetGet().GetRecords() {
		count(&s.items, record.Error)
	}
	for _, result := range reply.GetWrite().GetResults() {
		count(&s.items, result.Error)
	}
	return err
}
