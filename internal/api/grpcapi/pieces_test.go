package grpcapi

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/recantpb"
)

func replyOf(rng *rand.Rand, count, mostBytes int) *recantpb.StreamResponse {
	get := &recantpb.GetResponse{CompleteTo: rng.Uint64N(2), Receipt: "receipt"[:rng.IntN(8)]}
	for i := range count {
		record := &recantpb.Record{Key: fmt.Sprint("policy/", i), Version: rng.Uint64(), Actor: "job", Turn: rng.Uint64N(2)}
		if record.Value = bytes.Repeat([]byte{byte(i)}, rng.IntN(mostBytes)); rng.IntN(10) == 0 {
			record.Value, record.Error, record.OpenConflicts = nil, &recantpb.Error{Message: string(bytes.Repeat([]byte("x"), i))}, []string{"a"}
		} else if rng.IntN(3) == 0 {
			record.Value, record.PackedValue = nil, record.Value
		}
		get.Records = append(get.Records, record)
	}
	return &recantpb.StreamResponse{Id: rng.Uint64N(3), After: 1, RoutesEpoch: 2, Reply: &recantpb.StreamResponse_Get{Get: get}}
}

func TestAReplyInPiecesIsTheSameMessage(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		resp, got := replyOf(rng, rng.IntN(200), 1+rng.IntN(4*leastPieceBytes)), new(recantpb.StreamResponse)
		want := proto.CloneOf(resp)
		if err := proto.Unmarshal(bytes.Join(piecesOf(resp), nil), got); err != nil || !proto.Equal(got, want) {
			t.Fatalf("%v came back as %v (%v)", want, got, err)
		}
	}
}
