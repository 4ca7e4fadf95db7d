package archive_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

func TestARetiredPlaceDoesNotHideALostBundle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := start(t, 100<<10)
		f.places["old"].Set(archivetest.Down)
		f.places["new"].Replace(f.bundle.Name(), nil)
		_, err := f.Get(t.Context(), job, f.bundle)
		if !errors.Is(err, archive.ErrBad) || !strings.Contains(err.Error(), "archive at new") || !strings.Contains(err.Error(), "archive at old") {
			t.Errorf("got %v, want a lost bundle and both places", err)
		}
	})
}
