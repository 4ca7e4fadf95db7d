package store

import (
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// readOnlyRow is among the Suspensions, so it is held in memory and goes to every heir. No actor has this name.
	// A backup leaves it out, since it is about the cluster that is being left.
	readOnlyRow = ""
	// ReadOnlyPrefix begins the keys of the records that order that row.
	ReadOnlyPrefix = recantpb.SystemPrefix + "readonly/"
	// RecoveryPrefix begins those of recoveries.
	RecoveryPrefix = recantpb.SystemPrefix + "recovery/"
)

// IsAboutNodes reports whether a change is to a record of nodes, settings or recoveries, or is the cluster's own upkeep of a
// system record. No restore goes by those.
func IsAboutNodes(key, actor, via string) bool {
	return strings.HasPrefix(key, recantpb.SystemPrefix+"cluster/") || strings.HasPrefix(key, recantpb.SystemPrefix+"vouch/") ||
		strings.HasPrefix(key, RecoveryPrefix) || recantpb.IsSystemKey(key) && actor == cluster.Actor && via == ""
}

// ErrReadOnly is no outcome of a write: the same attempt may succeed later, or in the restored cluster.
var ErrReadOnly = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE,
	"the cluster is read-only since its final backup; use the cluster that was restored from that, or have an operator run `recant backup reopen`")

// SetReadOnly makes Append fail, or work again, in all later fragments.
func (w *Writer) SetReadOnly(on bool) {
	value := []byte{0}
	if on {
		value[0] = 1
	}
	w.SetRow(Suspensions, readOnlyRow, value)
}

func saysReadOnly(row string) bool { return row == "\x01" }

// ReadOnly reports whether Append would fail for that reason.
func (w *Writer) ReadOnly() (bool, error) {
	row, err := w.Row(Suspensions, readOnlyRow)
	return saysReadOnly(viewString(row)), err
}

// checkWritable lets a read-only cluster be reopened, and meanwhile look after its nodes and finish what has committed.
func (w *Writer) checkWritable(c *change.Change) error {
	if w.writable && len(w.open.changes) > 0 {
		return nil
	}
	readOnly, err := w.ReadOnly()
	w.writable = err == nil && !readOnly
	committed := c.Txn.Commit != 0 && c.Txn.Commit < w.Upcoming()
	if w.writable || err != nil || committed || strings.HasPrefix(c.Key, ReadOnlyPrefix) || IsAboutNodes(c.Key, c.Actor, c.Via) {
		return err
	}
	return ErrReadOnly
}

// ReadOnly reports whether the group refused changes at the pin's stamp.
func (p *Pin) ReadOnly() (bool, error) {
	row, err := p.suspension(readOnlyRow)
	return saysReadOnly(row), err
}
