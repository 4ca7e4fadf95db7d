package service

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// WithEarlyRefusals returns a context in which a person's Write calls tell for each item that is sure to be refused.
func (s *Service) WithEarlyRefusals(ctx context.Context, req *recantpb.WriteRequest, tell func(*recantpb.EarlyRefusal)) context.Context {
	return records.WithEarlyRefusals(ctx, func(write *recantpb.Write, refusal *recantpb.Error) {
		if item := slices.Index(req.Writes, write); item >= 0 && s.deps.Clock.Outwait(ctx, s.judgedAt(refusal)) == nil {
			tell(&recantpb.EarlyRefusal{Item: uint32(item), Error: refusal})
		}
	})
}
