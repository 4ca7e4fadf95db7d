package records

import (
	"context"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/admit"
	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxRoundBytes is what one round of a read may fetch, over all its groups, so that a request for
// gigabytes is refused before they are in memory.
const maxRoundBytes = 16 << 20

// firstRoundKeyBytes is what a caller's read may fetch for each key before it has reserved memory for more.
// Each group may fetch four keys' worth, so that one record of a few dozen kilobytes costs no second round.
const firstRoundKeyBytes = 16 << 10

// Get reads each key on its own: linearizably, as of a time, or for an update.
func (s *Records) Get(ctx context.Context, req *recantpb.GetRequest) (*recantpb.GetResponse, error) {
	if req.AsOf != 0 {
		if err := s.router.Clock().Admit(ctx, hlc.Timestamp(req.AsOf)); err != nil {
			return nil, err
		}
	}
	return &recantpb.GetResponse{Records: s.fetch(ctx, req, s.byGroup(req.Keys))}, nil
}

// Read reads keys from one snapshot.
func (s *Records) Read(ctx context.Context, after hlc.Timestamp, req *recantpb.ReadRequest) (*recantpb.ReadResponse, error) {
	todo := s.byGroup(req.Keys)
	asOf, err := s.snapshot(ctx, slices.Collect(maps.Keys(todo)), after, hlc.Timestamp(req.AsOf))
	if err != nil {
		return nil, err
	}
	records := s.fetch(ctx, &recantpb.GetRequest{Keys: req.Keys, AsOf: uint64(asOf)}, todo)
	for _, record := range records {
		if record.Error != nil {
			return nil, record.Error
		}
	}
	return &recantpb.ReadResponse{AsOf: uint64(asOf), Records: records}, nil
}

// snapshot returns the time that a caller asked for or, with none, a cut of the groups.
func (s *Records) snapshot(ctx context.Context, groups []cluster.GroupID, after, asked hlc.Timestamp) (hlc.Timestamp, error) {
	if asked != 0 {
		return asked, s.router.Clock().Admit(ctx, asked)
	}
	return s.router.Now(ctx, groups, after)
}

// byGroup returns the positions of each group's keys.
func (s *Records) byGroup(keys []string) map[cluster.GroupID][]int {
	positions := map[cluster.GroupID][]int{}
	for i, key := range keys {
		g := s.router.Layout().GroupOf(key)
		positions[g] = append(positions[g], i)
	}
	return positions
}

// fetch returns a record or an error for each key.
func (s *Records) fetch(ctx context.Context, req *recantpb.GetRequest, todo map[cluster.GroupID][]int) []*recantpb.Record {
	s.calls.Add(1)
	keys, method := req.Keys, s.readNow
	if req.AsOf != 0 {
		method = s.readPast
	}
	records := make([]*recantpb.Record, len(keys))
	ticket, bulk := admit.TicketOf(ctx), isBulk(ctx, len(keys))
	// Finding out that a read is large costs a value from each group, so a caller who has been
	// reading large values must first reserve the most that the read could take.
	large := ticket != nil && len(keys) > 1 && !bulk && s.appetites.greedy(ticket.Caller())
	for fetched, left := 0, len(keys); len(todo) > 0 && fetched <= recantpb.MaxBatchBytes; large = true {
		if ticket != nil && large {
			if err := ticket.Hold(int64(min(fetched+left*recantpb.MaxValueBytes, recantpb.MaxBatchBytes))); err != nil {
				for _, items := range todo {
					failReads(records, keys, items, err)
				}
				break
			}
		}
		reqs := make(map[cluster.GroupID]*wire.Reads, len(todo))
		for g, items := range todo {
			reqs[g] = &wire.Reads{
				Keys: make([]string, len(items)), AsOf: req.AsOf, MaxBytes: uint32(maxRoundBytes / len(todo)), Bulk: bulk,
				ForUpdate: req.ForUpdate, Alone: len(keys) == 1, DeclinedTurn: req.DeclinedTurn,
			}
			if ticket != nil {
				if reqs[g].Caller = ticket.Caller(); !large && len(keys) > 1 {
					reqs[g].MaxBytes, reqs[g].Strict = min(reqs[g].MaxBytes, uint32(max(len(items), 4)*firstRoundKeyBytes)), true
				}
			}
			for n, i := range items {
				reqs[g].Keys[n] = keys[i]
			}
		}
		for g, result := range method.CallEach(ctx, reqs) {
			items := todo[g]
			if result.Err != nil {
				failReads(records, keys, items, result.Err)
				delete(todo, g)
				continue
			}
			for n, record := range result.Resp.Records {
				records[items[n]], fetched, left = record, fetched+len(record.Value), left-1
			}
			if todo[g] = items[len(result.Resp.Records):]; len(todo[g]) == 0 {
				delete(todo, g)
			}
		}
	}
	capSize(keys, records)
	return records
}

func failReads(records []*recantpb.Record, keys []string, items []int, err error) {
	for _, i := range items {
		records[i] = &recantpb.Record{Key: keys[i], Error: recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)}
	}
}

