package auth

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// recallsInEpoch is more than any epoch has.
const recallsInEpoch = 1 << 32

// NumberRecallsIn puts the next recall after all that a recovery may have lost. A token that outlived those would otherwise outlive it too.
func (p *Policy) NumberRecallsIn(epoch uint64) {
	p.Signing.Recalled = max(p.Signing.Recalled, epoch*recallsInEpoch)
}

// Revocation is what one change of the policy made void. It can be replayed on a history that has lost that change.
type Revocation struct {
	Tokens   map[string]time.Time `json:"tokens,omitempty"`
	Subjects map[string]time.Time `json:"subjects,omitempty"`
	Recalls  []Recall             `json:"recalls,omitempty"`
}

// RevokedSince compares the policy with the version before it. It returns nil if the change was of another kind.
func (p *Policy) RevokedSince(before *Policy) *Revocation {
	added := func(now, before map[string]time.Time) map[string]time.Time {
		now = maps.Clone(now)
		maps.DeleteFunc(now, func(name string, at time.Time) bool { return at.Equal(before[name]) })
		return now
	}
	r := &Revocation{Tokens: added(p.RevokedTokens, before.RevokedTokens), Subjects: added(p.RevokedSubjects, before.RevokedSubjects), Recalls: p.recallsSince(before)}
	if len(r.Tokens)+len(r.Subjects)+len(r.Recalls) == 0 {
		return nil
	}
	return r
}

func (p *Policy) recallsSince(before *Policy) []Recall {
	return slices.DeleteFunc(slices.Clone(p.Signing.Recalls), func(r Recall) bool { return r.Number <= before.Signing.Recalled })
}

// Giver is the operator who gave an order in a history that was lost. History has their subject, and not their token.
type Giver struct {
	Subject string
	At      time.Time
	// Then is the surviving history's policy at that time.
	Then *Policy
	// Tokens are everybody's that are on record, oldest first. Lost has the IDs of those that only the lost history has.
	Tokens []*Claims
	Lost   map[string]bool
}

// recorded returns the tokens on record with which the order may have been given.
func (g Giver) recorded() []*Claims {
	return slices.DeleteFunc(slices.Clone(g.Tokens), func(c *Claims) bool {
		return c.Subject != g.Subject || !c.Has(Operator) || c.issued.After(g.At) || c.Expires.Before(g.At) || g.Then.refusesTraced(c) != nil
	})
}

// unrecorded returns stand-ins for the tokens that a subject may have held at a time with no record, if the policy accepts them.
func (p *Policy) unrecorded(subject string, at time.Time) (tokens []*Claims) {
	switch {
	case subject == successorSubject: // the cluster's first
		tokens = append(tokens, &Claims{Subject: subject})
	case subject == rescueSubject:
		tokens = append(tokens, &Claims{Subject: subject, issued: at, generation: math.MaxUint32})
	case p.Provider.Owns(subject):
		tokens = append(tokens, &Claims{Subject: subject, issued: at, provider: p.Provider, name: strings.TrimPrefix(subject, p.Provider.SubjectPrefix)})
	}
	if r := p.Signing.Recoverer; r != nil && p.Successor(at).Subject == subject {
		tokens = append(tokens, &Claims{Subject: subject, issued: r.At, generation: p.Signing.Oldest})
	}
	return slices.DeleteFunc(tokens, p.hasEnded)
}

// hasEnded is true even of an operator's token that has expired since it was revoked.
func (p *Policy) hasEnded(c *Claims) bool {
	return p.Refuses(c) != nil || c.ID != "" && slices.ContainsFunc(p.Signing.Recalls, func(r Recall) bool { return r.Token == c.ID })
}

// Trusts reports whether the giver is known to have had a token, and none that they may have used has been made void since.
func (p *Policy) Trusts(g Giver) bool {
	used := append(g.recorded(), g.Then.unrecorded(g.Subject, g.At)...)
	return len(used) > 0 && !slices.ContainsFunc(used, p.hasEnded)
}

