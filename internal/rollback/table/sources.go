package table

import (
	"bytes"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// Sources is what a resolve knew of the older versions that it read, which may since have left for the archive.
type Sources struct {
	// OnLine says that they are all on the line that it replaced. Otherwise nothing is known.
	OnLine bool
	// SameAs is the oldest of them that has its value, or zero.
	SameAs hlc.Timestamp
}

// NoteResolveOnLine is NoteResolve for format 4, and for a resolve whose sources are on its line. SameAs follows the version in the row.
func NoteResolveOnLine(w *store.Writer, c *change.Change, sameAs hlc.Timestamp) {
	w.SetRow(store.Rollbacks, ResolveRows(c.Rollback)+c.Key, append(VersionValue(c.Version), VersionValue(sameAs)...))
}

// ReadSources knows only of a rollback's latest resolve of each key.
func ReadSources(rows Reader, id string, resolve change.Ref) (Sources, error) {
	value, err := rows.Row(store.Rollbacks, ResolveRows(id)+resolve.Key)
	if rest, same := bytes.CutPrefix(value, VersionValue(resolve.Version)); same && 2*len(rest) == len(value) {
		return Sources{true, VersionIn(rest)}, nil
	}
	return Sources{}, err
}
