package apijson_test

import (
	"bytes"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnExportsPageIsEncodedAsAnyReplyWithNoCopy(t *testing.T) {
	large := &recantpb.ExportPage{Lines: []byte(strings.Repeat(`{"a":"€€\\😀<"}`+"\n", 150_000)), Cursor: "next"}
	for _, page := range []*recantpb.ExportPage{{}, {Lines: []byte("{}\xff\n"), Manifest: []byte(`{"rows":1}`)}, large} {
		var got, want bytes.Buffer
		if err := apijson.EncodeExportPage(&got, page); err != nil {
			t.Fatal(err)
		}
		if err := apijson.Encode(&want, page); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("got %.100q, want %.100q (%v)", &got, &want, err)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := apijson.EncodeExportPage(io.Discard, large)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || took > uint64(len(large.Lines))/4 {
		t.Errorf("%d bytes of lines took %d of memory (%v)", len(large.Lines), took, err)
	}
}
