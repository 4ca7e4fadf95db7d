package records

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/recantpb"
)

// A keyed write leaves its outcome in a row, whether it is applied or rejected. So no later attempt is judged afresh,
// whatever it has become: not one that was held up on its way, nor one with a newer condition.
//
// The exception is a write whose key is never sent with another (see recantpb.SingleUsePrefix). If that
// names the version that it replaces, or is its record's first, history can tell its outcome: it is the next
// version. Release 0.1.0 treated all keys so. A dated key does the same for a record that has not changed since its date.

// requestIDs name a write. Both are zero if it has no idempotency key.
type requestIDs struct {
	// change is stored in the change that the write makes, and outcome finds its row.
	change, outcome uint64
}

// requestID hashes a write's key. A call's key is shared by its items, which differ by position.
func requestID(by Author, write *recantpb.Write, position int) uint64 {
	var d xxhash.Digest
	d.Reset()
	hashText(&d, by.Subject)
	switch {
	case len(write.IdempotencyKey) > 0:
		hashNumbers(&d, 0)
		_, _ = d.Write(write.IdempotencyKey)
	case by.IdempotencyKey != "":
		hashNumbers(&d, uint64(position))
		_, _ = d.WriteString(by.IdempotencyKey)
	default:
		return 0
	}
	return max(d.Sum64(), 1)
}

// Sending returns the author of a batch as it was sent, before any item is refused. It counts, for each write, the earlier ones to the
// same record. Unlike its position in the call, that stays the same when the batch is sent again without other records' items.
func (by Author) Sending(writes []*recantpb.Write) Author {
	if by.IdempotencyKey != "" {
		by.Places = placesInRecord(writes)
	}
	return by
}

// placesInRecord leaves out the zeros.
func placesInRecord(writes []*recantpb.Write) map[int]int {
	if slices.IsSortedFunc(writes, func(a, b *recantpb.Write) int { return cmp.Or(strings.Compare(a.GetKey(), b.GetKey()), -1) }) {
		return nil // strictly ascending, as a job's are
	}
	places, seen := map[int]int{}, make(map[string]int, len(writes))
	for i, w := range writes {
		if earlier := seen[w.GetKey()]; earlier > 0 {
			places[i] = earlier
		}
		seen[w.GetKey()]++
	}
	return places
}

func digestOf(write *recantpb.Write, requestID uint64) change.Digest {
	if requestID == 0 {
		return change.Digest{}
	}
	var d xxhash.Digest
	d.Reset()
	hashNumbers(&d, uint64(write.Op), write.IfVersion, xxhash.Sum64(write.Value))
	hashText(&d, write.Actor)
	if write.Resolves != "" {
		hashText(&d, write.Resolves)
	}
	if write.Intent != nil {
		hashText(&d, write.Intent.Name)
		_, _ = d.Write(write.Intent.Args)
	}
	return change.Digest{ID: requestID, Body: uint32(d.Sum64())}
}

// A Digest's writes never fail.
func hashNumbers(d *xxhash.Digest, numbers ...uint64) {
	var buf [8]byte
	for _, n := range numbers {
		_, _ = d.Write(binary.BigEndian.AppendUint64(buf[:0], n))
	}
}

func hashText(d *xxhash.Digest, text string) {
	hashNumbers(d, uint64(len(text)))
	_, _ = d.WriteString(text)
}

// once judges a keyed write, unless an earlier attempt has been judged. An error ends the transaction.
func (j *judge) once(write *recantpb.Write, ids requestIDs) (hlc.Timestamp, *recantpb.Error, error) {
	digest := digestOf(write, ids.change)
	head, unfit, err := j.look(write)
	if err != nil {
		return 0, nil, err
	}
	if ids.change == 0 {
		if err := j.noteRepeat(write, unfit); err != nil {
			return 0, nil, err
		}
		return j.decide(write, digest, unfit)
	}
	system := recantpb.IsSystemKey(write.Key)
	singleUse := !system && recantpb.IsSingleUse(write.IdempotencyKey) && !needsRow(write)
	if !singleUse || !j.isFirstAttempt(write, head) {
		if version, rejection, err := j.firstOutcome(write, ids, digest, head); version != 0 || rejection != nil || err != nil {
			return version, rejection, err
		}
	}
	version, rejection, err := j.decide(write, digest, unfit)
	switch code := rejection.GetCode(); {
	case err != nil, !system && lacksRole(rejection):
	// Each attempt at an operator's request builds its own value on whichever version it finds, so a lost race is no answer.
	case system && (code == recantpb.Code_CODE_EXISTS || code == recantpb.Code_CODE_VERSION_MISMATCH):
	case singleUse && code == recantpb.Code_CODE_VERSION_MISMATCH: // a record never returns to a version
	case singleUse && version != 0 && (write.IfVersion != 0 || head == 0 && createsOnly(write)):
	case !system && isFirstSinceDate(write, head, version):
	default:
		err = j.outcomes.Add(write.Key, ids.outcome, Outcome{Version: version, Refusal: rejection, Body: bodyOf(write, digest)})
	}
	return version, rejection, err
}

// isFirstSinceDate reports whether a write that replaced head made its record's first version after the date in its key.
func isFirstSinceDate(write *recantpb.Write, head, version hlc.Timestamp) bool {
	date, dated := recantpb.DateOf(write.IdempotencyKey)
	return dated && uint64(head) <= date && date < uint64(version)
}

// isFirstAttempt reports whether a write can have had no other outcome than it gets now. That is so if its
// record is still as the write expects, unless the gate has refused it before.
func (j *judge) isFirstAttempt(write *recantpb.Write, head hlc.Timestamp) bool {
	return head == hlc.Timestamp(write.IfVersion) && (head != 0 || write.Op == recantpb.Op_OP_PUT) && !j.mayHaveBeenRefused(write)
}

