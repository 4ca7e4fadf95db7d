// Package backupsource is a node's side of a backup: it hands out every group as it was at one stamp, the
// cut, without holding up any write.
//
// A group at the cut is the state after its last fragment at or below it. A node's clock is at or above
// every stamp that the node has shown, and each call between nodes carries the clock. So whatever a
// fragment was caused by, a change or a row in any group, has a lower stamp, and is in the cut if the
// fragment is. The groups together are a state that a crash of the whole cluster could have left.
package backupsource

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/backupsource/sourcepb"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// The cut lies ahead, so that every group hears of it before passing it. If one does not, the next
	// attempt gives twice the notice.
	firstNotice   = 100 * time.Millisecond
	longestNotice = 5 * time.Second

	historyPageBytes = 2 << 20
	// budgetCaller has all backups share one caller's part of the budget.
	budgetCaller = "backup"
)

// Source serves backups.
type Source struct {
	router   *route.Router
	host     *replica.Host
	notary   *evidence.Notary
	held     *holdings
	outcomes *records.Mover

	pin     *route.Method[*sourcepb.Position, *sourcepb.Position]
	rows    *route.Method[*sourcepb.Position, *sourcepb.Rows]
	history *route.Method[*recantpb.ReadBackupHistoryRequest, *recantpb.BackupHistory]
}

// New registers the backup methods with a router. Close must be called before the store is closed.
func New(rt *route.Router, host *replica.Host, notary *evidence.Notary, outcomes *records.Mover) *Source {
	s := &Source{router: rt, host: host, notary: notary, held: newHoldings(), outcomes: outcomes}
	s.pin = route.Register(rt, "backup.Pin", route.Leader, s.servePin) // a follower may lag past any notice
	s.rows = route.Register(rt, "backup.Rows", route.AnyReplica, s.serveRows)
	s.history = route.Register(rt, "backup.History", route.AnyReplica, s.serveHistory)
	return s
}

// Close releases the rows that are held for backups, and holds no more.
func (s *Source) Close() { s.held.close() }

// BeginBackup has every group hold its rows at one cut, and signs their chains there.
func (s *Source) BeginBackup(ctx context.Context, by records.Author, req *recantpb.BeginBackupRequest) (*recantpb.BackupCut, error) {
	return route.Replan(func() (*recantpb.BackupCut, error) { return s.begin(ctx, s.router.Layout(), by, req.SignRows) })
}

func (s *Source) begin(ctx context.Context, layout *cluster.Layout, by records.Author, signRows bool) (*recantpb.BackupCut, error) {
	var missed hlc.Timestamp
	moved := layout.Partitions
	for notice := firstNotice; notice <= longestNotice; notice *= 2 {
		now, err := s.router.Now(ctx, layout.AllGroups(), by.After)
		if err != nil {
			return nil, err
		}
		cut := max(now, s.router.Clock().Now()).Add(notice)
		cursors, begun, err := s.pinAll(ctx, layout, cut, missed)
		if err == nil {
			err = s.moveOutcomes(ctx, begun.Partitions, &moved)
		}
		if errors.Is(err, store.ErrMissed) {
			missed = cut
			continue
		} else if err != nil {
			return nil, err
		}
		if !signRows {
			begun.Backup = nil
		}
		checkpoint, err := s.notary.SignCut(ctx, layout, cut, *begun)
		return &recantpb.BackupCut{Checkpoint: checkpoint, RowCursors: cursors}, err
	}
	return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the shards could not all be told of a cut before they had passed it")
}

// moveOutcomes gives a cut up if it has a partition that is still being added, as remembered refusals may
// have yet to follow their keys. It moves them for the next cut, since the declaration itself may be held up.
func (s *Source) moveOutcomes(ctx context.Context, atCut recantpb.Partitions, moved *recantpb.Partitions) error {
	added := slices.DeleteFunc(slices.Clone(atCut), moved.Cover)
	if len(added) == 0 {
		return nil
	}
	*moved = atCut
	return cmp.Or(s.outcomes.Move(ctx, added), store.ErrMissed)
}

