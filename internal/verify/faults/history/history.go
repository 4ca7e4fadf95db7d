// Package history is the record of a fault test: what clients sent, what they got back and when,
// and what was done to the cluster meanwhile. Package workload writes it and package check judges
// it. None of the three uses any code of the server's.
package history

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// History is one run. Versions are the public ones: Unix nanoseconds, with zero for "none".
type History struct {
	// Prefix begins every key of the run.
	Prefix string
	Shards uint32
	// FirstShards has the first shard of each group of shards that fail over together.
	FirstShards []uint32
	Partitions  pb.Partitions

	Writes       []*Write
	Transactions []*Transaction
	Gets         []*Get
	Snapshots    []*Snapshot
	Audits       []*Audit
	Rollbacks    []*Rollback
	Switches     []*Switch
	Rulings      []*Ruling
	// Days has, for each day that was played, undone and replayed, what was wrong with it, or "".
	Days  []string
	Terms []*Terms
	// Failures has each call that failed in whole or in part, other than by a write's condition.
	Failures []*Failure

	// Ledger is the audit of Prefix that was taken last, once the cluster had healed.
	Ledger []*pb.Change
	// Listed has the run's rollbacks as the healed cluster lists them.
	Listed []*pb.Rollback
	// Unsettled says what the healed cluster would not do. If it is set, there may be no ledger.
	Unsettled string
	// Recovery is set if the cluster lost most of its disks during the run.
	Recovery *Recovery

	Windows []Window
	// ClockTolerance is how far a version may be from the recorder's clock. Zero skips that check.
	ClockTolerance time.Duration
}

// Moment is a point in a run. Seq orders moments even when a simulated clock stands still.
type Moment struct {
	Seq int64
	At  time.Time
}

// Call is one request and its reply.
type Call struct {
	Begin, End Moment
	// Node is empty if the Go client chose.
	Node string
	// Door is "http", "grpc" or "client".
	Door string
	// After is the causal token that was sent, and Token the one that came back.
	After, Token uint64
	// Future marks a call that named a time an hour ahead, and so should be refused.
	Future bool
}

func (c *Call) String() string {
	return fmt.Sprintf("%s %s at %s for %s", c.Door, c.Node, Clock(c.Begin.At), c.End.At.Sub(c.Begin.At).Round(time.Microsecond))
}

// Clock formats t for finding it in a node's log.
func Clock(t time.Time) string { return t.UTC().Format("15:04:05.000000") }

// Failure is a call that did not get its answer.
type Failure struct {
	*Call
	What string
	// Single marks a read or a write of one record.
	Single bool
	// Err has no code if no reply came.
	Err *pb.Error
	// GaveUp marks a caller that left early on purpose.
	GaveUp bool
}

// Write is one intended change. Its reason is unique, and so finds it in the ledger.
type Write struct {
	Request *pb.Write
	// Shown and Scanned are what its read sets should stand for: the versions in those replies, and the
	// range of each run of neighbouring pages, in key order.
	Shown   []*pb.Ref
	Scanned []*pb.ScanRange
	// Only a write with an idempotency key has more than one attempt.
	Attempts []Attempt
	// Follows is the write to the same key just before it in a batch of the Go client.
	Follows *Write
	// Update is set for a put by the Go client's Update, or in a turn by gRPC, whose condition is a value and not a version.
	Update *Update
	// Txn is set for a write in a transaction.
	Txn *Transaction
	// Reviewed is set for a repair, a write with `resolves`. It is the as_of at which its records were read.
	Reviewed uint64
}

// Update is the last call of the function that an update was given.
type Update struct {
	// Given is the value that it was to change.
	Given []byte
	// Declined means that the function failed, and that the update returned that error.
	Declined bool
	// Dropped has the value that each earlier call returned, with the one that it was given.
	Dropped map[string][]byte
}

// Attempt is one sending of a write. It has a Version or an Err.
type Attempt struct {
	*Call
	Version uint64
	// Txn is the ID that came with the version, if the write is in a transaction.
	Txn string
	Err *pb.Error
}

// MayHaveApplied reports whether the reply leaves open that this attempt made a change.
func (a Attempt) MayHaveApplied() bool {
	return a.Err == nil || a.Err.Code == pb.Code_CODE_UNSPECIFIED || a.Err.Code == pb.Code_CODE_OUTCOME_UNKNOWN
}

// FailedCondition reports whether code is a verdict on a write's condition.
func FailedCondition(code pb.Code) bool {
	return code == pb.Code_CODE_VERSION_MISMATCH || code == pb.Code_CODE_EXISTS || code == pb.Code_CODE_NOT_FOUND
}

// Row stands for a record or a change that a client was shown. Sum covers the rest of it.
type Row struct {
	Key     string
	Version uint64
	Sum     uint64
}

// RecordRow returns the row for a key's value. An absent key has no actor to compare.
func RecordRow(key string, version uint64, actor string, value []byte) Row {
	if len(value) == 0 {
		return Row{Key: key, Version: version}
	}
	return Row{key, version, xxhash.Sum64(value) ^ xxhash.Sum64String(actor)}
}

// ChangeRow returns the row for an entry of an audit.
func ChangeRow(c *pb.Change) Row {
	encoded, _ := c.MarshalVT() // it fails on no change
	return Row{c.Key, c.Version, xxhash.Sum64(encoded)}
}

// Get is a read of some keys, which over HTTP is a call for each. It has only the keys that were answered.
type Get struct {
	*Call
	AsOf uint64
	Rows []Row
}

