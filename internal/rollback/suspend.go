package rollback

import (
	"cmp"
	"context"
	"errors"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const suspensionPrefix = recantpb.SystemPrefix + "suspension/"

// suspension is the system record that says whether an actor may write. Each group keeps a row that follows it.
type suspension struct {
	Actor     string `json:"actor"`
	Suspended bool   `json:"suspended"`
	Reason    string `json:"reason,omitzero"`
}

func parseSuspension(stored *recantpb.Record) (*recantpb.Suspension, error) {
	var doc suspension
	err := json.Unmarshal(stored.GetValue(), &doc)
	return doc.proto(stored.GetActor(), hlc.Timestamp(stored.GetVersion())), err
}

func (d suspension) proto(by string, version hlc.Timestamp) *recantpb.Suspension {
	return &recantpb.Suspension{Actor: d.Actor, Suspended: d.Suspended, Reason: d.Reason, By: by, Version: uint64(version)}
}

// SetSuspension suspends an actor or lifts that, and returns once every group obeys.
func (s *Rollbacks) SetSuspension(ctx context.Context, by records.Author, req *recantpb.SetSuspensionRequest) (*recantpb.Suspension, error) {
	if err := cmp.Or(
		recantpb.CheckRequired("actor", req.GetActor(), recantpb.MaxNameBytes),
		recantpb.CheckText("reason", req.GetReason(), recantpb.MaxReasonBytes),
	); err != nil {
		return nil, err
	}
	recorded, err := s.recordSuspension(ctx, authorOf(by), suspension{req.GetActor(), req.GetSuspended(), req.GetReason()})
	if err != nil {
		return nil, err
	}
	if err := s.spread(ctx, recorded); err != nil {
		return nil, unfinished(err, "the change to the suspension is recorded and will reach every shard")
	}
	return recorded, nil
}

// recordSuspension writes doc, unless that is what the record already says.
func (s *Rollbacks) recordSuspension(ctx context.Context, by *pb.Author, doc suspension) (*recantpb.Suspension, error) {
	key := suspensionPrefix + doc.Actor
	for {
		stored, err := s.read(ctx, key)
		if err != nil {
			return nil, err
		}
		if stored.GetVersion() != 0 {
			if old, err := parseSuspension(stored); err != nil || old.GetSuspended() == doc.Suspended && old.GetReason() == doc.Reason {
				return old, err
			}
		}
		version, err := s.write(ctx, key, hlc.Timestamp(stored.GetVersion()), doc, by, doc.Reason)
		if !errors.Is(err, errRaced) {
			return doc.proto(by.GetActor(), version), err
		}
	}
}

func (s *Rollbacks) spread(ctx context.Context, recorded *recantpb.Suspension) error {
	_, err := s.suspend.CallAll(ctx, toEach(s.rt.Layout().AllGroups(), recorded))
	return err
}

// enforce finishes the job if whoever recorded a suspension failed before every group had it.
func (h *home) enforce(ctx context.Context, value []byte, version hlc.Timestamp) error {
	recorded, err := parseSuspension(&recantpb.Record{Value: value, Version: uint64(version)})
	if err != nil {
		return err
	}
	return h.spread(ctx, recorded)
}

func handleSuspend(ctx context.Context, r *replica.Replica, req *recantpb.Suspension) (*pb.Stamp, error) {
	value := []byte{0}
	if req.GetSuspended() {
		value[0] = 1
	}
	return &pb.Stamp{}, table.Obey(ctx, r, table.SuspensionRow(req.GetActor()), hlc.Timestamp(req.GetVersion()), func(w *store.Writer) {
		w.SetRow(store.Suspensions, req.GetActor(), value)
	})
}

// ListSuspensions returns the actors that are suspended now, in order.
func (s *Rollbacks) ListSuspensions(ctx context.Context, by records.Author, _ *recantpb.ListSuspensionsRequest) (*recantpb.ListSuspensionsResponse, error) {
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
