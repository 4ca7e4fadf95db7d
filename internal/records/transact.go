package records

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// The keys of a partition share a shard, so its leader judges all a transaction's parts under one lock and puts its changes in one
// fragment. On the way there it travels as one write of its least key does, and shares messages and entries in the same way.

// Transact applies each transaction whole or not at all. A nil one gets a nil result.
func (s *Records) Transact(ctx context.Context, by Author, transactions []*recantpb.TransactRequest) []*recantpb.WriteResult {
	heads, writes, items := make([]recantpb.Write, len(transactions)), make([]*recantpb.Write, len(transactions)), 0
	var across []*recantpb.TransactRequest
	partitions := s.router.Layout().Partitions
	for i, t := range transactions {
		if t == nil {
			continue
		}
		if items += t.Items(); !inOnePartition(t.Keys(), partitions) {
			across = append(append(across, make([]*recantpb.TransactRequest, i-len(across))...), t)
			continue
		}
		heads[i].Key, heads[i].IdempotencyKey = t.LeastKey(), t.IdempotencyKey
		if writes[i] = &heads[i]; len(t.Writes) > 0 {
			heads[i].Actor = t.Writes[0].Actor
		}
	}
	results := s.write(ctx, writeBatch{by: by, writes: writes, transactions: transactions, bulk: isBulk(ctx, items)})
	if across != nil {
		s.transactAcross(ctx, by, isBulk(ctx, items), across, results)
	}
	return results
}

// inOnePartition reports whether some keys will share a shard however the cluster grows.
func inOnePartition(keys iter.Seq[string], partitions recantpb.Partitions) bool {
	var first, partition string
	for key := range keys {
		if first == "" {
			first, partition = key, partitions.Of(key)
		} else if key != first && (partition == "" || partitions.Of(key) != partition) {
			return false
		}
	}
	return true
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
	// bytes is the size of its changes, without their reads.
	bytes int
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
	if unfit.Code == recantpb.Code_CODE_MARKED { // it names the key that has the mark
		key = unfit.Key
	}
	if t.unfit = unfit.ForKey(key); unfit.Code == recantpb.Code_CODE_NOT_FOUND { // it is the condition that failed, and not the path
		t.unfit.Code = recantpb.Code_CODE_VERSION_MISMATCH
	}
}

// weighAll looks at each of a transaction's records, and changes nothing.
func (j *judge) weighAll(t *recantpb.TransactRequest) (*weighed, error) {
	all, size := &j.weighed, 0
	*all = weighed{members: slices.Grow(all.members[:0], len(t.Writes))[:len(t.Writes)], reads: all.reads[:0], asExpected: true}
	for i, write := range t.Writes {
		m := &all.members[i]
		err := j.writer.Look(write.Key, func(version hlc.Timestamp, value []byte) {
			all.note(write.Key, write.IfVersion, version, j.weigh(write, store.Record{Version: version, Value: value}))
			m.head, size = version, size+footprint.OfWrite(write, j.subject, len(value)).Rows()
			if write.Finding.GetLarge() && all.unfit == nil {
				size += j.indexWeight(write, value)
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
			all.reads = append(all.reads, change.Ref{Key: check.Key, Version: max(version, recantpb.NeverExisted)})
		})
		if err != nil {
			return nil, err
		}
	}
	all.reads, all.bytes = change.SortRefs(withoutAbsencesOf(change.AppendRefs(all.reads, t.Reads), t.Writes...)), size
	all.unfit = cmp.Or(all.unfit, checkSize(size, len(t.Writes), all.reads))
	return all, nil
}

// indexWeight counts a large repair's rows in indexes toward its size, so that they stay within a unit's. It follows weigh.
func (j *judge) indexWeight(write *recantpb.Write, old []byte) int {
	value := write.Value
	if write.Op == recantpb.Op_OP_PATCH {
		j.value, _ = delta.Apply(j.value[:0], old, j.delta) // the delta was made from that value
		value = j.value
	}
	return j.writer.Catalog().RowBytes(write.Key, old, value) / (recantpb.MaxUnitIndexBytes / recantpb.MaxTransactionBytes)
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

// refusalOf returns why a transaction that has been weighed cannot be applied, or nil.
func (j *judge) refusalOf(t *recantpb.TransactRequest, all *weighed) (*recantpb.Error, error) {
	for _, write := range t.Writes {
		if rejection, err := j.admit(write); err != nil {
			return nil, err
		} else if rejection != nil {
			return rejection.ForKey(write.Key), nil
		}
	}
	if all.unfit != nil {
		return all.unfit, nil
	}
	breach, err := j.gate.AdmitEach(len(t.Writes), j.proposalsOf(t, all))
	if breach.GetBreach() != nil {
		breach = breach.ForKey(breach.Breach.Key)
	}
	return breach, err
}

func (j *judge) proposalsOf(t *recantpb.TransactRequest, all *weighed) func(int) gate.Proposal {
	return func(i int) gate.Proposal { return j.proposalOf(t.Writes[i], all.members[i].delta) }
}

// decideAll applies or rejects a transaction that has been weighed, and returns its commit time.
func (j *judge) decideAll(t *recantpb.TransactRequest, all *weighed, shard uint32, digest change.Digest) (hlc.Timestamp, *recantpb.Error, error) {
	if refusal, err := j.refusalOf(t, all); refusal.GetBreach() != nil && err == nil {
		return 0, refusal, j.noteBreaches(refusal, len(t.Writes), j.proposalsOf(t, all))
	} else if refusal != nil || err != nil {
		return 0, refusal, err
	}
	// No member may raise the versions by itself, as they must follow each other.
	for _, read := range t.Reads {
		j.writer.Raise(hlc.Timestamp(read.Version))
	}
	for _, write := range t.Writes {
		j.writer.Raise(NewestRead(write))
	}
	joint := change.Joint{ID: change.TxnID{Commit: j.writer.Upcoming(), Shard: shard}, Members: len(t.Writes), Reads: all.reads, Keys: make([]string, len(t.Writes))}
	for i, write := range t.Writes {
		joint.Keys[i] = write.Key
	}
	for i, write := range t.Writes {
		m, c := &all.members[i], j.changeOf(write, digest)
		joint.Join(c, m.head)
		digest = change.Digest{}
		m.delta, j.delta, j.hasDelta = j.delta, m.delta, m.hasDelta
		if err := j.append(c, write); err != nil {
			return 0, nil, err
		}
	}
	return joint.ID.Commit, nil, nil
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
	id := change.TxnID{Shard: j.writer.Partitioning().Prefixes.ShardOf(leastKey, shards)}
	upcoming := j.writer.Upcoming()
	id.Commit, result.Error, err = j.transactOnce(t, leastKey, ids, id.Shard)
	if id.Commit == 0 || err != nil {
		return err
	}
	if result.Versions, err = j.versionsOf(t.Writes, id.Commit, id.Commit < upcoming); err != nil {
		return err
	}
	result.Txn, result.Version = id.String(), slices.Max(result.Versions)
	return nil
}
