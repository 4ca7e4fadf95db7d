package repair

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	pb "github.com/harbor-mutual/recant/internal/system/repair/repairpb"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// A page of records has at most so many, and ends at the first to pass so many bytes.
const pageRecords, pageBytes = 256, 4 << 20

// unreadablePatience is how long a repair waits for a record to heal. One that no replica has must not keep every shard shut.
const unreadablePatience = time.Minute

// calls reach a group that awaits its repair, and so takes no others.
type calls struct {
	rt     *route.Router
	system *system.Records

	rows, folders  *route.Method[*pb.Query, *pb.Rows]
	records        *route.Method[*pb.Query, *recantpb.ScanResponse]
	put, supersede *route.Method[*rollbackpb.PutRequest, *rollbackpb.PutResponse]
	set            *route.Method[*pb.Rows, *pb.Rows]
	// release ends the deferral of the record with a name.
	release *route.Method[*pb.Row, *pb.Row]
	// open ends the repair after the recovery with a stamp, unless that is zero. It replies with the last that has been repaired.
	open *route.Method[*rollbackpb.Stamp, *rollbackpb.Stamp]
}

func newCalls(rt *route.Router, sys *system.Records) *calls {
	c := &calls{rt: rt, system: sys}
	c.rows = route.Register(rt, "repair.rows", route.Leader, reading(readRows))
	c.folders = route.Register(rt, "repair.folders", route.Leader, reading(readFolders))
	c.records = route.Register(rt, "repair.records", route.Leader, reading(readRecords))
	c.put = route.Register(rt, "repair.put", route.Writes, c.handlePut)
	c.supersede = route.Register(rt, "repair.supersede", route.Writes, c.handleSupersede)
	c.set = route.Register(rt, "repair.set", route.Writes, c.handleSet)
	c.release = route.Register(rt, "repair.release", route.Leader|route.Writes, handleRelease)
	c.open = route.Register(rt, "repair.open", route.Writes, handleOpen)
	return c
}

// Shards are all the groups, while none of them serves. So nothing changes but by a Step.
type Shards struct {
	*calls
	Layout *cluster.Layout
	plan   *recovery.Plan
	// since is when this node began to try.
	since time.Time
	// trueAfter is the stamp of the last recovery that has been repaired.
	trueAfter hlc.Timestamp
	// unreadable has the keys of the records that were passed over.
	unreadable map[string]bool
	// mending is set if the groups serve after all. It has the deferred records, in order, which alone are shown and written then.
	mending []string
}

