package store

import "github.com/harbor-mutual/recant/internal/base/hlc"

// repairedRow is among the Suspensions.
const repairedRow = "\xffrepaired"

// Repaired returns the stamp of the last recovery after which the group has been repaired, or zero.
func (g *Group) Repaired() hlc.Timestamp {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return versionOf(g.suspensions[repairedRow])
}

// Repaired is Group.Repaired over the Writer's view.
func (w *Writer) Repaired() (hlc.Timestamp, error) {
	row, err := w.Row(Suspensions, repairedRow)
	return versionOf(string(row)), err
}

// SetRepaired ends the repair after the recovery with a stamp.
func (w *Writer) SetRepaired(at hlc.Timestamp) {
	w.SetRow(Suspensions, repairedRow, []byte(versionText(at)))
}
