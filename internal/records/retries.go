package records

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A repeated write is recognized from history where history can tell: a conditional write's first
// result is the version after its if_version, and a creation's is its key's first version. Only
// the other writes, which could have landed anywhere, need a row in a table.
//
// So does every keyed write of a system record. It stands for an operator's request, and each attempt
// at that builds its own value on whichever version it finds.

// retryPeriod is the least time for which a row is kept. A look-up tries this period and the last.
const retryPeriod = 10 * time.Minute

// requestID returns zero for a write with no idempotency key. A call's key is shared by its items, which differ by position.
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

func digestOf(write *recantpb.Write, requestID uint64) change.Digest {
	if requestID == 0 {
		return change.Digest{}
	}
	var d xxhash.Digest
	d.Reset()
	hashNumbers(&d, uint64(write.Op), write.IfVersion, xxhash.Sum64(write.Value))
	hashText(&d, write.Actor)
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

func mayBeRepeat(write *recantpb.Write, digest change.Digest, head hlc.Timestamp) bool {
	return digest.ID != 0 && (head > hlc.Timestamp(write.IfVersion) || recantpb.IsSystemKey(write.Key))
}

func needsRetryRow(write *recantpb.Write, c *change.Change) bool {
	return c.Request.ID != 0 && (write.IfVersion == 0 && (c.Prev != 0 || !createsOnly(write)) || recantpb.IsSystemKey(c.Key))
}

// firstResult returns the version that an earlier attempt made, or zero if there was none.
func (j *judge) firstResult(write *recantpb.Write, digest change.Digest) (version hlc.Timestamp, rejection *recantpb.Error, err error) {
	system := recantpb.IsSystemKey(write.Key)
	if write.IfVersion == 0 || system {
		version, _, err = j.retries.result(write.Key, digest.ID)
	}
	if system {
		return version, nil, err
	}
	if err == nil && version == 0 && (write.IfVersion != 0 || createsOnly(write)) {
		version, err = j.writer.RecentNext(write.Key, hlc.Timestamp(write.IfVersion))
	}
	if err != nil || version == 0 {
		return 0, nil, err
	}
	first, err := j.writer.Change(version)
	switch {
	case err != nil || first.Request.ID != digest.ID:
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

// declaresSameReads ignores their order, and whether the version replaced is among them.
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
	return maps.Equal(before, now) && slices.Equal(first.Scans, scansOf(write)) // the service has sorted and joined those
}

// followedWrites returns the positions of the writes whose key comes again later.
func followedWrites(writes []*recantpb.Write) (followed map[int]bool) {
	if slices.IsSortedFunc(writes, func(a, b *recantpb.Write) int { return cmp.Or(strings.Compare(a.GetKey(), b.GetKey()), -1) }) {
		return nil // strictly ascending, as a job's are
	}
	followed, last := map[int]bool{}, make(map[string]int, len(writes))
	for i, w := range writes {
		if earlier, ok := last[w.GetKey()]; ok {
			followed[earlier] = true
		}
		last[w.GetKey()] = i
	}
	return followed
}

// writeFollowed is write for an item that a later one of the same key follows. Its rejection is
// remembered too: a retry must not apply it now, after the item that was meant to come second.
func (j *judge) writeFollowed(write *recantpb.Write, requestID uint64) (hlc.Timestamp, *recantpb.Error, error) {
	rejectionID := ^requestID
	if row, err := j.retries.find(write.Key, rejectionID); row != nil || err != nil {
		rejection := &recantpb.Error{}
		return 0, rejection, cmp.Or(err, strict.Unmarshal(row, rejection))
	}
	version, rejection, err := j.write(write, requestID)
	if rejection != nil && err == nil {
		var row []byte
		row, err = rejection.MarshalVT()
		j.retries.add(write.Key, rejectionID, row)
	}
	return version, rejection, err
}

// retryTable maps a period, a request's ID and a key to the request's result.
type retryTable struct {
	writer *store.Writer
	period uint32
}

func (s *Records) retryTable(g cluster.GroupID, w *store.Writer) retryTable {
	// The clock has seen every applied stamp, so no earlier leader's period is later than this one.
	period := uint32(s.router.Clock().Latest() / hlc.Timestamp(retryPeriod))
	if s.sweptPeriod[g].Swap(period) != period {
		w.DropRows(store.Retries, string(binary.BigEndian.AppendUint32(nil, period-1)))
	}
	return retryTable{w, period}
}

// calledHereKey marks the context of Write, which a handler on another node does not get.
type calledHereKey struct{}

// fence refuses an attempt that a later one of its call has overtaken. That one may have reported
// a rejection, such as "exists" or "actor_suspended", which no longer holds. The caller's own node
// waits for its attempt to end, so there the first has nothing to fear.
func (t retryTable) fence(ctx context.Context, req *wire.Writes) error {
	if req.Call == 0 || req.Repeats == 0 && ctx.Value(calledHereKey{}) != nil {
		return nil
	}
	row, err := t.find("", req.Call)
	switch {
	case err != nil:
		return err
	case row != nil && binary.BigEndian.Uint32(row) > req.Repeats:
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "a later attempt at the write has been judged")
	case req.Repeats > 0:
		t.add("", req.Call, binary.BigEndian.AppendUint32(nil, req.Repeats))
	}
	return nil
}

func retryRowKey(period uint32, key string, requestID uint64) string {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, 16), period)
	b = binary.BigEndian.AppendUint64(b, requestID)
	return string(binary.BigEndian.AppendUint32(b, uint32(xxhash.Sum64String(key)>>32)))
}

func (t retryTable) add(key string, requestID uint64, result []byte) {
	t.writer.SetRow(store.Retries, retryRowKey(t.period, key, requestID), result)
}

func (t retryTable) addResult(key string, requestID uint64, version hlc.Timestamp) {
	t.add(key, requestID, binary.BigEndian.AppendUint64(nil, uint64(version)))
}

// result returns the version at which a request left its key, if addResult has noted one.
func (t retryTable) result(key string, requestID uint64) (version hlc.Timestamp, found bool, err error) {
	row, err := t.find(key, requestID)
	if row == nil {
		return 0, false, err
	}
	return hlc.Timestamp(binary.BigEndian.Uint64(row)), true, nil
}

func (t retryTable) find(key string, requestID uint64) ([]byte, error) {
	if row, err := t.writer.Row(store.Retries, retryRowKey(t.period, key, requestID)); row != nil || err != nil {
		return row, err
	}
	return t.writer.Row(store.Retries, retryRowKey(t.period-1, key, requestID))
}
