package store

import (
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// readOnlyRow is among the Suspensions.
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

// SetReadOnly sets the order, which package gate enforces.
func (w *Writer) SetReadOnly(on bool) {
	value := []byte{0}
	if on {
		value[0] = 1
	}
	w.SetRow(Suspensions, readOnlyRow, value)
	w.writable = false
}

func saysReadOnly(row string) bool { return row == "\x01" }

// IsReadOnly reports whether a group has applied that order.
func IsReadOnly(g *Group) bool {
	row, _ := g.Row(Suspensions, readOnlyRow) // that table is in memory
	return saysReadOnly(string(row))
}

// ReadOnly reports whether the group has that order. A fragment looks that up once.
func (w *Writer) ReadOnly() (bool, error) {
	if w.writable {
		return false, nil
	}
	row, err := w.Row(Suspensions, readOnlyRow)
	readOnly := saysReadOnly(viewString(row))
	w.writable = err == nil && !readOnly
	return readOnly, err
}

// ReadOnly reports whether the group refused changes at the pin's stamp.
func (p *Pin) ReadOnly() (bool, error) {
	row, err := p.suspension(readOnlyRow)
	return saysReadOnly(row), err
}
