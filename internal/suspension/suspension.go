// Package suspension stops an actor's writes, and lets them go on again. It does the same for all changes, around a final backup.
//
// A suspension is a system record, which package setting takes to every group, and which package gate enforces there.
package suspension

import (
	"cmp"
	"context"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/setting"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// Suspensions is one node's part in every suspension. Its callers have already been authorized.
type Suspensions struct {
	rt      *route.Router
	records *records.Records
	system  *system.Records

	suspend  *setting.Setting[*recantpb.Suspension]
	readOnly *setting.Setting[*recantpb.ReadOnlyState]
}

// New registers the node's handlers and their tasks.
func New(rt *route.Router, recs *records.Records, sys *system.Records, terms *term.Runner) *Suspensions {
	s := &Suspensions{rt: rt, records: recs, system: sys}
	s.suspend = setting.Register(rt, terms, setting.Kind[*recantpb.Suspension]{
		Method: "rollback.suspend", Prefix: suspensionPrefix,
		Parse: func(value []byte, version hlc.Timestamp) (*recantpb.Suspension, error) {
			return parseSuspension(&recantpb.Record{Value: value, Version: uint64(version)})
		},
		Obeyed: func(v setting.View, o *recantpb.Suspension) (bool, error) { return obeyed(v, o.Actor, o.Version) },
		Obey: func(w *store.Writer, o *recantpb.Suspension) {
			noteOrder(w, o.Actor, o.Version)
			w.SetRow(store.Suspensions, o.Actor, rowOf(o.Suspended))
		},
		Then: s.awaitTransactions,
	})
	s.readOnly = setting.Register(rt, terms, setting.Kind[*recantpb.ReadOnlyState]{
		Method: "backup.ReadOnly", Prefix: s.readOnlyKey(),
		Parse: func(value []byte, version hlc.Timestamp) (*recantpb.ReadOnlyState, error) {
			return parseReadOnly(value, uint64(version))
		},
		Obeyed: func(v setting.View, o *recantpb.ReadOnlyState) (bool, error) { return obeyed(v, everybody, o.Version) },
		Obey: func(w *store.Writer, o *recantpb.ReadOnlyState) {
			noteOrder(w, everybody, o.Version)
			w.SetReadOnly(o.ReadOnly)
		},
		Then: s.awaitTransactions,
	})
	return s
}

const suspensionPrefix = recantpb.SystemPrefix + "suspension/"

// suspension is the system record that says whether an actor may write. Each group keeps a row that follows it.
type suspension struct {
	Actor     string `json:"actor"`
	Suspended bool   `json:"suspended"`
	Reason    string `json:"reason,omitzero"`
}

func parseSuspension(stored *recantpb.Record) (*recantpb.Suspension, error) {
	var doc suspension
	err := json.Unmarshal(stored.GetValue(), &doc, json.RejectUnknownMembers(true))
	return &recantpb.Suspension{Actor: doc.Actor, Suspended: doc.Suspended, Reason: doc.Reason, By: stored.GetActor(), Version: stored.GetVersion()}, err
}

// SetSuspension suspends an actor or lifts that, and returns once every group obeys.
func (s *Suspensions) SetSuspension(ctx context.Context, by records.Author, req *recantpb.SetSuspensionRequest) (*recantpb.Suspension, error) {
	if err := cmp.Or(
		recantpb.CheckRequired("actor", req.GetActor(), recantpb.MaxNameBytes),
		recantpb.CheckText("reason", req.GetReason(), recantpb.MaxReasonBytes),
	); err != nil {
		return nil, err
	}
	recorded, err := s.recordSuspension(ctx, by, suspension{req.GetActor(), req.GetSuspended(), req.GetReason()})
	if err != nil {
		return nil, err
	}
	if err := s.suspend.Spread(ctx, recorded); err != nil {
		return nil, system.Unfinished(err, "the change to the suspension is recorded and will reach every shard")
	}
	return recorded, nil
}

// recordSuspension writes doc, unless that is what the record already says. After a recovery it writes even that
// once, so that a lost order is not replayed over it.
func (s *Suspensions) recordSuspension(ctx context.Context, by records.Author, doc suspension) (*recantpb.Suspension, error) {
	stored, err := s.system.Amend(ctx, by, suspensionPrefix+doc.Actor, by.Request(strconv.FormatBool(doc.Suspended)), func(stored *recantpb.Record) (system.Amendment, error) {
		if stored.GetVersion() > uint64(s.rt.Layout().LastRecovery().At) {
			if old, err := parseSuspension(stored); err != nil || old.GetSuspended() == doc.Suspended && old.GetReason() == doc.Reason {
				return system.Amendment{}, err
			}
		}
		return system.Amendment{Doc: doc, Reason: doc.Reason}, nil
	})
	if err != nil {
		return nil, err
	}
	return parseSuspension(stored)
}

func obeyed(v setting.View, actor string, version uint64) (bool, error) {
	return table.Obeyed(v, table.SuspensionRow(actor), hlc.Timestamp(version))
}

func noteOrder(w *store.Writer, actor string, version uint64) {
	table.NoteOrder(w, table.SuspensionRow(actor), hlc.Timestamp(version))
}

// awaitTransactions waits for those that the group had agreed to before an order, as nothing stops them.
func (s *Suspensions) awaitTransactions(ctx context.Context, r *replica.Replica) error {
	return s.rt.ReachPresent(ctx, r, nil)
}

// ListSuspensions returns the actors that are suspended now, in order.
func (s *Suspensions) ListSuspensions(ctx context.Context, by records.Author, _ *recantpb.ListSuspensionsRequest) (*recantpb.ListSuspensionsResponse, error) {
	resp := &recantpb.ListSuspensionsResponse{}
	for cursor := ""; ; {
		page, err := s.records.Scan(ctx, by, &recantpb.ScanRequest{Prefix: suspensionPrefix, Limit: recantpb.DefaultPageRows, Cursor: cursor})
		if err != nil {
			return nil, err
		}
		for _, stored := range page.GetRecords() {
			recorded, err := parseSuspension(stored)
			if err != nil {
				return nil, err
			}
			if recorded.GetSuspended() {
				resp.Suspensions = append(resp.Suspensions, recorded)
			}
		}
		if cursor = page.GetCursor(); cursor == "" {
			return resp, nil
		}
	}
}

// CheckNotSuspended gives a clear answer at the start. The groups check again as they write.
func (s *Suspensions) CheckNotSuspended(ctx context.Context, by records.Author) error {
	for _, name := range []string{by.Subject, cmp.Or(by.Actor, by.Subject)} {
		stored, err := s.system.Read(ctx, suspensionPrefix+name, 0)
		if err != nil {
			return err
		}
		if stored.GetVersion() == 0 {
			continue
		}
		if suspension, err := parseSuspension(stored); err != nil || suspension.GetSuspended() {
			return cmp.Or[error](err, gate.Suspended(name))
		}
	}
	return nil
}
