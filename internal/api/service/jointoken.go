package service

import (
	"cmp"
	"context"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	joinTokenKeyPrefix = clusterKeyPrefix + "join-token/"
	joinTokenIDBytes   = 10
)

type joinTokenRecord struct {
	Expires time.Time `json:"expires"`
	// MadeWith is absent from a record of format 1.
	MadeWith *auth.Origin `json:"made_with,omitzero"`
	// NotBefore keeps the token from lasting much longer if the time is set back.
	NotBefore time.Time `json:"not_before,omitzero"`
	// UntilRunS keeps it expired if the time is set back.
	UntilRunS int64 `json:"until_run,omitzero"`
}

func (s *Service) newJoinTokenRecord(now time.Time, ttl time.Duration, origin auth.Origin) joinTokenRecord {
	record := joinTokenRecord{Expires: now.Add(ttl).Truncate(time.Second).UTC(), MadeWith: &origin}
	record.NotBefore = auth.NotBefore(record.Expires, ttl)
	record.UntilRunS = s.deps.Signer.RunTimeAt(record.Expires)
	return record
}

// CheckJoinToken returns nil if a join token is on record, and neither it nor its maker has been revoked.
func (s *Service) CheckJoinToken(ctx context.Context, id string) error {
	stored, err := s.systemRead(ctx, joinTokenKeyPrefix+id, 0)
	if err != nil {
		return about("the join token's record", err)
	}
	if len(stored.Value) == 0 {
		return recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, "the join token is not on record")
	}
	var record joinTokenRecord
	if err := json.Unmarshal(stored.Value, &record, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if s.deps.Signer.Now().Before(record.NotBefore) {
		return recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, "the cluster's time has been set far back since the join token was made; make a new one")
	}
	if s.deps.Signer.HasRunOut(record.UntilRunS) {
		return recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, "the join token has expired; make a new one")
	}
	if err := s.deps.Signer.Refresh(); err != nil {
		return err
	}
	if record.MadeWith == nil {
		return auth.ErrUntraced
	}
	return cmp.Or(s.deps.Signer.CheckJoinToken(id, *record.MadeWith), s.deps.Signer.CheckRemembered(hlc.Timestamp(stored.Version).Time(), record.Expires))
}
