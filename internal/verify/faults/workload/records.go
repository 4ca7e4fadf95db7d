package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	maxAttempts = 4
	// rememberedRefs is small enough that edits meet, and large enough that some reads are stale.
	rememberedRefs = 24
	// probeSets keeps the probes that pile up during a failover from all sharing their keys.
	probeSets = 32
)

// get reads keys, and returns the records that were answered.
func (c *caller) get(ctx context.Context, keys []string, asOf uint64) []*pb.Record {
	return c.getBy(ctx, "get", &pb.GetRequest{Keys: keys, AsOf: asOf})
}

// actAsHedger asks any node for what a client asks only when a leader is late.
func (c *caller) actAsHedger(ctx context.Context) {
	c.grpcOnly, c.next.hasty = true, true
	c.move()
	c.getBy(ctx, "hedge", &pb.GetRequest{Keys: c.someKeys(1), Grouping: pb.Grouping_GROUPING_SEPARATE, Confirmation: pb.Confirmation_CONFIRMATION_BY_MAJORITY})
}

func (c *caller) getBy(ctx context.Context, what string, req *pb.GetRequest) []*pb.Record {
	keys, asOf := req.Keys, req.AsOf
	withItems := func(a api, ctx context.Context, req *pb.GetRequest, _ ...grpc.CallOption) (*pb.GetResponse, error) {
		resp, err := a.Get(ctx, req)
		for _, r := range resp.GetRecords() {
			if r.Error != nil {
				headersOf(ctx).itemError = r.Error
			}
		}
		return resp, err
	}
	resp, call, err := send(ctx, c, what, withItems, req)
	if err != nil {
		return nil
	}
	get := &history.Get{Call: call, AsOf: asOf}
	var records []*pb.Record
	for i, r := range resp.Records {
		if r.Error == nil {
			// The key is the one asked for, so that a reply out of order shows as a wrong answer.
			r.Key = keys[i]
			get.Rows, records = append(get.Rows, recordRow(r)), append(records, r)
			c.remember(r)
		}
	}
	c.note(func(h *history.History) { h.Gets = append(h.Gets, get) })
	return records
}

func recordRow(r *pb.Record) history.Row {
	return history.RecordRow(r.Key, r.Version, r.Actor, r.Value)
}

func (c *caller) remember(r *pb.Record) {
	ref := &pb.Ref{Key: r.Key, Version: r.Version}
	switch {
	case r.Version == 0:
	case len(c.seen) < rememberedRefs:
		c.seen = append(c.seen, ref)
	default:
		c.seen[c.IntN(len(c.seen))] = ref
	}
}

// write sends a batch. If it is keyed, the unsettled items are sent again through other doors, and
// now and then so are the settled ones.
func (c *caller) write(ctx context.Context, requests []*pb.Write, keyed bool) {
	writes := make([]*history.Write, len(requests))
	for i, req := range requests {
		writes[i] = &history.Write{Request: req}
	}
	c.writeAll(ctx, writes, keyed)
}

func (c *caller) writeAll(ctx context.Context, writes []*history.Write, keyed bool) {
	for _, w := range writes {
		if keyed {
			w.Request.IdempotencyKey = []byte(w.Request.Reason)
		}
	}
	home := c.door
	defer func() { c.door, c.next = home, options{} }()
	for left, n := writes, 1; len(left) > 0; n++ {
		c.attempt(ctx, left)
		if !keyed || n == maxAttempts {
			break
		}
		if !c.chance(10) {
			left = slices.DeleteFunc(slices.Clone(left), func(w *history.Write) bool {
				err := w.Attempts[len(w.Attempts)-1].Err
				return err == nil || !transient(err)
			})
		}
		if len(left) == 0 || !c.rest(ctx, retryPause) {
			break
		}
		c.move()
	}
	c.note(func(h *history.History) { h.Writes = append(h.Writes, writes...) })
}

