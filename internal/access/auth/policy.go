package auth

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// PolicyKey is the system record that holds the Policy. It is one record, so that a change to it is
// atomic and a node learns all of it from one shard.
const PolicyKey = recantpb.SystemPrefix + "signin"

// Policy says which tokens the cluster accepts. It is kept in history, so it holds nothing secret.
type Policy struct {
	Signing  Signing   `json:"signing"`
	Provider *Provider `json:"provider,omitzero"`
	// ProviderOrigin changes with Provider.
	ProviderOrigin ProviderOrigin `json:"provider_origin,omitzero"`
	// ReplacedUntraced may have been set by releases up to 0.4.0, and no longer means anything.
	ReplacedUntraced bool `json:"replaced_untraced,omitzero"`
	// FormerNamings are those of earlier settings but for the present one's, the latest last.
	FormerNamings []Naming `json:"former_namings,omitempty"`
	// RestoredAt is when the cluster was last restored or recovered from data that may lack revocations. A provider's older tokens are void.
	RestoredAt time.Time `json:"restored_at,omitzero"`
	// RevokedTokens has, by ID, when each revoked token expires anyway.
	RevokedTokens map[string]time.Time `json:"revoked_tokens,omitempty"`
	// RevokedSubjects has, for a subject, the moment up to which its tokens are void.
	RevokedSubjects map[string]time.Time `json:"revoked_subjects,omitempty"`
	// Forgotten is the latest such moment that has been dropped as too old. That may have been by a wrong time,
	// so no provider's token from up to then is accepted.
	Forgotten time.Time `json:"forgotten,omitzero"`
}

// Signing lists the keys that may sign the cluster's own tokens. Generation 0 is the key in every
// node's folder. In each later one, a node that is asked for a token makes a key of its own, which
// never leaves its memory.
type Signing struct {
	// Cluster is whose keys these are. A cluster restored from another's history starts afresh.
	Cluster    string    `json:"cluster"`
	Generation uint32    `json:"generation"`
	Began      time.Time `json:"began,omitzero"`
	// Oldest is the first generation that has not been retired.
	Oldest uint32 `json:"oldest"`
	// Keys has the generation of each public key.
	Keys map[string]uint32 `json:"keys,omitempty"`
	// Recalls are in order, and are kept while a key may have signed what they end. Recalled counts all that there have been.
	Recalls  []Recall `json:"recalls,omitempty"`
	Recalled uint64   `json:"recalled,omitzero"`
	// Dropped says when revocations were last dropped, and the latest expiry among all that have been.
	Dropped Dropped `json:"dropped,omitzero"`
	// Recoverer is set from a recovery that voids every token until the keys are next retired.
	Recoverer *Recoverer `json:"recoverer,omitzero"`
	// Keepers is here because a restored cluster must start without it.
	Keepers Keepers `json:"keepers,omitzero"`
}

// Dropped keeps tokens void if the time goes back.
type Dropped struct {
	// At is a Signer's Stamp, as tokens are dated by that.
	At     time.Time `json:"at"`
	Expiry time.Time `json:"expiry"`
}

// Keepers says which nodes hold the policy while its shard is down. Package signin has the rules.
type Keepers struct {
	// Layout is the version from which the last of the sets was chosen.
	Layout uint64             `json:"layout"`
	Sets   [][]cluster.NodeID `json:"sets"`
}

// ParsePolicy decodes a value of PolicyKey for the signer's cluster.
func (s *Signer) ParsePolicy(value []byte) (*Policy, error) { return ParsePolicy(value, s.clusterID) }

// ParsePolicy decodes a value of PolicyKey. An absent one is the policy of a new cluster.
func ParsePolicy(value []byte, clusterID string) (*Policy, error) {
	p := &Policy{RevokedTokens: map[string]time.Time{}, RevokedSubjects: map[string]time.Time{}, Signing: Signing{Keys: map[string]uint32{}}}
	if len(value) > 0 {
		if err := json.Unmarshal(value, p, json.RejectUnknownMembers(true)); err != nil {
			return nil, fmt.Errorf("the record %s: %w", PolicyKey, err)
		}
	}
	if p.Signing.Cluster != clusterID {
		p.Signing = Signing{Cluster: clusterID, Keys: map[string]uint32{}}
	}
	return p, nil
}

// Encode returns the policy as a value, without the revocations of tokens that have expired by now.
func (p *Policy) Encode(s *Signer) ([]byte, error) {
	now := s.Now()
	for id, expires := range p.RevokedTokens {
		if last := p.Signing.Dropped; expires.Before(now) {
			delete(p.RevokedTokens, id)
			p.Signing.Dropped = Dropped{At: later(last.At, s.Stamp()), Expiry: later(last.Expiry, expires)}
		}
	}
	value, err := json.Marshal(p, json.Deterministic(true))
	if len(value) > recantpb.MaxValueBytes {
		return nil, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
			"the sign-in record would pass %d bytes; rotate the signing keys and retire the old ones, which drops old revocations", recantpb.MaxValueBytes)
	}
	return value, err
}

func later(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare).UTC()
}

// Rotate begins a generation of signing keys. Tokens of earlier ones stay good.
func (p *Policy) Rotate(now time.Time) {
	p.Signing.Generation++
	p.Signing.Began = now.UTC()
}

