package client

import (
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Version names one change to a record, or a moment in history. Versions sort in time order, as
// numbers and as text. Zero means "none".
type Version uint64

// VersionAt returns the moment t, for use as a bound or an as-of time.
func VersionAt(t time.Time) Version { return Version(hlc.FromTime(t)) }

// ParseVersion reads a version as String writes it.
func ParseVersion(text string) (Version, error) {
	version, err := hlc.Parse(text)
	return Version(version), err
}

// String returns 16 hexadecimal digits.
func (v Version) String() string { return hlc.Timestamp(v).String() }

// Time returns when the change was made, in UTC.
func (v Version) Time() time.Time { return hlc.Timestamp(v).Time() }

// MarshalText writes the version as String does, and zero as empty text.
func (v Version) MarshalText() ([]byte, error) {
	if v == 0 {
		return []byte{}, nil
	}
	return []byte(v.String()), nil
}

// UnmarshalText reads what MarshalText wrote.
func (v *Version) UnmarshalText(text []byte) (err error) {
	*v = 0
	if len(text) > 0 {
		*v, err = ParseVersion(string(text))
	}
	return err
}

// Ref names one version of one key.
type Ref struct {
	Key     string
	Version Version
}

// Record is a key at one moment.
type Record struct {
	Key string
	// Version is zero if the key never existed. A deleted key has the deletion's version.
	Version Version
	// Commit is the commit time of the version's transaction if that is earlier, and otherwise zero. Filters go by it.
	Commit Version
	Actor  string
	// Value is compact JSON, or nil if the key is absent or only its version was read.
	Value []byte
	// Partial says that the record exists, and that Value has only some of its fields, or none. Never put such a value back.
	Partial bool
	// OpenConflicts names the rollbacks in which the key has an open conflict, so that its value may
	// be built on a bad one. A read as of a given time has none, and it can lag by some seconds.
	OpenConflicts []string
	// Gaps are those in which the moment lies, so that the record may then have been newer. Only GetAsOf fills it in.
	Gaps []*Gap
}

// Exists is false for a key that is absent or deleted.
func (r Record) Exists() bool { return r.Value != nil || r.Partial }

// Ref names the record's version, for declaring it as read.
func (r Record) Ref() Ref { return Ref{Key: r.Key, Version: r.Version} }

func recordOf(r *recantpb.Record) Record {
	record := Record{Key: r.Key, Version: Version(r.Version), Commit: Version(r.Commit), Actor: r.Actor, Partial: r.Partial, OpenConflicts: r.OpenConflicts}
	if len(r.Value) > 0 {
		record.Value = r.Value
	}
	return record
}

func recordsOf(messages []*recantpb.Record) []Record {
	records := make([]Record, len(messages))
	for i, message := range messages {
		records[i] = recordOf(message)
	}
	return records
}

// Op is a kind of change.
type Op = recantpb.Op

// The changes that a client can make.
const (
	OpPut    = recantpb.Op_OP_PUT
	OpPatch  = recantpb.Op_OP_PATCH
	OpDelete = recantpb.Op_OP_DELETE
)

// Write is one change. It is conditional unless it says otherwise: a put with neither IfVersion
// nor Overwrite only creates.
type Write struct {
	// Op is needed only in a batch.
	Op  Op
	Key string
	// Value is a put's JSON document, or a patch's RFC 7396 merge patch.
	Value []byte
	// IfVersion makes the write fail with CodeVersionMismatch unless it is the key's newest version.
	IfVersion Version
	// Overwrite makes a put or a delete replace whatever is there, without being built on it.
	Overwrite bool
	// Unconditional makes a patch apply on top of whatever is there. Use it only for one that depends on
	// nothing in the record: no rollback can tell what it was computed from. Save an edit with IfVersion.
	Unconditional bool
	// IfChanged makes the write fail with CodeUnchanged, and add no version, if the value would stay the same.
	IfChanged bool
	// IfClean makes the write fail with CodeMarked if its record or one in Reads has OpenConflicts, or one in ReadSets had when it was read.
	IfClean bool
	// IfNew makes a put that only creates fail with CodeVersionMismatch if the record was deleted.
	// It does the same for one with Overwrite, in a cluster of format 6 or later.
	IfNew bool
	// Reads are the versions of other records that the change was built on. A rollback of one of
	// them flags this change.
	Reads []Ref
	// Scans and ReadSets declare more reads in the same way. All together they may come to
	// [recantpb.MaxReads], where a scan of any length counts as one.
	Scans    []ScanRange
	ReadSets []ReadSet
	// Run names one run of a job, so that it can be audited and undone alone.
	Run    string
	Reason string
	// Intent says that this write is the whole of one call of a function, which [Client.Replay] can then run again.
	Intent *Intent
	// Resolves is a rollback's ID. If that has an open conflict on the key, the write settles it, as the
	// action set does. It needs the resolver role, and cannot go with Overwrite or Unconditional.
	Resolves string
	// Actor is for a delegate. It takes the place of [ActingFor].
	Actor string
	// IdempotencyKey makes it safe to repeat the write in a later call, for ten minutes. Without
	// one, the client picks a key that covers its own retries.
	IdempotencyKey string
}

// Result is what became of one write in a batch.
type Result struct {
	Version Version
	Err     error
}

// Error is what every failed call has in its chain. Use [CodeOf] to tell errors apart.
type Error = recantpb.Error

// Code is the stable part of an Error.
type Code = recantpb.Code

// The codes. The client retries the last three by itself.
const (
	CodeInvalid         = recantpb.Code_CODE_INVALID
	CodeUnauthenticated = recantpb.Code_CODE_UNAUTHENTICATED
	CodeForbidden       = recantpb.Code_CODE_FORBIDDEN
	CodeActorSuspended  = recantpb.Code_CODE_ACTOR_SUSPENDED
	CodeNotFound        = recantpb.Code_CODE_NOT_FOUND
	CodeExists          = recantpb.Code_CODE_EXISTS
	CodeUnchanged       = recantpb.Code_CODE_UNCHANGED
	CodeVersionMismatch = recantpb.Code_CODE_VERSION_MISMATCH
	CodeGuardViolated   = recantpb.Code_CODE_GUARD_VIOLATED
	CodeMarked          = recantpb.Code_CODE_MARKED
	CodeTooLarge        = recantpb.Code_CODE_TOO_LARGE
	CodeOverloaded      = recantpb.Code_CODE_OVERLOADED
	CodeUnavailable     = recantpb.Code_CODE_UNAVAILABLE
	CodeOutcomeUnknown  = recantpb.Code_CODE_OUTCOME_UNKNOWN
)

// CodePartlyApplied is the code of a [PartlyApplied].
const CodePartlyApplied = recantpb.Code_CODE_PARTLY_APPLIED

// CodeOf returns err's code, or zero if it has none.
func CodeOf(err error) Code { return recantpb.CodeOf(err) }
