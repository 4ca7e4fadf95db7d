package apijson_test

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func errorOf[T any](decode func([]byte) (T, error)) func([]byte) error {
	return func(body []byte) error { _, err := decode(body); return err }
}

var decoders = map[string]func([]byte) error{
	"put":      errorOf(func(body []byte) (*pb.Write, error) { return apijson.DecodeWrite(pb.Op_OP_PUT, "k", body) }),
	"patch":    errorOf(func(body []byte) (*pb.Write, error) { return apijson.DecodeWrite(pb.Op_OP_PATCH, "k", body) }),
	"batch":    errorOf(apijson.DecodeBatch),
	"read":     errorOf(apijson.DecodeRead),
	"audit":    errorOf(apijson.DecodeAudit),
	"rollback": errorOf(apijson.DecodeCreateRollback),
	"bulk": errorOf(func(body []byte) (*pb.CreateResolutionRequest, error) {
		return apijson.DecodeCreateResolution("r", body)
	}),
	"token":  errorOf(apijson.DecodeIssueToken),
	"reason": errorOf(apijson.DecodeReason),
}

var refusals = []struct{ decoder, body, want string }{
	{"put", `{"value":1,"ifversion":"1"}`, `invalid: unknown field "ifversion"`},
	{"put", `{"Value":1}`, `unknown field "Value"`},
	{"put", `{"value":1,"value":2}`, "duplicate"},
	{"put", `{"value":1} {}`, "malformed JSON"},
	{"put", `{"value":`, "malformed JSON"},
	{"put", "{\"value\":\"\xff\"}", "UTF-8"},
	{"put", `null`, "expected a JSON object"},
	{"put", `{"patch":{}}`, "only a patch"},
	{"patch", `{"value":{}}`, `not "value"`},
	{"put", `{"if_version":""}`, "/if_version: expected a version"},
	{"put", `{"if_version":7}`, "/if_version: expected a version"},
	{"put", `{"overwrite":"yes"}`, "/overwrite: expected true or false"},
	{"put", `{"reads":{}}`, "expected a list"},
	{"put", `{"reads":[{"key":"a"}]}`, "needs a key and a version"},
	{"put", `{"reads":[{"key":"a","at":1}]}`, `unknown field "reads/0/at"`},
	{"batch", `{"writes":[],"atomic":true}`, "one field"},
	{"batch", `{"writes":[],"writes":[]}`, "one field"},
	{"batch", `{"writes":[{]}`, "malformed JSON"},
	{"batch", `{"writes":[]}x`, "text follows"},
	{"batch", `{"writes":[` + strings.Repeat("{},", pb.MaxBatchItems) + `{}]}`, "too_large"},
	{"read", `{"keys":[` + strings.Repeat(`"a",`, pb.MaxBatchItems) + `"a"]}`, "too_large"},
	{"read", `{"keys":[1]}`, "/keys/0: expected a string"},
	{"audit", `{"from":"March"}`, "/from: expected a version, or an RFC 3339 time"},
	{"audit", `{"limit":-1}`, "/limit: expected a whole number"},
	{"audit", `{"actor":[]}`, "/actor: is empty"},
	{"rollback", `{"select":{"actor":"job","keys":[],"all_time":true}}`, "/select/keys: is empty"},
	{"rollback", `{"select":{"actor":"job","run":"","all_time":true}}`, "/select/run: is empty"},
	{"rollback", `{"reason":null,"select":{"run":"7","prefix":null}}`, "/select/prefix: is null"},
	{"rollback", `{"select":{"actor":"job","from":"2027-03-09T02:00:00Z","to":null}}`, "/select/to: is null"},
	{"bulk", `{"action":"restore","reason":null,"filter":{"actor":null}}`, "/filter/actor: is null"},
	{"rollback", `{"select":{"run":"7"},"dry_run":null}`, "/dry_run: is null"},
	{"bulk", `{"action":"restore","dry_run":null}`, "/dry_run: is null"},
	{"bulk", `{"action":"restore","as_of":null}`, "/as_of: is null"},
	{"bulk", `{"action":"restore","filter":null}`, "/filter: is null"},
	{"rollback", `{"select":{"limit":1}}`, `unknown field "select/limit"`},
	{"token", `{"prefixes":[]}`, "is empty"},
}

func TestRefusalsSayWhatIsWrong(t *testing.T) {
	for _, c := range refusals {
		if err := decoders[c.decoder]([]byte(c.body)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s %.80s: got %v, want %s", c.decoder, c.body, err, c.want)
		}
	}
}

func TestABadItemFailsAlone(t *testing.T) {
	items, err := apijson.DecodeBatch([]byte(`{"writes": [
		{"op":"put", "key":"a", "value":` + awkward + `, "reads":[{"key":"r","version":"0000000000000002"}], "actor":"ann"},
		{"colour":1, "op":"put", "key":"b"}, {"op":"put", "value":{"x":1,"x":2}, "key":"c"}, {"op":"revert", "key":"d"}, 7,
		{"op":"patch", "key":"e", "patch":null, "if_version":"0000000000000001", "reads":null}]}`))
	if err != nil || len(items) != 6 {
		t.Fatal(items, err)
	}
	want := []*pb.Write{
		0: {Op: pb.Op_OP_PUT, Key: "a", Value: []byte(awkward), Reads: []*pb.Ref{{Key: "r", Version: 2}}, Actor: "ann"},
		5: {Op: pb.Op_OP_PATCH, Key: "e", Value: []byte("null"), IfVersion: 1},
	}
	for i, key := range []string{"a", "b", "c", "d", "", "e"} {
		if got := items[i]; got.Key != key || !proto.Equal(got.Write, want[i]) || (got.Err != nil) != (want[i] == nil) {
			t.Errorf("item %d: %+v", i, got)
		}
	}
}

func TestAPrintedSelectorCanBeSentBack(t *testing.T) {
	want := &pb.Selector{
		Actors: []string{"a", "b"}, Via: "app", Run: "7", Keys: []string{"k"}, Prefix: "p", From: stamp + 1, To: stamp + 2,
		AllTime: true, Changes: []*pb.Ref{{Key: "k", Version: 3}}, Rollback: "r",
	}
	text, err := apijson.Marshal(map[string]any{"select": want})
	if err != nil {
		t.Fatal(err)
	}
	if got, err := apijson.DecodeCreateRollback(text); err != nil || !proto.Equal(got.Select, want) {
		t.Errorf("%s gave %v, %v", text, got, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, c := range refusals {
		f.Add([]byte(c.body[:min(len(c.body), 100)]))
	}
	f.Add([]byte(`{"value":` + awkward + `,"reads":[{"key":"r","version":"0000000000000002"}]}`))
	f.Add([]byte(`{"writes":[{"op":"put","key":"a","value":[1, 2]}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for name, decode := range decoders {
			err := decode(body)
			if code := pb.CodeOf(err); err != nil && (code != pb.Code_CODE_INVALID && code != pb.Code_CODE_TOO_LARGE || len(err.Error()) > 2000) {
				t.Errorf("%s: %v", name, err)
			}
		}
		if w, err := apijson.DecodeWrite(pb.Op_OP_PUT, "k", body); err == nil && !bytes.Contains(body, w.Value) {
			t.Errorf("the value became %s", w.Value)
		}
	})
}
