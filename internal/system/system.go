// Package system reads and writes system records: the documents that stand for rollbacks,
// resolutions, suspensions and settings. They have a history and are audited like any other record.
//
// A write names the version that it replaces, and takes effect at most once however often it is
// sent. It wakes the leader's term, whose task then carries out what the record asks for.
package system

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// Records is one node's way to the system records.
type Records struct {
	rt      *route.Router
	records *records.Records
	terms   *term.Runner

	put      *route.Method[*pb.PutRequest, *pb.PutResponse]
	dated    *route.Method[*pb.DatedRequest, *pb.DatedResponse]
	deferred *route.Method[*pb.Refs, *pb.Refs]
	// noneDeferred has, by group, the stamp of a recovery since which it is known to have no deferred record.
	noneDeferred sync.Map

	datings []dating // fixed before the host runs
}

// New registers the node's handlers.
func New(rt *route.Router, recs *records.Records, terms *term.Runner) *Records {
	s := &Records{rt: rt, records: recs, terms: terms}
	s.put = route.Register(rt, "rollback.put", route.Leader|route.Writes, s.handlePut)
	s.dated = route.Register(rt, "rollback.dated", route.Leader, s.handleDated)
	s.deferred = route.Register(rt, "rollback.deferred", route.Leader, handleDeferred)
	return s
}

// MaxPartBytes bounds a selector or a filter. It leaves room in one record's value for the rest of the document, escaped.
const MaxPartBytes = recantpb.MaxValueBytes - 32<<10

// Now returns a moment that covers after and every change that has been acknowledged.
func (s *Records) Now(ctx context.Context, after hlc.Timestamp) (hlc.Timestamp, error) {
	return s.rt.Now(ctx, s.rt.Layout().AllGroups(), after)
}

// AuthorOf returns the labels of the changes that a caller makes.
func AuthorOf(by records.Author) *pb.Author {
	if by.Actor != "" {
		return &pb.Author{Actor: by.Actor, Via: by.Subject, After: uint64(by.After)}
	}
	return &pb.Author{Actor: by.Subject, After: uint64(by.After)}
}

// Read returns a record as of a moment or, given zero, linearizably.
func (s *Records) Read(ctx context.Context, key string, asOf hlc.Timestamp) (*recantpb.Record, error) {
	if asOf == 0 {
		if err := s.checkNotDeferred(ctx, key); err != nil {
			return nil, err
		}
	}
	return s.readStored(ctx, key, asOf)
}

func (s *Records) readStored(ctx context.Context, key string, asOf hlc.Timestamp) (*recantpb.Record, error) {
	resp, err := s.records.Get(ctx, &recantpb.GetRequest{Keys: []string{key}, AsOf: uint64(asOf)})
	if err != nil {
		return nil, err
	}
	rec := resp.GetRecords()[0]
	if rec.GetError() != nil {
		return nil, rec.GetError()
	}
	return rec, nil
}

// ErrRaced says that another write replaced the system record first, and that this one has had no
// effect and never will. The caller reads the record and thinks again.
var ErrRaced = errors.New("the record changed")

// Write replaces a version of a system record, or creates it, and returns the new version. It does
// not go through package records: a suspension stops an actor's edits, and must not strand a
// rollback that the actor started.
func (s *Records) Write(ctx context.Context, key string, replaces hlc.Timestamp, doc any, by *pb.Author, reason string) (hlc.Timestamp, error) {
	resp, err := s.sendPut(ctx, &pb.PutRequest{Key: key, Replaces: uint64(replaces), Author: by, Reason: reason}, doc)
	return hlc.Timestamp(resp.GetVersion()), err
}

// sendPut fills in the request's value from doc, which may be nil.
func (s *Records) sendPut(ctx context.Context, req *pb.PutRequest, doc any) (resp *pb.PutResponse, err error) {
	if doc != nil {
		if req.Value, err = json.Marshal(doc); err != nil {
			return nil, err
		}
	}
	req.Call = rand.Uint64() | 1
	if resp, err = s.put.CallFor(ctx, req.GetKey(), req); err != nil {
		return nil, err
	}
	if resp.GetRaced() {
		return nil, ErrRaced
	}
	if first := resp.GetRefusal(); first != nil {
		return nil, records.RefusedBefore(first)
	}
	s.rt.Clock().Observe(hlc.Timestamp(resp.GetVersion()))
	return resp, nil
}

// Amendment is what a request would do to one version of a system record.
type Amendment struct {
	// Doc is nil if the record is already as the request wants it.
	Doc    any
	Reason string
}

