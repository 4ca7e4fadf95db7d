package shelf_test

import (
	"errors"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/shelf/shelftest"
)

func TestPartsOfObjects(t *testing.T) {
	t.Run("folder", func(t *testing.T) { checkParts(t, t.TempDir(), shelf.S3Config{}) })
	t.Run("bucket", func(t *testing.T) { checkParts(t, "s3://parts/prefix", shelftest.StartSeaweed(t, "parts")) })
}

func TestAMistypedBucketIsNoFolder(t *testing.T) {
	for name, isFolder := range map[string]bool{
		"s3:/backups/harbor": false, "S3:2027": false, "db2:/backups": false, "ann@db2:backups": false, "db2:": false,
		"backups": true, "harbor-2027-03-09T02:00:00+01:00": true, "./s3:/backups": true, "old/db2:/backups": true,
		"/home/ann/s3:/history": true, // what a mistyped archive was stored as
	} {
		if _, err := shelf.Open(name, shelf.S3Config{}); (err == nil) != isFolder {
			t.Errorf("opening %q gave %v", name, err)
		}
	}
}

func checkParts(t *testing.T, location string, config shelf.S3Config) {
	s, err := shelf.Open(location, config)
	if err == nil {
		err = s.Put(t.Context(), "a/digits", []byte("0123456789"))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name   string
		offset int64
		want   string
		err    error
	}{
		{"a/digits", 0, "0", nil}, {"a/digits", 0, "0123456789", nil}, {"a/digits", 7, "789", nil},
		{"a/digits", 8, "89.", io.ErrUnexpectedEOF}, {"a/digits", 20, ".", io.ErrUnexpectedEOF}, {"a/other", 0, ".", fs.ErrNotExist},
	} {
		var got strings.Builder
		if err := s.ReadPart(t.Context(), c.name, c.offset, int64(len(c.want)), &got); !errors.Is(err, c.err) || err == nil && got.String() != c.want {
			t.Errorf("%+v: got %q, %v", c, got.String(), err)
		}
	}
	if _, err := s.Get(t.Context(), "a/other", 10); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Get of a missing object: %v", err)
	}
}
