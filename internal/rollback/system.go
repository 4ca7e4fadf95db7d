package rollback

import (
	"context"
	"errors"
	"math/rand/v2"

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

// errRaced says that another write replaced the system record first, and that this one has had no
// effect and never will. The caller reads the record and thinks again.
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
		Key: key, Value: value, Replaces: uint64(replaces), Author: by, Reason: reason, Call: rand.Uint64() | 1,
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
	var version hlc.Timestamp
	err = r.Update(ctx, replica.Foreground, func(w *store.Writer) (err error) {
		version, err = putRecord(w, req)
		return err
	})
	return &pb.Stamp{Stamp: uint64(version)}, err
}

// putRecord returns the version that this attempt or an earlier one made, or zero if another write
// came first. A late attempt needs no fence: once any attempt has been judged, the record has left
// the version to be replaced, and never returns to it.
func putRecord(w *store.Writer, req *pb.PutRequest) (hlc.Timestamp, error) {
	key, replaces := req.GetKey(), hlc.Timestamp(req.GetReplaces())
	next, err := w.Next(key, replaces)
	if err != nil {
		return 0, err
	}
	if next != 0 {
		first, err := w.Change(next)
		if err != nil || first.Request.ID != req.GetCall() {
			return 0, err
		}
		return next, nil
	}
	old, err := w.Value(replaces)
	if err != nil {
		return 0, err
	}
	content := store.Content{Value: req.GetValue()}
	if old != nil {
		content.Delta = jsondoc.Diff(nil, old, content.Value)
	}
	by := req.GetAuthor()
	c := &change.Change{
		Key: key, Op: change.Put, Actor: by.GetActor(), Via: by.GetVia(), Reason: req.GetReason(), Request: change.Digest{ID: req.GetCall()},
	}
	w.Raise(hlc.Timestamp(by.GetAfter()))
	err = w.Append(c, content)
	return c.Version, err
}
