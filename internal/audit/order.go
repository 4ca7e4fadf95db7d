package audit

import (
	"cmp"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// place is where a change stands in history: by commit time, and then by name. A transaction's changes all
// have one place, so no cut, bound or cursor falls among them.
type place struct {
	at uint64
	// name is the key, or else txnMark and the transaction's ID.
	name string
}

// txnMark is a byte that no key has.
const txnMark = "\xff"

func placeOf(version uint64, key, txn string) place {
	if txn == "" {
		return place{version, key}
	}
	id, _ := change.ParseTxnID(txn) // a node has written it
	return place{uint64(id.Commit), txnMark + txn}
}

func (p place) compare(other place) int {
	if p.at != other.at {
		return cmp.Compare(p.at, other.at)
	}
	return strings.Compare(p.name, other.name)
}

func (p place) cursor(asOf hlc.Timestamp) cursor.Cursor {
	return cursor.Cursor{AsOf: asOf, Version: hlc.Timestamp(p.at), Key: p.name}
}

func positionAfter(changes []*recantpb.Change, asOf hlc.Timestamp) cursor.Cursor {
	end := changes[len(changes)-1]
	return placeOf(end.Version, end.Key, end.Txn).cursor(asOf)
}
