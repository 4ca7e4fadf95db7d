package index

import (
	"testing"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
)

func TestAHedgeWaitsForTheRowsOfAPlansMarks(t *testing.T) {
	id := table.IDPrefix + "1"
	for _, row := range []string{table.MarkingRow, table.MarkOrderRow(id), table.IndexRows(&pb.Pass{Id: id, Dry: true}) + "key"} {
		if !new(Index).BearsOnMarks(row) {
			t.Errorf("a follower would read without %q", row)
		}
	}
}
