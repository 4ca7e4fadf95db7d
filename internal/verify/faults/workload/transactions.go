package workload

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// transactionsAtOnce is how many of a batch's transactions are in flight.
const transactionsAtOnce = 4

// actAsTeller reads a few records that others are editing. In one transaction it changes some, and checks the rest.
func (c *caller) actAsTeller(ctx context.Context) {
	if c.chance(20) {
		c.move()
	}
	c.next.hasty = c.chance(70)
	records := c.get(ctx, c.someKeys(2+c.IntN(3)), 0)
	c.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	t := new(history.Transaction)
	for i, r := range records {
		switch {
		case i == 0 || c.chance(70):
			t.Writes = append(t.Writes, &history.Write{Request: c.edit(r, c.staffActor(), 16)})
		case len(r.Value) == 0 && c.chance(50):
			t.Checks = append(t.Checks, &pb.Ref{Key: r.Key})
		default:
			t.Checks = append(t.Checks, &pb.Ref{Key: r.Key, Version: r.Version})
		}
	}
	if len(t.Writes) == 0 {
		return
	}
	if c.chance(5) {
		c.declareList(ctx, t.Writes[0])
	}
	c.transact(ctx, t)
}

func (c *caller) transact(ctx context.Context, t *history.Transaction) {
	for _, w := range t.Writes {
		w.Txn = t
	}
	c.next.hasty = c.chance(50)
	c.writeAll(ctx, t.Writes, c.chance(70))
	c.note(func(h *history.History) { h.Transactions = append(h.Transactions, t) })
}

// transactAll divides a batch into transactions. Most are small, and they are of neighbours unless it is shuffled.
func (c *caller) transactAll(ctx context.Context, batch []*pb.Write) {
	if c.chance(30) {
		c.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	for left := range slices.Chunk(batch, max(len(batch)/transactionsAtOnce+1, transactionsAtOnce)) {
		sender := c.newCaller(c.door)
		senders.Go(func() {
			for len(left) > 0 && ctx.Err() == nil {
				t := new(history.Transaction)
				for _, req := range left[:min(len(left), pick(sender, []int{1, 2, 2, 2, 3, 3, 5, 12}))] {
					t.Writes = append(t.Writes, &history.Write{Request: req})
				}
				left = left[len(t.Writes):]
				sender.move()
				sender.transact(ctx, t)
			}
		})
	}
}

// attemptTransaction sends one once. It takes the idempotency key of its first write.
func (c *caller) attemptTransaction(ctx context.Context, t *history.Transaction) {
	first := t.Writes[0].Request
	req := &pb.TransactRequest{Checks: t.Checks, IdempotencyKey: first.IdempotencyKey, Resolves: first.Resolves}
	for _, w := range t.Writes {
		item := proto.CloneOf(w.Request)
		item.IdempotencyKey, item.Resolves = nil, ""
		req.Writes = append(req.Writes, item)
	}
	counted := func(a api, ctx context.Context, req *pb.TransactRequest, _ ...grpc.CallOption) (*pb.TransactResponse, error) {
		resp, err := a.Transact(ctx, req)
		if err == nil && len(resp.Results) != len(req.Writes) {
			return nil, pb.Invalidf("%d results for %d writes", len(resp.Results), len(req.Writes))
		}
		return resp, err
	}
	resp, call, err := send(ctx, c, callName("transact", first), counted, req)
	for i, w := range t.Writes {
		attempt := history.Attempt{Call: call, Err: err}
		if err == nil {
			attempt.Version, attempt.Txn = resp.Results[i].Version, resp.Txn
		}
		w.Attempts = append(w.Attempts, attempt)
	}
	if err == nil { // auditors ask about this moment, which may lie among the transaction's versions
		c.acked.Store(pick(c, resp.Results).Version)
	}
}

// partitionStories has the stories' keys placed by their braced parts, if they have any.
func (c *caller) partitionStories(ctx context.Context) error {
	list, _, err := insist(ctx, c, "partition", api.DeclarePartition, &pb.DeclarePartitionRequest{Prefix: c.h.Prefix + "story"})
	c.h.Partitions = list.GetPrefixes()
	return err
}
