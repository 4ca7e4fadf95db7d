package node

import (
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback"
	"github.com/harbor-mutual/recant/internal/store"
)

// DivideRows shares a group's tables among its heirs, in a split or a restore.
var DivideRows = store.Dividers(map[*store.State]store.NewRowDivider{
	store.RetriesState:   store.DivideByKey(records.KeyOfRetryRow),
	store.RollbacksState: divideRollbacks,
})

func divideRollbacks(heirs int, heirOf func(key string) int, give func(int, store.Table, store.Row)) store.RowDivider {
	splitter := rollback.NewSplitter(heirs, heirOf, func(heir int, row store.Row) { give(heir, store.Rollbacks, row) })
	return func(_ store.Table, row store.Row) error { return splitter.Split(row) }
}