// Retire voids every generation but the newest.
func (p *Policy) Retire(now time.Time) error {
	keys := &p.Signing
	if keys.Generation == 0 {
		return recantpb.Invalidf("there are no earlier signing keys to retire; rotate them first")
	}
	keys.Oldest, keys.Recoverer = keys.Generation, nil
	maps.DeleteFunc(keys.Keys, func(_ string, generation uint32) bool { return generation < keys.Oldest })
	keys.Recalls = slices.DeleteFunc(keys.Recalls, func(r Recall) bool { return r.Generation < keys.Oldest })
	// Whatever these covered has now lost its key, or is too old a token of the provider's.
	for subject, upTo := range p.RevokedSubjects {
		if upTo.Before(keys.Began) && now.Sub(upTo) > maxProviderTokenAge+maxProviderLead {
			delete(p.RevokedSubjects, subject)
			p.Forgotten = later(p.Forgotten, upTo)
		}
	}
	return nil
}

// revokedUpTo returns the latest revocation of a token's subject, under any of its names. No earlier date can be
// spared, not even one that the cluster's clock jumped over: the provider's clock may have shown it.
func (p *Policy) revokedUpTo(c *Claims) (upTo time.Time, revoked bool) {
	for _, subject := range p.revocableAs(c) {
		if at, ok := p.RevokedSubjects[subject]; ok {
			upTo, revoked = later(upTo, at), true
		}
	}
	return upTo, revoked
}

// Refuses returns why the policy does not accept a token whose signature was good, or nil if it does.
func (p *Policy) Refuses(c *Claims) error { return cmp.Or(p.checkTraced(c), p.refusesTraced(c)) }

func (p *Policy) refusesTraced(c *Claims) error {
	_, listed := p.Signing.Keys[c.key]
	_, revoked := p.RevokedTokens[c.ID]
	upTo, subjectRevoked := p.revokedUpTo(c)
	if c.provider != nil {
		upTo = upTo.Add(maxProviderLead) // a token from before the revocation may be dated this late
	}
	switch {
	case c.provider != nil && !c.provider.equal(p.Provider):
		return unauthenticatedf("the identity provider's settings no longer allow the token")
	case c.provider != nil && p.ProviderOrigin.RevokedWith != "":
		return unauthenticatedf("the identity provider's settings go back to a token of %q that has been revoked; an operator must set them again", p.ProviderOrigin.RevokedWith)
	case c.provider != nil && c.issued.Before(p.RestoredAt.Truncate(time.Second)): // providers count in seconds
		return unauthenticatedf("the token is from before the cluster was restored or recovered, at %s; sign in again", p.RestoredAt.Format(time.RFC3339))
	case c.provider != nil && !p.Forgotten.IsZero() && !c.issued.After(p.Forgotten.Add(maxProviderLead)):
		return unauthenticatedf("the token is from before a revocation that has been dropped; sign in again")
	case c.provider == nil && c.generation < p.Signing.Oldest:
		return unauthenticatedf("the key that signed the token has been retired")
	case c.key != "" && !listed:
		return errForeign
	case revoked:
		return unauthenticatedf("the token has been revoked")
	// Only one that was issued while the prefix was being set gets here. The first token has no issuer, and keeps its subject.
	case c.provider == nil && len(c.lineage.IssuedBy) > 0 && p.Provider.Owns(c.Subject):
		return unauthenticatedf("subjects that begin with %q are now kept for the identity provider's users; ask an operator to revoke this token, and for one with another subject", p.Provider.SubjectPrefix)
	case subjectRevoked && !c.issued.After(upTo):
		return unauthenticatedf("the tokens of %q up to %s have been revoked", c.Subject, upTo.Format(time.RFC3339))
	}
	return p.recalled(c.ID, c.lineage)
}

// KeepsOperator reports whether an operator's token would still be one under the policy, whose provider's settings may be new.
func (p *Policy) KeepsOperator(token string, c *Claims) bool {
	if c.provider == nil || p.Provider == nil || p.Provider.Issuer != c.provider.Issuer || p.Provider.equal(c.provider) {
		return p.Refuses(c) == nil
	}
	c, err := p.Provider.verify(token, c.providerKeys)
	return err == nil && p.Refuses(c) == nil && c.Has(Operator) && !c.Limited()
}

// adopted is the policy that a signer goes by. It does not change.
type adopted struct {
	*Policy
	version hlc.Timestamp
	value   []byte
	// providerKeys is nil if there is no provider.
	providerKeys *keySet
	// serial tells it from all others, of any signer. It is never zero.
	serial uint64
}

var serials atomic.Uint64

// Adopt makes the signer go by a version of PolicyKey, unless it has seen a later one.
func (s *Signer) Adopt(version hlc.Timestamp, value []byte) error {
	for old := s.policy.Load(); old == nil || old.version < version; old = s.policy.Load() {
		p, err := s.ParsePolicy(value)
		if err != nil {
			return err
		}
		s.policy.CompareAndSwap(old, s.successor(old, p, version, value))
	}
	return nil
}

// successor keeps the provider's keys of old, which may be nil, if the issuer is the same.
func (s *Signer) successor(old *adopted, p *Policy, version hlc.Timestamp, value []byte) *adopted {
	next := &adopted{Policy: p, version: version, value: value, serial: serials.Add(1)}
	switch {
	case p.Provider == nil:
	case old != nil && old.Provider != nil && old.Provider.Issuer == p.Provider.Issuer:
		next.providerKeys = old.providerKeys
	default:
		next.providerKeys = newKeySet(p.Provider.Issuer, s.now, cmp.Or(s.Log, slog.New(slog.DiscardHandler)))
	}
	return next
}

// Adopted returns the version of PolicyKey that the signer goes by, and its value.
func (s *Signer) Adopted() (hlc.Timestamp, []byte) {
	p := s.policy.Load()
	return p.version, p.value
}

// Keepers returns those of the adopted policy. They must not be changed.
func (s *Signer) Keepers() Keepers { return s.policy.Load().Signing.Keepers }
