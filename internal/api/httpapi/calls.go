package httpapi

import (
	"context"
	"net/http"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// calls lists the routes that need a token.
func (h *handler) calls() []route {
	const (
		get, put, patch, post, del = http.MethodGet, http.MethodPut, http.MethodPatch, http.MethodPost, http.MethodDelete

		record   = RecordsPath + "{name...}"
		rollback = "/v1/rollbacks/{id}"
	)
	s := h.service
	return []route{
		bind(h, get, record, fromURL(getRequest), h.getOne),
		bind(h, put, record, writeRequest(recantpb.Op_OP_PUT), h.writeOne),
		bind(h, patch, record, writeRequest(recantpb.Op_OP_PATCH), h.writeOne),
		bind(h, del, record, writeRequest(recantpb.Op_OP_DELETE), h.writeOne),
		bind(h, post, "/v1/write", fromBody(maxBatchBodyBytes, apijson.DecodeBatch), h.writeBatch),
		bind(h, post, "/v1/transact", fromBody(maxBodyBytes, apijson.DecodeTransact), h.transact),
		bind(h, post, "/v1/read", fromBody(maxBodyBytes, apijson.DecodeRead), s.Read),
		bind(h, get, "/v1/records", fromURL(scanRequest), s.Scan),
		bind(h, post, "/v1/query", fromBody(maxBodyBytes, apijson.DecodeQuery), s.Query),
		bind(h, get, "/v1/indexes", noInput[recantpb.ListIndexesRequest], s.ListIndexes),
		bind(h, put, "/v1/indexes/{id}", createIndexRequest, s.CreateIndex),
		bind(h, get, "/v1/indexes/{id}", fromURL(getIndexRequest), s.GetIndex),
		bind(h, del, "/v1/indexes/{id}", deleteIndexRequest, s.DeleteIndex),
		bind(h, post, "/v1/audit", fromBody(maxBodyBytes, apijson.DecodeAudit), s.Audit),
		bind(h, post, "/v1/audit/feed", fromBody(maxBodyBytes, apijson.DecodeFeed), s.Feed),
		bind(h, post, "/v1/audit/summary", fromBody(maxBodyBytes, apijson.DecodeSummarize), s.Summarize),
		bind(h, post, "/v1/key-lists", fromBody(maxBodyBytes, decodeKeyList), readKeyList),

		bind(h, post, "/v1/rollbacks", fromBody(maxBodyBytes, apijson.DecodeCreateRollback), s.CreateRollback),
		bind(h, get, "/v1/rollbacks", fromURL(rollbacksRequest), s.ListRollbacks),
		bind(h, get, rollback, fromURL(rollbackRequest), s.GetRollback),
		bind(h, post, rollback+"/start", controlRequest(recantpb.RollbackAction_ROLLBACK_ACTION_START), s.ControlRollback),
		bind(h, post, rollback+"/pause", controlRequest(recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE), s.ControlRollback),
		bind(h, post, rollback+"/resume", controlRequest(recantpb.RollbackAction_ROLLBACK_ACTION_RESUME), s.ControlRollback),
		bind(h, post, rollback+"/cancel", controlRequest(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL), s.ControlRollback),
		bind(h, get, rollback+"/keys", fromURL(rollbackKeysRequest), s.ListRollbackKeys),
		bind(h, get, rollback+"/conflicts", fromURL(conflictsRequest), s.ListConflicts),
		bind(h, get, rollback+"/conflicts/{name...}", fromURL(conflictRequest), s.GetConflict),

		bind(h, get, "/v1/signing-key", noInput[recantpb.GetSigningKeyRequest], s.GetSigningKey),
		bind(h, post, "/v1/checkpoints", fromBody(service.MaxCheckpointBytes, apijson.DecodeCreateCheckpoint), s.CreateCheckpoint),
		bind(h, post, "/v1/verify", fromBody(service.MaxCheckpointBytes, apijson.DecodeVerify), s.Verify),
		bind(h, post, "/v1/export", fromBody(maxBodyBytes, apijson.DecodeExport), s.Export),
		bind(h, post, "/v1/backups", fromBody(maxBodyBytes, apijson.DecodeBeginBackup), s.BeginBackup),
		bind(h, post, "/v1/backups/rows", fromBody(maxBodyBytes, apijson.DecodeBackupRows), s.ReadBackupRows),
		bind(h, post, "/v1/backups/history", fromBody(maxBodyBytes, apijson.DecodeBackupHistory), s.ReadBackupHistory),
		bind(h, post, "/v1/backups/image", fromBody(maxBodyBytes, apijson.DecodeBackupImage), s.ReadBackupImage),
		bind(h, post, "/v1/backups/finish", fromBody(maxBodyBytes, apijson.DecodeFinishBackup), s.FinishBackup),
		bind(h, put, "/v1/backups/read-only", fromBody(maxBodyBytes, apijson.DecodeSetReadOnly), s.SetReadOnly),

		bind(h, get, "/v1/guards", noInput[recantpb.ListGuardsRequest], s.ListGuards),
		bind(h, put, "/v1/guards/{id}", setGuardRequest, s.SetGuard),
		bind(h, del, "/v1/guards/{id}", deleteGuardRequest, s.DeleteGuard),
		bind(h, post, "/v1/guards/try", fromBody(maxBodyBytes, apijson.DecodeTryGuard), s.TryGuard),
		bind(h, get, "/v1/suspensions", noInput[recantpb.ListSuspensionsRequest], s.ListSuspensions),
		bind(h, put, "/v1/suspensions/{name...}", suspensionRequest(true), s.SetSuspension),
		bind(h, del, "/v1/suspensions/{name...}", suspensionRequest(false), s.SetSuspension),
		bind(h, post, "/v1/tokens", fromBody(maxBodyBytes, apijson.DecodeIssueToken), s.IssueToken),
		bind(h, post, "/v1/revocations", fromBody(maxBodyBytes, apijson.DecodeRevoke), s.Revoke),
		bind(h, post, "/v1/signin/rotate", rotateKeysRequest, s.RotateKeys),
		bind(h, post, "/v1/signin/retire", retireKeysRequest, s.RetireKeys),
		bind(h, put, "/v1/signin/provider", fromBody(maxBodyBytes, apijson.DecodeSetProvider), s.SetProvider),
		bind(h, del, "/v1/signin/provider", removeProviderRequest, s.SetProvider),
		bind(h, get, "/v1/status", noInput[recantpb.StatusRequest], s.Status),
		bind(h, get, "/v1/routes", noInput[recantpb.RoutesRequest], s.Routes),
		bind(h, post, "/v1/recovery/plan", fromBody(maxBodyBytes, apijson.DecodePlanRecovery), s.PlanRecovery),
		bind(h, post, "/v1/recovery", fromBody(maxBodyBytes, apijson.DecodeRecover), s.Recover),
		bind(h, post, "/v1/nodes/{id}/vouch", vouchRequest, s.Vouch),
		bind(h, post, "/v1/vouch", vouchRequest, s.Vouch),
		bind(h, post, "/v1/nodes/{id}/drain", nodeRequest(recantpb.NodeAction_NODE_ACTION_DRAIN), s.ChangeNode),
		bind(h, post, "/v1/nodes/{id}/undrain", nodeRequest(recantpb.NodeAction_NODE_ACTION_UNDRAIN), s.ChangeNode),
		bind(h, post, "/v1/nodes/{id}/remove", nodeRequest(recantpb.NodeAction_NODE_ACTION_REMOVE), s.ChangeNode),
		bind(h, get, "/v1/nodes/{id}", fromURL(getNodeRequest), s.GetNode),
		bind(h, post, "/v1/join-tokens", fromBody(maxBodyBytes, apijson.DecodeCreateJoinToken), s.CreateJoinToken),
		bind(h, put, "/v1/settings", fromBody(maxBodyBytes, apijson.DecodeConfigure), s.Configure),
		bind(h, put, "/v1/partitions", fromBody(maxBodyBytes, apijson.DecodeDeclarePartition), s.DeclarePartition),
		bind(h, get, "/v1/partitions", noInput[recantpb.ListPartitionsRequest], s.ListPartitions),
		bind(h, post, "/v1/finalize", fromBody(maxBodyBytes, apijson.DecodeFinalize), s.Finalize),
	}
}

func (h *handler) getOne(ctx context.Context, c service.Caller, req *recantpb.GetRequest) (any, error) {
	resp, err := h.service.Get(ctx, c, req)
	if err != nil {
		return nil, err
	}
	switch record := resp.Records[0]; {
	case record.Error != nil:
		return nil, record.Error
	case len(record.Value) == 0:
		return apijson.NotFound(record, resp.Gaps...), nil
	default:
		return &apijson.Found{Record: record, Gaps: resp.Gaps}, nil
	}
}

func (h *handler) writeOne(ctx context.Context, c service.Caller, w *recantpb.Write) (apijson.Result, error) {
	if err := h.checkKeyed(c, w); err != nil {
		return apijson.Result{}, err
	}
	resp, err := h.service.Write(ctx, c, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}})
	if err != nil {
		return apijson.Result{}, err
	}
	if failure := resp.Results[0].Error; failure != nil {
		return apijson.Result{}, failure
	}
	return apijson.ResultOf(w.Key, resp.Results[0]), nil
}

