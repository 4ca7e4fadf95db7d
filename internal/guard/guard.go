// Package guard lets operators say what callers may write. Its callers have already been authorized.
//
// One system record lists the guards, package setting takes that to every group, and package gate enforces it there, under the
// group's write lock. So a guard holds for every change after its order, on any leader. This package sets and lists them
// (guard.go), does for a leader's gate what needs other groups (leader.go), and tries a guard on history (trial.go).
package guard

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/guard/rule"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/suspension"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/internal/system/setting"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// Deps are the parts of a node that guards need.
type Deps struct {
	Router      *route.Router
	Host        *replica.Host
	Budget      *budget.Budget
	System      *system.Records
	Terms       *term.Runner
	Suspensions *suspension.Suspensions
	Registry    prometheus.Registerer
}

// Guards is one node's part in every guard.
type Guards struct {
	deps     Deps
	setting  *setting.Setting[*guardpb.Order]
	count    *route.Method[*guardpb.Counter, *guardpb.Count]
	paid     *route.Method[*guardpb.Owed, *guardpb.Owed]
	breaches *route.Method[*recantpb.GuardList, *recantpb.GuardList]
	trial    *route.Method[*guardpb.TrialPart, *guardpb.Tallies]
	books    book.Cache
	breached *prometheus.CounterVec
}

const listKey = recantpb.SystemPrefix + "guards"

// New registers the node's handlers and tasks.
func New(d Deps) *Guards {
	s := &Guards{deps: d}
	s.setting = setting.Register(d.Router, d.Terms, setting.Kind[*guardpb.Order]{
		Method: "guard.Follow", Prefix: listKey,
		Parse: func(value []byte, version hlc.Timestamp) (*guardpb.Order, error) {
			return &guardpb.Order{Version: uint64(version), List: value}, nil
		},
		Obeyed: func(v setting.View, o *guardpb.Order) (bool, error) {
			version, err := gate.GuardsVersion(v)
			return uint64(version) >= o.Version, err
		},
		Obey: func(w *store.Writer, o *guardpb.Order) { gate.SetGuards(o, w.SetRow) },
		// Nothing stops the transactions that the group had agreed to before the order.
		Then: func(ctx context.Context, r *replica.Replica) error {
			return cmp.Or(s.prepare(r), d.Router.ReachPresent(ctx, r, nil))
		},
	})
	s.count = route.Register(d.Router, "guard.Count", route.Leader, handleCount)
	s.paid = route.Register(d.Router, "guard.Paid", route.Leader, handlePaid)
	s.breaches = route.Register(d.Router, "guard.Breaches", route.Leader, handleBreaches)
	s.trial = route.Register(d.Router, "guard.Trial", route.AnyReplica, s.handleTrial)
	s.breached = prometheus.NewCounterVec(prometheus.CounterOpts{
		Namespace: "recant", Name: "guard_breaches_total", Help: "Writes and transactions that breached a guard in the shards that this node led, by what came of it.",
	}, []string{"guard", "mode"})
	d.Registry.MustRegister(s.breached)
	d.Host.Equip = func(ctx context.Context, r *replica.Replica, w *store.Writer) { gate.Equip(w, leader{ctx, s, r}) }
	term.NewLocal(d.Terms, s.lead)
	return s
}

// Reach refuses a guard that is beyond a caller.
type Reach func(*recantpb.Guard) error

func place(list []*recantpb.Guard, name string) (int, bool) {
	return slices.BinarySearchFunc(list, name, func(g *recantpb.Guard, name string) int { return strings.Compare(g.Name, name) })
}

func (s *Guards) checkFormat() error {
	if !s.deps.Router.Layout().Has(format.Guards) {
		return recantpb.Invalidf("guards need the upgrade to be finalized; run `recant cluster finalize` once every node has this release")
	}
	return nil
}

// checkRuleFormat is for a guard that has been checked.
func (s *Guards) checkRuleFormat(g *recantpb.Guard) error {
	if r, _ := rule.Compile(g.Rule); r != nil && r.NewForms && !s.deps.Router.Layout().Has(format.NewRuleForms) {
		return recantpb.Invalidf("the last release does not know a form in this rule; run `recant cluster finalize` once every node has this release")
	}
	return nil
}

// amend changes the list, and returns what the request left once every group obeys that.
func (s *Guards) amend(ctx context.Context, by records.Author, request records.Request, reason string,
	edit func([]*recantpb.Guard) ([]*recantpb.Guard, error)) ([]*recantpb.Guard, error) {
	stored, err := s.deps.System.Amend(ctx, by, listKey, request, func(stored *recantpb.Record) (system.Amendment, error) {
		list, err := book.Parse(stored.Value)
		if err == nil {
			list, err = edit(list)
		}
		if err != nil {
			return system.Amendment{}, err
		}
		switch value, err := json.Marshal(book.RecordOf(list)); {
		case err != nil || string(value) == string(stored.Value):
			return system.Amendment{}, err
		case len(value) > system.MaxPartBytes:
			return system.Amendment{}, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the guards would come to %d bytes, and the limit is %d", len(value), system.MaxPartBytes)
		}
		return system.Amendment{Doc: book.RecordOf(list), Reason: reason}, nil
	})
	if err != nil {
		return nil, err
	}
	if err := s.setting.Spread(ctx, &guardpb.Order{Version: stored.Version, List: stored.Value}); err != nil {
		return nil, system.Unfinished(err, "the change to the guard is recorded and will reach every shard")
	}
	return book.Parse(stored.Value)
}

