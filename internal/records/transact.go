package records

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// A transaction's keys share a shard, so its leader judges all its parts under one lock and puts its changes in one
// fragment. On the way there it travels as one write of its least key does, and shares messages and entries in the same way.

// Transact applies each transaction whole or not at all. A nil one gets a nil result.
func (s *Records) Transact(ctx context.Context, by Author, transactions []*recantpb.TransactRequest) []*recantpb.WriteResult {
	heads, writes, items := make([]recantpb.Write, len(transactions)), make([]*recantpb.Write, len(transactions)), 0
	for i, t := range transactions {
		if t == nil {
			continue
		}
		heads[i].Key, heads[i].IdempotencyKey = t.LeastKey(), t.IdempotencyKey
		if writes[i], items = &heads[i], items+t.Items(); len(t.Writes) > 0 {
			heads[i].Actor = t.Writes[0].Actor
		}
	}
	return s.write(ctx, writeBatch{by: by, writes: writes, transactions: transactions, bulk: isBulk(ctx, items)})
}

// CheckTogether refuses a transaction unless its keys will share a shard however the cluster grows.
func CheckTogether(t *recantpb.TransactRequest, partitionOf func(key string) string) *recantpb.Error {
	var first, partition string
	for key := range t.Keys() {
		if first == "" {
			first, partition = key, partitionOf(key)
		} else if key != first && (partition == "" || partitionOf(key) != partition) {
			return recantpb.Errorf(recantpb.Code_CODE_INVALID, "%.100q and %.100q are not in one partition. A transaction's keys must have the same {braced} part, "+
				"each under a prefix that an operator has partitioned with `recant partition add` or PUT /v1/partitions", first, key).ForKey(key)
		}
	}
	return nil
}

// member is a write of a transaction, between its judging and its change.
type member struct {
	head     hlc.Timestamp
	delta    delta.Delta
	hasDelta bool
}

// weighed is what the judge has found of one transaction.
type weighed struct {
	members []member
	// reads are those that every member declares, in order and each once.
	reads []change.Ref
	// unfit is the first reason why it cannot be applied.
	unfit *recantpb.Error
	// asExpected says that every record is at exactly the version named, and outdated that some never will be again.
	asExpected, outdated bool
}

func (t *weighed) note(key string, wanted uint64, head hlc.Timestamp, unfit *recantpb.Error) {
	t.asExpected, t.outdated = t.asExpected && uint64(head) == wanted, t.outdated || wanted != 0 && uint64(head) > wanted
	if unfit == nil || t.unfit != nil {
		return
	}
	if t.unfit = unfit.ForKey(key); unfit.Code == recantpb.Code_CODE_NOT_FOUND { // it is the condition that failed, and not the path
		t.unfit.Code = recantpb.Code_CODE_VERSION_MISMATCH
	}
}

// Each read, and each change, takes about so many bytes of a page beside its text.
const readOverheadBytes, changeOverheadBytes = 16, 128

// weighAll looks at each of a transaction's records, and changes nothing.
func (j *judge) weighAll(t *recantpb.TransactRequest) (*weighed, error) {
	all, size := &j.weighed, 0
	*all = weighed{members: slices.Grow(all.members[:0], len(t.Writes))[:len(t.Writes)], reads: all.reads[:0], asExpected: true}
	for i, write := range t.Writes {
		m := &all.members[i]
		err := j.writer.Look(write.Key, func(version hlc.Timestamp, value []byte) {
			all.note(write.Key, write.IfVersion, version, j.weigh(write, store.Record{Version: version, Value: value}))
			if m.head, size = version, size+len(value)+write.SizeVT()+len(j.subject)+changeOverheadBytes; write.Op == recantpb.Op_OP_PATCH {
				size += len(value)
			}
		})
		if err != nil {
			return nil, err
		}
		m.delta, j.delta, m.hasDelta = j.delta, m.delta, j.hasDelta
		if m.head != 0 && !write.Overwrite {
			all.reads = append(all.reads, change.Ref{Key: write.Key, Version: m.head})
		}
	}
	for _, check := range t.Checks {
		err := j.writer.Look(check.Key, func(version hlc.Timestamp, value []byte) {
			all.note(check.Key, check.Version, version, judgeCheck(check, store.Record{Version: version, Value: value}))
			if version != 0 {
				all.reads = append(all.reads, change.Ref{Key: check.Key, Version: version})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	all.reads = appendRefs(all.reads, t.Reads)
	slices.SortFunc(all.reads, compareRefs)
	all.reads = slices.Compact(all.reads)
	for _, read := range all.reads {
		size += len(t.Writes) * (len(read.Key) + readOverheadBytes)
	}
	if size > recantpb.MaxTransactionBytes && all.unfit == nil {
		all.unfit = recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the transaction comes to %d bytes, with its values before and after and the reads that each write declares, and the limit is %d",
			size, recantpb.MaxTransactionBytes)
	}
	return all, nil
}

func judgeCheck(check *recantpb.Ref, head store.Record) (unfit *recantpb.Error) {
	if check.Version == 0 && head.Value != nil {
		unfit = recantpb.Errorf(recantpb.Code_CODE_EXISTS, "%q exists, at version %s", check.Key, head.Version)
	} else if unfit = checkVersion(check.Key, hlc.Timestamp(check.Version), head.Version); unfit == nil {
		return nil
	}
	unfit.Version = uint64(head.Version)
	return unfit
}

func compareRefs(a, b change.Ref) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version))
}

