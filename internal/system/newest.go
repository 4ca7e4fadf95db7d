package system

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// An ID is a digest of its idempotency key, so that a repeat finds it, and cannot also be in time order. So
// each group has a row for each of its rollbacks and resolutions, named by the folder of its key and then by
// its place: its time of creation, counted down, and its ID.

// DatedRows begins those rows, in store.Rollbacks. If all of a group's are dropped, it makes them again.
const DatedRows = "dated/"

// dated is a rollback or a resolution. Its moment of creation is the same in all its versions.
type dated interface{ CreatedAt() hlc.Timestamp }

// dating is the records under one prefix.
type dating struct {
	prefix    string
	createdAt func(value []byte) (hlc.Timestamp, error)
}

// Date keeps the records under a prefix in time order, for NewestFirst. Call it before the host runs.
func Date[T dated](s *Records, prefix string, parse func(value []byte, version hlc.Timestamp) (T, error)) {
	s.datings = append(s.datings, dating{prefix, func(value []byte) (hlc.Timestamp, error) {
		item, err := parse(value, 0)
		if err != nil {
			return 0, err
		}
		return item.CreatedAt(), nil
	}})
}

func (s *Records) datingOf(key string) *dating {
	if i := slices.IndexFunc(s.datings, func(d dating) bool { return strings.HasPrefix(key, d.prefix) }); i >= 0 {
		return &s.datings[i]
	}
	return nil
}

func placeOf(created hlc.Timestamp, id string) string { return (hlc.Max - created).String() + id }

var placeDigits = len(placeOf(0, ""))

func (d *dating) rowOf(key string, value []byte) (string, error) {
	created, err := d.createdAt(value)
	folder := strings.LastIndexByte(key, '/') + 1
	return DatedRows + key[:folder] + placeOf(created, key[folder:]), err
}

// filledRow says that every record has its row.
func (d *dating) filledRow() string { return DatedRows + "all " + d.prefix }

// datedAtOnce rows hold the group's write lock for well under a millisecond.
const datedAtOnce = 512

// fill gives rows to the records from before there were any. Unless some record is to follow, it writes nothing in a group that has none.
func (d *dating) fill(ctx context.Context, r *replica.Replica, creating bool) error {
	g := r.Store()
	if filled, err := g.Row(store.Rollbacks, d.filledRow()); filled != nil || err != nil {
		return err
	}
	var rows []string
	for key, err := range g.Keys(d.prefix, d.prefix) {
		if err != nil {
			return err
		}
		stored, err := g.Record(key, hlc.Max)
		if err != nil {
			return err
		}
		row, err := d.rowOf(key, stored.Value)
		if err != nil {
			return err
		}
		rows = append(rows, row)
	}
	if len(rows) == 0 && !creating {
		return nil
	}
	for some := range slices.Chunk(append(rows, d.filledRow()), datedAtOnce) {
		err := r.Update(ctx, replica.Essential, func(w *store.Writer) error {
			for _, row := range some {
				w.SetRow(store.Rollbacks, row, []byte{1})
			}
			return nil
		})
		if errors.Is(err, replica.ErrNotLeader) {
			return err // the router finds the next leader
		} else if err != nil {
			return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the records under %s could not be put in order: %s", d.prefix, err)
		}
	}
	return nil
}

func (s *Records) handleDated(ctx context.Context, r *replica.Replica, req *pb.DatedRequest) (*pb.DatedResponse, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	if err := s.rt.ReachStamp(ctx, r, hlc.Timestamp(req.GetAsOf())); err != nil {
		return nil, err
	}
	if err := s.datingOf(req.GetFolder()).fill(ctx, r, false); err != nil {
		return nil, err
	}
	resp, prefix := &pb.DatedResponse{}, DatedRows+req.GetFolder()
	for row, err := range r.Store().Rows(store.Rollbacks, prefix, prefix+req.GetFrom()) {
		if err != nil {
			return nil, err
		}
		if len(resp.Places) == int(req.GetLimit()) {
			resp.Next = row.Key[len(prefix):]
			break
		}
		resp.Places = append(resp.Places, &recantpb.Ref{Key: row.Key[len(prefix):]})
	}
	return resp, nil
}

const (
	// statusBytes allows for what a list adds to each stored record.
	statusBytes = 1 << 10
	// readAtOnce records fit in a reply even if each has the largest selector.
	readAtOnce = 8
	// parsedCopies of a record are held: its text, and what is made of that.
	parsedCopies = 2
)

type pageRequest interface {
	GetLimit() uint32
	GetCursor() string
}

// NewestFirst returns a page of the dated records in a folder, and the cursor of the next.
func NewestFirst[T dated](ctx context.Context, s *Records, by records.Author, folder string, req pageRequest,
	parse func(value []byte, version hlc.Timestamp) (T, error)) (page []T, next string, err error) {
	query, last, from := []byte("newest "+folder), cursor.Cursor{}, ""
	if req.GetCursor() == "" {
		last.AsOf, err = s.Now(ctx, by.After)
	} else if last, err = cursor.Decode(req.GetCursor(), query); err == nil {
		from, err = placeOf(last.Version, strings.TrimPrefix(last.Key, folder))+"\x00", s.rt.Clock().Admit(ctx, last.AsOf)
	}
	if err != nil || last.AsOf == 0 {
		return nil, "", err
	}
	limit, bytes := fanout.PageRows(req.GetLimit()), 0
	for more := true; more; more = from != "" {
		var keys []string
		if keys, from, err = s.datedKeys(ctx, &pb.DatedRequest{Folder: folder, From: from, Limit: limit + 1, AsOf: uint64(last.AsOf)}); err != nil {
			return nil, "", err
		}
		for some := range slices.Chunk(keys, readAtOnce) {
			if err := s.checkNotDeferred(ctx, some...); err != nil {
				return nil, "", err
			}
			found, err := s.records.Get(admit.WithTicket(ctx, by.Ticket), &recantpb.GetRequest{Keys: some, AsOf: uint64(last.AsOf)})
			if err != nil {
				return nil, "", err
			}
			for _, stored := range found.GetRecords() {
				size := len(stored.GetValue()) + statusBytes
				switch {
				case stored.GetError() != nil:
					return nil, "", stored.GetError()
				case len(stored.GetValue()) == 0: // it is newer than the first page
					continue
				case len(page) == int(limit) || !recantpb.Fits(len(page), bytes, size):
					return page, cursor.Encode(last, query), nil
				}
				if err := by.Ticket.HoldRows(int64(found.SizeVT() + parsedCopies*(bytes+size))); err != nil {
					return nil, "", err
				}
				item, err := parse(stored.GetValue(), hlc.Timestamp(stored.GetVersion()))
				if err != nil {
					return nil, "", err
				}
				page, bytes, last.Version, last.Key = append(page, item), bytes+size, item.CreatedAt(), stored.GetKey()
			}
		}
	}
	return page, "", nil
}

// datedKeys returns about a request's limit of keys, newest first, and the place from which to go on.
func (s *Records) datedKeys(ctx context.Context, req *pb.DatedRequest) (keys []string, next string, err error) {
	req.Limit = fanout.ShareOf(req.GetLimit(), s.rt.Layout().AllGroups())
	resps, err := s.dated.CallEvery(ctx, req)
	places, next := fanout.MergeByKey(resps, (*pb.DatedResponse).GetPlaces)
	for _, place := range places {
		keys = append(keys, req.GetFolder()+place.GetKey()[placeDigits:])
	}
	return keys, next, err
}
