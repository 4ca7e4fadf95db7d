package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/api/httpapi"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/recantpb"
)

// This build writes only the last release's format and its own. A cluster in an older one leaves it with all nodes stopped, and
// for good. So a node whose layout is that old touches nothing until an operator has asked for the step, and every member has been
// heard to be asked too. Until then the old build can be put back.
//
// The step itself is to open the folder, in format.Previous. All is read as it is, each group changes format at an entry of its
// log, and the control group's leader puts the format in the layout. No old rule is ever applied beside a new one, since no
// node runs across the step. An old layout may also be this disk's alone, so a node follows any member that has upgraded.
const (
	// upgradedFile keeps release 0.1.0 from opening the folder.
	upgradedFile = dataDir + "/upgraded"

	greetEvery    = 200 * time.Millisecond
	greetedAtOnce = 32
	// A stop of all nodes is not at once, so a wait is only worth a warning after a while.
	warnAfter = 3 * time.Second
	warnEvery = time.Minute
	// A node that is not told to upgrade listens for this long for a member that has.
	refuseAfter = 5 * time.Second
	// maxNamed keeps a large cluster's message readable.
	maxNamed = 10
)

// leaveOldFormat returns nil once the folder may be opened. certain says that its data is known to be this node's.
// It adds to o.UpgradeWithout the names that other members were given.
func leaveOldFormat(ctx context.Context, o *Options, layout *cluster.Layout, certain bool) error {
	stored, err := readStoredIdentity(o.FS, o.Dir)
	if err != nil {
		return err
	}
	identity := stored.Identity
	_, err = o.FS.Stat(o.FS.PathJoin(o.Dir, upgradedFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	// An identity from release 0.1.0 gets its checksum only after the upgrade.
	marked := err == nil
	unchecked := stored.Checksum == "" && (!marked || !certain)
	if !isOld(layout) && !unchecked {
		return nil
	}
	if err := identity.CheckKeys(); err != nil {
		return fmt.Errorf("%s is damaged; put back a copy of this node's own: %w", o.FS.PathJoin(o.Dir, identityFile), err)
	}
	for _, name := range o.UpgradeWithout {
		if _, err := layout.Named(name); err != nil {
			return fmt.Errorf("--upgrade-without: %w", err)
		}
	}
	config, err := identity.TLS()
	if err != nil {
		return err
	}
	r := &rollCall{Options: *o, without: slices.Clone(o.UpgradeWithout), tls: config, identity: identity, view: cluster.NewView(layout), self: identity.Layout.Node(identity.Self)}
	defer func() { o.UpgradeWithout = r.excused() }()
	if isOld(layout) {
		r.explainAs(explainStop)
		if err := r.standBy(ctx, false, nil, r.awaitAll); err != nil {
			return err
		}
	}
	if !unchecked {
		return nil
	}
	if err := r.compareWithPeers(ctx, certain); err != nil || marked {
		return err
	}
	if err := durable.MakeDir(o.FS, o.FS.PathJoin(o.Dir, dataDir)); err != nil {
		return err
	}
	return durable.Replace(o.FS, o.FS.PathJoin(o.Dir, upgradedFile), []byte("This folder has left format 1.\n"))
}

func isOld(layout *cluster.Layout) bool { return layout.Format < format.Previous }

// rollCall is one node's wait for the others.
type rollCall struct {
	Options
	tls      *tls.Config
	identity *cluster.Identity
	view     *cluster.View
	self     cluster.Node

	mu      sync.Mutex
	missing map[string]string // by name, why each node was not counted in the last round
	message func(reasons string) string
	without []string // UpgradeWithout, and that of each member that has heard from all the rest
}

func (r *rollCall) excused() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.without
}

// greet asks a member for its greeting, and follows it in whom to go without.
func (r *rollCall) greet(ctx context.Context, n cluster.Node) (peer.Greeting, error) {
	g, err := peer.AskGreeting(ctx, r.Dial, r.tls, n)
	if hasUpgraded(g) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.without = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.without, g.Without))))
	}
	return g, err
}

// hasUpgraded takes no earlier build's word, since that still writes a format that is old to this one.
func hasUpgraded(g peer.Greeting) bool { return g.Upgraded && !isEarlierBuild(g) }

func isEarlierBuild(g peer.Greeting) bool { return g.Newest < format.Newest }

func (r *rollCall) othersIn(layout *cluster.Layout) []cluster.Node {
	return slices.DeleteFunc(layout.Members(), func(n cluster.Node) bool { return n.ID == r.self.ID })
}

// standBy answers peers and probes, and says what the node waits for, until await returns.
func (r *rollCall) standBy(ctx context.Context, heardAll bool, compare peer.Comparer, await func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	ports, err := listen(r.Options, r.self)
	if err != nil {
		return err
	}
	ports.grpc.Close() // clients pass over a node that refuses them
	if !cluster.Private(r.self.HTTP) {
		ports.http = tls.NewListener(ports.http, r.tls)
	}
	probes := &http.Server{Handler: httpapi.NotServing(r.explain), ReadHeaderTimeout: 10 * time.Second}
	defer probes.Close()
	unwilling := !heardAll && !r.Upgrade
	if unwilling { // it is about to exit, which whoever has started it must see
		ports.http.Close()
	} else {
		serving.Go(func() { _ = probes.Serve(ports.http) }) // it ends when it is closed
	}
	standby := peer.Standby{Identity: r.identity, TLS: r.tls, View: r.view, HeardAll: heardAll, Unwilling: unwilling, Compare: compare, Without: r.excused}
	serving.Go(func() { standby.Serve(ctx, ports.peer) })
	serving.Go(func() {
		for pause := warnAfter; !unwilling && wait.Sleep(ctx, pause); pause = warnEvery {
			r.Log.Warn(r.explain().Message)
		}
	})
	serving.Go(func() { r.stopAtCrash(ctx, stop) })
	return await(ctx)
}

