package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// Transaction is writes that are applied together or not at all.
type Transaction struct {
	// Writes each need an Op, and take no IdempotencyKey.
	Writes []Write
	// Checks are versions that must still be their keys' newest. A zero version says that the key must have no record.
	Checks []Ref
	// Every write declares these, the checks, and the versions that the other writes are built on. They may be of any keys.
	Reads    []Ref
	Scans    []ScanRange
	ReadSets []ReadSet
	// Run and Reason are for the writes that have none of their own.
	Run, Reason string
	// Resolves is as in [Write], for all the writes. Linked conflicts can only be settled in one transaction.
	Resolves string
	// IfClean is as in [Write], for all the writes and the checks.
	IfClean bool
	// Intent is as in [Write], for the writes together. They have none of their own.
	Intent *Intent
	// IdempotencyKey is as in [Write].
	IdempotencyKey string
}

// Committed is what became of a transaction.
type Committed struct {
	// Txn is its ID, as its changes have it. It is empty if there was no write.
	Txn string
	// Versions has one for each write.
	Versions []Version
	// Err is set only by [Client.CommitEach]. Its [Error] names the key that was refused, if one was.
	Err error
}

// Commit applies a transaction that is already worked out. [Client.Transact] works one out from a function.
func (c *Client) Commit(ctx context.Context, t Transaction) (Committed, error) {
	t.IdempotencyKey = cmp.Or(t.IdempotencyKey, contextKey(ctx))
	result := c.CommitEach(ctx, []Transaction{t})[0]
	if result.Err != nil {
		return Committed{}, result.Err
	}
	return result, nil
}

// CommitEach applies any number of transactions, each on its own and in any order, and returns their results.
func (c *Client) CommitEach(ctx context.Context, transactions []Transaction) []Committed {
	if c.runs.inside() && slices.ContainsFunc(transactions, func(t Transaction) bool { return len(t.Writes) > 0 }) {
		return slices.Repeat([]Committed{{Err: errChangeInRun}}, len(transactions))
	}
	b := batch{client: c, items: make([]item, len(transactions)), results: make([]Result, len(transactions)), retry: c.newRetrier()}
	all, count := make([]int, len(transactions)), 0
	for i, m := range transactionMessages(transactions, actorOf(ctx)) {
		t, it := &transactions[i], &b.items[i]
		it.transaction, it.message.Key, it.bytes, it.keyed = m, m.LeastKey(), m.SizeVT(), t.IdempotencyKey != ""
		all[i], count = i, count+it.count()
		b.alone = b.alone || c.mayDeclareFuture(t.Writes) || c.mayDeclareFuture([]Write{t.declared()}) ||
			t.Resolves != "" || t.IfClean || slices.ContainsFunc(t.Writes, waitsForOthers) || c.routes.Load().spansGroups(m)
	}
	b.lane = laneFor(count)
	b.applyWave(ctx, all)
	results := make([]Committed, len(transactions))
	for i := range results {
		made := b.items[i].result
		results[i] = Committed{Txn: made.GetTxn(), Versions: make([]Version, len(made.GetVersions())), Err: b.results[i].Err}
		for n, version := range made.GetVersions() {
			results[i].Versions[n] = Version(version)
		}
	}
	return results
}

func (t *Transaction) declared() Write {
	return Write{Reads: t.Reads, Scans: t.Scans, ReadSets: t.ReadSets}
}

func transactionMessages(transactions []Transaction, actor string) []*recantpb.TransactRequest {
	writeCount, refCount := 0, 0
	for i := range transactions {
		t := &transactions[i]
		writeCount, refCount = writeCount+len(t.Writes), refCount+len(t.Checks)+len(t.Reads)
		for n := range t.Writes {
			refCount += len(t.Writes[n].Reads)
		}
	}
	room, messages := make([]recantpb.TransactRequest, len(transactions)), make([]*recantpb.TransactRequest, len(transactions))
	writes, pointers := make([]recantpb.Write, writeCount), make([]*recantpb.Write, writeCount)
	refs, keys := newRefRoom(refCount), newSingleUseKeys(len(transactions))
	for i := range transactions {
		t, m := &transactions[i], &room[i]
		for n := range t.Writes {
			t.Writes[n].fill(&writes[n], actor, &refs)
			pointers[n] = &writes[n]
		}
		m.Writes, writes, pointers = pointers[:len(t.Writes)], writes[len(t.Writes):], pointers[len(t.Writes):]
		var shared recantpb.Write
		new(t.declared()).fill(&shared, "", &refs)
		m.Checks, m.Reads, m.Scans, m.ReadSets = refs.take(t.Checks), shared.Reads, shared.Scans, shared.ReadSets
		m.Resolves, m.IfClean, m.Intent = t.Resolves, t.IfClean, t.Intent.proto()
		m.Run, m.Reason, m.IdempotencyKey, messages[i] = t.Run, t.Reason, keys.at(i, t.IdempotencyKey), m
	}
	return messages
}

// Partition has the keys under a prefix placed by their {braced} part alone, so that a transaction among those with
// the same part takes one commit. The prefix must never have had a record. It is for an operator, and is safe to repeat.
func (c *Client) Partition(ctx context.Context, prefix string) error {
	_, err := c.service.DeclarePartition(ctx, &recantpb.DeclarePartitionRequest{Prefix: prefix})
	return err
}

// Partitions returns the partitioned prefixes.
func (c *Client) Partitions(ctx context.Context) ([]string, error) {
	list, err := c.service.ListPartitions(ctx, &recantpb.ListPartitionsRequest{})
	return list.GetPrefixes(), err
}
