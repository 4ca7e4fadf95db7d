package orders

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/signin"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/suspension"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// Replayer is the part of a node that serves.
type Replayer struct {
	Layout      func() *cluster.Layout
	Signer      *auth.Signer
	SignIn      *signin.Follower
	Records     *records.Records
	System      *system.Records
	Suspensions *suspension.Suspensions
}

// Replay is the epoch.Replay. It gives again the orders that only restrict, unless their giver has been revoked since.
// It goes by what the records say, so a repeat changes nothing.
func (r *Replayer) Replay(ctx context.Context, text json.RawMessage, fromMember bool) (left []string, _ error) {
	var lost lostOrders
	if err := strict.JSON(text, &lost); err != nil {
		return nil, err
	}
	giver, err := r.tokens(ctx, lost)
	if err != nil {
		return nil, err
	}
	for _, o := range lost.Orders {
		o.Barred = o.Barred || !fromMember // anybody may have a removed node's disk
		settled, err := r.replay(ctx, o, giver)
		if err != nil {
			return nil, err
		}
		if !settled {
			left = append(left, o.Key)
		}
	}
	return left, nil
}

// tokens returns a Giver that has only the tokens of both histories.
func (r *Replayer) tokens(ctx context.Context, lost lostOrders) (auth.Giver, error) {
	g := auth.Giver{Lost: map[string]bool{}}
	for id, token := range lost.Tokens {
		g.Tokens, g.Lost[id] = append(g.Tokens, token.Claims(id)), true
	}
	for req, more := (&recantpb.ScanRequest{Prefix: auth.TokenKeyPrefix, Limit: recantpb.DefaultPageRows}), true; more; more = req.Cursor != "" {
		page, err := r.Records.Scan(ctx, records.Author{Subject: cluster.Actor}, req)
		if err != nil {
			return g, err
		}
		for _, stored := range page.Records {
			token, err := parseToken(stored.Value)
			if err != nil {
				return g, err
			}
			g.Tokens = append(g.Tokens, token.Claims(strings.TrimPrefix(stored.Key, auth.TokenKeyPrefix)))
		}
		req.Cursor = page.Cursor
	}
	slices.SortFunc(g.Tokens, func(a, b *auth.Claims) int { return a.Issued().Compare(b.Issued()) })
	return g, nil
}

func (r *Replayer) replay(ctx context.Context, o order, g auth.Giver) (settled bool, err error) {
	by, why := records.Author{Subject: cluster.Actor, Actor: o.Subject}, fmt.Sprintf("given again: a fenced disk has this order as version %s", o.Version)
	p, err := r.policy(ctx, 0)
	if g.Subject, g.At, g.Then = o.Subject, o.Version.Time(), p; err == nil && !o.Barred { // a barred one may be ahead of this cluster's clock
		g.Then, err = r.policy(ctx, o.Version)
	}
	if err != nil || o.Suspension == nil && o.Revocation == nil {
		return false, err
	}
	if o.Suspension != nil {
		return r.Suspensions.Replay(ctx, by, o.Suspension, why, !o.Barred && p.Trusts(g))
	}
	return r.revoke(ctx, by, o, why, g)
}

func (r *Replayer) policy(ctx context.Context, asOf hlc.Timestamp) (*auth.Policy, error) {
	stored, err := r.System.Read(ctx, auth.PolicyKey, asOf)
	if err != nil {
		return nil, err
	}
	return r.Signer.ParsePolicy(stored.Value)
}

func (r *Replayer) revoke(ctx context.Context, by records.Author, o order, why string, g auth.Giver) (settled bool, _ error) {
	stored, err := r.System.Amend(ctx, by, auth.PolicyKey, records.Request{}, func(stored *recantpb.Record) (none system.Amendment, _ error) {
		p, err := r.Signer.ParsePolicy(stored.Value)
		if err != nil {
			return none, err
		}
		p.NumberRecallsIn(r.Layout().LastRecovery().Epoch)
		if settled = p.Has(o.Revocation, g.Then); settled || o.Barred || !p.Trusts(g) || !p.Replay(o.Revocation, g, r.Signer.Now()) {
			return none, nil
		}
		settled = true
		value, err := p.Encode(r.Signer)
		return system.Amendment{Doc: json.RawMessage(value), Reason: why}, err
	})
	if err != nil || !settled {
		return false, err
	}
	if err := r.Signer.Adopt(hlc.Timestamp(stored.Version), stored.Value); err != nil {
		return false, err
	}
	return true, r.SignIn.Spread(ctx)
}
