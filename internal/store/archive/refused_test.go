package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/column"
)

func pack(t *testing.T, file string) (archive.Bundle, []byte) {
	b, object, err := archive.Pack(column.Entry{Segment: column.Segment{First: 1, Size: int64(len(file)), IndexAt: 8}, Next: 2}, []byte(file), job.Step)
	if err != nil {
		t.Fatal(err)
	}
	return b, object
}

func TestARefusedBundleFailsNoReadOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := start(t, 100<<10)
		refused, object := pack(t, "another segment")
		f.places["new"].Replace(refused.Name(), object)
		f.places["new"].Refuse(refused.Name())
		began := time.Now()
		for range 100 {
			if err := f.Remote(refused).ReadAt(make([]byte, 5), 0); err == nil || errors.Is(err, archive.ErrBad) {
				t.Fatalf("got %v, want the refusal", err)
			}
		}
		if waited := time.Since(began); waited > 100*time.Millisecond {
			t.Errorf("100 refusals took %v", waited)
		}
		if err := f.read(t, 0, 10); err != nil {
			t.Error(err)
		}
	})
}

// ignoringRanges returns an archive in a bucket whose server answers every read with a whole object: any marker, or else one bundle.
func ignoringRanges(t *testing.T, bundle []byte) *archive.Archive {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		object := bundle
		if _, marker, found := strings.Cut(r.URL.Path, "/markers/"); found {
			object = []byte(marker)
		}
		if r.Method == http.MethodGet {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", fmt.Sprint(len(object)))
			_, _ = w.Write(object)
		}
	}))
	t.Cleanup(server.Close)
	return archive.New(archive.Options{
		Settings: func() cluster.Archive { return cluster.Archive{Locations: []string{"s3://history"}} },
		Open: func(location string) (shelf.Shelf, error) {
			return shelf.Open(location, shelf.S3Config{Endpoint: server.URL, AccessKey: "a", SecretKey: "s"})
		},
	})
}

func TestAServerThatIgnoresRangesLosesNoBundle(t *testing.T) {
	const file = "the bytes of a segment"
	b, object := pack(t, file)
	a := ignoringRanges(t, object)
	if got, err := a.Get(t.Context(), job, b); err != nil || !bytes.Equal(got, []byte(file)) {
		t.Errorf("the whole bundle: %q, %v", got, err)
	}
	if err := a.Remote(b).ReadAt(make([]byte, 5), 0); err == nil || errors.Is(err, archive.ErrBad) || !strings.Contains(err.Error(), "does not send parts") {
		t.Errorf("a part gave %v, which should blame the server", err)
	}
	if _, err := a.Mark(t.Context(), "s3://history"); err == nil || !strings.Contains(err.Error(), "does not send parts") {
		t.Errorf("setting the archive there gave %v", err)
	}
	if _, err := ignoringRanges(t, object[:len(object)-1]).Get(t.Context(), job, b); !errors.Is(err, archive.ErrBad) {
		t.Errorf("a bundle that really is short gave %v", err)
	}
}
