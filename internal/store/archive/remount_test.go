package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// Each bit of away says whether the folder is unmounted during one request.
func TestNothingCountsAsArchivedThatIsOnlyUnderTheMountPoint(t *testing.T) {
	b, object, err := archive.Pack(column.Entry{Segment: column.Segment{Size: 7}}, []byte("history"), job.Step)
	if err != nil {
		t.Fatal(err)
	}
	for section, put := range map[string]func(archive.Present, archive.Job) error{
		"bundles": func(p archive.Present, job archive.Job) error { return p.Put(t.Context(), job, b, object) },
		"indexes": func(p archive.Present, job archive.Job) error {
			_, err := p.PutDerived(t.Context(), job, strings.NewReader("a part"))
			return err
		},
	} {
		for away := range 8 {
			disk, bare, vault := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "vault")
			mount := func(dir string) {
				if err := errors.Join(os.Symlink(dir, vault+".next"), os.Rename(vault+".next", vault)); err != nil {
					t.Fatal(err)
				}
			}
			mount(disk)
			settings := cluster.Archive{Locations: []string{vault}}
			a := archive.New(archive.Options{
				Settings: func() cluster.Archive { return settings },
				Open:     func(location string) (shelf.Shelf, error) { return shelf.Open(location, shelf.S3Config{}) },
			})
			t.Cleanup(a.Close)
			marker, markErr := a.Mark(t.Context(), vault)
			settings.Marker = marker
			present, err := a.Present(t.Context(), job)
			if err := errors.Join(markErr, err); err != nil {
				t.Fatal(err)
			}
			left := away
			err = put(present, archive.Job{Step: job.Step, Pause: func() {
				mount([]string{disk, bare}[left&1])
				left >>= 1
			}})
			stored, _ := filepath.Glob(filepath.Join(disk, section, "*"))
			if err == nil && len(stored) == 0 || err != nil && away == 0 {
				t.Errorf("%s, away %03b: the archive has %v, and the error is %v", section, away, stored, err)
			}
		}
	}
}
