// Package service is the one layer that every transport calls. It decides who is calling, what they
// may do and whether their request is well formed, so the packages behind it can trust their input.
//
// A token that is limited to key prefixes neither touches nor learns of a key outside them.
// Every error that a call returns is a *recantpb.Error. A call may change its request.
package service

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/replay"
	"github.com/harbor-mutual/recant/internal/guard"
	"github.com/harbor-mutual/recant/internal/query"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// Deps are the parts of a node that the service guards.
type Deps struct {
	Signer     *auth.Signer
	Clock      Clock
	Router     Router
	Records    Records
	Indexes    *query.Indexes
	Guards     *guard.Guards
	Replays    *replay.Replays
	Audits     Audits
	Rollbacks  Rollbacks
	Cluster    Cluster
	Membership Membership
	Evidence   Evidence
	Backups    Backups
	SignIn     SignIn
	Recoveries Recoveries
	Repairs    Repairs
	// Standby may be nil.
	Standby Standby
	// Owed keeps the records of operations that could not be recorded first. It may be nil.
	Owed File
	// Registry takes the request metrics. If it is nil, they are not exported.
	Registry prometheus.Registerer
	// Log, unless it is nil, gets the calls that fail or take SlowCall. Zero stands for UsualSlowCall.
	Log      *slog.Logger
	SlowCall time.Duration
}

// Clock is the node's hybrid logical clock.
type Clock interface {
	Admit(ctx context.Context, t hlc.Timestamp) error
	Latest() hlc.Timestamp
	Outwait(ctx context.Context, t hlc.Timestamp) error
	Token() hlc.Timestamp
	Now() hlc.Timestamp
}

// SignIn says whether the signer's policy can be trusted. Package signin has the rules.
type SignIn interface {
	Confirm(ctx context.Context, arrived time.Time) error
	TryConfirm(ctx context.Context, arrived time.Time) error
	Replace(ctx context.Context, token string) (string, error)
	Spread(ctx context.Context) error
	Informed(ctx context.Context) error
}

// Router knows where the shards' leaders are.
type Router interface {
	Routes() *recantpb.RoutesResponse
	Epoch() uint64
	Layout() *cluster.Layout
}

// Service serves the public calls. It is safe for concurrent use.
type Service struct {
	stopping atomic.Bool
	// ShareDebts, if it is set before use, passes owed records to other nodes' TakeDebts.
	// It fails if none took them, and among has a node other than this one.
	ShareDebts func(ctx context.Context, text []byte, among []cluster.NodeID) error

	deps    Deps
	metrics *metrics
	calls   callLog
	shares  admit.Shares
	owed    owed
}

// New returns the service over d.
func New(d Deps) *Service {
	s := &Service{deps: d, metrics: newMetrics(d.Registry), calls: callLog{log: d.Log, slow: cmp.Or(d.SlowCall, UsualSlowCall)}}
	s.shares.AdmitLarge = func(caller string) error {
		return d.Records.AdmitBatch(records.InBulk(context.Background()), budget.Lane{Caller: caller}, 0)
	}
	s.exportShares()
	return s
}

// After returns the causal token for a reply. Take it once the call has returned.
func (s *Service) After() hlc.Timestamp {
	return max(s.deps.Clock.Token(), 1) // zero is not a version
}

// RoutesEpoch returns a number that changes whenever the answer of Routes does.
func (s *Service) RoutesEpoch() uint64 { return s.deps.Router.Epoch() }

// readyPatience is under the one second that probes commonly allow.
const readyPatience = 750 * time.Millisecond

// Ready returns nil if the node should be sent traffic.
func (s *Service) Ready() error {
	if s.stopping.Load() {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node is about to stop")
	}
	ctx, cancel := context.WithTimeout(context.Background(), readyPatience)
	defer cancel()
	if err := s.deps.Cluster.Ready(); err != nil {
		return recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
	}
	return s.deps.SignIn.Informed(ctx)
}

// GiveNotice has Ready fail from now on, while calls are still served.
func (s *Service) GiveNotice() { s.stopping.Store(true) }

