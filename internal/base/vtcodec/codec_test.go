package vtcodec_test

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/vtcodec"
	"github.com/harbor-mutual/recant/recantpb"
)

func records(count, valueBytes int, fill byte) *recantpb.GetResponse {
	resp := new(recantpb.GetResponse)
	for i := range count {
		resp.Records = append(resp.Records,
			&recantpb.Record{Key: fmt.Sprint("policy/", i), Version: 7, Actor: "ann", Value: bytes.Repeat([]byte{fill}, valueBytes)})
	}
	return resp
}

func roundTrip(t testing.TB, from, to encoding.CodecV2, m proto.Message) proto.Message {
	data, err := from.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	defer data.Free()
	got := m.ProtoReflect().New().Interface()
	if err := to.Unmarshal(data, got); err != nil {
		t.Fatal(err)
	}
	return got
}

func TestAgreesWithTheStandardCodec(t *testing.T) {
	standard, ours := encoding.GetCodecV2("proto"), vtcodec.Codec{}
	messages := []proto.Message{&grpc_health_v1.HealthCheckRequest{Service: "recant"}, records(0, 0, 0)}
	for _, size := range []int{1, 990, 1024, 4096, 40_000, 17 << 20} {
		messages = append(messages, records(1, size, 'a'))
	}
	for i, m := range messages {
		if !proto.Equal(roundTrip(t, ours, standard, m), m) || !proto.Equal(roundTrip(t, standard, ours, m), m) {
			t.Errorf("message %d changed on the way", i)
		}
	}
}

func TestDecodedMessagesOutliveTheirBuffers(t *testing.T) {
	var codec vtcodec.Codec
	kept := roundTrip(t, codec, codec, records(4, 2000, 'a'))
	for range 10 {
		roundTrip(t, codec, codec, records(4, 2000, 'b'))
	}
	if !proto.Equal(kept, records(4, 2000, 'a')) {
		t.Error("a later message overwrote an earlier one")
	}
}

func TestRefusesWhatIsNotAMessage(t *testing.T) {
	var codec vtcodec.Codec
	if _, err := codec.Marshal("text"); err == nil {
		t.Error("encoded a string")
	}
	if err := codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer{0x0a, 0x05}}, new(recantpb.GetResponse)); err == nil {
		t.Error("decoded a truncated message")
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, count := range []int{1, 20, 500} {
		m := records(count, 2000, 'a')
		for _, codec := range []encoding.CodecV2{encoding.GetCodecV2("proto"), vtcodec.Codec{}} {
			b.Run(fmt.Sprintf("%d records/%T", count, codec), func(b *testing.B) {
				b.SetBytes(int64(m.SizeVT()))
				for b.Loop() {
					roundTrip(b, codec, codec, m)
				}
			})
		}
	}
}
