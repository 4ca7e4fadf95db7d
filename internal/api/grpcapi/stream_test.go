package grpcapi_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	"github.com/harbor-mutual/recant/internal/base/vtcodec"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func get(id int, keys ...string) *pb.StreamRequest {
	return &pb.StreamRequest{Id: uint64(id), Call: &pb.StreamRequest_Get{Get: &pb.GetRequest{Keys: keys}}}
}

func put(id int) *pb.StreamRequest {
	return &pb.StreamRequest{Id: uint64(id), Call: &pb.StreamRequest_Write{Write: &pb.WriteRequest{
		Writes: []*pb.Write{{Op: pb.Op_OP_PUT, Key: "k", Value: []byte("1")}}}}}
}

func (r rig) stream(t testing.TB) pb.Recant_StreamClient {
	stream, err := r.client.Stream(r.ctx)
	check(t, err)
	return stream
}

// gate holds each call until it opens.
type gate struct {
	open    chan struct{}
	entered atomic.Int64
}

func (g *gate) answer(ctx context.Context, _ proto.Message) (proto.Message, error) {
	g.entered.Add(1)
	select {
	case <-g.open:
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// drain returns the replies until the stream ends, and how it ended.
func drain(stream pb.Recant_StreamClient) (replies []*pb.StreamResponse, end error) {
	for {
		resp, err := stream.Recv()
		if err != nil {
			return replies, err
		}
		replies = append(replies, resp)
	}
}

func TestABadRequestFailsAloneOnAStream(t *testing.T) {
	r := start(t, nil)
	stream := r.stream(t)
	exchange := func(req any, id uint64, want pb.Code) {
		t.Helper()
		check(t, stream.SendMsg(req))
		resp, err := stream.Recv()
		check(t, err)
		if resp.Id != id || resp.GetError().GetCode() != want || resp.After != uint64(servicetest.Present) || resp.RoutesEpoch != 7 {
			t.Errorf("got %v, want %d with %v", resp, id, want)
		}
	}
	future := put(3)
	future.After = uint64(servicetest.Present + 1)
	exchange(&pb.StreamRequest{Id: 1}, 1, pb.Code_CODE_INVALID)
	exchange(raw(append(field(99, nil), 0x08, 2)), 2, pb.Code_CODE_INVALID)
	exchange(future, 3, pb.Code_CODE_INVALID)
	exchange(put(4), 4, pb.Code_CODE_UNSPECIFIED)
	r.Elapsed.Store(int64(time.Hour))
	exchange(get(5, "k"), 5, pb.Code_CODE_UNAUTHENTICATED)
	if calls := r.Calls(); len(calls) != 1 {
		t.Errorf("calls: %v", calls)
	}
}

func TestStreamsThatAreRefused(t *testing.T) {
	r := start(t, nil)
	for want, ctx := range map[pb.Code]context.Context{
		pb.Code_CODE_UNAUTHENTICATED: t.Context(),
		pb.Code_CODE_INVALID:         metadata.AppendToOutgoingContext(r.ctx, "idempotency-key", "all"),
	} {
		stream, err := r.client.Stream(ctx)
		check(t, err)
		if _, end := drain(stream); pb.CodeOf(end) != want {
			t.Errorf("got %v, want %v", end, want)
		}
	}
}

func TestRequestsInFlightAreConcurrentAndBounded(t *testing.T) {
	for name, c := range map[string]struct{ keys, sent, inFlight int }{"by count": {1, 1500, 1024}, "by bytes": {8192, 10, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := gate{open: make(chan struct{})}
				stream := start(t, g.answer).stream(t)
				for id := range c.sent {
					check(t, stream.Send(get(id, slices.Repeat([]string{"k"}, c.keys)...)))
				}
				check(t, stream.CloseSend())
				synctest.Wait()
				if got := g.entered.Load(); got != int64(c.inFlight) {
					t.Errorf("%d requests in flight, want %d", got, c.inFlight)
				}
				close(g.open)
				replies, end := drain(stream)
				answered := map[uint64]bool{}
				for _, resp := range replies {
					answered[resp.Id] = true
				}
				if len(replies) != c.sent || len(answered) != c.sent || !errors.Is(end, io.EOF) {
					t.Errorf("%d replies to %d requests, then %v", len(replies), len(answered), end)
				}
			})
		})
	}
}

func TestRefusalsThatAClientDoesNotReadKeepOneGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := start(t, nil).stream(t)
		synctest.Wait()
		const sent = 5000
		before := runtime.NumGoroutine()
		go func() {
			for range sent {
				_ = stream.SendMsg(raw(field(99, nil))) // a failure shows in the count of replies
			}
			_ = stream.CloseSend()
		}()
		synctest.Wait()
		if more := runtime.NumGoroutine() - before; more > 100 {
			t.Errorf("%d more goroutines", more)
		}
		if replies, end := drain(stream); len(replies) != sent || !errors.Is(end, io.EOF) {
			t.Errorf("%d replies, then %v", len(replies), end)
		}
	})
}

func TestValuesThatAClientDoesNotReadAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		value := make([]byte, pb.MaxValueBytes)
		stream := start(t, func(context.Context, proto.Message) (proto.Message, error) {
			return &pb.GetResponse{Records: []*pb.Record{{Value: value}}}, nil
		}).stream(t)
		for id := range 200 {
			check(t, stream.Send(get(id, "k")))
		}
		check(t, stream.CloseSend())
		synctest.Wait()
		replies, _ := drain(stream)
		codes := map[pb.Code]int{}
		for _, resp := range replies {
			codes[resp.GetError().GetCode()]++
		}
		// 128 MiB wait to be sent, and gRPC holds one more value.
		if kept := codes[pb.Code_CODE_UNSPECIFIED]; kept < 128 || kept > 129 || kept+codes[pb.Code_CODE_OVERLOADED] != 200 {
			t.Errorf("replies: %v", codes)
		}
	})
}

func TestStoppingAnswersEveryRequestThatStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gate{open: make(chan struct{})}
		r := start(t, g.answer)
		busy, idle := r.stream(t), r.stream(t)
		for id := range 50 {
			check(t, busy.Send(put(id)))
		}
		synctest.Wait()
		stopped := make(chan struct{})
		go func() { r.server.GracefulStop(); close(stopped) }()
		synctest.Wait()
		check(t, busy.Send(put(50)))
		synctest.Wait()
		close(g.open)
		for want, stream := range map[int]pb.Recant_StreamClient{50: busy, 0: idle} {
			replies, end := drain(stream)
			if len(replies) != want || pb.CodeOf(end) != pb.Code_CODE_UNAVAILABLE {
				t.Errorf("%d replies and then %v, want %d", len(replies), end, want)
			}
		}
		<-stopped
		if got := g.entered.Load(); got != 50 {
			t.Errorf("%d writes were applied", got)
		}
	})
}

func TestStoppingUnderLoadAppliesOnlyWhatItAnswers(t *testing.T) {
	for range 20 {
		var applied atomic.Int64
		busy := make(chan struct{})
		r := start(t, func(context.Context, proto.Message) (proto.Message, error) {
			if applied.Add(1) == 2000 {
				close(busy)
			}
			return nil, nil
		})
		stream := r.stream(t)
		go func() {
			for id := 0; stream.Send(put(id)) == nil; {
				id++
			}
		}()
		go func() { <-busy; r.server.GracefulStop() }()
		if replies, end := drain(stream); int64(len(replies)) != applied.Load() || pb.CodeOf(end) != pb.Code_CODE_UNAVAILABLE {
			t.Fatalf("%d applied, %d answered, then %v", applied.Load(), len(replies), end)
		}
	}
}

func TestShutdownCutsOffWhatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, new(gate).answer)
		stream := r.stream(t)
		check(t, stream.Send(put(1)))
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		r.server.Shutdown(ctx)
		if _, end := drain(stream); pb.CodeOf(end) == pb.Code_CODE_UNAVAILABLE {
			t.Errorf("the stream claims that the write was not applied: %v", end)
		}
	})
}

// BenchmarkStream times both ends of a loopback stream, with 64 gets of 2 KB records in flight.
func BenchmarkStream(b *testing.B) {
	for _, count := range []int{1, 500} {
		b.Run(fmt.Sprint(count, " keys"), func(b *testing.B) {
			reply := &pb.GetResponse{Records: slices.Repeat([]*pb.Record{{Key: "policy/00000001", Version: 1, Actor: "ann", Value: make([]byte, 2000)}}, count)}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(b, err)
			stream := startOn(b, listener, func(context.Context, proto.Message) (proto.Message, error) { return reply, nil },
				grpc.WithDefaultCallOptions(grpc.ForceCodecV2(vtcodec.Codec{})), experimental.WithBufferPool(vtcodec.Pool),
				grpc.WithStaticStreamWindowSize(8<<20), grpc.WithStaticConnWindowSize(32<<20)).stream(b)
			req := get(1, slices.Repeat([]string{"policy/00000001"}, count)...)
			for range 64 {
				check(b, stream.Send(req))
			}
			b.SetBytes(int64(count) * 2000)
			for b.Loop() {
				resp, err := stream.Recv()
				if len(resp.GetGet().GetRecords()) != count {
					b.Fatal(resp.GetError(), err)
				}
				check(b, stream.Send(req))
			}
		})
	}
}