// Pages is a list that may have been read in several calls, through different nodes.
type Pages struct {
	// Call is that of the first page.
	*Call
	// AsOf has each page's as_of.
	AsOf []uint64
	// Partial means that the reader did not get to the end.
	Partial bool
}

// Snapshot is a read of Keys, or if there are none, a scan or a lookup under Prefix.
type Snapshot struct {
	Pages
	Keys   []string
	Prefix string
	// Lookup has a lookup's field and values.
	Lookup *pb.ScanRange
	// Asked is the as_of in the request.
	Asked uint64
	Rows  []Row
}

// Audit is a query of history. Its `to`, if any, was in the past.
type Audit struct {
	Pages
	Query *pb.AuditRequest
	Rows  []Row
	// PageEnds has how many rows there were after each page, where that is known.
	PageEnds []int
}

// AddPage notes the rows of the next page.
func (a *Audit) AddPage(page *pb.AuditResponse) {
	for _, change := range page.Changes {
		a.Rows = append(a.Rows, ChangeRow(change))
	}
	a.PageEnds = append(a.PageEnds, len(a.Rows))
}

// Rollback is one intended rollback. Its reason is unique.
type Rollback struct {
	Request *pb.CreateRollbackRequest
	// Asked is when it was first sent. Released is when it was first allowed to write: the same
	// moment, or for a dry run the first request to start it, if any.
	Asked, Released Moment
	// Cancelled means that a request to cancel it was sent.
	Cancelled bool
	// PausedFrom and PausedTo are the cuts of two audits between a reply that showed it paused and the request to resume.
	PausedFrom, PausedTo uint64
	// Resumed is when its one pause, which had an idempotency key, had been granted and then reversed.
	Resumed Moment
	// ToRevert are records that a plan which marks would revert, as they were read before it was started.
	ToRevert []*pb.Record
	// Statuses has the replies about it, in order.
	Statuses  []Status
	Outcomes  []Outcomes
	Conflicts []Conflicts
	// Resolves and Resolutions settle its conflicts, singly and in bulk. Their reasons are unique.
	Resolves    []*Resolve
	Resolutions []*Resolution
	// Record is the history of the rollback's own system key.
	Record []*pb.Change
}

// Ruling is a guard that was granted, and that allows only one run.
type Ruling struct {
	Run string
	// Trials are writes that were sent after that. They had been answered or given up by Ended, which is before the next was sent.
	Trials []*Write
	Ended  Moment
}

// Switch is one intended suspension of an actor, or its lifting. Every attempt has the same idempotency key.
type Switch struct {
	Request  *pb.SetSuspensionRequest
	Attempts []Attempt
	// Trials are writes by the actor, each sent once, after this was granted and before the next was sent.
	Trials []*Write
}

// Resolve is one intended resolve. Every attempt has the same idempotency key.
type Resolve struct {
	Request  *pb.ResolveRequest
	Attempts []Attempt
}

// Resolution is one intended job that resolves in bulk.
type Resolution struct {
	Request *pb.CreateResolutionRequest
	// Asked is when it was first sent, and Ended when it was first seen at its end, if ever.
	Asked, Ended Moment
	// Cancelled means that a request to cancel it was sent.
	Cancelled bool
	// Statuses has the replies about it, in order.
	Statuses []*pb.Resolution
	// Skipped is its whole list of skipped keys, read after its end. It is nil until then.
	Skipped map[string]pb.SkipReason
}

// Status is a rollback as one reply showed it.
type Status struct {
	*Call
	*pb.Rollback
}

// Outcomes is the whole list of a rollback's keys, read while it was at rest in State.
type Outcomes struct {
	Pages
	State pb.RollbackState
	Keys  []*pb.KeyOutcome
}

// Conflicts is the whole conflict list of a complete rollback.
type Conflicts struct {
	Pages
	List []*pb.Conflict
}

// Terms has each group's highest election term in one status report.
type Terms struct {
	*Call
	Terms []uint64
}

// Window is a stretch of a run in which a promise that depends on the faults holds, or does not.
type Window struct {
	Kind     WindowKind
	From, To time.Time
	Nodes    []string
	// Label names the fault.
	Label string
}

// WindowKind says what a window means to the checker.
type WindowKind string

// The kinds of window.
const (
	// Calm: no fault is in force, and the cluster has recovered from the last.
	Calm WindowKind = "calm"
	// CleanStop: Nodes are stopped cleanly, and nothing else is wrong.
	CleanStop WindowKind = "clean stop"
	// BadClock: one node's clock is wrong, and nothing else is.
	BadClock WindowKind = "bad clock"
	// Failover: Nodes are lost at From and stay so until To, and a sound majority remains.
	Failover WindowKind = "failover"
	// Minority: throughout, Nodes reach no majority of any shard.
	Minority WindowKind = "minority"
	// Crowd: some node has, or has just had, more single calls than it can serve.
	Crowd WindowKind = "crowd"
	// NoTrueTime: the nodes that can be heard have no majority of right clocks.
	NoTrueTime WindowKind = "no true time"
)

// Holds reports whether a call lies wholly inside the window.
func (w Window) Holds(c *Call) bool { return c.Begin.At.After(w.From) && c.End.At.Before(w.To) }

// Touches reports whether any of the time between two moments is inside the window.
func (w Window) Touches(from, to Moment) bool { return !to.At.Before(w.From) && !from.At.After(w.To) }

// GroupOf returns the index in FirstShards of the group that holds key.
func (h *History) GroupOf(key string) int {
	shard := h.Partitions.ShardOf(key, h.Shards)
	g := len(h.FirstShards) - 1
	for h.FirstShards[g] > shard {
		g--
	}
	return g
}
