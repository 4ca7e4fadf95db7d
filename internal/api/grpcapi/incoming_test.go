package grpcapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/sched/admit"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func FuzzIncoming(f *testing.F) {
	seed, err := proto.Marshal(&pb.StreamRequest{Id: 300, After: 1, Call: &pb.StreamRequest_Write{Write: &pb.WriteRequest{
		Writes: []*pb.Write{{Op: pb.Op_OP_PUT, Key: "k", Value: []byte("1"), Reads: []*pb.Ref{{Key: "r", Version: 1}}}}}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(append(seed, 0x78, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(pb.StreamRequest), new(pb.StreamRequest)
		in := incoming{message: got, ticket: new(admit.Shares).Ticket("ann")}
		if err := in.UnmarshalVT(data); err != nil {
			t.Fatal(err)
		}
		if proto.Unmarshal(data, want) == nil && (got.Id != want.Id || in.err == nil && !proto.Equal(got, want)) {
			t.Errorf("got %v (%v), and the protobuf library %v", got, in.err, want)
		}
	})
}
