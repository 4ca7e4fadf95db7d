package auth

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func issuedBy(s *Signer, by *Claims, subject string) (string, *Claims, error) {
	return s.Issue(Grant{Subject: subject, Roles: []Role{Operator}, TTL: time.Hour, By: by})
}

// The model has the whole tree, and ends tokens one by one. Only one that is far from the first may end needlessly.
func TestRecallsAgreeWithAWalkOfTheTree(t *testing.T) {
	type token struct {
		*Claims
		parent *token
		depth  int
		ended  bool
	}
	for seed := range uint64(100) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1_800_000_000, 0)
		s := NewSigner(testKey(1), "c1", func() time.Time { now = now.Add(300 * time.Millisecond); return now })
		_, first, _ := issuedBy(s, nil, "admin")
		tokens := []*token{{Claims: first}}
		for range 60 {
			good := slices.DeleteFunc(slices.Clone(tokens), func(k *token) bool { return s.Check(k.Claims) != nil })
			if len(good) == 0 {
				break
			}
			caller, target, kept := good[max(0, len(good)-1-random.IntN(3))], tokens[random.IntN(len(tokens))], tokens[random.IntN(len(tokens))]
			if random.IntN(8) > 0 {
				_, claims, err := issuedBy(s, caller.Claims, fmt.Sprint("s", random.IntN(12)))
				if err != nil {
					t.Fatal(err)
				}
				tokens = append(tokens, &token{Claims: claims, parent: caller, depth: caller.depth + 1})
				continue
			}
			from, named := IssuerOf(target.Subject, target.ID, target.issued), func(k *token) bool { return k == target }
			if random.IntN(2) == 0 {
				from, named = Issuer{Subject: target.Subject}, func(k *token) bool { return k.Subject == target.Subject }
			}
			edit(t, s, func(p *Policy) { p.Recall(from, []string{kept.ID}, caller.Claims) })
			for _, k := range tokens {
				for at := k; at.parent != nil && at != kept && at != caller && !k.ended; at = at.parent {
					k.ended = named(at.parent)
				}
				if err := s.Check(k.Claims); k.ended && err == nil || !k.ended && err != nil && k.depth <= namedIssuers+1 {
					t.Fatalf("seed %d: a token at depth %d gives %v, and the model says that ended is %v", seed, k.depth, err, k.ended)
				}
			}
		}
	}
}

func TestATokenThatIsRenewedDailyNeitherGrowsNorEscapes(t *testing.T) {
	s := NewSigner(testKey(1), "c1", time.Now)
	_, first, _ := issuedBy(s, nil, "admin")
	_, stolen, _ := issuedBy(s, first, "olga")
	token, last := "", stolen
	for range 1000 {
		var err error
		if token, last, err = issuedBy(s, last, "renewer"); err != nil || len(token) > 1600 {
			t.Fatalf("a token of %d bytes, %v", len(token), err)
		}
	}
	wantCode(t, s, "before", token, accepted)
	edit(t, s, func(p *Policy) { p.Recall(IssuerOf("olga", stolen.ID, stolen.issued), nil, first) })
	wantCode(t, s, "after", token, unauthenticated)
	if _, _, err := issuedBy(s, last, "late"); err == nil {
		t.Error("a token that has ended issued another")
	}
}

func TestRecallsLastAsLongAsTheKeys(t *testing.T) {
	s := NewSigner(testKey(1), "c1", time.Now)
	_, first, _ := issuedBy(s, nil, "admin")
	rotate(t, s)
	_, olga, _ := issuedBy(s, first, "olga")
	job, _, _ := issuedBy(s, olga, "job")
	edit(t, s, func(p *Policy) { p.Recall(Issuer{Subject: "olga"}, nil, first); _ = p.Retire(time.Now()) })
	wantCode(t, s, "once older keys are retired", job, unauthenticated)
	rotate(t, s)
	edit(t, s, func(p *Policy) { _ = p.Retire(time.Now()) })
	if left := s.policy.Load().Signing.Recalls; len(left) > 0 {
		t.Errorf("%v outlasts every token that it ends", left)
	}
}
