package signin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A node that goes back to a machine that it left finds a file and a mark that agree, and lack what it saved elsewhere.
// Only others can know of that, and its groups do: a replica that starts on another machine takes a new incarnation.
//
// So a node's saves count only once it is current: all of its groups know it by this run's incarnations, which its mark
// then lists. At the next start, one group that still knows it by the listed incarnation proves that no other copy
// has become current since. The node is then current at once, and its file is whole if it matches the mark.

// incarnations has a node's own in each of its groups.
type incarnations = map[cluster.GroupID]uint64

func readSeats(ctx context.Context, r *replica.Replica, _ *wire.Standing) (*wire.Standing, error) {
	return r.ConfirmIncarnations(ctx)
}

// stayCurrent makes the node current, and then has its mark follow the groups as they move and split.
func (f *Follower) stayCurrent(ctx context.Context) {
	f.awaitCurrent(ctx)
	for ctx.Err() == nil {
		if own, _, err := f.host.Incarnations(ctx); err == nil {
			f.copy.noteCurrent(own)
		}
		wait.Sleep(ctx, pollEvery)
	}
}

// awaitCurrent returns once the groups say that the node is current, or ctx ends.
func (f *Follower) awaitCurrent(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	answers, asking, seats := make(chan seatAnswer), map[cluster.GroupID]bool{}, map[cluster.GroupID]replica.Seat{}
	for {
		select {
		case <-ticker.C:
			unsure, err := f.unsureGroups(ctx, seats)
			if err != nil || len(unsure) == 0 {
				return
			}
			for _, g := range unsure {
				if !asking[g] {
					asking[g] = true
					calls.Go(func() { f.askForSeat(ctx, g, answers) })
				}
			}
		case a := <-answers:
			delete(asking, a.group)
			if a.err != nil {
				continue
			}
			seats[a.group] = a.seat
			if a.seat.Witnessed && lists(f.copy.found.Incarnations, a.group, a.seat) {
				f.copy.noteMarkHolds()
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func lists(own incarnations, g cluster.GroupID, seat replica.Seat) bool {
	number, ok := own[g]
	return ok && number == seat.Incarnation
}

// unsureGroups returns those of the node's groups that may take another copy of its folder for the newest.
func (f *Follower) unsureGroups(ctx context.Context, seats map[cluster.GroupID]replica.Seat) ([]cluster.GroupID, error) {
	own, polled, err := f.host.Incarnations(ctx)
	layout := f.router.Layout()
	return slices.DeleteFunc(layout.GroupsOn(f.host.Self), func(g cluster.GroupID) bool {
		seat, answered := seats[g]
		return layout.Ended(g) || polled[g] || answered && (!seat.Member || lists(own, g, seat))
	}), err
}

type seatAnswer struct {
	group cluster.GroupID
	seat  replica.Seat
	err   error
}

func (f *Follower) askForSeat(ctx context.Context, g cluster.GroupID, answers chan<- seatAnswer) {
	soon, cancel := context.WithTimeout(ctx, f.askLimit())
	defer cancel()
	confirmed, err := f.seats.Call(soon, g, &wire.Standing{})
	select {
	case answers <- seatAnswer{g, replica.SeatOf(f.host.Self, confirmed), err}:
	case <-ctx.Done():
	}
}
