package importer_test

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/recantpb"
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

func TestARecordDeletedDuringAnOverwriteStaysDeleted(t *testing.T) {
	nodes := nodetest.Start(t, 1)
	clerk := nodes.Dial()
	change(t, clerk, client.OpPut, "a", "0")
	change(t, clerk, client.OpPut, "b", "0")
	c := dialTapped(t, nodes, time.Minute, func(*recantpb.WriteRequest) bool {
		change(t, clerk, client.OpDelete, "a", "")
		change(t, clerk, client.OpPut, "b", "9")
		change(t, clerk, client.OpPut, "c", "9")
		change(t, clerk, client.OpDelete, "c", "")
		return false
	})
	wantLoad(t, c, rowA+`{"key":"b","value":2}`+"\n"+`{"key":"c","value":3}`+"\n"+`{"key":"d","value":4}`, overwriting, importer.Options{}, "deleted written deleted written")
	wantValueOfA(t, clerk, "")
}

func TestAnOverwriteWorksUntilTheUpgradeIsFinalized(t *testing.T) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	cluster.Supported.Newest = format.Previous
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "a", "0")
	wantLoad(t, c, rowA, overwriting, importer.Options{}, "written")
	w := client.Write{Op: client.OpPut, Key: "a", Value: []byte("2"), Overwrite: true, IfNew: true}
	_, alone := c.Put(t.Context(), w)
	if _, err := c.Commit(t.Context(), client.Transaction{Writes: []client.Write{w}}); client.CodeOf(alone) != client.CodeInvalid || client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("a condition that an old leader would misread got %v, and in a transaction %v", alone, err)
	}
}