// Has reports whether the policy has a revocation, or one of the same tokens or subjects that was made in its place.
func (p *Policy) Has(r *Revocation, then *Policy) bool {
	for subject, upTo := range r.Subjects {
		return !p.RevokedSubjects[subject].Before(upTo) // there is only one, and the recalls are its own
	}
	for id := range r.Tokens {
		if _, revoked := p.RevokedTokens[id]; !revoked && r.Tokens[id].After(p.Signing.Dropped.Expiry) {
			return false
		}
	}
	since := p.recallsSince(then)
	return !slices.ContainsFunc(r.Recalls, func(lost Recall) bool {
		return !slices.ContainsFunc(since, func(made Recall) bool { return made.Issuer == lost.Issuer && made.keepsOnly(lost.Kept) })
	})
}

func (r *Recall) keepsOnly(ids []string) bool {
	return !slices.ContainsFunc(r.Kept, func(id string) bool { return !slices.Contains(ids, id) })
}

// Replay adds a revocation that the policy lacks. It returns false, and the policy must be discarded, if that would
// end what a later revocation of the same token has kept, or might leave no operator.
func (p *Policy) Replay(r *Revocation, g Giver, now time.Time) bool {
	since, hadOperator := p.recallsSince(g.Then), p.hasKnownOperator(g, now)
	maps.Copy(p.RevokedTokens, r.Tokens)
	maps.Copy(p.RevokedSubjects, r.Subjects)
	for _, lost := range r.Recalls {
		if lost.Token != "" && slices.ContainsFunc(since, func(made Recall) bool { return made.Issuer == lost.Issuer }) {
			return false
		}
		p.Recall(lost.Issuer, p.keptLate(lost, g.Tokens), &Claims{}) // it keeps its own caller already
	}
	return len(r.Recalls) == 0 || p.hasKnownOperator(g, now) || !hadOperator && p.mayHaveUnrecordedOperator(now)
}

// keptLate returns what a recall keeps if it is made late. A revoked subject may have got new tokens meanwhile, and handed out others with them.
func (p *Policy) keptLate(r Recall, tokens []*Claims) []string {
	renewed := map[string]bool{}
	judge := func(id string, issuedBy []Issuer) {
		if len(issuedBy) > 0 && renewed[issuedBy[len(issuedBy)-1].Token] {
			r.Kept = append(slices.Clip(r.Kept), id)
		}
	}
	for _, c := range tokens {
		judge(c.ID, c.lineage.IssuedBy)
		if r.Token == "" && r.names(Issuer{Subject: c.Subject}) && p.Refuses(c) == nil && !r.ends(c.ID, c.lineage.IssuedBy) {
			renewed[c.ID] = true
		}
	}
	judge(p.ProviderOrigin.ID, p.ProviderOrigin.SetBy)
	return r.Kept
}

// hasKnownOperator counts a token with no record only if the giver is known to have held it.
func (p *Policy) hasKnownOperator(g Giver, now time.Time) bool {
	if held := g.Then.unrecorded(g.Subject, g.At); g.Subject != rescueSubject && len(g.recorded()) == 0 && len(held) > 0 && !slices.ContainsFunc(held, p.hasEnded) {
		return true
	}
	return slices.ContainsFunc(g.Tokens, func(c *Claims) bool {
		keyMayBeLost := g.Lost[c.ID] && c.generation > 0
		return c.Has(Operator) && !c.Limited() && c.Expires.After(now) && !keyMayBeLost && !p.hasEnded(c)
	})
}

func (p *Policy) mayHaveUnrecordedOperator(now time.Time) bool {
	return len(p.unrecorded(successorSubject, now)) > 0 || p.Provider != nil && p.ProviderOrigin.RevokedWith == "" && len(p.Provider.operatorRules()) > 0
}
