// Package node puts a node together from its parts, and runs it.
package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/audit"
	"github.com/harbor-mutual/recant/internal/auth"
	"github.com/harbor-mutual/recant/internal/backup/source"
	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/control"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/peer"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback"
	"github.com/harbor-mutual/recant/internal/route"
	"github.com/harbor-mutual/recant/internal/service"
	"github.com/harbor-mutual/recant/internal/signin"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wal"
	"github.com/harbor-mutual/recant/internal/wire"
)

// A clean stop spends at most handoverTime on moving leaders, and drainTime on requests in flight.
const (
	handoverTime = 3 * time.Second
	drainTime    = 5 * time.Second
)

type node struct {
	Options
	identity *cluster.Identity
	view     *cluster.View
	control  *control.Control
	wall     *skewedClock
	host     *replica.Host
	router   *route.Router
	service  *service.Service
	tokens   *auth.Signer
	signIn   *signin.Follower
	watch    *evidence.Watch
	backups  *source.Source
	metrics  *prometheus.Registry
	// ended is closed when a stop has run out of patience with its callers.
	ended chan struct{}
}

// Run serves until ctx ends or the node is removed, and then hands its leadership over. It returns an error if the disk fails.
func Run(ctx context.Context, o Options) error {
	o = o.withDefaults()
	identity, err := ReadIdentity(o.FS, o.Dir)
	if err != nil {
		return err
	}
	o.Log = o.Log.With("node", identity.Layout.Node(identity.Self).Name)
	view := cluster.NewView(loadLayout(o, identity))
	if err := checkMember(view.Layout(), identity.Self); err != nil {
		return err
	}
	for {
		err := runOnce(ctx, o, identity, view)
		if !errors.Is(err, store.ErrDamaged) || identity.Layout.Replicas() == 1 {
			return err
		}
		o.Log.Error("the store is damaged, and will be rebuilt from the other replicas", "error", err)
		if err := setAsideStore(o.FS, o.Dir); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

func runOnce(ctx context.Context, o Options, identity *cluster.Identity, view *cluster.View) (err error) {
	st, err := store.Open(o.FS, o.FS.PathJoin(o.Dir, storeDir), view.Layout().GroupsOn(identity.Self), o.Store)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, st.Close()) }()
	ports, err := listen(o, identity.Layout.Node(identity.Self))
	if err != nil {
		return err
	}
	defer ports.close()
	n := &node{Options: o, identity: identity, view: view, ended: make(chan struct{}), wall: &skewedClock{Options: o}}
	if err := n.assemble(st); err != nil {
		return err
	}
	defer n.backups.Close()
	return n.run(ctx, ports)
}

func (n *node) assemble(st *store.Store) error {
	layout, self := n.identity.Layout, n.identity.Self
	clock, background := hlc.NewClock(), budget.New(n.Cores)
	n.wall.reload()
	peers, err := peer.New(peer.Config{Identity: n.identity, View: n.view, Clock: clock, Wall: n.wall.now, Dial: n.Dial, Log: n.Log})
	if err != nil {
		return err
	}
	n.host, err = replica.Open(replica.Config{
		Self: self, View: n.view, Clock: clock, Peers: peers, Store: st, Budget: background, Log: n.Log, RetainBytes: n.RetainBytes,
		WAL: wal.Options{
			FS: n.FS, Dir: n.FS.PathJoin(n.Dir, logDir), FileBytes: n.LogFileBytes,
			MarkFS: n.MarkFS, MarkPath: n.MarkFS.PathJoin(n.MarkDir, fmt.Sprintf("recant-%s-%d.mark", layout.ID, self)),
		},
	})
	if err != nil {
		return err
	}
	n.router, n.metrics = route.New(n.host, n.DirectUpTo), newRegistry(n.host)
	wire.RegisterNodesServer(peers.Services(), reporter{host: n.host, cpuTime: n.CPUTime})
	n.watch = evidence.NewWatch(n.router, n.host, n.FS.PathJoin(n.Dir, divergedDir), n.metrics)
	signer, err := evidence.NewSigner(n.identity)
	if err != nil {
		return err
	}
	notary := evidence.NewNotary(signer, n.watch)
	n.backups = source.New(n.router, n.host, notary)
	recs := records.New(n.router, background)
	background.Protect(func() uint64 { return recs.Calls() + n.host.EntriesApplied() })
	n.tokens = auth.NewSigner(n.identity.TokenKey, layout.ID, func() time.Time { return clock.Now().Time() })
	if n.signIn, err = signin.New(n.tokens, n.router, policyCopy{n.FS, n.Dir}, n.metrics, n.Log); err != nil {
		return err
	}
	n.control = control.New(n.router, n.host, n.identity, recs)
	n.service = service.New(service.Deps{
		Signer: n.tokens, InTouch: n.signIn.InTouch,
		Clock: clock, Router: n.router, Records: recs, Audits: audit.New(n.router, background),
		Evidence: notary, Backups: n.backups,
		Rollbacks: rollback.New(n.router, n.host, recs, background, n.Log),
		Cluster:   overseer{n.host, n.control}, Membership: n.control, Ended: n.ended, Registry: n.metrics,
	})
	return nil
}

// run keeps the replicas and the peers going until the last caller has been answered.
func (n *node) run(ctx context.Context, ports listeners) error {
	inner, stop := context.WithCancel(context.Background())
	defer stop()
	ctx, removed := context.WithCancel(ctx)
	defer removed()
	tasks, inner := errgroup.WithContext(inner)
	first := n.view.Layout()
	tasks.Go(func() error { n.keepLayout(inner, first, removed); return nil })
	tasks.Go(func() error { n.control.Run(inner); return nil })
	tasks.Go(func() error { return n.host.Run(inner) })
	tasks.Go(func() error { n.host.Peers.Run(inner, ports.peer, n.host); return nil })
	tasks.Go(func() error { n.watch.Run(inner); return nil })
	tasks.Go(func() error { return n.tend(inner) })
	tasks.Go(func() error { n.signIn.Run(inner); return nil })
	tasks.Go(func() error { return n.offerRescue(inner) })
	tasks.Go(func() error {
		select {
		case <-n.Crash:
			stop()
		case <-inner.Done():
		}
		return nil
	})
	tasks.Go(func() error {
		defer stop()
		return n.serveCallers(inner, ctx.Done(), ports)
	})
	return tasks.Wait()
}

// tend follows the clock-offset file, and deletes a damaged store once its replacement has caught up.
func (n *node) tend(ctx context.Context) error {
	ticker := time.NewTicker(50 * time.Millisecond)
	defer ticker.Stop()
	for cleared := false; ; n.wall.reload() {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		if !cleared && !slices.ContainsFunc(n.host.Replicas(), func(r *replica.Replica) bool { return r.Store().Durable().Index == 0 }) {
			if err := n.FS.RemoveAll(n.FS.PathJoin(n.Dir, damagedDir)); err != nil {
				return err
			}
			cleared = true
		}
	}
}