// attempt sends a batch, or all the writes of one transaction.
func (c *caller) attempt(ctx context.Context, writes []*history.Write) {
	if t := writes[0].Txn; t != nil {
		c.attemptTransaction(ctx, t)
		return
	}
	req := new(pb.WriteRequest)
	for _, w := range writes {
		req.Writes = append(req.Writes, w.Request)
	}
	withItems := func(a api, ctx context.Context, req *pb.WriteRequest, _ ...grpc.CallOption) (*pb.WriteResponse, error) {
		resp, err := a.Write(ctx, req)
		if err == nil && len(resp.Results) != len(req.Writes) {
			return nil, pb.Invalidf("%d results for %d writes", len(resp.Results), len(req.Writes))
		}
		for _, r := range resp.GetResults() {
			if r.Error != nil && !history.FailedCondition(r.Error.Code) {
				headersOf(ctx).itemError = r.Error
			}
		}
		return resp, err
	}
	resp, call, err := send(ctx, c, callName("write", req.Writes[0]), withItems, req)
	for i, w := range writes {
		attempt := history.Attempt{Call: call, Err: err}
		if err == nil {
			attempt.Version, attempt.Err = resp.Results[i].Version, resp.Results[i].Error
		}
		if attempt.Err == nil {
			c.acked.Store(attempt.Version)
		}
		w.Attempts = append(w.Attempts, attempt)
	}
}

// newWrite returns a write with a value that no other has. Values are flat objects of strings.
func (c *caller) newWrite(op pb.Op, key, actor string, padding int) *pb.Write {
	w := &pb.Write{Op: op, Key: key, Actor: actor, Reason: fmt.Sprintf("%s-w%d", c.name, c.writes.Add(1))}
	switch op {
	case pb.Op_OP_PUT:
		pad := make([]byte, padding)
		for i := range pad {
			pad[i] = 'a' + byte(c.IntN(26))
		}
		w.Value = fmt.Appendf(nil, `{"z":%q,"pad":"%s","a":""}`, w.Reason, pad)
	case pb.Op_OP_PATCH:
		w.Value = fmt.Appendf(nil, `{%q:%q}`, pick(c, []string{"a", "b", "z"}), w.Reason)
	}
	return w
}

// edit returns a change to a record that was just read, most often conditional on it.
func (c *caller) edit(r *pb.Record, actor string, padding int) *pb.Write {
	op := pick(c, []pb.Op{pb.Op_OP_PUT, pb.Op_OP_PATCH, pb.Op_OP_PATCH, pb.Op_OP_PATCH})
	switch {
	case len(r.Value) == 0 && c.chance(90):
		op = pb.Op_OP_PUT
	case c.chance(5):
		op = pb.Op_OP_DELETE
	}
	w := c.newWrite(op, r.Key, actor, padding)
	switch {
	case op == pb.Op_OP_PUT && len(r.Value) == 0 && c.chance(70): // create only
	case r.Version != 0 && c.chance(75):
		w.IfVersion = r.Version
	case op == pb.Op_OP_PATCH:
		w.Unconditional = true
	default:
		w.Overwrite = true
	}
	for len(c.seen) > 0 && len(w.Reads) < 3 && c.chance(25) {
		if ref := pick(c, c.seen); !slices.Contains(w.Reads, ref) {
			w.Reads = append(w.Reads, ref)
		}
	}
	return w
}

// editAll reads the keys and saves an edit of each, in one batch.
func (c *caller) editAll(ctx context.Context, keys []string, actor, runName string, padding int) {
	for c.door.kind == "http" && len(keys) > 4 { // HTTP has no call that reads many keys each on its own
		c.move()
	}
	var writes []*pb.Write
	records := c.get(ctx, keys, 0)
	for _, r := range records {
		w := c.edit(r, actor, padding)
		w.Run = runName
		writes = append(writes, w)
	}
	if c.Mix.Tellers > 0 && len(writes) > 1 && (runName != "" && c.chance(70) || c.chance(30)) {
		c.transactAll(ctx, writes)
		return
	}
	if len(keys) > 4 {
		c.move()
	}
	c.next.hasty = c.chance(50)
	c.write(ctx, writes, c.chance(60))
}

