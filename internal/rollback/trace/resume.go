package trace

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// Unsettled returns the driver's row with which the next driver asks each group how far it has really saved.
func Unsettled() store.Row { return Settled{}.Row() }

// WholeThrough returns the moment up to which a group's rows lack no span, or zero if it has never finished a save.
// A save that was cut short may have left some later ones.
func WholeThrough(rows Rows) (hlc.Timestamp, error) {
	c, err := readCheckpoint(rows, checkpointRow)
	return c.Through, err
}
