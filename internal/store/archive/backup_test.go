package archive_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestTheBackupsPlaceIsNoArchiveUnderAnyName(t *testing.T) {
	place := &archivetest.Memory{}
	places := map[string]*archivetest.Memory{"backup": place, "link": place, "other": {}}
	a := archive.New(archive.Options{
		Settings: func() cluster.Archive { return cluster.RestoredFrom("backup") },
		Open:     func(location string) (shelf.Shelf, error) { return places[location], nil },
	})
	defer a.Close()
	for _, name := range []string{"backup", "link"} {
		if _, err := a.Mark(t.Context(), name); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID || !strings.Contains(err.Error(), "a place of its own") {
			t.Errorf("%s gives %v", name, err)
		}
	}
	if _, err := a.Mark(t.Context(), "other"); err != nil {
		t.Error(err)
	}
}

func TestNoArchiveLiesInsideTheBackupsPlace(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.MkdirAll(dir+"/place/old", 0o700), os.Symlink("place", dir+"/link"), os.Symlink("place/old", dir+"/deep")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		backup, archive string
		inside          bool
	}{
		{"s3://bucket/harbor", "s3://bucket/harbor/archive", true},
		{"s3://bucket/", "s3://bucket/archive", true},
		{"s3://bucket/harbor", "s3://bucket/harbor2", false},
		{"s3://bucket/harbor", "s3://bucket", false},
		{dir + "/place", dir + "/place/a/b", true},
		{dir + "/place", dir + "/link/archive", true},
		{dir + "/link", dir + "/place/archive", true},
		{dir + "/place", dir + "/deep", true},
		{dir + "/place", dir + "/place/../beside", false},
	} {
		a := archive.New(archive.Options{
			Settings: func() cluster.Archive { return cluster.RestoredFrom(c.backup) },
			Open: func(location string) (shelf.Shelf, error) {
				if strings.HasPrefix(location, "s3://") {
					return &archivetest.Memory{}, nil
				}
				return shelf.Open(location, shelf.S3Config{})
			},
		})
		_, err := a.Mark(t.Context(), c.archive)
		if (err != nil) != c.inside || c.inside && !strings.Contains(err.Error(), "a place of its own") {
			t.Errorf("beside a backup in %s, %s gives %v", c.backup, c.archive, err)
		}
		a.Close()
	}
}

// A second mount gives a folder a name that no link leads from.
func TestNoArchiveLiesInsideASecondMountOfTheBackupsPlace(t *testing.T) {
	place := t.TempDir()
	a := archive.New(archive.Options{
		Settings: func() cluster.Archive { return cluster.RestoredFrom(place) },
		Open: func(location string) (shelf.Shelf, error) {
			return shelf.Open(strings.Replace(location, "/second-mount", place, 1), shelf.S3Config{})
		},
	})
	defer a.Close()
	if _, err := a.Mark(t.Context(), "/second-mount/old/archive"); err == nil || !strings.Contains(err.Error(), "a place of its own") {
		t.Error(err)
	}
}
