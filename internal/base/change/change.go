// Package change defines the change record, the unit of history.
package change

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Op is what a change did. The numbers are stored, and equal those of recantpb.Op.
type Op uint8

// The operations.
const (
	Put Op = iota + 1
	Patch
	Delete
	Revert
	Resolve
)

// Ref names one version of one key.
type Ref struct {
	Key     string
	Version hlc.Timestamp
}

// Digest identifies a write that came with an idempotency key. The zero Digest means it had none.
type Digest struct {
	// ID is a hash of the caller, the idempotency key and the record's key.
	ID uint64
	// Body is a hash of what the write asked for, to notice a key reused for something else.
	Body uint32
}

// Change is one version of one key, without its value.
type Change struct {
	Key     string
	Version hlc.Timestamp
	// Prev is the version that this one replaced, or zero for a key's first.
	Prev hlc.Timestamp
	Op   Op
	// Overwrite says that the change was not built on Prev.
	Overwrite bool
	// Unconditional says that the change is a patch that would have applied to any version. History
	// from format 1 does not tell.
	Unconditional bool
	// Reads are the versions that the writer declared, all below Version. Prev is implied.
	Reads []Ref
	// Scans are the scans that the writer declared, all as of times below Version.
	Scans []Scan

	Actor, Via, Run, Reason string
	// Intent is the work that made it, if its writer said.
	Intent Intent

	// Rollback is set on a revert and on a resolve.
	Rollback string
	// Restores is the version that a revert brought back, or zero if the key did not exist.
	Restores hlc.Timestamp

	Request Digest

	// Txn is the transaction that made it, if one did, and Members how many changes that made in all.
	Txn     TxnID
	Members int
	// The rest is set only on a transaction's first change. Others are the other keys that it wrote.
	Others []string
	// Attempt is the one that committed, if it was across groups. The last JointReads of Reads are then those of all its changes.
	Attempt    uint64
	JointReads int
}

// ReadPrev reports whether the change was built on the version that it replaced.
func (c *Change) ReadPrev() bool { return c.Prev != 0 && !c.Overwrite }

// HadNoCondition reports whether the change replaced a version that its writer need not have seen.
func (c *Change) HadNoCondition() bool { return c.Prev != 0 && (c.Overwrite || c.Unconditional) }

// Proto returns the change as callers see it, with Prev among its reads.
func (c *Change) Proto(value []byte) *recantpb.Change {
	reads := make([]*recantpb.Ref, 0, len(c.Reads)+1)
	prev := Ref{c.Key, c.Prev}
	if c.ReadPrev() {
		reads = append(reads, prev.Proto())
	}
	for _, read := range c.Reads {
		if read != prev || !c.ReadPrev() {
			reads = append(reads, read.Proto())
		}
	}
	var scans []*recantpb.ScanRange
	for _, scan := range c.Scans {
		scans = append(scans, scan.Proto())
	}
	return &recantpb.Change{
		Key: c.Key, Version: uint64(c.Version), Prev: uint64(c.Prev), Op: recantpb.Op(c.Op),
		Reads: reads, Scans: scans, Value: value, Actor: c.Actor, Via: c.Via, Run: c.Run, Reason: c.Reason,
		Rollback: c.Rollback, Restores: uint64(c.Restores), Txn: c.Txn.String(), Intent: c.Intent.Proto(),
	}
}

// Proto returns the reference as callers see it.
func (r Ref) Proto() *recantpb.Ref { return &recantpb.Ref{Key: r.Key, Version: uint64(r.Version)} }
