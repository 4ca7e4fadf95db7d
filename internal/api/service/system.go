package service

import (
	"context"
	"crypto/rand"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// systemRead returns a system record as of a version or, given zero, linearizably.
func (s *Service) systemRead(ctx context.Context, key string, asOf uint64) (*recantpb.Record, error) {
	resp, err := s.deps.Records.Get(ctx, &recantpb.GetRequest{Keys: []string{key}, AsOf: asOf})
	if err != nil {
		return nil, err
	}
	if failure := resp.Records[0].Error; failure != nil {
		return nil, failure
	}
	return resp.Records[0], nil
}

// orRandom gives a request that came with no idempotency key an identity of its own.
func orRandom(request records.Request) records.Request {
	if request.ID() == 0 {
		rand.Read(request[:])
	}
	return request
}

// systemPut returns a write that applies once, however often it or its request is sent.
func (c Caller) systemPut(request records.Request, key string, value []byte, reason string) *recantpb.Write {
	request = orRandom(request)
	return &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: value, Reason: reason, Actor: c.actor, IdempotencyKey: request[:]}
}

// systemWrite returns a write that puts one of the caller's operations in history. record must be
// the same in every attempt at the operation.
func (c Caller) systemWrite(key string, record any, reason string) (*recantpb.Write, error) {
	value, err := json.Marshal(record, json.Deterministic(true))
	w := c.systemPut(c.author().Request(key, string(value)), key, value, reason)
	w.Overwrite = true
	return w, err
}

func (s *Service) record(ctx context.Context, c Caller, w *recantpb.Write) error {
	if failure := s.deps.Records.Write(ctx, c.author(), []*recantpb.Write{w})[0].Error; failure != nil {
		return failure
	}
	return nil
}

// recordFirst creates a system record whose key stands for one request. If an earlier attempt has
// done so, it returns that one's record, and otherwise nil.
func recordFirst[Record any](ctx context.Context, s *Service, c Caller, key string, record Record, reason string) (*Record, error) {
	value, err := json.Marshal(record)
	if err != nil {
		return nil, err
	}
	if err := s.record(ctx, c, c.systemPut(records.Request{}, key, value, reason)); recantpb.CodeOf(err) != recantpb.Code_CODE_EXISTS {
		return nil, err
	}
	stored, err := s.systemRead(ctx, key, 0)
	if err != nil {
		return nil, err
	}
	first := new(Record)
	return first, json.Unmarshal(stored.Value, first, json.RejectUnknownMembers(true))
}
