package node

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// DivideRows is a store.NewRowDivider. The package that keeps a table knows how it divides.
func DivideRows(heirs int, heirOf func(key string) int, give func(heir int, t store.Table, row store.Row)) store.RowDivider {
	rollbacks := rollback.NewSplitter(heirs, heirOf, func(heir int, row store.Row) { give(heir, store.Rollbacks, row) })
	return func(t store.Table, row store.Row) error {
		if t.IsIndex() {
			give(heirOf(fieldindex.KeyOf(row.Key)), t, row)
			return nil
		}
		switch t {
		case store.Retries, store.Suspensions, store.Signed, store.Commits:
			if key, ok := records.KeyOfRetryRow(row); ok && t == store.Retries {
				give(heirOf(key), t, row)
				return nil
			}
			for heir := range heirs {
				give(heir, t, row)
			}
			return nil
		case store.Locks:
			return locks.Divide(row.Key, row.Value, heirOf, func(heir int, part []byte) { give(heir, t, store.Row{Key: row.Key, Value: part}) })
		case store.Rollbacks:
			return rollbacks.Split(row)
		}
		return fmt.Errorf("this build cannot divide table %d", t)
	}
}
