package term

import (
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// DeferredRows has, since format 4, a row in store.Rollbacks for each record that a recovery could not read, by key and
// in its group. Until package repair has mended such a record it may be untrue, so it gets no task and is not shown.
const DeferredRows = "deferred/"

// Mended is such a row's value afterwards.
const Mended = "\x00"

// Deferral is its value until then. It has the stamp of the last recovery after which the record was true.
func Deferral(trueAfter hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(trueAfter))
}

// ParseDeferral reports whether a row's value is a Deferral.
func ParseDeferral(value []byte) (trueAfter hlc.Timestamp, deferred bool) {
	if len(value) != 8 {
		return 0, false
	}
	return hlc.Timestamp(binary.BigEndian.Uint64(value)), true
}

// ErrDeferred returns the error for a record that has yet to be mended.
func ErrDeferred(key string) error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "a recovery could not read %s, which is withheld until a replica has healed it and it has been checked", key)
}

// IsDeferred is for the record's own group.
func IsDeferred(g *store.Group, key string) (bool, error) {
	row, err := g.Row(store.Rollbacks, DeferredRows+key)
	_, deferred := ParseDeferral(row)
	return deferred, err
}

func (t *Term) checkNotDeferred(key string) error {
	deferred, err := IsDeferred(t.Replica.Store(), key)
	if deferred {
		return ErrDeferred(key)
	}
	return err
}
