package records

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// testimony returns zero unless this node follows the group.
func (s *Records) testimony(g cluster.GroupID) replica.Testimony {
	if r := s.router.Replica(g); r != nil && r.LeadTerm() == 0 {
		return r.Testify()
	}
	return 0
}

// testify answers a caller who is reading the keys from their leaders.
func (s *Records) testify(keys []string) []*recantpb.Record {
	layout, records := s.router.Layout(), make([]*recantpb.Record, len(keys))
	for i, key := range keys {
		records[i] = &recantpb.Record{Testimonies: []uint64{s.testimony(layout.GroupOf(key))}}
	}
	return records
}

// confirmation is what a leader waits for before it reads.
type confirmation struct {
	replica.Confirmation
	records *Records
	req     *wire.Reads
}

// askToConfirm sends a probe only if the read has no other way to its witnesses.
func (s *Records) askToConfirm(r *replica.Replica, req *wire.Reads) (confirmation, replica.Witnesses, error) {
	if req.Testimony != 0 || req.CallerConfirms {
		if c, lacks, err := r.AskWitnesses(req.Testimony); lacks.Needed == 0 || req.CallerConfirms {
			return confirmation{c, s, req}, lacks, err
		}
	}
	if s.readLoad.busy() {
		r.AskForBeats(min(len(req.Keys), sharedKeys))
	}
	c, err := r.AskToConfirm()
	if err == nil && !req.Bulk {
		c.HurryIfSpare()
	}
	return confirmation{c, s, req}, replica.Witnesses{}, err
}

func (c confirmation) Wait(ctx context.Context) error {
	s, req := c.records, c.req
	if ctx.Value(waitedKey{}) != nil || req.Alone && s.told.isReread(req.Keys[0]) {
		c.Hurry()
	}
	if req.Alone {
		s.judged.awaitSave(ctx, req.Keys[0])
	}
	return c.Confirmation.Wait(ctx)
}