// pinAll also returns what the checkpoint is to say of the groups at the cut.
func (s *Source) pinAll(ctx context.Context, layout *cluster.Layout, cut, missed hlc.Timestamp) (cursors []string, _ *evidence.Checkpoint, err error) {
	groups, reqs := layout.AllGroups(), map[cluster.GroupID]*sourcepb.Position{}
	for _, g := range groups {
		reqs[g] = &sourcepb.Position{Cut: uint64(cut), Replaces: uint64(missed)}
	}
	pinned, err := s.pin.CallAll(ctx, reqs)
	if err != nil {
		return nil, nil, err
	}
	begun := &evidence.Checkpoint{Backup: &evidence.Backup{Replicas: layout.Replicas(), Final: true, Lineages: map[int][]byte{}}}
	for i, g := range groups {
		if pinned[g].Node == 0 {
			return nil, nil, store.ErrMissed
		}
		if len(pinned[g].Lineage) > 0 {
			begun.Backup.Lineages[i], pinned[g].Lineage = pinned[g].Lineage, nil
		}
		cursor, err := s.cursor(&evidence.Rows{Cut: evidence.Stamp(cut), Group: i}, pinned[g])
		if err != nil {
			return nil, nil, err
		}
		cursors, begun.Backup.Final = append(cursors, cursor), begun.Backup.Final && pinned[g].ReadOnly
		begun.Partitions = begun.Partitions.With(pinned[g].Partitions...)
		begun.Backup.Format = max(begun.Backup.Format, cluster.Format(pinned[g].Format))
	}
	// A prefix that all have claimed will be partitioned, even in a cluster that is read-only by now.
	if prefix := pinned[groups[0]].Claimed; prefix != "" && !slices.ContainsFunc(groups, func(g cluster.GroupID) bool { return pinned[g].Claimed != prefix }) {
		begun.Partitions = begun.Partitions.With(prefix)
	}
	return cursors, begun, nil
}

func (s *Source) servePin(ctx context.Context, r *replica.Replica, req *sourcepb.Position) (*sourcepb.Position, error) {
	cut := hlc.Timestamp(req.Cut)
	s.held.drop(r.ID(), hlc.Timestamp(req.Replaces))
	pin, err := s.notary.Pin(ctx, r, cut)
	if errors.Is(err, store.ErrMissed) {
		return &sourcepb.Position{}, nil
	} else if err != nil {
		return nil, err
	}
	readOnly, err := pin.ReadOnly()
	partitions, rowErr := pin.Partitioning()
	lineage, shareErr := r.Store().Ancestors()
	if err := cmp.Or(err, rowErr, shareErr); err != nil {
		pin.Close()
		return nil, err
	}
	s.held.add(r.ID(), cut, pin)
	pinned := &sourcepb.Position{
		Cut: req.Cut, Group: uint32(r.ID()), Node: uint32(s.host.Self),
		ReadOnly: readOnly, Partitions: partitions.Prefixes, Claimed: partitions.Claimed, Lineage: lineage.Append(nil),
	}
	// Either the log or the layout may be the first to show a finalize.
	pinned.Format = uint32(max(r.Store().Format(), s.router.Layout().ActiveFormat()))
	return pinned, nil
}

// cursor signs the hash of the pages so far, so that a caller can neither alter it nor skip a page.
func (s *Source) cursor(sent *evidence.Rows, next *sourcepb.Position) (string, error) {
	sent.Next, _ = next.MarshalVT() // it has no field that can fail
	signed, err := s.notary.SignRows(sent)
	return base64.RawURLEncoding.EncodeToString(signed), err
}

