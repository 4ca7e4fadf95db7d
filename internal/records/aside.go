package records

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A person's read whose leader is late is also read aside, by another voter. A canvass takes the place of the leader's
// confirmation, and from there on the read is the leader's own: readNewest, within the router's checks.
//
// A follower has few of the values cached, and its disk is needed by the groups that it leads. So such reads may take
// a part in asideShare of each core's time, the wait for the disk included. The rest are refused, and their leaders answer them.
const (
	asideShare = 8
	asideBurst = 250 * time.Millisecond
	// longestAside keeps a pause of the node from counting as work.
	longestAside = 5 * time.Millisecond
)

var errNoTimeAside = fmt.Errorf("%w: it has answered all that it may for other nodes' groups", route.ErrWithheld)

// asideReads is a node's account of them.
type asideReads struct {
	// paid is the Unix nanosecond at which those so far will be paid for. Two at once may count as one.
	paid              atomic.Int64
	answered, refused atomic.Uint64
}

func (a *asideReads) spent() bool { return a.paid.Load() > time.Now().Add(asideBurst).UnixNano() }

func (a *asideReads) charge(began time.Time, keys, cores int) {
	now := time.Now()
	cost := min(now.Sub(began), time.Duration(keys)*longestAside) * asideShare / time.Duration(max(cores, 1))
	a.paid.Store(min(max(a.paid.Load(), now.UnixNano())+int64(cost), now.Add(2*asideBurst).UnixNano()))
}

// AnsweredAside counts the keys that this node has read in the place of their leaders.
func (s *Records) AnsweredAside() uint64 { return s.aside.answered.Load() }

// RefusedAside counts those that it was asked for, and left to them.
func (s *Records) RefusedAside() uint64 { return s.aside.refused.Load() }

func mayReadAside(req *wire.Reads) bool { return !req.Bulk && keysToReadTogether(req) > 0 }

// startAside is startRead on any voter.
func (s *Records) startAside(ctx context.Context, r *replica.Replica, req *wire.Reads) readRest {
	if s.aside.spent() || s.takesTurns(req) {
		s.aside.refused.Add(uint64(len(req.Keys)))
		return route.Failed[*recantpb.GetResponse](errNoTimeAside)
	}
	reach := s.router.Canvass(ctx, r)
	return readRest{Run: func() (resp *recantpb.GetResponse, err error) {
		if err = reach(func(entry []byte) bool { return store.BearsOn(entry, req.Keys, s.marker.BearsOnMarks) }); err == nil {
			resp, err = s.readReached(ctx, r, req)
		}
		if err == nil {
			s.aside.answered.Add(uint64(len(resp.Records)))
		} else {
			s.aside.refused.Add(uint64(len(req.Keys)))
		}
		return resp, err
	}}
}

// readReached puts no value in the call's scratch memory, as it may outlast the call.
func (s *Records) readReached(ctx context.Context, r *replica.Replica, req *wire.Reads) (*recantpb.GetResponse, error) {
	if err := s.router.ReachPresent(ctx, r, req.Keys); err != nil { // first, as that wait is no work
		return nil, err
	}
	if s.aside.spent() {
		return nil, errNoTimeAside
	}
	defer s.aside.charge(time.Now(), len(req.Keys), s.readLoad.cores)
	return s.readNewest(WithScratch(ctx, nil), r, req, r.Store().Batch(req.Keys), 0, int(req.MaxBytes))
}
