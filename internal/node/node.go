// Package node puts a node together from its parts, and runs it.
package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/orders"
	"github.com/harbor-mutual/recant/internal/access/signin"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/archiver"
	"github.com/harbor-mutual/recant/internal/audit"
	"github.com/harbor-mutual/recant/internal/backupsource"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/replay"
	"github.com/harbor-mutual/recant/internal/control"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/guard"
	"github.com/harbor-mutual/recant/internal/query"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/recovery/epoch"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/standby"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/suspension"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/internal/txn"
)

// A clean stop spends at most handoverTime on moving leaders, drainTime on callers' requests in flight, and as long again on peers'.
const (
	handoverTime = 3 * time.Second
	drainTime    = 5 * time.Second
)

type node struct {
	Options
	identity   *cluster.Identity
	view       *cluster.View
	control    *control.Control
	keeper     *epoch.Keeper
	standby    *standby.Standby
	saved      savedLayout
	wall       *skewedClock
	host       *replica.Host
	router     *route.Router
	service    *service.Service
	tokens     *auth.Signer
	signIn     *signin.Follower
	watch      *evidence.Watch
	notary     *evidence.Notary
	backups    *backupsource.Source
	images     *backupsource.Images
	archiver   *archiver.Archiver
	conflicts  *index.Index
	metrics    *prometheus.Registry
	records    *records.Records
	stamps     *stamper
	hasSalvage atomic.Bool
	// origin is nil unless a restore has yet to be put on record.
	origin  atomic.Pointer[Origin]
	repairs *repair.Repairs
}

// Run serves until ctx ends or the node is removed, and then hands its leadership over. It returns an error if the disk fails.
// If the disk hangs during a stop, it returns with the node's files still open.
func Run(ctx context.Context, o Options) error {
	o = o.withDefaults()
	if err := o.prepareMarkDir(); err != nil {
		return err
	}
	identity, err := ReadIdentity(o.FS, o.Dir)
	if err != nil {
		return err
	}
	o.Log = o.Log.With("node", identity.Layout.Node(identity.Self).Name)
	p := &process{Options: o, identity: identity}
	if p.folder, err = openEpoch(o); err != nil {
		return err
	}
	if err := p.open(ctx); errors.Is(err, errStopped) {
		return nil
	} else if err != nil {
		return err
	}
	for {
		var running atomic.Pointer[node]
		err := unlessStopHangs(ctx, func() bool { return running.Load().diskHangs() }, func() error {
			background := o.NewBudget(o.Cores)
			return p.withStore(background, func(o Options, st *store.Store) error { return p.runOnce(ctx, o, st, background, &running) })
		})
		if again, err := p.mend(ctx, err); !again || err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// process is what outlasts a node's stops to mend or empty its own folder.
type process struct {
	Options
	identity *cluster.Identity
	folder   *epoch.Folder
	view     *cluster.View
	settled  epoch.Outcome
}

// open returns once the node may open its data. It first empties that, if a fence has made it due.
func (p *process) open(ctx context.Context) error {
	if _, err := checkLabels(p.Options); err != nil {
		return err
	}
	if err := p.folder.EmptyIfDue(p.empty); err != nil {
		return err
	}
	p.view = cluster.NewView(p.folder.Layout(loadLayout(p.Options, p.identity)))
	if err := checkMember(p.view.Layout(), p.identity.Self); err != nil {
		return err
	}
	if err := fetchRestored(ctx, p.Options); err != nil {
		return err
	}
	return openFolder(ctx, &p.Options, p.view.Layout())
}

// mend takes the error with which the node has stopped, and reports whether it is to run again.
func (p *process) mend(ctx context.Context, err error) (again bool, _ error) {
	if due, ok := errors.AsType[*epoch.Due](err); ok {
		if err = p.settle(ctx, due); err == nil {
			return true, p.open(ctx)
		}
	}
	if !errors.Is(err, store.ErrDamaged) || p.identity.Layout.Replicas() == 1 {
		return false, err
	}
	p.Log.Error("the store is damaged, and will be rebuilt from the other replicas", "error", err)
	return true, setAsideStore(p.FS, p.Dir)
}

// withStore has the store open for as long as use runs, and gives that the options with which it was opened.
func (p *process) withStore(background *budget.Budget, use func(Options, *store.Store) error) (err error) {
	o, view := p.Options, p.view
	o.Store.ActiveFormat = func() cluster.Format { return view.Layout().ActiveFormat() }
	o.Store.OnFormat = view.Shown
	o.Store.Archive = newArchive(o, view, background)
	o.Store.Rest, o.Store.Strained = background.Rest, background.Strained
	st, err := store.Open(o.FS, o.FS.PathJoin(o.Dir, storeDir), view.Layout().SeatsOn(p.identity.Self), o.Store)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, st.Close()) }()
	defer o.Store.Archive.Close()
	return use(o, st)
}

