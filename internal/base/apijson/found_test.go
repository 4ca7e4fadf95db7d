package apijson_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAFoundRecordInPiecesIsTheSameDocument(t *testing.T) {
	for _, r := range []*recantpb.Record{
		{Key: "k", Version: 1, Value: []byte("null")},
		{Key: "\"é\\\x01", Version: 1 << 60, Actor: "<\"ann\">", Value: []byte(`{"a":[1]}`), OpenConflicts: []string{"one", "two"}},
	} {
		var got, want map[string]any
		text, _ := apijson.Marshal(&apijson.Found{Record: r})
		if err := json.Unmarshal(text, &want); err != nil {
			t.Fatal(err)
		}
		text = append(append(apijson.Found{Record: r}.AppendHead(nil), r.Value...), apijson.FoundTail...)
		if err := json.Unmarshal(text, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %s, want %v (%v)", text, want, err)
		}
	}
}