func (s *Shards) run(ctx context.Context, steps []Step) error {
	for _, step := range steps {
		if err := step(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// PassesOver reports whether Records, once it has been called, leaves out a record even if it exists. Put then leaves it as it is.
func (s *Shards) PassesOver(key string) bool {
	_, mended := slices.BinarySearch(s.mending, key)
	return s.unreadable[key] || len(s.mending) > 0 && !mended
}

// Rows are one group's, by name.
type Rows map[string][]byte

// Row implements table.Reader, for the one table that was asked for.
func (r Rows) Row(_ store.Table, name string) ([]byte, error) { return r[name], nil }

// Named returns each group's rows that have some names.
func (s *Shards) Named(ctx context.Context, t store.Table, names []string) (map[cluster.GroupID]Rows, error) {
	if len(names) == 0 {
		return nil, nil
	}
	return s.ask(ctx, s.rows, &pb.Query{Table: uint32(t), Names: names})
}

// Under returns each group's rows that have a prefix.
func (s *Shards) Under(ctx context.Context, t store.Table, prefix string) (map[cluster.GroupID]Rows, error) {
	return s.ask(ctx, s.rows, &pb.Query{Table: uint32(t), Prefix: prefix})
}

// Folders returns what comes before the first slash, in the names of any group's rows that have a prefix.
func (s *Shards) Folders(ctx context.Context, t store.Table, prefix string) (folders []string, err error) {
	groups, err := s.ask(ctx, s.folders, &pb.Query{Table: uint32(t), Prefix: prefix})
	all := Rows{}
	for _, rows := range groups {
		maps.Copy(all, rows)
	}
	return slices.Sorted(maps.Keys(all)), err
}

func (s *Shards) ask(ctx context.Context, m *route.Method[*pb.Query, *pb.Rows], q *pb.Query) (map[cluster.GroupID]Rows, error) {
	replies, err := m.CallAll(ctx, fanout.ToEach(s.Layout.AllGroups(), q))
	groups := map[cluster.GroupID]Rows{}
	for g, reply := range replies {
		groups[g] = Rows{}
		for _, row := range reply.Rows {
			groups[g][row.Name] = row.Value
		}
	}
	return groups, err
}

// Records passes visit the system records that have a prefix, a page at a time.
func (s *Shards) Records(ctx context.Context, prefix string, visit func(page []*recantpb.Record) error) error {
	for asked := fanout.ToEach(s.Layout.AllGroups(), &pb.Query{Prefix: prefix}); len(asked) > 0; {
		pages, err := s.records.CallAll(ctx, asked)
		if err != nil {
			return err
		}
		for _, g := range slices.Sorted(maps.Keys(pages)) {
			if err := s.visitReadable(pages[g].Records, visit); err != nil {
				return err
			}
			if asked[g] = (&pb.Query{Prefix: prefix, From: pages[g].Cursor}); pages[g].Cursor == "" {
				delete(asked, g)
			}
		}
	}
	return nil
}

func (s *Shards) visitReadable(page []*recantpb.Record, visit func(page []*recantpb.Record) error) error {
	for _, r := range page {
		if r.Error == nil {
			continue
		}
		if s.unreadable[r.Key] = true; time.Since(s.since) < unreadablePatience {
			return r.Error
		}
	}
	if page = slices.DeleteFunc(page, func(r *recantpb.Record) bool { return s.PassesOver(r.Key) }); len(page) == 0 {
		return nil
	}
	return visit(page)
}

// Put is system.Records.Write in the cluster's own name.
func (s *Shards) Put(ctx context.Context, key string, replaces hlc.Timestamp, doc any, reason string) (hlc.Timestamp, error) {
	if s.PassesOver(key) {
		return 0, nil
	}
	if len(s.mending) > 0 {
		return s.system.Write(ctx, key, replaces, doc, Author(), reason)
	}
	value, err := json.Marshal(doc)
	if err != nil {
		return 0, err
	}
	resp, err := s.put.CallFor(ctx, key, &rollbackpb.PutRequest{Key: key, Value: value, Replaces: uint64(replaces), Author: Author(), Reason: reason, Call: rand.Uint64() | 1})
	if resp.GetRaced() {
		return 0, system.ErrRaced
	}
	return hlc.Timestamp(resp.GetVersion()), err
}

// Author returns that of a repair's changes.
func Author() *rollbackpb.Author { return &rollbackpb.Author{Actor: cluster.Actor} }

// Edits are rows to be set. The zero value has none.
type Edits struct{ byGroup map[cluster.GroupID]*pb.Rows }

// Add adds one.
func (e *Edits) Add(g cluster.GroupID, t store.Table, name string, value []byte) {
	if e.byGroup == nil {
		e.byGroup = map[cluster.GroupID]*pb.Rows{}
	}
	e.byGroup[g] = &pb.Rows{Rows: append(e.byGroup[g].GetRows(), &pb.Row{Table: uint32(t), Name: name, Value: value})}
}

// Set sets rows, in one transaction for each group. It does nothing once they serve, so rows must not wait for a deferred record.
func (s *Shards) Set(ctx context.Context, e Edits) error {
	if len(s.mending) > 0 {
		return nil
	}
	_, err := s.set.CallAll(ctx, e.byGroup)
	return err
}

// HasGap reports whether a recovery that has yet to be repaired may have lost some of a group's changes.
func (s *Shards) HasGap(g cluster.GroupID) bool {
	first, last := s.Layout.ShardRange(g)
	return slices.ContainsFunc(s.Layout.Recoveries, func(r cluster.Recovery) bool {
		return r.At > s.trueAfter && slices.ContainsFunc(s.Layout.GapsOf(r), func(gap cluster.Gap) bool { return gap.Meets(first, last) })
	})
}

// reading confirms the leader first. It commits nothing, as a repair makes dozens of reads in a row, and each would wait for the disks.
func reading[Resp any](read func(*store.Group, *pb.Query) (Resp, error)) func(context.Context, *replica.Replica, *pb.Query) (Resp, error) {
	return func(ctx context.Context, r *replica.Replica, q *pb.Query) (none Resp, err error) {
		if err := r.Repair(ctx, nil); err != nil {
			return none, err
		}
		return read(r.Store(), q)
	}
}

func readRows(g *store.Group, q *pb.Query) (*pb.Rows, error) {
	found := &pb.Rows{}
	for _, name := range q.Names {
		if value, err := g.Row(store.Table(q.Table), name); err != nil {
			return nil, err
		} else if value != nil {
			found.Rows = append(found.Rows, &pb.Row{Name: name, Value: value})
		}
	}
	if len(q.Names) > 0 {
		return found, nil
	}
	for row, err := range g.Rows(store.Table(q.Table), q.Prefix, "") {
		if err != nil {
			return nil, err
		}
		found.Rows = append(found.Rows, &pb.Row{Name: row.Key, Value: row.Value})
	}
	return found, nil
}

func readFolders(g *store.Group, q *pb.Query) (*pb.Rows, error) {
	view, err := g.View()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	found := &pb.Rows{}
	for from, more := "", true; more; {
		more = false
		for row, err := range view.Rows(store.Table(q.Table), q.Prefix, from) {
			if err != nil {
				return nil, err
			}
			folder, _, _ := strings.Cut(row.Key, "/")
			found.Rows, from, more = append(found.Rows, &pb.Row{Name: folder}), folder+string('/'+1), true
			break
		}
	}
	return found, nil
}

func readRecords(g *store.Group, q *pb.Query) (*recantpb.ScanResponse, error) {
	page, bytes := &recantpb.ScanResponse{}, 0
	for key, err := range g.Keys(q.Prefix, q.From) {
		if err != nil {
			return nil, err
		}
		if len(page.Records) == pageRecords || bytes > pageBytes {
			page.Cursor = key
			break
		}
		stored, err := g.Record(key, hlc.Max)
		bytes += len(stored.Value)
		page.Records = append(page.Records,
			&recantpb.Record{Key: key, Version: uint64(stored.Version), Value: stored.Value, Error: recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)})
	}
	return page, nil
}

var errServes = errors.New("the group has been repaired, and serves")

// whileShut is Repair, unless the group has been opened. A node that has lost the lead of a repair may still be sending its writes.
func (c *calls) whileShut(ctx context.Context, r *replica.Replica, write func(*store.Writer) error) error {
	return store.Fetching(ctx, func() error {
		return r.Repair(ctx, func(w *store.Writer) error {
			if repaired, err := w.Repaired(); err != nil || repaired >= c.rt.Layout().LastRecovery().At {
				return errors.Join(err, errServes)
			}
			return write(w)
		})
	})
}

func (c *calls) handlePut(ctx context.Context, r *replica.Replica, req *rollbackpb.PutRequest) (resp *rollbackpb.PutResponse, err error) {
	err = c.whileShut(ctx, r, func(w *store.Writer) (err error) {
		resp, err = c.system.PutIn(w, req)
		return err
	})
	return resp, err
}

func (c *calls) handleSet(ctx context.Context, r *replica.Replica, req *pb.Rows) (*pb.Rows, error) {
	return &pb.Rows{}, c.whileShut(ctx, r, func(w *store.Writer) error {
		for _, row := range req.Rows {
			w.SetRow(store.Table(row.Table), row.Name, row.Value)
		}
		return nil
	})
}

func handleOpen(ctx context.Context, r *replica.Replica, req *rollbackpb.Stamp) (*rollbackpb.Stamp, error) {
	err := r.Repair(ctx, func(w *store.Writer) error {
		repaired, err := w.Repaired()
		if err == nil && repaired < hlc.Timestamp(req.Stamp) {
			w.SetRepaired(hlc.Timestamp(req.Stamp))
			term.AssignAll(w) // what their tasks had done in other groups may be lost
		}
		return err
	})
	return &rollbackpb.Stamp{Stamp: uint64(r.Store().Repaired())}, err
}
