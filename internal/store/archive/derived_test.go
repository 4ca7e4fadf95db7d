package archive_test

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestADerivedFileGetsNoTicketOnceTheMarkerHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := start(t, 100)
		present, err := f.Present(t.Context(), job)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := present.PutDerived(t.Context(), job, strings.NewReader("a part")); err != nil {
			t.Fatal(err)
		}
		f.places["new"].Replace("markers/"+present.Marker, nil)
		if _, err := present.PutDerived(t.Context(), job, strings.NewReader("another part")); err == nil {
			t.Error("a file counts as archived in a place that is no longer the archive")
		}
	})
}
