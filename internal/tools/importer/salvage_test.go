package importer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestATransactionInTwoNodesSalvagesComesBackWholeOrNotAtAll(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "debit", `"edited since"`)
	for _, try := range [][2]string{{"debit", "invalid"}, {"credit", "invalid"}, {"debit credit credit", "exists exists"}, {"other credit", "written written"}} {
		var file strings.Builder
		err := salvage.Write(&file, func(yield func(salvage.Change, error) bool) {
			_ = slices.ContainsFunc(strings.Fields(try[0]), func(key string) bool {
				return !yield(salvage.Change{Change: &recantpb.Change{Key: key, Version: 1, Txn: "transfer", Value: []byte("30")}, Members: 2}, nil)
			})
		})
		if err != nil {
			t.Fatal(err)
		}
		wantLoad(t, c, file.String(), intake.Options{Skipping: true}, importer.Options{}, try[1])
	}
}
