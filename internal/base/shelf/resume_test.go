package shelf

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestAPartThatBreaksOffGoesOnFromWhereItWas(t *testing.T) {
	const object = "0123456789"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
			t.Error(err)
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(object)))
		w.Header().Set("Content-Length", fmt.Sprint(last+1-first))
		w.WriteHeader(http.StatusPartialContent)
		_, _ = io.WriteString(w, object[first:min(first+3, last+1)])
	}))
	defer server.Close()
	var got strings.Builder
	if err := testBucket(t, server.URL).ReadPart(t.Context(), "digits", 1, 8, &got); err != nil || got.String() != object[1:9] {
		t.Errorf("got %q, %v", got.String(), err)
	}
}
