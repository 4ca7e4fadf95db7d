package suspension

import (
	"context"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// readOnly is the system record that stops all changes, whoever makes them, for a final backup. Its key
// has the cluster's ID, so a cluster that is restored from that backup has the record and does not obey it.
type readOnly struct {
	ReadOnly bool `json:"read_only"`
}

func (s *Suspensions) readOnlyKey() string { return store.ReadOnlyPrefix + s.rt.Layout().ID }

func parseReadOnly(value []byte, version uint64) (*recantpb.ReadOnlyState, error) {
	var doc readOnly
	if version == 0 {
		return &recantpb.ReadOnlyState{}, nil
	}
	err := json.Unmarshal(value, &doc, json.RejectUnknownMembers(true))
	return &recantpb.ReadOnlyState{ReadOnly: doc.ReadOnly, Version: version}, err
}

// IsReadOnly goes by this node's own replicas, so it waits for nobody. A node that has none reads the record.
func (s *Suspensions) IsReadOnly(ctx context.Context) bool {
	held := false
	for _, g := range s.rt.Layout().AllGroups() {
		if r := s.rt.Replica(g); r != nil {
			if held = true; store.IsReadOnly(r.Store()) {
				return true
			}
		}
	}
	if held {
		return false
	}
	stored, _ := s.system.Read(ctx, s.readOnlyKey(), 0) // without its shard, the cluster has worse to report
	state, err := parseReadOnly(stored.GetValue(), stored.GetVersion())
	return err == nil && state.ReadOnly
}

// SetReadOnly makes the cluster refuse every change, or lifts that, and returns once every group obeys.
func (s *Suspensions) SetReadOnly(ctx context.Context, by records.Author, req *recantpb.SetReadOnlyRequest) (*recantpb.ReadOnlyState, error) {
	stored, err := s.system.Amend(ctx, by, s.readOnlyKey(), by.Request(strconv.FormatBool(req.ReadOnly)), func(stored *recantpb.Record) (system.Amendment, error) {
		if old, err := parseReadOnly(stored.GetValue(), stored.GetVersion()); err != nil || old.ReadOnly == req.ReadOnly {
			return system.Amendment{}, err
		}
		return system.Amendment{Doc: readOnly{req.ReadOnly}, Reason: req.Reason}, nil
	})
	if err != nil {
		return nil, err
	}
	state, err := parseReadOnly(stored.GetValue(), stored.GetVersion())
	if err == nil {
		err = s.readOnly.Spread(ctx, state)
	}
	if err != nil {
		return nil, system.Unfinished(err, "the order is recorded and will reach every shard")
	}
	return state, nil
}
