package index

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

func TestPlacesAreKeptForIndexedFieldsAndOneOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kept placesByField
		catalog := &fieldindex.Catalog{Indexes: []fieldindex.Index{{Definition: fieldindex.Definition{Prefix: "policy/", Field: "n"}}}}
		indexed := change.Scan{Prefix: "policy/", Field: "n"}
		first := kept.of("rb", indexed, catalog)
		for i := range 100 {
			kept.of("rb", change.Scan{Prefix: "policy/", Field: fmt.Sprint("f", i)}, catalog)
			kept.of("rb", change.Scan{Prefix: fmt.Sprint("policy/", i), Field: "n"}, catalog)
		}
		if len(kept.all) != 2 {
			t.Errorf("with one index, the places of %d fields are kept", len(kept.all))
		}
		if kept.of("rb", indexed, catalog) != first {
			t.Error("the indexed field's places were not kept")
		}
	})
}
