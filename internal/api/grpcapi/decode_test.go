package grpcapi

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/recantpb"
)

func encodedWrites(t testing.TB, writes ...*recantpb.Write) []byte {
	data, err := (&recantpb.StreamRequest{Id: 1, After: 2, Bulk: true, Call: &recantpb.StreamRequest_Write{Write: &recantpb.WriteRequest{Writes: writes}}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func FuzzRequestsDecodeAsGeneratedCodeHasThem(f *testing.F) {
	writes := encodedWrites(f, &recantpb.Write{}, &recantpb.Write{
		Op: recantpb.Op_OP_PATCH, Key: "k", Value: []byte(`{ "a": 1 }`), IfVersion: 3, Overwrite: true, Unconditional: true,
		Reads: []*recantpb.Ref{{Key: "a", Version: 4}, {}, {Key: "b"}}, Run: "run", Reason: "reason", Actor: "actor", IdempotencyKey: []byte("once"),
		IfChanged: true, IfPrevious: true, Turn: 5, Scans: []*recantpb.ScanRange{{Prefix: "p"}}, ReadSets: []string{"set"},
	})
	get, err := (&recantpb.StreamRequest{Call: &recantpb.StreamRequest_Get{Get: &recantpb.GetRequest{
		Keys: []string{"a", "", "b"}, AsOf: 6, ForUpdate: true, Receipt: "receipt", KnownVersions: []uint64{7, 8, 9},
	}}}).MarshalVT()
	if err != nil {
		f.Fatal(err)
	}
	for _, data := range [][]byte{writes, get, append(get, get...), append(writes, get...), append(writes, writes...), writes[:len(writes)/2]} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(recantpb.StreamRequest), new(recantpb.StreamRequest)
		lent, itemsLeft := bytes.Clone(data), maxListItems
		err := decode(lent, got)
		clear(lent)
		if inspect(data, got.ProtoReflect().Descriptor(), &itemsLeft) != nil {
			return // it is refused before it is decoded
		}
		if wantErr := want.UnmarshalVT(data); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Fatalf("decoded %v (%v), and the generated code %v (%v)", got, err, want, wantErr)
		}
	})
}

func BenchmarkDecodeWrites(b *testing.B) {
	writes := make([]*recantpb.Write, 170)
	for i := range writes {
		writes[i] = &recantpb.Write{
			Op: recantpb.Op_OP_PATCH, Key: fmt.Sprint("policy/", 1_000_000+i), Value: make([]byte, 150), IfVersion: 1,
			Reads: make([]*recantpb.Ref, i%2), Run: "nightly-17", Actor: "job-12", IdempotencyKey: make([]byte, 16),
		}
	}
	data := encodedWrites(b, writes...)
	for name, decode := range map[string]func([]byte, message) error{"shared": decode, "generated": func(data []byte, m message) error { return m.UnmarshalVT(data) }} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := decode(data, new(recantpb.StreamRequest)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("inspect", func(b *testing.B) {
		for desc := new(recantpb.StreamRequest).ProtoReflect().Descriptor(); b.Loop(); {
			if err := inspect(data, desc, new(maxListItems)); err != nil {
				b.Fatal(err)
			}
		}
	})
}
