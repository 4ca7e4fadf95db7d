package index

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

func TestPlacesAreKeptForIndexedFieldsAndOneOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kept placesByField
		catalog := &fieldindex.Catalog{Indexes: []fieldindex.Index{{Definition: fieldindex.Definition{Prefix: "policy/", Field: "n"}}}}
		indexed := change.Scan{Prefix: "policy/", Field: "n"}
		first, _ := kept.of("rb", indexed, catalog)
		for i := range 100 {
			kept.of("rb", change.Scan{Prefix: "policy/", Field: fmt.Sprint("f", i)}, catalog)
			kept.of("rb", change.Scan{Prefix: fmt.Sprint("policy/", i), Field: "n"}, catalog)
		}
		if len(kept.all) != 2 {
			t.Errorf("with one index, the places of %d fields are kept", len(kept.all))
		}
		if again, _ := kept.of("rb", indexed, catalog); again != first {
			t.Error("the indexed field's places were not kept")
		}
	})
}

func TestPlacesOutlastACallThatRunsOutOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kept placesByField
		use := func(lasting time.Duration) *places {
			p, done := kept.of("rb", change.Scan{Prefix: "policy/", Field: "n"}, &fieldindex.Catalog{})
			time.Sleep(lasting)
			done()
			return p
		}
		first := use(2 * keepPlaces)
		if time.Sleep(keepPlaces / 2); use(0) != first {
			t.Error("the next call begins afresh")
		}
		if time.Sleep(2 * keepPlaces); use(0) == first {
			t.Error("they are kept for good")
		}
	})
}
