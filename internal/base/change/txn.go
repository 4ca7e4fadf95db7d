package change

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// TxnID names a transaction by where it was decided. The zero TxnID names none.
type TxnID struct {
	// Commit is the moment at which all its changes take effect. The first of them has that version, and the others have later ones.
	Commit hlc.Timestamp
	// Shard holds the change whose version is Commit.
	Shard uint32
}

// String returns the ID as callers see it, or "" for none.
func (id TxnID) String() string {
	if id.Commit == 0 {
		return ""
	}
	return id.Commit.String() + "-" + strconv.FormatUint(uint64(id.Shard), 10)
}

// ParseTxnID reads what String wrote.
func ParseTxnID(text string) (id TxnID, _ error) {
	if text == "" {
		return id, nil
	}
	commitText, shardText, _ := strings.Cut(text, "-")
	commit, err := hlc.Parse(commitText)
	shard, shardErr := strconv.ParseUint(shardText, 10, 32)
	if err != nil || shardErr != nil {
		return id, recantpb.Invalidf("%.40q is not the ID of a transaction", text)
	}
	return TxnID{commit, uint32(shard)}, nil
}

// CommitOf is [Change.Commit] for a change as callers see it. It is the change's time, since filters and history's order go by it.
func CommitOf(version uint64, txn string) hlc.Timestamp {
	id, _ := ParseTxnID(txn) // a node wrote it
	return cmp.Or(id.Commit, hlc.Timestamp(version))
}

// Commit returns the moment at which the change takes effect.
func (c *Change) Commit() hlc.Timestamp { return cmp.Or(c.Txn.Commit, c.Version) }