// rule is what all requests for one call have in common.
type rule struct {
	// name labels the call's metrics.
	name string
	// anyOf lists the roles that allow the call. None means that any valid token does.
	anyOf []auth.Role
	// changes says that the call may have had an effect even though it failed.
	changes bool
	// unordered says that the call ignores the causal token, so that it works on a node that does
	// not know the time yet.
	unordered bool
	// cutOff says which callers may make the call on a node that cannot confirm the policy, and so
	// has to go by its own copy. If it is nil, none may.
	cutOff func(*auth.Claims) bool
	// recovers lets in the token that a recovery has made void as it applied it.
	recovers bool
	// leadsAway says that the call only helps a client to another node, so a fenced one asks nobody else about the caller.
	leadsAway bool
	// items is how many a request has. If it fails as a whole, each counts as failed.
	items int
	// waits is how long the caller has asked it to wait, which does not make it slow.
	waits time.Duration
}

func (r rule) withItems(count int) rule {
	r.items = count
	return r
}

func anyone(*auth.Claims) bool { return true }

func anOperator(c *auth.Claims) bool { return c.Has(auth.Operator) }

// serve runs call if the rule lets the caller in, gives its error a code, and counts it.
func serve[Resp any](ctx context.Context, s *Service, c Caller, r rule, call func() (*Resp, error)) (*Resp, error) {
	start := time.Now()
	var resp *Resp
	unexplained := recantpb.Code_CODE_UNAVAILABLE
	err := s.letIn(ctx, c, r, start)
	took := stages{letIn: time.Since(start)}
	if err == nil {
		if r.changes {
			unexplained = recantpb.Code_CODE_OUTCOME_UNKNOWN
			resp, err = call()
		} else {
			resp, err = contained(call)
		}
	}
	took.worked = time.Since(start)
	failure := recantpb.AsError(err, unexplained)
	if r.changes {
		s.awaitSuspensions(ctx, resp, failure)
	}
	if !r.unordered {
		if err := s.deps.Clock.Outwait(ctx, s.newestShown(resp, failure)); err != nil && !r.mendsCluster() {
			failure = unconfirmed(err, unexplained)
		}
	}
	took.ended = time.Since(start)
	s.metrics.observe(r.name, failure.GetCode(), took.ended)
	s.metrics.observeItems(r, resp, failure)
	if failure = s.calls.note(ctx, c, r, took, resp, failure); failure != nil {
		return nil, failure
	}
	return resp, nil
}

func contained[Resp any](call func() (*Resp, error)) (_ *Resp, err error) {
	defer contain.Panic(&err)
	return call()
}

func (s *Service) letIn(ctx context.Context, c Caller, r rule, arrived time.Time) error {
	if err := cmp.Or(s.deps.Recoveries.Serves(), s.deps.Router.Layout().CheckSeam()); err != nil && r.cutOff == nil {
		return err
	}
	if !r.unordered {
		// A node that does not know the time cannot judge the expiry, and need not wait for the policy to say so.
		if err := s.deps.Clock.Admit(ctx, 0); err != nil {
			return err
		}
	}
	if err := s.checkToken(ctx, c, r, arrived); err != nil {
		return err
	}
	if len(r.anyOf) > 0 && !slices.ContainsFunc(r.anyOf, c.claims.Has) {
		return forbiddenf("%s needs the role %s, and the token of %q has %s",
			r.name, auth.JoinRoles(r.anyOf, " or "), c.claims.Subject, auth.JoinRoles(c.claims.Roles, ", "))
	}
	if err := s.checkLaterHistory(ctx, c, r); err != nil || r.unordered {
		return err
	}
	if c.After.CheckUnit() != nil { // only a node that did not know the time gave such a token, and it orders nothing
		c.After = 0
	}
	err := s.deps.Clock.Admit(ctx, c.After)
	if recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID {
		return about("the causal token", err)
	}
	return err
}

// checkToken judges the caller's token again, by a policy that is known to be new. It was verified by
// whichever the node had, and a stream's when that opened, which may be long ago.
func (s *Service) checkToken(ctx context.Context, c Caller, r rule, arrived time.Time) (err error) {
	if c.void != nil && !r.recovers {
		return c.void
	}
	if r.cutOff != nil && r.cutOff(c.claims) {
		err = s.deps.SignIn.TryConfirm(ctx, arrived)
	} else {
		err = s.deps.SignIn.Confirm(ctx, arrived)
	}
	if err != nil {
		return err
	}
	if err = s.deps.Signer.Check(c.claims); err != nil && s.Renew(c).claims != c.claims {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the identity provider's settings have just changed; send the request again")
	}
	return err
}

func (c Caller) author() records.Author {
	return records.Author{Subject: c.claims.Subject, Prefixes: c.claims.Prefixes, Actor: c.actor, After: c.After, IdempotencyKey: c.IdempotencyKey, Ticket: c.Ticket}
}