func (p *process) runOnce(ctx context.Context, o Options, st *store.Store, background *budget.Budget, running *atomic.Pointer[node]) error {
	identity, view := p.identity, p.view
	ports, err := listen(o, identity.Layout.Node(identity.Self))
	if err != nil {
		return err
	}
	defer ports.close()
	n := &node{Options: o, identity: identity, view: view, wall: &skewedClock{Options: o}, stamps: newStamper()}
	defer n.stamps.close()
	if err := n.beginStamps(); err != nil {
		return err
	}
	if err := n.assemble(st, background, epoch.Config{Folder: p.folder, Settled: p.settled}); err != nil {
		return err
	}
	defer n.standby.Close()
	defer n.backups.Close()
	defer n.images.Close()
	defer n.notary.Close()
	defer n.router.Close()
	defer n.records.Transactions().Close()
	for _, g := range st.Groups() { // the saved layout may be older than the store, which is by now known to be this node's
		view.Shown(g.Format())
	}
	running.Store(n)
	return n.run(ctx, ports)
}

func (n *node) assemble(st *store.Store, background *budget.Budget, keeping epoch.Config) error {
	origin, err := readOrigin(n.FS, n.Dir)
	if err != nil {
		return err
	}
	n.origin.Store(origin)
	self := n.identity.Self
	clock := hlc.NewClock()
	n.wall.reload()
	peers, err := peer.New(peer.Config{Identity: n.identity, View: n.view, Clock: clock, Wall: n.wall.now, TrustWall: n.TrustClock, Dial: n.dialer(), Log: n.Log, UpgradeWithout: n.UpgradeWithout})
	if err != nil {
		return err
	}
	n.host, err = replica.Open(replica.Config{
		Self: self, View: n.view, Clock: clock, Peers: peers, Store: st, Budget: background, Log: n.Log, CPUTime: n.CPUTime, Cores: n.Cores,
		RetainBytes: n.RetainBytes, KeptLogBytes: n.KeptLogBytes, DivideRows: DivideRows, JustMade: n.JustMade, Frozen: keeping.Folder.Halted(),
		WAL: wal.Options{
			FS: n.FS, Dir: n.FS.PathJoin(n.Dir, logDir), FileBytes: n.LogFileBytes,
			MarkFS: n.MarkFS, MarkPath: n.markPath(), Boot: n.boot(),
			Lost: exists(n.Options, acceptFile), Reached: n.stamps.current().reached, Changed: n.stamps.noteLog,
		},
	})
	if err != nil {
		return err
	}
	n.router, n.metrics = route.New(n.host, n.DirectUpTo), newRegistry(n.host)
	n.archiver = archiver.New(n.router, n.host, n.Store.Archive)
	n.archiver.Register(n.metrics)
	n.watch = evidence.NewWatch(n.router, n.host, n.FS.PathJoin(n.Dir, divergedDir), n.metrics)
	signer, err := evidence.NewSigner(n.identity)
	if err != nil {
		return err
	}
	n.notary = evidence.NewNotary(signer, n.watch)
	recs := records.New(n.router, background, txn.NewHub(n.router, n.host))
	n.records = recs
	recs.JudgeLoadBy(n.Cores, n.CPUTime)
	n.tokens = n.newSigner(clock)
	n.tokens.KnowsRestore, n.tokens.RunTime = n.checkOrigin, peers.Odometer.Read
	n.startOdometer()
	n.signIn = signin.New(n.tokens, n.router, n.host, recs, n.policyCopy(), n.metrics, n.Log)
	n.host.OnLead(recs.ExpireOutcomes)
	n.control = control.New(n.router, n.host, n.identity, recs)
	n.backups = backupsource.New(n.router, n.host, n.notary, n.control.Mover())
	n.images = backupsource.NewImages(n.router, n.host, n.notary)
	n.host.OnLeadControl(n.control.ExpireRequests)
	keeping.Host, keeping.Router, keeping.Control, keeping.SignIn = n.host, n.router, n.control, n.signIn
	if n.keeper, err = epoch.New(keeping); err != nil {
		return err
	}
	if err := n.openStandby(); err != nil {
		return err
	}
	registerEpochMetrics(n.metrics, n.keeper, n.hasSalvage.Load)
	wire.RegisterNodesServer(peers.Services(), reporter{host: n.host, keeper: n.keeper, standby: n.standby, hasSalvage: n.hasSalvage.Load, archiver: n.archiver, watch: n.watch, cpuTime: n.CPUTime})
	rollbacks, finished := newRollbacks(n.router, n.host, recs, background, n.Log, n.Options), backupsource.NewFinished(n.router, n.host)
	rollbacks.repairs.AddRecordStep(n.signIn.Repair)
	rollbacks.repairs.AddRecordStep(guard.Repair, store.GuardsState)
	rollbacks.repairs.AddStep(n.control.RepairPartitions, store.PartitionsState)
	rollbacks.repairs.AddStep(query.Repair, store.CatalogState)
	if err := rollbacks.repairs.CheckSteps(); err != nil {
		return err
	}
	rollbacks.repairs.Plan, n.repairs = n.keeper.Last, rollbacks.repairs
	n.conflicts = rollbacks.indexes
	registerMarkMetrics(n.metrics, n.conflicts)
	registerHedgeMetrics(n.metrics, recs)
	indexes := query.New(query.Deps{Router: n.router, Budget: background, Records: recs, System: rollbacks.system, Terms: rollbacks.terms})
	rollbacks.forReplays.Indexes = indexes
	guards := guard.New(guard.Deps{
		Router: n.router, Host: n.host, Budget: background, System: rollbacks.system, Terms: rollbacks.terms, Suspensions: rollbacks.Suspensions, Registry: n.metrics,
	})
	replayer := &orders.Replayer{Layout: n.host.Layout, Signer: n.tokens, SignIn: n.signIn, Records: recs, System: rollbacks.system, Suspensions: rollbacks.Suspensions}
	n.keeper.Replay = replayer.Replay
	n.metrics.MustRegister(newRollbackMetrics(n.host, rollbacks.Survey), newBackupMetric(finished))
	n.service = service.New(service.Deps{
		Signer: n.tokens, SignIn: n.signIn, Repairs: rollbacks.repairs, Recoveries: n.keeper, Standby: n.standby,
		Clock: clock, Router: n.router, Records: recs, Indexes: indexes, Guards: guards, Audits: audit.New(n.router, background),
		Evidence: n.notary, Backups: backups{n.backups, n.images, finished, rollbacks.Suspensions}, Rollbacks: rollbacks, Replays: replay.New(rollbacks.forReplays),
		Cluster: restoredOverseer{overseer{n.host, n.control, n.keeper, n.standby}, n, rollbacks.IsReadOnly}, Membership: membership{n.control, n.Store.Archive}, Owed: folderFile{n.FS, n.FS.PathJoin(n.Dir, owedFile)}, Registry: n.metrics,
		Log: n.Log, SlowCall: n.SlowCall,
	})
	if err := n.openDebts(); err != nil {
		n.Log.Error("some operations may be missing from history, as this file cannot be read", "file", owedFile, "error", err)
	}
	n.control.CheckJoinToken, n.control.MirrorInStep, n.standby.SaveLayout = n.service.CheckJoinToken, n.standby.InStep, n.saveView
	if n.BatchesWaited != nil {
		n.control.BatchesWaited = n.BatchesWaited
	}
	return nil
}

