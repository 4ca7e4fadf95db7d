package strict_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnUnknownFieldIsRefusedAtAnyDepth(t *testing.T) {
	ref := &recantpb.Ref{Key: "k", Version: 1}
	sent := &wire.Writes{Writes: []*recantpb.Write{{Key: "j", Reads: []*recantpb.Ref{ref}}}}
	data, _ := proto.Marshal(sent)
	if got := new(wire.Writes); strict.Unmarshal(data, got) != nil || !proto.Equal(got, sent) {
		t.Errorf("%v came back as %v", sent, got)
	}
	ref.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	data, _ = proto.Marshal(sent)
	if err := strict.Unmarshal(data, new(wire.Writes)); err == nil || err.Error() != "Ref has no field 999" {
		t.Errorf("got %v", err)
	}

	var doc struct{ Inner struct{ Known int } }
	for text, ok := range map[string]bool{`{"Inner":{"Known":1}} `: true, `{"Inner":{"New":1}}`: false, `{} {}`: false} {
		if err := strict.JSON([]byte(text), &doc); (err == nil) != ok {
			t.Errorf("%s gave %v", text, err)
		}
	}
}
