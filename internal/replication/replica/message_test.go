package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func FuzzMessagesAreAsTheLibraryHasThem(f *testing.F) {
	n := func(n uint64) *uint64 { return &n }
	for _, m := range []*raftpb.Message{
		{},
		{Type: raftpb.MsgAppResp.Enum(), To: n(1), From: n(2), Term: n(3), LogTerm: n(4), Index: n(1 << 63), Commit: n(0), Reject: new(true), RejectHint: n(7)},
		{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{
			{}, {Data: []byte{}}, {Type: raftpb.EntryConfChangeV2.Enum(), Term: n(1 << 63), Index: n(1<<63 + 1), Data: make([]byte, 300)},
		}},
		{Type: raftpb.MsgVote.Enum(), Context: []byte("transfer"), Vote: n(2)},
		{Type: raftpb.MsgSnap.Enum(), Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: n(9)}}},
	} {
		data, err := proto.Marshal(m)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
		f.Add(data[:len(data)/2])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want := &raftpb.Message{}
		wantErr := proto.Unmarshal(data, want)
		got, err := decodeMessage(data)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Fatalf("decoded %v (%v), and the library %v (%v)", got, err, want, wantErr)
		}
		if err != nil {
			return
		}
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, want); err != nil {
			t.Fatal(err)
		}
		if err := proto.Unmarshal(appendMessage(nil, want), got); err != nil || !proto.Equal(got, want) {
			t.Fatalf("%v came back as %v (%v)", want, got, err)
		}
	})
}

// A field that a later Raft adds would be dropped by appendMessage.
func TestAllOfRaftsFieldsAreKnown(t *testing.T) {
	for m, want := range map[proto.Message]int{&raftpb.Message{}: 14, &raftpb.Entry{}: 4} {
		if desc := m.ProtoReflect().Descriptor(); desc.Fields().Len() != want {
			t.Errorf("%s has %d fields, and appendMessage knows %d", desc.Name(), desc.Fields().Len(), want)
		}
	}
}
