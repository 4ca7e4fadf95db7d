package store

import (
	"errors"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// Unarchived returns when the oldest sealed segment that is not in the archive ended, or hlc.Max if there is none.
func (g *Group) Unarchived() (hlc.Timestamp, error) {
	marks, err := g.ArchiveMarks()
	if err != nil {
		return hlc.Max, err
	}
	oldest := hlc.Max
	for col, number := range marks.Archived {
		switch e, err := g.columns[col].Entry(number); {
		case err == nil || errors.Is(err, column.ErrUnsynced):
			oldest = min(oldest, e.Next)
		case !errors.Is(err, column.ErrNotLocal):
			return hlc.Max, err
		}
	}
	return oldest, nil
}