// sharedKey returns a hot key, or one of this story or the last.
func (c *caller) sharedKey() string {
	if c.Mix.StoryKeys == 0 || c.chance(60) {
		return c.key("hot", c.IntN(c.Mix.HotKeys))
	}
	story := int(c.story.Load())
	if story > 1 && c.chance(25) {
		story--
	}
	return c.storyKey(story, c.IntN(min(c.Mix.StoryKeys, 100)))
}

// actAsStaff mostly stays at one door, so that a node that is cut off keeps being asked.
func (c *caller) actAsStaff(ctx context.Context) {
	if c.chance(3) {
		c.move()
	}
	key := c.sharedKey()
	c.next.hasty = c.chance(70)
	switch n := c.IntN(100); {
	case n < 40:
		c.get(ctx, []string{key}, 0)
	case n < 45:
		c.get(ctx, []string{key}, c.past(3*time.Second))
	case n < 50:
		c.updateTogether(ctx, key)
	case n < 53:
		c.writeInOrder(ctx, key)
	case n < 80:
		c.editAll(ctx, []string{key}, c.staffActor(), "", 16)
	default:
		c.next.futureToken = n == 99
		c.write(ctx, []*pb.Write{c.overwrite(key)}, !c.next.futureToken && c.chance(50))
	}
}

func (c *caller) actAsBrowser(ctx context.Context) {
	for c.move(); c.door.kind == "http"; { // there, such a call is a snapshot
		c.move()
	}
	c.next.hasty = c.chance(70)
	c.get(ctx, c.someKeys(2+c.IntN(12)), 0)
}

func (c *caller) staffActor() string { return c.actor("staff", c.id%4) }

func (c *caller) overwrite(key string) *pb.Write {
	w := c.newWrite(pb.Op_OP_PUT, key, c.staffActor(), 16)
	w.Overwrite = true
	return w
}

func (c *caller) actAsJob(ctx context.Context) {
	c.editRange(ctx, "job", c.Mix.JobBatch, c.Mix.JobKeys, c.Mix.JobValueBytes)
}

// editRange edits a batch of neighbours among an area's keys.
func (c *caller) editRange(ctx context.Context, area string, batch, areaKeys, padding int) {
	keys := make([]string, batch)
	first := c.IntN(areaKeys)
	for i := range keys {
		keys[i] = c.key(area, (first+i)%areaKeys)
	}
	c.move()
	c.editAll(ctx, keys, c.actor("job", c.id%4), "", padding)
}

// probe writes to every group in one call, and reports whether all took it.
func (c *caller) probe(ctx context.Context) bool {
	groups := len(c.h.FirstShards)
	var writes []*history.Write
	for _, key := range c.probeKeys[c.id%probeSets*groups:][:groups] {
		w := c.newWrite(pb.Op_OP_PUT, key, c.actor("probe", 0), 0)
		w.Overwrite = true
		writes = append(writes, &history.Write{Request: w})
	}
	c.attempt(ctx, writes)
	c.note(func(h *history.History) { h.Writes = append(h.Writes, writes...) })
	return !slices.ContainsFunc(writes, func(w *history.Write) bool { return w.Attempts[0].Err != nil })
}

// probeOften probes through each node in turn, without waiting for earlier probes.
func (r *run) probeOften(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	ticker := time.NewTicker(r.Mix.ProbeEvery)
	defer ticker.Stop()
	for i := 0; ; i++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			byNode := r.doors.Load().byNode
			c := r.newCaller(byNode[i%len(byNode)])
			probes.Go(func() { c.probe(ctx) })
		}
	}
}

func (c *caller) noteTerms(ctx context.Context) {
	c.move()
	c.next.hasty = true
	status, call, err := send(ctx, c, "status", api.Status, &pb.StatusRequest{})
	if err != nil {
		return
	}
	terms := &history.Terms{Call: call, Terms: make([]uint64, len(status.Groups))}
	for i, g := range status.Groups {
		for _, replica := range g.Replicas {
			terms.Terms[i] = max(terms.Terms[i], replica.Term)
		}
	}
	c.note(func(h *history.History) { h.Terms = append(h.Terms, terms) })
}
