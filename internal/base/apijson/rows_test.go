package apijson_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestRowsByHandAreThoseOfTheirForms(t *testing.T) {
	usual := &recantpb.Record{Key: "\"é\\\x01<\u2028\xff", Version: 1_800_000_000_000_000_000, Actor: `"records":[`, Value: []byte(`{"a":"\u0061<","b":1.10}`)}
	records, results := []*recantpb.Record{usual}, []apijson.Result{
		{}, apijson.ResultOf("k", &recantpb.WriteResult{Error: recantpb.Invalidf("no")}), apijson.ResultOf("k", &recantpb.WriteResult{Version: 1, OutOfTurn: true}),
	}
	// Each field is flipped in turn, so a new one cannot be left out.
	for fields, i := usual.ProtoReflect().Descriptor().Fields(), 0; i < fields.Len(); i++ {
		other := proto.CloneOf(usual)
		switch m, field := other.ProtoReflect(), fields.Get(i); {
		case m.Has(field):
			m.Clear(field)
		case field.IsList():
			m.Mutable(field).List().Append(m.Mutable(field).List().NewElement())
		case field.Message() != nil:
			m.Mutable(field)
		default:
			m.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.BoolKind: true, protoreflect.Fixed64Kind: uint64(1), protoreflect.Uint32Kind: uint32(1), protoreflect.StringKind: "x",
				protoreflect.BytesKind: []byte("x"),
			}[field.Kind()]))
		}
		records = append(records, other)
	}
	for r := rand.New(rand.NewPCG(1, 2)); len(results) < 100; {
		results = append(results, apijson.ResultOf(usual.Key, &recantpb.WriteResult{Version: r.Uint64() >> (1 + r.IntN(63))}))
	}
	conflicts := []*recantpb.Conflict{
		{}, {Key: usual.Key, Kind: recantpb.ConflictKind_CONFLICT_KIND_DERIVED, State: recantpb.ConflictState_CONFLICT_STATE_OPEN, Because: &recantpb.Ref{Key: usual.Key, Version: usual.Version}},
		{Kind: 99, Because: &recantpb.Ref{}}, {Before: usual}, {Current: usual}, {Bad: usual}, {Merged: usual.Value}, {NoMerge: "no"},
	}
	if fields := conflicts[0].ProtoReflect().Descriptor().Fields().Len(); fields != 9 {
		t.Errorf("a conflict has %d fields: add a row with the new one", fields)
	}
	for _, reply := range []any{
		&recantpb.ListConflictsResponse{AsOf: 1, Conflicts: conflicts, Cursor: "next"}, &recantpb.ListConflictsResponse{},
		&recantpb.ReadResponse{AsOf: 1, Records: records, ReadSet: "set", Gaps: []*recantpb.Gap{{}}},
		&recantpb.ScanResponse{Records: records, Cursor: "next"}, &recantpb.ScanResponse{},
		apijson.Results{Results: results}, apijson.Results{},
	} {
		var got, want bytes.Buffer
		if err := apijson.Encode(&want, reply); err != nil {
			t.Fatal(err)
		}
		if err := apijson.EncodeReply(&got, reply); err != nil || got.String() != want.String() {
			t.Errorf("got  %s\nwant %s%v", &got, &want, err)
		}
	}
}