// Set adds a guard that has been checked, or replaces the one of its name. That keeps its counts, if it binds the same changes.
func (s *Guards) Set(ctx context.Context, by records.Author, req *recantpb.SetGuardRequest, reach Reach) (*recantpb.Guard, error) {
	asked, err := req.Guard.MarshalVT()
	if err := cmp.Or(s.checkFormat(), s.checkRuleFormat(req.Guard), err); err != nil {
		return nil, err
	}
	g := proto.CloneOf(req.Guard)
	list, err := s.amend(ctx, by, by.Request("set", string(asked)), req.Reason, func(list []*recantpb.Guard) ([]*recantpb.Guard, error) {
		g.Since = uint64(s.deps.Router.Clock().Now())
		for _, other := range list { // it names the guard's counters
			g.Since = max(g.Since, uint64(hlc.Timestamp(other.Since+1).Lettered()))
		}
		i, found := place(list, g.Name)
		if !found {
			list = slices.Insert(list, i, g)
		} else if err := reach(list[i]); err != nil {
			return nil, err
		} else if list[i].GetPrefix() == g.GetPrefix() && proto.Equal(list[i].Actors, g.Actors) {
			g.Since = list[i].Since
		}
		list[i] = g
		return list, checkRoom(list)
	})
	if i, found := place(list, g.Name); found {
		return list[i], nil
	}
	return nil, err
}

// checkRoom bounds the work of judging one change.
func checkRoom(list []*recantpb.Guard) error {
	if len(list) > recantpb.MaxGuards {
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "there are %d guards, which is the limit", recantpb.MaxGuards)
	}
	for _, g := range list {
		over := slices.DeleteFunc(slices.Clone(list), func(other *recantpb.Guard) bool { return !strings.HasPrefix(g.GetPrefix(), other.GetPrefix()) })
		if len(over) > recantpb.MaxGuardsOnKey {
			return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "some keys would be under more than %d guards, which is the limit; join rules with &&", recantpb.MaxGuardsOnKey)
		}
	}
	return nil
}

// Delete drops a guard.
func (s *Guards) Delete(ctx context.Context, by records.Author, req *recantpb.DeleteGuardRequest, reach Reach) error {
	if err := s.checkFormat(); err != nil {
		return err
	}
	_, err := s.amend(ctx, by, by.Request("delete", req.Name), req.Reason, func(list []*recantpb.Guard) ([]*recantpb.Guard, error) {
		i, found := place(list, req.Name)
		if !found {
			return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no guard %q", req.Name)
		} else if err := reach(list[i]); err != nil {
			return nil, err
		}
		return slices.Delete(list, i, i+1), nil
	})
	return err
}

// breachesPatience lets a list be shown while some shard is away.
const breachesPatience = 2 * time.Second

// List returns the guards that a caller may see, with the breaches of those that it may oversee.
func (s *Guards) List(ctx context.Context, sees, oversees func(*recantpb.Guard) bool) (*recantpb.GuardList, error) {
	stored, err := s.deps.System.Read(ctx, listKey, 0)
	if err != nil {
		return nil, err
	}
	list, err := book.Parse(stored.Value)
	list = slices.DeleteFunc(list, func(g *recantpb.Guard) bool { return !sees(g) })
	if overseen := slices.DeleteFunc(slices.Clone(list), func(g *recantpb.Guard) bool { return !oversees(g) }); len(overseen) > 0 {
		s.addBreaches(ctx, overseen)
	}
	return &recantpb.GuardList{Guards: list}, err
}

func (s *Guards) addBreaches(ctx context.Context, list []*recantpb.Guard) {
	ctx, cancel := context.WithTimeout(ctx, breachesPatience)
	defer cancel()
	asked := &recantpb.GuardList{}
	for _, g := range list {
		asked.Guards, g.Breaches = append(asked.Guards, &recantpb.Guard{Name: g.Name, Since: g.Since}), &recantpb.GuardBreaches{}
	}
	for _, result := range s.breaches.CallEach(ctx, fanout.ToEach(s.deps.Router.Layout().AllGroups(), asked)) {
		for i, g := range list {
			if result.Err != nil {
				g.Breaches.Partial = true
				continue
			}
			part := result.Resp.Guards[i].Breaches
			if g.Breaches.Count += part.GetCount(); part.GetLast().GetAt() > g.Breaches.Last.GetAt() {
				g.Breaches.Last = part.Last
			}
		}
	}
}

func handleBreaches(ctx context.Context, r *replica.Replica, asked *recantpb.GuardList) (*recantpb.GuardList, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	found := &recantpb.GuardList{}
	for _, g := range asked.Guards {
		breaches, err := gate.Breaches(r.Store(), g)
		if err != nil {
			return nil, err
		}
		found.Guards = append(found.Guards, &recantpb.Guard{Breaches: breaches})
	}
	return found, nil
}