// ReadBackupRows returns a page of a group's rows from the node that holds them.
func (s *Source) ReadBackupRows(ctx context.Context, req *recantpb.ReadBackupRowsRequest) (*recantpb.BackupRows, error) {
	at, layout := &sourcepb.Position{}, s.router.Layout()
	signed, _ := base64.RawURLEncoding.DecodeString(req.Cursor) // a part of one does not open
	sent, err := s.notary.OpenOwnRows(signed)
	if err != nil || strict.Unmarshal(sent.Next, at) != nil || !layout.HasNode(cluster.NodeID(at.Node)) || !hasShards(layout, at.Group) {
		return nil, recantpb.Invalidf("the cursor is not one from a backup of this cluster")
	}
	at.Renew = req.Renew
	rows, err := s.rows.CallOn(ctx, cluster.NodeID(at.Node), cluster.GroupID(at.Group), at)
	if errors.Is(err, route.ErrDivided) {
		return nil, errNotHeld(layout.Describe(cluster.GroupID(at.Group)))
	} else if err != nil {
		return nil, err
	}
	if req.Renew {
		return &recantpb.BackupRows{Cursor: req.Cursor}, nil
	}
	page := &recantpb.BackupRows{Data: rows.Data}
	if len(rows.Data) > 0 {
		sent.Add(sha256.Sum256(rows.Data))
	}
	if at.From, sent.Next = rows.Next, nil; len(at.From) > 0 {
		page.Cursor, err = s.cursor(sent, at)
	} else {
		page.Signed, err = s.notary.SignRows(sent)
	}
	return page, err
}

func hasShards(layout *cluster.Layout, group uint32) bool {
	g := cluster.GroupID(group)
	return g != cluster.ControlGroup && layout.HasGroup(g)
}

func errNotHeld(shards string) error {
	return recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "the rows of %s at that cut are no longer held; begin the backup again", shards)
}

func (s *Source) serveRows(ctx context.Context, r *replica.Replica, at *sourcepb.Position) (*sourcepb.Rows, error) {
	pin := s.held.renew(r.ID(), hlc.Timestamp(at.Cut), holdFor)
	if pin == nil {
		return nil, errNotHeld(r.String())
	} else if at.Renew {
		return &sourcepb.Rows{}, nil
	}
	job := s.host.Budget.Start(budget.Export, budgetCaller)
	defer job.Pause()
	page, next, err := pin.Rows(string(at.From), func() error { return job.Step(ctx) })
	if err == nil && next == "" {
		s.held.renew(r.ID(), hlc.Timestamp(at.Cut), holdAfterLastPage)
	}
	if len(at.From) == 0 {
		page = store.MarkRows(page, cluster.Format(at.Format))
	}
	return &sourcepb.Rows{Data: page, Next: []byte(next)}, err
}

// ReadBackupHistory returns the next page of a group's history, from any replica. That of a group that has been split is
// also the start of each heir's.
func (s *Source) ReadBackupHistory(ctx context.Context, req *recantpb.ReadBackupHistoryRequest) (*recantpb.BackupHistory, error) {
	if !hasShards(s.router.Layout(), req.Group) || req.After >= req.UpTo {
		return nil, recantpb.Invalidf("group must be one of the checkpoint's, and after below up_to")
	}
	if err := s.router.Clock().Admit(ctx, hlc.Timestamp(req.UpTo)); err != nil {
		return nil, err
	}
	return route.Replan(func() (*recantpb.BackupHistory, error) {
		return s.history.Call(ctx, s.router.Layout().HeirsOf(cluster.GroupID(req.Group))[0].Group, req)
	})
}

func (s *Source) serveHistory(ctx context.Context, r *replica.Replica, req *recantpb.ReadBackupHistoryRequest) (*recantpb.BackupHistory, error) {
	span := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}
	if err := s.router.ReachStamp(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	job := s.host.Budget.Start(budget.Export, budgetCaller)
	defer job.Pause()
	fragment, reached, err := r.Store().History(span, math.MaxInt, historyPageBytes, func() error { return job.Step(ctx) })
	return &recantpb.BackupHistory{Data: fragment, Reached: uint64(reached)}, err
}
