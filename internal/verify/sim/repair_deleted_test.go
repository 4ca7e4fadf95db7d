package sim

import (
	"cmp"
	"testing"

	"github.com/harbor-mutual/recant/client"
)

func TestARepairKeepsALinkedRecordDeleted(t *testing.T) {
	withDerivedPairs(t, 1, func(f *firm, id string, pairs [][]client.Ref) {
		ctx, gone := f.t.Context(), client.Write{Op: client.OpDelete, Key: pairs[0][1].Key, IfVersion: pairs[0][1].Version}
		deleted := f.client.Write(ctx, []client.Write{gone})[0]
		f.must(deleted.Err)
		gone.IfVersion, gone.Resolves = deleted.Version, id
		made, err := f.client.Commit(ctx, client.Transaction{Writes: append(putsOver(pairs[0][0]), gone)})
		f.must(err)
		if open := f.openKeys(id); open != nil {
			f.t.Errorf("%q are open", open)
		}
		gone.IfVersion = made.Versions[1]
		if err := f.client.Write(ctx, []client.Write{gone})[0].Err; client.CodeOf(err) != client.CodeNotFound {
			f.t.Errorf("with nothing left to settle, the delete got %v", err)
		}
	})
}

func TestATransactionsFunctionKeepsALinkedRecordDeleted(t *testing.T) {
	withDerivedPairs(t, 1, func(f *firm, id string, pairs [][]client.Ref) {
		ctx, kept, gone := f.t.Context(), pairs[0][0], pairs[0][1]
		f.must(f.client.Write(ctx, []client.Write{{Op: client.OpDelete, Key: gone.Key, IfVersion: gone.Version}})[0].Err)
		_, err := f.client.Transact(ctx, func(tx *client.Tx) error {
			if err := tx.Delete(gone.Key); client.CodeOf(err) != client.CodeNotFound {
				f.t.Errorf("with nothing to settle, the delete got %v", err)
			}
			tx.Resolves = id
			return cmp.Or(tx.Patch(kept.Key, []byte(`{"n":1}`)), tx.Delete(gone.Key))
		})
		f.must(err)
		if open := f.openKeys(id); open != nil {
			f.t.Errorf("%q are open", open)
		}
	})
}
