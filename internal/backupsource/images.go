package backupsource

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/backupsource/sourcepb"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxImages are made at once on a node, each with up to a segment in memory. One more ends one that has been read, or else the one
	// that was used longest ago.
	maxImages = 8
	// imagePatience is how long a call waits for the next page, before it answers with none.
	imagePatience = 2 * time.Second
)

// Images hands out groups' images (see store/image.go), and signs what it has handed out.
type Images struct {
	router      *route.Router
	host        *replica.Host
	notary      *evidence.Notary
	begin, page *route.Method[*sourcepb.ImagePosition, *sourcepb.ImagePage]
	witness     *route.Method[*sourcepb.ImageQuestion, *sourcepb.ImageAnswer]

	mu sync.Mutex
	// making is in order of last use.
	making  []*imaging
	closed  bool
	workers sync.WaitGroup
}

// imaging is an image that is being read. Its goroutine stays a page ahead.
type imaging struct {
	id     string
	pages  chan *recantpb.BackupImage
	stop   context.CancelFunc
	expiry *time.Timer
	// failure is set before pages is closed.
	failure error
	// read says that the last page has been taken.
	read atomic.Bool

	// turn guards the rest. The last page is kept for a caller who has lost the reply.
	turn  chan struct{}
	taken uint64
	last  *recantpb.BackupImage
}

// NewImages registers its methods with a router. Close must be called before the store is closed.
func NewImages(rt *route.Router, host *replica.Host, notary *evidence.Notary) *Images {
	s := &Images{router: rt, host: host, notary: notary}
	s.begin = route.Register(rt, "backup.BeginImage", route.OtherReplica, s.serveBegin)
	s.page = route.Register(rt, "backup.ImagePage", route.AnyReplica, s.servePage)
	s.witness = route.Register(rt, "backup.WitnessImage", route.AnyReplica, s.serveWitness)
	return s
}

// Close ends the images that are being made, and makes no more.
func (s *Images) Close() {
	s.mu.Lock()
	for _, m := range s.making {
		m.end()
	}
	s.making, s.closed = nil, true
	s.mu.Unlock()
	s.workers.Wait()
}

func (m *imaging) end() {
	m.expiry.Stop()
	m.stop()
}

// ReadBackupImage begins an image, or returns its next page.
func (s *Images) ReadBackupImage(ctx context.Context, req *recantpb.ReadBackupImageRequest) (*recantpb.BackupImage, error) {
	layout, at := s.router.Layout(), &sourcepb.ImagePosition{Group: req.Group, After: req.After}
	var reply *sourcepb.ImagePage
	var err error
	switch text, _ := base64.RawURLEncoding.DecodeString(req.Cursor); { // a part of one names no image
	case !layout.Has(format.WitnessedImages):
		return nil, recantpb.Invalidf("a backup can have images once the upgrade has been finalized")
	case req.Cursor == "":
		reply, err = s.beginImage(ctx, layout, at)
	case req.Group != 0 || len(req.After) > 0:
		return nil, recantpb.Invalidf("a cursor goes without group and after")
	case strict.Unmarshal(text, at) != nil || !layout.HasNode(cluster.NodeID(at.Node)) || !hasShards(layout, at.Group):
		return nil, recantpb.Invalidf("the cursor is not one from an image of this cluster")
	default:
		reply, err = s.page.CallOn(ctx, cluster.NodeID(at.Node), cluster.GroupID(at.Group), at)
	}
	if errors.Is(err, route.ErrDivided) {
		return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "group %d has been split", at.Group)
	} else if err != nil {
		return nil, err
	}
	page := &recantpb.BackupImage{Data: reply.Data, Ends: reply.Ends, Bundle: reply.Bundle, Signed: reply.Signed}
	if reply.Next != nil {
		next, _ := reply.Next.MarshalVT() // it has no field that can fail
		page.Cursor = base64.RawURLEncoding.EncodeToString(next)
	}
	return page, nil
}

func (s *Images) beginImage(ctx context.Context, layout *cluster.Layout, at *sourcepb.ImagePosition) (*sourcepb.ImagePage, error) {
	if !hasShards(layout, at.Group) {
		return nil, recantpb.Invalidf("group must be one of the checkpoint's")
	}
	now, err := s.router.Now(ctx, []cluster.GroupID{cluster.GroupID(at.Group)}, 0)
	if err != nil {
		return nil, err
	}
	at.From = uint64(now)
	return s.begin.Call(ctx, cluster.GroupID(at.Group), at)
}

