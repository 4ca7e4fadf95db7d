package records_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/store/packed"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestOnlyAStreamThatAsksGetsPackedValuesAndTheyCountAsWhole(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	const valueBytes = recantpb.MaxValueBytes / 2
	value := fmt.Sprintf("%q", strings.Repeat("x", valueBytes-2))
	const fitting = recantpb.MaxBatchBytes / valueBytes
	var keys []string
	c := cluster.Dial()
	for i := range fitting + 2 {
		keys = append(keys, fmt.Sprint(i))
		if err := c.Write(t.Context(), []client.Write{{Op: client.OpPut, Key: keys[i], Value: []byte(value)}})[0].Err; err != nil {
			t.Fatal(err)
		}
	}
	for _, asks := range []bool{false, true} {
		cluster.Stop(0) // so that no value is cached
		cluster.Restart(0)
		cluster.AwaitReady(0)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+cluster.Token)
		if asks {
			ctx = metadata.AppendToOutgoingContext(ctx, recantpb.PackedValuesHeader, "1")
		}
		stream, err := recantpb.NewRecantClient(cluster.Conn(t, 0)).Stream(ctx, grpc.MaxCallRecvMsgSize(recantpb.MaxMessageBytes))
		if err == nil {
			err = stream.Send(&recantpb.StreamRequest{Call: &recantpb.StreamRequest_Get{Get: &recantpb.GetRequest{Keys: keys}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		reply, err := stream.Recv()
		if err != nil || len(reply.GetGet().GetRecords()) != len(keys) {
			t.Fatal(err, reply.GetError())
		}
		count, values := 0, 0
		for _, record := range reply.GetGet().Records {
			if len(record.PackedValue) > 0 && record.Value == nil {
				count++
				record.Value, _ = new(packed.Unpacker).Unpack(record.PackedValue)
			}
			if string(record.Value) == value {
				values++
			} else if record.Error.GetCode() != recantpb.Code_CODE_TOO_LARGE {
				t.Errorf("%s came with %d bytes, and the error %v", record.Key, len(record.Value), record.Error)
			}
		}
		if count > 0 != asks || values != fitting {
			t.Errorf("with the header %v, %d values came, %d of them packed", asks, values, count)
		}
		_ = stream.CloseSend() // it never fails
	}
}
