package importer_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestATransactionInTwoNodesSalvagesComesBackWholeOrNotAtAll(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "debit", `"edited since"`)
	var divided error
	for _, key := range []string{"debit", "credit"} {
		var file strings.Builder
		member := &recantpb.Change{Key: key, Version: 1, Txn: "transfer", Value: []byte("30")}
		if err := salvage.Write(&file, func(yield func(*recantpb.Change, error) bool) { yield(member, nil) }); err != nil {
			t.Fatal(err)
		}
		if got, _ := load(t, c, file.String(), intake.Options{Skipping: true}, importer.Options{}); got == "written" {
			divided = errors.New("only the " + key + " came back")
		}
	}
	knownbug.Shows(t, "salvage-files-divide-transaction", divided)
}
