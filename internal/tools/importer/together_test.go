package importer_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

func rowOfSet(key, set string) string {
	return fmt.Sprintf(`{"op":"put","key":%q,"value":1,"together":%q}`+"\n", key, set)
}

func TestASetOfRowsIsWrittenWholeOrNotAtAll(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "b", "2")
	file := rowOfSet("a", "1") + rowOfSet("c", "2") + rowOfSet("alone", "") + rowOfSet("b", "1") + rowOfSet("d", "2")
	skipping := intake.Options{Skipping: true}
	wantLoad(t, c, file, skipping, importer.Options{}, "written exists exists written written")
	wantLoad(t, c, file, skipping, importer.Options{}, "unchanged exists exists unchanged unchanged")
	wantValueOfA(t, c, "")
	page, err := c.Service().Audit(t.Context(), &recantpb.AuditRequest{Keys: []string{"c", "d"}})
	if err != nil || len(page.Changes) != 2 || page.Changes[0].Txn == "" || page.Changes[0].Txn != page.Changes[1].Txn {
		t.Errorf("the sound set's history is %v, %v", page, err)
	}
}

func TestASetFailsIfARecordHasSinceGotItsRowsValue(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "b", "1")
	skipping := intake.Options{Skipping: true}
	wantLoad(t, c, rowOfSet("a", "1")+rowOfSet("b", "1"), skipping, importer.Options{}, "version_mismatch version_mismatch")
	wantValueOfA(t, c, "")

	b, err := c.Get(t.Context(), "b")
	if err != nil {
		t.Fatal(err)
	}
	held := fmt.Sprintf(`{"op":"put","key":"b","value":1,"if_version":"%s","together":"1"}`, b.Version)
	wantLoad(t, c, rowOfSet("a", "1")+held, skipping, importer.Options{}, "written written")

	own := `{"op":"put","key":"c","value":1,"together":"2","reason":"salvaged: version 1"}` + "\n"
	wantLoad(t, c, own, skipping, importer.Options{}, "written")
	wantLoad(t, c, own+rowOfSet("d", "2"), skipping, importer.Options{}, "unchanged written")
}

func TestAReplayPutsNoRowBeforeAnEarlierOneOfItsKey(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	later := `{"op":"put","key":"a","value":2,"overwrite":true}` + "\n"
	wantLoad(t, c, rowOfSet("a", "1")+later+rowOfSet("a", "2"), intake.Options{Skipping: true}, importer.Options{Replay: true}, "invalid written invalid")
}

func TestASetThatNoTransactionCanHoldIsWrittenInSeveral(t *testing.T) {
	const rows = 2500
	var file strings.Builder
	for i := range rows {
		file.WriteString(rowOfSet(fmt.Sprint(i), "all"))
	}
	wantLoad(t, nodetest.Start(t, 1).Dial(), file.String(), intake.Options{}, importer.Options{}, strings.Repeat(" written", rows)[1:])
}

func TestARowThatCannotBeReadMayBelongToAnySet(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	file := rowOfSet("a", "1") + `{"op":"put","key":"b","val` + "\n" + rowOfSet("alone", "")
	wantLoad(t, c, file, intake.Options{Skipping: true}, importer.Options{}, "invalid written invalid")
	wantValueOfA(t, c, "")
}

func TestASetsRowSettlesItsConflictThoughItKeepsTheValue(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	bad, err := c.Put(t.Context(), client.Write{Key: "rate", Value: []byte("9"), Run: "bad"})
	built, putErr := c.Put(t.Context(), client.Write{Key: "a", Value: []byte("1"), Reads: []client.Ref{{Key: "rate", Version: bad}}})
	undo, undoErr := c.Service().CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}})
	for err = errors.Join(err, putErr, undoErr); err == nil && undo.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE; time.Sleep(5 * time.Millisecond) {
		undo, err = c.Service().GetRollback(t.Context(), &recantpb.GetRollbackRequest{Id: undo.Id})
	}
	if err != nil {
		t.Fatal(err)
	}
	row := fmt.Sprintf(`{"op":"put","key":"a","value":1,"if_version":"%s","resolves":%q,"together":"1"}`, built, undo.Id)
	wantLoad(t, c, row, intake.Options{}, importer.Options{}, "written")
	wantLoad(t, c, row, intake.Options{}, importer.Options{}, "unchanged")
}

func TestTheRowsOfADividedSetDeclareTheirLostVersions(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	for reads, rows := range []int{2, 2500} {
		var file strings.Builder
		for i := range rows {
			fmt.Fprintf(&file, `{"op":"put","key":"%d/%d","value":1,"together":"all","lost_version":"0000000000000002"}`+"\n", rows, i)
		}
		wantLoad(t, c, file.String(), intake.Options{}, importer.Options{}, strings.Repeat(" written", rows)[1:])
		for change, err := range c.Audit(t.Context(), &recantpb.AuditRequest{Prefix: fmt.Sprint(rows, "/")}) {
			if err != nil || min(len(change.Reads), 1) != reads {
				t.Fatalf("got %v, %v", change, err)
			}
		}
	}
}
