package table

import (
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/strict"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// SwayList holds a pb.Sways for each rollback and key, in the key's group. It is from format 5.
const SwayList = "sway/"

// SwayRows begins one rollback's part of that list.
func SwayRows(id string) string { return SwayList + id + "/" }

// SwayedRow says, in the group of a rollback's record, that it may have sways. It is written before any of them.
func SwayedRow(id string) string { return id + "/w" }

// SwayOf returns what a row of the SwayList is about.
func SwayOf(row string) (id, key string) {
	id, key, _ = strings.Cut(row[len(SwayList):], "/")
	return id, key
}

// NoteSway is for a replay's resolve that has just been appended.
func NoteSway(w *store.Writer, c *change.Change, sway *pb.Sway) error {
	row := SwayRows(c.Rollback) + c.Key
	earlier, err := w.Row(store.Rollbacks, row)
	if err != nil {
		return err
	}
	if sway.Key, sway.Commit = c.Key, uint64(c.Commit()); sway.Until == 0 {
		sway.Until = sway.Commit
	}
	added, err := (&pb.Sways{Sways: []*pb.Sway{sway}}).MarshalVT()
	w.SetRow(store.Rollbacks, row, slices.Concat(earlier, added))
	return err
}

// Swayed is a row of the SwayList.
type Swayed struct {
	Rollback, Key string
	Sways         []*pb.Sway
}

// ReadSways yields, in order, the rows of the SwayList that have a prefix.
func ReadSways(g *store.Group, prefix string) iter.Seq2[Swayed, error] {
	return func(yield func(Swayed, error) bool) {
		for row, err := range g.Rows(store.Rollbacks, prefix, prefix) {
			var found Swayed
			if stored := (&pb.Sways{}); err == nil {
				err = strict.Unmarshal(slices.Clone(row.Value), stored)
				found.Rollback, found.Key = SwayOf(strings.Clone(row.Key))
				found.Sways = stored.Sways
			}
			if !yield(found, err) {
				return
			}
		}
	}
}
