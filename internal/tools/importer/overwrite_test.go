package importer_test

import (
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
)

func TestAnOverwriteRevivesARecordOnlyIfAsked(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "a", "0")
	change(t, c, client.OpDelete, "a", "")
	if got, err := load(t, c, rowA, overwriting, importer.Options{}); got != "deleted" || err == nil {
		t.Errorf("got %q (%v)", got, err)
	}
	wantValueOfA(t, c, "")
	wantLoad(t, c, rowA, overwriting, importer.Options{Recreate: true}, "written")
}

func TestAnOverwriteDropsNoConditionInSilence(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	for _, file := range []string{`{"key":"a","value":1,"version":null}`, "key,value,if_version\na,1,\n", "key,value,if_version\na,1,18f7e495ce5b86c2\n", "key,value,current_version\na,1,18f7e495ce5b86c2\n"} {
		change(t, c, client.OpPut, "a", `"edited"`)
		if got, err := load(t, c, file, overwriting, importer.Options{}); err == nil {
			t.Errorf("%q gave %q", file, got)
		}
		wantValueOfA(t, c, `"edited"`)
	}
}
