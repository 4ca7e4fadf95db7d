package history

import (
	"strconv"
	"strings"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// Transaction is one intended transaction. Its writes are among the history's, and each has all its attempts.
type Transaction struct {
	Writes []*Write
	Checks []*pb.Ref
}

// Together returns the writes that are applied with w or not at all, itself included.
func (w *Write) Together() []*Write {
	if w.Txn == nil {
		return []*Write{w}
	}
	return w.Txn.Writes
}

// CommitTime returns when a change takes effect. txn is empty if it is in no transaction.
func CommitTime(txn string, version uint64) uint64 {
	digits, _, _ := strings.Cut(txn, "-")
	if commit, err := strconv.ParseUint(digits, 16, 64); err == nil {
		return commit
	}
	return version
}
