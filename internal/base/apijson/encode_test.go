package apijson_test

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	stamp     = 1_800_000_000_000_000_000
	stampJSON = `"version":"18fae27693b40000","time":"2027-01-15T08:00:00.000000000Z"`
	// awkward would change if it were decoded and encoded again.
	awkward = `{"z":1.10,"a":12345678901234567890123,"e":1E+2,"s":"<\u00e9é\/\u2028>","n":-0}`
)

func TestEncode(t *testing.T) {
	for _, c := range []struct {
		in   any
		want string
	}{
		{&pb.Record{Key: "k", Version: stamp, Actor: "ann", Value: []byte(awkward)},
			`{"key":"k",` + stampJSON + `,"actor":"ann","value":` + awkward + `}`},
		{&pb.ReadResponse{AsOf: 1, Records: []*pb.Record{{Key: "absent", Value: []byte{}}, {Key: "null", Value: []byte("null")}}},
			`{"as_of":"0000000000000001","records":[{"key":"absent"},{"key":"null","value":null}]}`},
		{&pb.ScanResponse{AsOf: 1}, `{"as_of":"0000000000000001","records":[]}`},
		{&pb.AuditResponse{AsOf: 1, Cursor: "c", Changes: []*pb.Change{{Key: "k", Version: stamp, Actor: "ann", Op: pb.Op_OP_DELETE}}},
			`{"as_of":"0000000000000001","changes":[{"key":"k",` + stampJSON + `,"actor":"ann","op":"delete","reads":[]}],"cursor":"c"}`},
		{&pb.Rollback{Id: "r", State: pb.RollbackState_ROLLBACK_STATE_PLANNED}, `{"id":"r","state":"planned","shards_done":0,"shards":0}`},
		{&pb.Rollback{Id: "r", State: pb.RollbackState_ROLLBACK_STATE_PLANNED, Counts: &pb.RollbackCounts{}, Select: &pb.Selector{Actors: []string{"job"}, AllTime: true}},
			`{"id":"r","state":"planned","select":{"actor":"job","all_time":true},"counts":{"targets":0,"after_cut":0,"keys":0,` +
				`"reverted":0,"conflict":0,"already_undone":0,"derived":0,"open":0,"resolved":0},"shards_done":0,"shards":0}`},
		{&pb.ListRollbackKeysResponse{Keys: []*pb.KeyOutcome{{Key: "k", Outcome: pb.Outcome_OUTCOME_ALREADY_UNDONE}}},
			`{"keys":[{"key":"k","outcome":"already_undone"}]}`},
		{&pb.ConflictDetail{
			Conflict: &pb.Conflict{Key: "k", Kind: pb.ConflictKind_CONFLICT_KIND_DERIVED, State: pb.ConflictState_CONFLICT_STATE_OPEN, Because: &pb.Ref{Key: "j", Version: 1}},
			Current:  &pb.Record{Version: 2, Value: []byte("7")}},
			`{"key":"k","kind":"derived","state":"open","because":{"key":"j","version":"0000000000000001"},"changes":[],"current":7,"current_version":"0000000000000002"}`},
		{apijson.ResultOf("k", &pb.WriteResult{Version: stamp}), `{"key":"k",` + stampJSON + `}`},
		{apijson.ResultOf("k", &pb.WriteResult{Error: pb.Invalidf("no")}), `{"key":"k","error":{"code":"invalid","message":"no"}}`},
		{apijson.NotFound(&pb.Record{Key: "k", Version: 1}), `{"error":{"code":"not_found","message":"\"k\" was deleted"},"version":"0000000000000001","read_set":"V1ca9QEBawEAAAAAAAAA"}`},
		{&pb.StatusResponse{Cluster: "c"}, `{"cluster":"c","shards":0,"shards_available":0,"nodes":[],"groups":[]}`},
		{&pb.IssueTokenResponse{Token: "t", Id: "i", ExpiresUnixS: 1_800_000_000}, `{"token":"t","id":"i","expires":"2027-01-15T08:00:00Z"}`},
	} {
		var got strings.Builder
		if err := apijson.Encode(&got, c.in); err != nil || got.String() != c.want+"\n" {
			t.Errorf("%T: %v\n got %swant %s", c.in, err, &got, c.want)
		}
	}
}

func TestParseName(t *testing.T) {
	if got, err := apijson.ParseName[pb.Outcome]("already_undone"); got != pb.Outcome_OUTCOME_ALREADY_UNDONE || err != nil {
		t.Error(got, err)
	}
	if _, err := apijson.ParseName[pb.Outcome]("unspecified"); err == nil || !strings.HasSuffix(err.Error(), "of reverted, conflict, already_undone") {
		t.Error(err)
	}
}