func (r *rollCall) awaitAll(ctx context.Context) error {
	if !r.Upgrade {
		return r.awaitUpgraded(ctx)
	}
	// All must answer in one round, since one that answered earlier may have been put back. Asking only
	// the missing ones in between spares a large cluster.
	layout := r.view.Layout()
	others := r.othersIn(layout)
	for asked, turn := others, 0; ; turn++ {
		missing, upgraded := r.round(ctx, asked)
		switch {
		case ctx.Err() != nil:
			return errStopped
		case upgraded || !isOld(r.view.Layout()):
			return nil
		case r.view.Layout() != layout: // an earlier release has brought it
			layout = r.view.Layout()
			others = r.othersIn(layout)
			asked = others
		case len(missing) == 0 && len(asked) == len(others):
			r.Log.Info("upgrading the cluster; its earlier release cannot be put back", "from_format", max(layout.Format, 1))
			return nil
		case len(missing) == 0:
			asked = others
		default:
			// Any node that has upgraded ends the wait, so one that has answered is asked too.
			if asked = missing; !slices.Contains(missing, others[turn%len(others)]) {
				asked = append(asked, others[turn%len(others)])
			}
			wait.Sleep(ctx, greetEvery)
		}
	}
}

// awaitUpgraded refuses to go on, unless the cluster is soon found to have left the format of this node's layout.
func (r *rollCall) awaitUpgraded(ctx context.Context) error {
	brief, cancel := context.WithTimeout(ctx, refuseAfter)
	defer cancel()
	for others := r.othersIn(r.view.Layout()); len(others) > 0 && brief.Err() == nil; wait.Sleep(brief, greetEvery) {
		if _, upgraded := r.round(brief, others); upgraded || !isOld(r.view.Layout()) {
			return nil
		}
	}
	if ctx.Err() != nil {
		return errStopped
	}
	return recantpb.Invalidf("this folder is from a release before 0.5.0, or from a cluster whose upgrade to 0.5.0 was never finalized. Nothing has been changed. "+
		"To upgrade, take a backup with the old program, stop every node, and start each with --upgrade (for a local cluster: recant local up --upgrade). "+
		"That cannot be undone. If the cluster is in format %d or later already, and only this folder is old, start another node first", format.Previous)
}

// errStopped says that the node was stopped before the upgrade.
var errStopped = errors.New("stopped before the upgrade")

// round returns the nodes that hold this one up, and whether any has upgraded, for which it had heard from all.
func (r *rollCall) round(ctx context.Context, nodes []cluster.Node) (missing []cluster.Node, upgraded bool) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var anyUpgraded atomic.Bool
	reasons := askEach(nodes, func(n cluster.Node) string {
		switch g, err := r.greet(ctx, n); {
		case hasUpgraded(g):
			anyUpgraded.Store(true)
			enough()
		case errors.Is(err, peer.ErrFormat1), err == nil && isEarlierBuild(g): // even if it is named: it is not absent
			return "still runs an earlier release"
		case g.Unwilling:
			return "was started without --upgrade"
		case err != nil && !slices.Contains(r.UpgradeWithout, n.Name):
			return "does not answer"
		case g.LayoutVersion > r.view.Layout().Version && len(r.UpgradeWithout) == 0:
			return "may know of more members, and goes first"
		}
		return ""
	})
	why := map[string]string{}
	for i, n := range nodes {
		if why[n.Name] = reasons[i]; reasons[i] != "" {
			missing = append(missing, n)
		}
	}
	r.noteMissing(why)
	return missing, anyUpgraded.Load()
}

// askEach returns the nodes' answers, in their order.
func askEach[T any](nodes []cluster.Node, ask func(cluster.Node) T) []T {
	answers := make([]T, len(nodes))
	var asks errgroup.Group
	asks.SetLimit(greetedAtOnce)
	for i, n := range nodes {
		asks.Go(func() error { answers[i] = ask(n); return nil })
	}
	_ = asks.Wait() // none fails
	return answers
}

func (r *rollCall) noteMissing(why map[string]string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missing = why
}

func (r *rollCall) explainAs(message func(reasons string) string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.message = message
}

func (r *rollCall) explain() *recantpb.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var reasons []string
	for _, n := range r.view.Layout().Nodes {
		if why := r.missing[n.Name]; why != "" && len(reasons) < maxNamed {
			reasons = append(reasons, "; "+n.Name+" "+why)
		}
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s", r.message(strings.Join(reasons, "")))
}

func explainStop(reasons string) string {
	return "this cluster's format is older than the last release's, so its upgrade takes a stop of all nodes" + reasons + ". Nothing has been written. " +
		"Stop every node and start each with this build and --upgrade, or put the old build back here. " +
		"If a node is gone, add --upgrade-without NODE"
}
