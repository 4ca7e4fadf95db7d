package rollback

import (
	"context"
	"errors"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/jsondoc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

func authorOf(by records.Author) *pb.Author {
	if by.Actor != "" {
		return &pb.Author{Actor: by.Actor, Via: by.Subject, After: uint64(by.After)}
	}
	return &pb.Author{Actor: by.Subject, After: uint64(by.After)}
}

// read returns a record linearizably.
func (s *Rollbacks) read(ctx context.Context, key string) (*recantpb.Record, error) {
	resp, err := s.records.Get(ctx, &recantpb.GetRequest{Keys: []string{key}})
	if err != nil {
		return nil, err
	}
	rec := resp.GetRecords()[0]
	if rec.GetError() != nil {
		return nil, rec.GetError()
	}
	return rec, nil
}

// errRaced says that a system record was not the version to be replaced. It may be that an earlier
// attempt at the same write got through, so the caller reads the record and thinks again.
var errRaced = errors.New("the record changed")

// write replaces a version of a system record, or creates it, and returns the new version. It does
// not go through package records: a suspension stops an actor's edits, and must not strand a
// rollback that the actor started.
func (s *Rollbacks) write(ctx context.Context, key string, replaces hlc.Timestamp, doc any, by *pb.Author, reason string) (hlc.Timestamp, error) {
	value, err := json.Marshal(doc)
	if err != nil {
		return 0, err
	}
	resp, err := s.put.Call(ctx, s.rt.Layout().GroupOf(key), &pb.PutRequest{
		Key: key, Value: value, Replaces: uint64(replaces), Author: by, Reason: reason,
	})
	if err != nil {
		return 0, err
	}
	version := hlc.Timestamp(resp.GetStamp())
	if version == 0 {
		return 0, errRaced
	}
	s.rt.Clock().Observe(version)
	return version, nil
}

// handlePut replies with the new version, or zero if the record is not the one to be replaced.
func (s *Rollbacks) handlePut(ctx context.Context, r *replica.Replica, req *pb.PutRequest) (*pb.Stamp, error) {
	h, err := s.homeOf(r)
	if err != nil {
		return nil, err
	}
	defer h.wake()
	by := req.GetAuthor()
	c := &change.Change{Key: req.GetKey(), Op: change.Put, Actor: by.GetActor(), Via: by.GetVia(), Reason: req.GetReason()}
	err = r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		old, err := w.Record(c.Key, hlc.Max)
		if err != nil || old.Version != hlc.Timestamp(req.GetReplaces()) {
			return err
		}
		content := store.Content{Value: req.GetValue()}
		if old.Value != nil {
			content.Delta = jsondoc.Diff(nil, old.Value, content.Value)
		}
		w.Raise(hlc.Timestamp(by.GetAfter()))
		return w.Append(c, content)
	})
	return &pb.Stamp{Stamp: uint64(c.Version)}, err
}