// capSize gives an error to the keys that were not fetched, and to those past the limit of a reply.
func capSize(keys []string, records []*recantpb.Record) {
	size := 0
	for i, record := range records {
		if size += len(record.GetValue()); record == nil || size > recantpb.MaxBatchBytes {
			records[i] = &recantpb.Record{Key: keys[i], Error: errReplyTooLarge}
		}
	}
}

var errReplyTooLarge = recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
	"the values come to more than %d MiB; read fewer keys at a time", recantpb.MaxBatchBytes>>20)

// readFromGroup reads keys from the start of the list until their values pass the request's size.
func (s *Records) readFromGroup(ctx context.Context, r *replica.Replica, req *wire.Reads) (*recantpb.GetResponse, error) {
	s.calls.Add(1)
	if req.ForUpdate {
		return s.offer(ctx, r, req)
	}
	asOf := hlc.Timestamp(req.AsOf)
	var scratch *Scratch // not for a read of the past, whose slower attempt may outlast the call
	var err error
	prefetched := 0
	switch {
	case asOf != 0:
		err = s.router.Reach(ctx, r, asOf)
	case req.DeclinedTurn != 0:
		err = s.decline(ctx, r, req.Keys[0], turn(req.DeclinedTurn))
	case len(req.Keys) > 1 && !s.takesTurns(req): // people wait for the disk and the majority at once
		prefetched = min(len(req.Keys), store.PrefetchBatch)
		_, err = r.ConfirmDuring(ctx, func() { r.Store().Prefetch(req.Keys[:prefetched]) })
	default:
		_, err = r.Confirm(ctx)
	}
	if err != nil {
		return nil, err
	}
	if asOf == 0 {
		asOf, scratch = hlc.Max, scratchOf(ctx)
	}
	resp := &recantpb.GetResponse{}
	return resp, s.paced(ctx, req, func() (err error) {
		resp.Records, err = s.readKeys(req, int(req.MaxBytes), func(i int) (store.Record, error) {
			if rest := req.Keys[i:]; i >= prefetched && i%store.PrefetchBatch == 0 && len(rest) > 1 {
				s.prefetch(r.Store(), rest[:min(len(rest), store.PrefetchBatch)], req.Bulk)
			}
			return r.Store().RecordIn(scratch.room, req.Keys[i], asOf)
		})
		if req.AsOf == 0 && s.mark != nil {
			s.mark(r.ID(), resp.Records)
		}
		return err
	})
}

func (s *Records) takesTurns(req *wire.Reads) bool { return req.Bulk || s.appetites.greedy(req.Caller) }

// paced runs a read at once if it is a person's, and otherwise when the budget allows.
func (s *Records) paced(ctx context.Context, req *wire.Reads, read func() error) error {
	if s.takesTurns(req) {
		return s.budget.Bulk(budget.InLane(ctx, budget.Lane{Caller: req.Caller, Reads: true}), read)
	}
	return read()
}

// readKeys gets each key's record from recordAt, until their values pass maxBytes.
func (s *Records) readKeys(req *wire.Reads, maxBytes int, recordAt func(i int) (store.Record, error)) ([]*recantpb.Record, error) {
	records := make([]recantpb.Record, len(req.Keys))
	read := make([]*recantpb.Record, 0, len(records))
	size := 0
	for i := 0; i < len(records) && size <= maxBytes; i++ {
		stored, err := recordAt(i)
		if err != nil {
			return nil, err
		}
		if size += len(stored.Value); req.Strict && size > int(req.MaxBytes) {
			break
		}
		s.router.Clock().Observe(stored.Version)
		record := &records[i]
		record.Key, record.Version, record.Actor, record.Value = req.Keys[i], uint64(stored.Version), stored.Actor, stored.Value
		read = append(read, record)
	}
	if !req.Bulk {
		s.appetites.note(req.Caller, size)
	}
	return read, nil
}

func (s *Records) prefetch(g *store.Group, keys []string, bulk bool) {
	if uncached := g.Uncached(keys); bulk && len(uncached) > 0 {
		s.budget.Aside(func() { g.PrefetchValues(uncached) })
	} else {
		g.PrefetchValues(uncached)
	}
}
