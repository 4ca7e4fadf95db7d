package archive_test

import (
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