func (h *handler) transact(ctx context.Context, c service.Caller, req *recantpb.TransactRequest) (*recantpb.TransactResponse, error) {
	if err := h.checkKeyed(c, &recantpb.Write{IdempotencyKey: req.IdempotencyKey}); err != nil {
		return nil, err
	}
	return h.service.Transact(ctx, c, req)
}

func (h *handler) writeBatch(ctx context.Context, c service.Caller, items []apijson.Item) (apijson.Results, error) {
	writes := make([]*recantpb.Write, len(items))
	for i, item := range items {
		// One that could not be decoded is refused for want of an op, and keeps its place among its record's writes.
		if writes[i] = item.Write; item.Err != nil {
			writes[i] = &recantpb.Write{Key: item.Key}
		} else if err := h.checkKeyed(c, item.Write); err != nil {
			return apijson.Results{}, err
		}
	}
	resp, err := h.service.Write(ctx, c, &recantpb.WriteRequest{Writes: writes})
	if err != nil {
		return apijson.Results{}, err
	}
	results := make([]apijson.Result, len(items))
	for i, item := range items {
		results[i] = apijson.ResultOf(item.Key, resp.Results[i])
		if item.Err != nil {
			results[i].Error = recantpb.AsError(item.Err, recantpb.Code_CODE_INVALID)
		}
	}
	return apijson.Results{Results: results}, nil
}
