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
// have one place, so no cut or bound falls among them. Nor does a cursor, unless no page can hold them.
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

// memberName sorts as sortMembers does.
func memberName(version uint64, key string) string { return hlc.Timestamp(version).String() + key }

// page is some changes in history's order.
type page struct {
	changes []*recantpb.Change
	// more says that other matches follow, and divided that some of those are of the last change's transaction.
	more, divided bool
}

// end returns the position after a page that is not empty.
func (p page) end(asOf hlc.Timestamp) cursor.Cursor {
	last := p.changes[len(p.changes)-1]
	position := placeOf(last.Version, last.Key, last.Txn).cursor(asOf)
	if p.divided {
		position.Member = memberName(last.Version, last.Key)
	}
	return position
}