// backups is the service's one view of them.
type backups struct {
	*backupsource.Source
	*backupsource.Images
	*backupsource.Finished
	*suspension.Suspensions
}

// run keeps the replicas and the peers going until the last caller has been answered.
func (n *node) run(ctx context.Context, ports listeners) error {
	inner, stop := context.WithCancel(context.Background())
	defer stop()
	ctx, removed := context.WithCancel(ctx)
	defer removed()
	tasks, inner := errgroup.WithContext(inner)
	n.saved = savedLayout{make(chan struct{}, 1), n.view.Layout()}
	tasks.Go(func() error { n.keepLayout(inner, removed); return nil })
	tasks.Go(func() error { n.control.Run(inner); return nil })
	tasks.Go(func() error { return n.host.Run(inner) })
	tasks.Go(func() error { return n.keeper.Run(inner) })
	tasks.Go(func() error { return n.standby.Run(inner) })
	tasks.Go(func() error { n.host.Peers.Run(inner, ports.peer, n.host); return nil })
	tasks.Go(func() error { n.conflicts.Run(inner); return nil })
	tasks.Go(func() error { n.watchSalvage(inner); return nil })
	tasks.Go(func() error { n.watch.Run(inner); return nil })
	tasks.Go(func() error { n.archiver.Run(inner); return nil })
	tasks.Go(func() error { n.followClockOffset(inner); return nil })
	tasks.Go(func() error { return n.clearDamagedStore(inner) })
	tasks.Go(func() error { return n.tendVolumes(inner) })
	tasks.Go(func() error { n.signIn.Run(inner); return nil })
	tasks.Go(func() error { return n.recordOrigin(inner, n.records) })
	tasks.Go(func() error { n.service.PayDebts(inner); return nil })
	tasks.Go(func() error { n.endUntraced(inner); return nil })
	tasks.Go(func() error { n.keepOdometer(inner); return nil })
	tasks.Go(func() error { return n.offerRescue(inner) })
	tasks.Go(func() error { n.stopAtCrash(inner, stop); return nil })
	tasks.Go(func() error {
		defer stop()
		return n.serveCallers(inner, ctx.Done(), ports)
	})
	return tasks.Wait()
}

// followClockOffset follows the clock-offset file.
func (n *node) followClockOffset(ctx context.Context) {
	for wait.Sleep(ctx, 50*time.Millisecond) {
		n.wall.reload()
	}
}
