package records

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// The second round of a read finds most records as they were, which takes a look at each head. Such a round
// has had its turn among the batches, and waits for no other unless it has more keys or changes than these.
const maxUnpacedKeys, maxUnpacedChanges = 512, 16

// reconcile brings the records of a read to one moment, if they might show an effect without its cause.
func (s *Records) reconcile(ctx context.Context, req *recantpb.GetRequest, read recantpb.Reading) {
	moment, agree := read.Moment()
	if agree {
		return
	}
	behind := read.Behind(moment)
	again := &recantpb.GetRequest{AsOf: moment, Keys: pick(req.Keys, behind), KnownVersions: make([]uint64, len(behind)), Fields: req.Fields, NoValues: req.NoValues}
	for n, i := range behind {
		again.KnownVersions[n] = read.Records[i].Version
	}
	for n, later := range s.fetch(ctx, again, s.splitKeys(again.Keys), anyKeys).Records {
		read.Update(behind[n], later)
	}
	capSize(req.Keys, read.Records)
}

// readAgain reads a record's value only if its version is not the known one.
func (s *Records) readAgain(ctx context.Context, r *replica.Replica, req *wire.Reads) (*recantpb.GetResponse, error) {
	asOf, resp := hlc.Timestamp(req.AsOf), &recantpb.GetResponse{CompleteTo: req.AsOf}
	if err := s.router.ReachKeys(ctx, r, asOf, req.Keys...); err != nil {
		return nil, err
	}
	changed := map[int]bool{}
	err := s.pacedIf(ctx, req, len(req.Keys) > maxUnpacedKeys, func() error {
		for i, key := range req.Keys {
			if version, err := r.Store().VersionShown(key, asOf); err != nil {
				return err
			} else if uint64(version) != req.KnownVersions[i] {
				changed[i] = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return resp, s.pacedIf(ctx, req, len(changed) > maxUnpacedChanges || s.readSizes.greedy(req.Caller), func() (err error) {
		resp.Records, err = s.readKeys(ctx, req, int(req.MaxBytes), int(req.MaxBytes), store.OnHeap, func(keep store.Keep, i int) (store.Record, error) {
			if changed[i] {
				return r.Store().RecordIn(keep, req.Keys[i], asOf)
			}
			return store.Record{Version: hlc.Timestamp(req.KnownVersions[i])}, nil
		})
		return err
	})
}
