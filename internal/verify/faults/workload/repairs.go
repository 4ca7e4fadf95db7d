package workload

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	repairsEach = 6
	// repairedKeys bounds one repair.
	repairedKeys = 100
)

// callName tells a repair from other writes, since it may rightly be refused as invalid.
func callName(plain string, w *pb.Write) string {
	if w.Resolves != "" {
		return "repair"
	}
	return plain
}

func (c *caller) repairSome(ctx context.Context, id string, conflicts []*pb.Conflict) {
	for i := 0; i < min(repairsEach, len(conflicts)) && ctx.Err() == nil; i++ {
		c.repair(ctx, id, conflicts)
	}
}

// repair writes to a conflict's key with `resolves`, most often with the keys that are linked to it. Now and
// then it leaves those out, takes another key along, or is built on a record that is still bad.
func (c *caller) repair(ctx context.Context, id string, conflicts []*pb.Conflict) {
	keys := []string{pick(c, conflicts).Key}
	if c.move(); c.chance(80) {
		detail, _, _ := send(ctx, c, "conflict", api.GetConflict, &pb.GetConflictRequest{Id: id, Key: keys[0], Limit: 1}) // with none, it tries alone
		for _, other := range detail.GetLinked()[:min(len(detail.GetLinked()), repairedKeys)] {
			keys = append(keys, other.Key)
		}
	}
	written := len(keys)
	if c.Mix.WideRepairs {
		own := c.newWrite(pb.Op_OP_PUT, c.key("aside", c.IntN(1<<30)), c.actor("mender", 0), 16)
		c.writeAll(ctx, []*history.Write{{Request: own}}, true)
		keys, written = append(keys, own.Key), written+c.IntN(2)
	} else if other := pick(c, []string{c.sharedKey(), pick(c, conflicts).Key}); c.chance(40) && !slices.Contains(keys, other) {
		keys, written = append(keys, other), written+c.IntN(2)
	}
	seen := c.read(ctx, &pb.ReadRequest{Keys: keys})
	if seen == nil {
		return
	}
	t := new(history.Transaction)
	for _, r := range seen.Records[:written] {
		op := pb.Op_OP_PUT
		if len(r.Value) > 0 {
			op = pick(c, []pb.Op{op, op, pb.Op_OP_PATCH, pb.Op_OP_PATCH, pb.Op_OP_DELETE})
		}
		w := &history.Write{Request: c.newWrite(op, r.Key, c.actor("mender", 0), 16), Reviewed: seen.AsOf}
		w.Request.IfVersion, w.Request.Resolves = r.Version, id
		t.Writes = append(t.Writes, w)
	}
	for _, r := range seen.Records[written:] {
		if source := []*pb.Ref{{Key: r.Key, Version: r.Version}}; r.Version == 0 || c.chance(50) {
			t.Checks = source
		} else {
			t.Writes[0].Request.Reads = source
		}
	}
	if c.chance(20) {
		c.declareList(ctx, t.Writes[0])
	}
	c.step(StepResolve, id)
	if c.move(); len(t.Writes)+len(t.Checks) > 1 || c.chance(20) {
		c.transact(ctx, t)
		return
	}
	c.next.hasty = c.chance(50)
	c.writeAll(ctx, t.Writes, c.chance(70))
}
