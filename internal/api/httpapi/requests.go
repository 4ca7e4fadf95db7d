package httpapi

import (
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func noInput[Req any](*input) (*Req, error) { return new(Req), nil }

func getRequest(in *input) *recantpb.GetRequest {
	return &recantpb.GetRequest{
		Keys: []string{in.name}, AsOf: in.query.asOf(), Fields: in.query.each("field"),
		TurnMs: in.query.milliseconds("turn_ms"), DeclinedTurn: in.query.turn("declined_turn"),
	}
}

func writeRequest(op recantpb.Op) func(*input) (*recantpb.Write, error) {
	return func(in *input) (*recantpb.Write, error) {
		return decodeBody(in, maxBodyBytes, func(body []byte) (*recantpb.Write, error) { return apijson.DecodeWrite(op, in.name, body) })
	}
}

func scanRequest(in *input) *recantpb.ScanRequest {
	q := &in.query
	return &recantpb.ScanRequest{
		Prefix: q.text("prefix"), After: q.text("after"), Through: q.text("through"), AsOf: q.asOf(), Permit: q.text("permit"),
		Limit: q.limit(), Cursor: q.text("cursor"), Fields: q.each("field"),
	}
}

func rollbacksRequest(in *input) *recantpb.ListRollbacksRequest {
	return &recantpb.ListRollbacksRequest{Limit: in.query.limit(), Cursor: in.query.text("cursor")}
}

func rollbackRequest(in *input) *recantpb.GetRollbackRequest {
	return &recantpb.GetRollbackRequest{Id: in.id}
}

func controlRequest(action recantpb.RollbackAction) func(*input) (*recantpb.ControlRollbackRequest, error) {
	return fromURL(func(in *input) *recantpb.ControlRollbackRequest {
		return &recantpb.ControlRollbackRequest{Id: in.id, Action: action}
	})
}

func rollbackKeysRequest(in *input) *recantpb.ListRollbackKeysRequest {
	q := &in.query
	return &recantpb.ListRollbackKeysRequest{Id: in.id, Outcome: enum[recantpb.Outcome](q, "outcome"), Deleted: q.only("deleted"), Limit: q.limit(), Cursor: q.text("cursor")}
}

// conflictKey is the rest of the path or, if there is none, a parameter. A browser cannot put "." or ".." in a path.
func (in *input) conflictKey() string {
	if in.name == "" {
		return in.query.text("key")
	}
	return in.name
}

func conflictRequest(in *input) *recantpb.GetConflictRequest {
	q := &in.query
	return &recantpb.GetConflictRequest{
		Id: in.id, Key: in.conflictKey(), Limit: q.limit(), Cursor: q.text("cursor"),
		Action: enum[recantpb.ResolveAction](q, "action"), Others: enum[recantpb.ResolveAction](q, "others"),
	}
}

func suspensionRequest(suspended bool) func(*input) (*recantpb.SetSuspensionRequest, error) {
	return func(in *input) (*recantpb.SetSuspensionRequest, error) {
		reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
		return &recantpb.SetSuspensionRequest{Actor: in.name, Suspended: suspended, Reason: reason}, err
	}
}

func vouchRequest(in *input) (*recantpb.VouchRequest, error) {
	reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
	return &recantpb.VouchRequest{Node: in.id, All: in.id == "", Reason: reason}, err
}

func nodeRequest(action recantpb.NodeAction) func(*input) (*recantpb.ChangeNodeRequest, error) {
	return func(in *input) (*recantpb.ChangeNodeRequest, error) {
		reason, err := decodeBody(in, maxBodyBytes, apijson.DecodeReason)
		return &recantpb.ChangeNodeRequest{Node: in.id, Action: action, Reason: reason}, err
	}
}

func getNodeRequest(in *input) *recantpb.GetNodeRequest { return &recantpb.GetNodeRequest{Node: in.id} }