func (s *Images) serveBegin(ctx context.Context, r *replica.Replica, at *sourcepb.ImagePosition) (*sourcepb.ImagePage, error) {
	sent, sign, err := s.notary.ResumeImage(at.After)
	if err != nil {
		return nil, err
	}
	if err := s.router.ReachStamp(ctx, r, hlc.Timestamp(at.From)); err != nil {
		return nil, err
	}
	maker := &store.Imaging{Group: r.Store(), Sent: sent.Segments, After: sent.Place()}
	if err := maker.Check(); err != nil {
		return nil, err
	}
	shards := s.host.Layout().RangeOf(r.ID())
	sent.FirstShard, sent.LastShard, sent.Copy, sent.Kits = shards.First, shards.Last, evidence.Hash{}, evidence.Hash{}

	making, stop := context.WithCancel(context.Background())
	m := &imaging{id: rand.Text(), pages: make(chan *recantpb.BackupImage, 1), stop: stop, expiry: time.AfterFunc(holdFor, stop), turn: make(chan struct{}, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		m.end()
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node is stopping")
	}
	if s.making = append(s.making, m); len(s.making) > maxImages {
		i := max(slices.IndexFunc(s.making, func(m *imaging) bool { return m.read.Load() }), 0)
		s.making[i].end()
		s.making = slices.Delete(s.making, i, i+1)
	}
	s.workers.Go(func() {
		defer close(m.pages)
		m.failure = s.make(making, r, maker, sent, sign, m.pages)
	})
	return &sourcepb.ImagePage{Next: &sourcepb.ImagePosition{Group: at.Group, Node: uint32(s.host.Self), Image: m.id}}, nil
}

// make cuts the objects into pages, and hashes them. The last page has only the statement of the whole.
func (s *Images) make(ctx context.Context, r *replica.Replica, maker *store.Imaging, sent *evidence.Image, sign func() ([]byte, error), pages chan<- *recantpb.BackupImage) error {
	pace := s.host.Budget.Start(budget.Export, budgetCaller)
	defer pace.Pause()
	maker.Job = archive.Job{Step: func() error { return errors.Join(ctx.Err(), pace.Step(ctx)) }, Pause: pace.Pause, Awaited: true}
	others := witnesses{s, r, map[cluster.NodeID]bool{}}
	maker.Confirm = func(at store.Place, question []byte, own store.Hash) error {
		pace.Pause()
		return others.confirm(ctx, at, question, own)
	}
	send := func(page *recantpb.BackupImage) error {
		pace.Pause()
		select {
		case pages <- page:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	maker.Emit = func(o store.ImageObject) (err error) {
		sum := sha256.New()
		for chunk := range slices.Chunk(o.Data, historyPageBytes) {
			if err := maker.Job.Step(); err != nil {
				return err
			}
			if o.Series != store.ImageBundles { // their descriptions have their hashes
				sum.Write(chunk)
			}
			if err := send(&recantpb.BackupImage{Data: chunk}); err != nil {
				return err
			}
		}
		end := &recantpb.BackupImage{Ends: uint32(o.Series)}
		switch o.Series {
		case store.ImageBundles:
			sent.AddBundle(o.Bundle)
			sent.UpTo, sent.Chain, end.Bundle = evidence.Stamp(o.At.Stamp), evidence.Hash(o.At.Chain), o.Bundle.Append(nil)
			if end.Signed, err = sign(); err != nil {
				return err
			}
		case store.ImageCopy:
			sent.Copy.Add(evidence.Hash(sum.Sum(nil)))
		case store.ImageKits:
			sent.Kits.Add(evidence.Hash(sum.Sum(nil)))
		}
		return send(end)
	}
	at, err := maker.Run(ctx)
	if err != nil {
		return err
	}
	sent.UpTo, sent.Chain = evidence.Stamp(at.Stamp), evidence.Hash(at.Chain)
	signed, err := sign()
	if err != nil {
		return err
	}
	return send(&recantpb.BackupImage{Signed: signed})
}

// renew returns an image that is being read, which it keeps for longer, or nil.
func (s *Images) renew(id string) *imaging {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.making, func(m *imaging) bool { return m.id == id })
	if i < 0 || !s.making[i].expiry.Stop() {
		return nil
	}
	m := s.making[i]
	m.expiry.Reset(holdFor)
	s.making = append(slices.Delete(s.making, i, i+1), m)
	return m
}

func (s *Images) servePage(ctx context.Context, r *replica.Replica, at *sourcepb.ImagePosition) (*sourcepb.ImagePage, error) {
	gone := recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "that page of the image of %s is no longer held; begin the image again", r)
	m := s.renew(at.Image)
	if m == nil {
		return nil, gone
	}
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if at.Page == m.taken {
		select {
		case page, ok := <-m.pages:
			if !ok && m.failure == nil {
				return nil, gone
			} else if !ok {
				return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "the image of %s has broken off: %s", r, recantpb.AsError(m.failure, recantpb.Code_CODE_UNAVAILABLE).Message)
			}
			m.taken, m.last = m.taken+1, page
		case <-time.After(imagePatience):
			return &sourcepb.ImagePage{Next: at}, nil
		}
	} else if at.Page+1 != m.taken || m.last == nil {
		return nil, gone
	}
	reply := &sourcepb.ImagePage{Data: m.last.Data, Ends: m.last.Ends, Bundle: m.last.Bundle, Signed: m.last.Signed}
	if reply.Ends == 0 && reply.Signed != nil {
		m.read.Store(true)
	} else {
		reply.Next = &sourcepb.ImagePosition{Group: at.Group, Node: at.Node, Image: at.Image, Page: m.taken}
	}
	return reply, nil
}