// decideAll applies or rejects a transaction that has been weighed, and returns its commit time.
func (j *judge) decideAll(t *recantpb.TransactRequest, all *weighed, shard uint32, digest change.Digest) (hlc.Timestamp, *recantpb.Error, error) {
	for _, write := range t.Writes {
		actor, via := actorAndVia(j.subject, write)
		if rejection, err := j.checkSuspension(write.Key, actor, via); err != nil {
			return 0, nil, err
		} else if rejection != nil {
			return 0, rejection.ForKey(write.Key), nil
		}
	}
	if all.unfit != nil {
		return 0, all.unfit, nil
	}
	// No member may raise the versions by itself, as they must follow each other.
	for _, read := range t.Reads {
		j.writer.Raise(hlc.Timestamp(read.Version))
	}
	for _, write := range t.Writes {
		j.writer.Raise(NewestRead(write))
	}
	id := change.TxnID{Commit: j.writer.Upcoming(), Shard: shard}
	for i, write := range t.Writes {
		m, c := &all.members[i], j.changeOf(write, digest)
		c.Reads = slices.DeleteFunc(c.Reads, func(read change.Ref) bool {
			_, shared := slices.BinarySearchFunc(all.reads, read, compareRefs)
			return shared
		})
		for _, read := range all.reads {
			if read.Version != m.head || read.Key != write.Key || write.Overwrite { // that one is implied
				c.Reads = append(c.Reads, read)
			}
		}
		c.Txn, c.Members, digest = id, len(t.Writes), change.Digest{}
		m.delta, j.delta, j.hasDelta = j.delta, m.delta, m.hasDelta
		if err := j.append(c, write); err != nil {
			return 0, nil, err
		}
	}
	return id.Commit, nil, nil
}

// NewestRead returns the highest version or moment that a write declares.
func NewestRead(w *recantpb.Write) (newest hlc.Timestamp) {
	for _, read := range w.GetReads() {
		newest = max(newest, hlc.Timestamp(read.Version))
	}
	for _, scan := range w.GetScans() {
		newest = max(newest, hlc.Timestamp(scan.AsOf))
	}
	return newest
}

// transact gives a transaction its result. An error ends the fragment, and so undoes any changes that it has made.
func (j *judge) transact(t *recantpb.TransactRequest, leastKey string, ids requestIDs, shards uint32, result *recantpb.WriteResult) (err error) {
	partitions := j.writer.Partitioning().Prefixes
	id := change.TxnID{Shard: partitions.ShardOf(leastKey, shards)}
	if result.Error = CheckTogether(t, partitions.Of); result.Error == nil {
		id.Commit, result.Error, err = j.transactOnce(t, leastKey, ids, id.Shard)
	}
	if id.Commit == 0 || err != nil {
		return err
	}
	result.Txn, result.Versions = id.String(), make([]uint64, len(t.Writes))
	for i, version := 0, id.Commit; i < len(t.Writes); i, version = i+1, (version + 1).Lettered() {
		result.Versions[i], result.Version = uint64(version), uint64(version)
	}
	return nil
}