func (j *judge) mayHaveBeenRefused(write *recantpb.Write) bool {
	return j.gate.MayHaveRefused(actorAndVia(j.subject, write))
}

// bodyOf adds the other conditions to a write's digest, as they bear on its rejection.
func bodyOf(write *recantpb.Write, digest change.Digest) uint32 {
	body := digest.Body
	for bit, set := range [...]bool{write.Overwrite, write.Unconditional, write.IfChanged, write.IfNew, write.IfClean} {
		if set {
			body ^= 1 << bit
		}
	}
	return body
}

// firstOutcome returns what an earlier attempt got, or a refusal if that was another write, or neither if there was none.
func (j *judge) firstOutcome(write *recantpb.Write, ids requestIDs, digest change.Digest, head hlc.Timestamp) (hlc.Timestamp, *recantpb.Error, error) {
	first, err := j.outcomes.Find(write.Key, ids.outcome)
	switch {
	case err != nil:
		return 0, nil, err
	case first == nil:
		return j.outcomeWithoutRow(write, digest, head)
	case recantpb.IsSystemKey(write.Key):
		return first.Version, first.Refusal, nil
	case first.Refusal == nil:
		return j.sameWrite(write, digest, first.Version, true)
	case first.Body != bodyOf(write, digest):
		return 0, ReusedAfterRefusal("write", write.Key), nil
	}
	return 0, first.Refusal, nil
}

// outcomeWithoutRow is firstOutcome for a write with a single-use key, or one that release 0.1.0 has judged.
func (j *judge) outcomeWithoutRow(write *recantpb.Write, digest change.Digest, head hlc.Timestamp) (hlc.Timestamp, *recantpb.Error, error) {
	if row, err := j.outcomes.findOfRelease(write.Key, ^digest.ID); row != nil || err != nil {
		rejection := &recantpb.Error{}
		return 0, rejection, cmp.Or(err, strict.Unmarshal(row, rejection))
	}
	row, err := j.outcomes.findOfRelease(write.Key, digest.ID)
	if err != nil {
		return 0, nil, err
	}
	if len(row) == 8 {
		version := hlc.Timestamp(binary.BigEndian.Uint64(row))
		if own, err := j.writer.VersionAt(write.Key, version); err != nil {
			return 0, nil, err
		} else if own == version && version != 0 {
			return j.sameWrite(write, digest, version, true)
		}
	}
	after, dated := recantpb.DateOf(write.IdempotencyKey)
	if !dated {
		after = write.IfVersion
	}
	if uint64(head) <= after || !dated && write.IfVersion == 0 && !createsOnly(write) || recantpb.IsSystemKey(write.Key) {
		return 0, nil, nil
	}
	version, err := j.writer.RecentNext(write.Key, hlc.Timestamp(after))
	if err != nil || version == 0 {
		return 0, nil, err
	}
	if !dated && !recantpb.IsSingleUse(write.IdempotencyKey) {
		if expired, err := j.outcomes.expired(version); expired || err != nil {
			return 0, nil, err
		}
	}
	return j.sameWrite(write, digest, version, false)
}

// sameWrite returns version if the write made it, and a refusal if another with the same idempotency key did.
func (j *judge) sameWrite(write *recantpb.Write, digest change.Digest, version hlc.Timestamp, hasSameKey bool) (hlc.Timestamp, *recantpb.Error, error) {
	first, err := j.writer.Change(version)
	switch {
	case err != nil || !hasSameKey && first.Request.ID != digest.ID:
		return 0, nil, err
	case first.Request.Body != digest.Body:
		return 0, recantpb.Invalidf("this idempotency key was already used for a different write of %q, at version %s", write.Key, version), nil
	case first.Run != write.Run:
		return 0, recantpb.Invalidf("this idempotency key was already used to write %q in another run, at version %s", write.Key, version), nil
	}
	if first.Reads, err = j.writer.ReadsOf(version); err != nil {
		return 0, nil, err
	}
	if !declaresSameReads(write, first) {
		return 0, recantpb.Invalidf("this idempotency key was already used to write %q with other reads, at version %s", write.Key, version), nil
	}
	return version, nil, nil
}

// declaresSameReads ignores their order, whether the version replaced is among them, and absences, of which each order keeps others.
func declaresSameReads(write *recantpb.Write, first *change.Change) bool {
	before, now := map[change.Ref]bool{}, map[change.Ref]bool{}
	if prev := (change.Ref{Key: first.Key, Version: first.Prev}); first.ReadPrev() {
		before[prev], now[prev] = true, true
	}
	for _, read := range first.Reads {
		before[read] = true
	}
	for _, read := range write.Reads {
		now[change.Ref{Key: read.Key, Version: hlc.Timestamp(read.Version)}] = true
	}
	for _, version := range first.Drawn() { // its conflict may have added those
		drawn := change.Ref{Key: first.Key, Version: version}
		now[drawn] = true
	}
	for _, reads := range []map[change.Ref]bool{before, now} {
		maps.DeleteFunc(reads, func(read change.Ref, _ bool) bool { return read.Version == recantpb.NeverExisted })
	}
	isWidened := func(scan change.Scan) bool { return scan.AsOf == recantpb.NeverExisted }
	return maps.Equal(before, now) && slices.Equal(slices.DeleteFunc(slices.Clone(first.Scans), isWidened), slices.DeleteFunc(scansOf(write), isWidened)) // the service has sorted and joined those
}