// Amend grants or refuses an operator's request once, and returns the record as the request left it.
//
// An attempt that was given up for lost can arrive after its repeat, and after a later request that
// it would undo. So even a request that changes nothing, or is refused, is noted in the record's log.
func (s *Records) Amend(ctx context.Context, by records.Author, key string, request records.Request,
	decide func(stored *recantpb.Record) (Amendment, error)) (*recantpb.Record, error) {
	for {
		stored, err := s.Read(ctx, key, 0)
		if err != nil {
			return nil, BeforeWriting(err)
		}
		next, refusal := decide(stored)
		if request.ID() == 0 && next.Doc == nil || refusal != nil && records.FinalRefusal(refusal) == nil {
			return stored, refusal
		}
		req := &pb.PutRequest{
			Key: key, Replaces: stored.GetVersion(), Author: AuthorOf(by), Reason: next.Reason, Request: request.ID(), Refusal: records.FinalRefusal(refusal),
		}
		switch resp, err := s.sendPut(ctx, req, next.Doc); {
		case errors.Is(err, ErrRaced):
		case err != nil:
			return nil, err
		case resp.GetRepeated():
			return s.firstResult(ctx, key, hlc.Timestamp(resp.GetVersion()))
		case next.Doc == nil:
			return stored, refusal
		default:
			return &recantpb.Record{Key: key, Version: resp.GetVersion(), Actor: req.GetAuthor().GetActor(), Value: req.GetValue()}, nil
		}
	}
}

// creation stands for the request to create a record whose key is a digest of an idempotency key. No Request's ID is even.
const creation = 2

// Refuse makes refusal the outcome of the request to create a record, so that a late attempt cannot Write it, and
// returns that. It returns ErrRaced if the record exists. Given nil, it only looks for an earlier refusal.
func (s *Records) Refuse(ctx context.Context, key string, refusal error) error {
	final := records.FinalRefusal(refusal)
	if refusal != nil && final == nil {
		return refusal
	}
	if _, err := s.sendPut(ctx, &pb.PutRequest{Key: key, Refusal: final}, nil); err != nil {
		return err
	}
	return refusal
}

func (s *Records) firstResult(ctx context.Context, key string, version hlc.Timestamp) (*recantpb.Record, error) {
	if version == 0 {
		return &recantpb.Record{Key: key}, nil
	}
	first, err := s.Read(ctx, key, version)
	if err != nil {
		return nil, Unfinished(err, "the request has been granted")
	}
	return first, nil
}

func (s *Records) handlePut(ctx context.Context, r *replica.Replica, req *pb.PutRequest) (resp *pb.PutResponse, err error) {
	lead, err := s.terms.Of(r)
	if err != nil {
		return nil, err
	}
	defer lead.Wake()
	var datedRow string
	if d := s.datingOf(req.GetKey()); d != nil && req.GetReplaces() == 0 && len(req.GetValue()) > 0 {
		if datedRow, err = d.rowOf(req.GetKey(), req.GetValue()); err != nil {
			return nil, err
		}
		if err := d.fill(ctx, r, true); err != nil {
			return nil, err
		}
	}
	put := func(w *store.Writer) error {
		before, err := w.VersionAt(req.GetKey(), hlc.Max)
		if err != nil {
			return err
		}
		resp, err = putOnce(w, s.records.Outcomes(r, w), req)
		if err != nil || hlc.Timestamp(resp.GetVersion()) <= before {
			return err
		}
		if datedRow != "" {
			w.SetRow(store.Rollbacks, datedRow, []byte{1})
		}
		return lead.Assign(w, req.GetKey())
	}
	err = store.Fetching(ctx, func() error { return r.Update(ctx, replica.Essential, put) })
	return resp, err
}

func putOnce(w *store.Writer, outcomes *records.Outcomes, req *pb.PutRequest) (*pb.PutResponse, error) {
	request := req.GetRequest()
	if request == 0 && req.GetReplaces() == 0 {
		request = creation
	}
	if request == 0 {
		return putOrLeave(w, req)
	}
	first, err := outcomes.Find(req.GetKey(), request)
	if err != nil {
		return nil, err
	}
	if first != nil {
		return &pb.PutResponse{Version: uint64(first.Version), Repeated: true, Refusal: first.Refusal}, nil
	}
	resp, err := putOrLeave(w, req)
	if err != nil || resp.GetRaced() || request == creation && req.GetRefusal() == nil { // a record that exists is its own proof
		return resp, err
	}
	return resp, outcomes.Add(req.GetKey(), request, records.Outcome{Version: hlc.Timestamp(resp.GetVersion()), Refusal: req.GetRefusal()})
}

func putOrLeave(w *store.Writer, req *pb.PutRequest) (*pb.PutResponse, error) {
	if len(req.GetValue()) == 0 {
		head, err := w.VersionAt(req.GetKey(), hlc.Max)
		return &pb.PutResponse{Version: uint64(head), Raced: uint64(head) != req.GetReplaces()}, err
	}
	version, err := putRecord(w, req)
	return &pb.PutResponse{Version: uint64(version), Raced: version == 0}, err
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
	err = gate.Of(w).Append(c, content)
	return c.Version, err
}
