package salvage

import (
	"bytes"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnImportGetsNoSystemRecord(t *testing.T) {
	var file bytes.Buffer
	err := Write(&file, func(yield func(Change, error) bool) {
		_ = yield(Change{Change: &recantpb.Change{Key: "_suspension/job", Version: 1, Value: []byte("{}")}}, nil) && yield(Change{Change: &recantpb.Change{Key: "k", Version: 2, Value: []byte("1")}}, nil)
	})
	if text := file.Bytes(); err != nil || bytes.Count(text, []byte("\n")) != 1 || !bytes.Contains(text, []byte(`"key":"k"`)) {
		t.Errorf("the file is %s, %v", text, err)
	}
}
