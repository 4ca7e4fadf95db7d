package service

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

// A provider's settings from release 0.1.0 may have no prefix. A user who is named like a subject of the cluster's own
// tokens then changes nothing, as history could not tell the two apart.

// A look at the subjects is good for this long from its start, and a new token is held back for as long. So no node that
// takes such a user's change can lack the subject of a token that has been handed out.
const issuedEvery = time.Second

// issuedSubjects are those that the records of tokens have.
type issuedSubjects struct {
	subjects sync.Map
	// read is the last record's version.
	read atomic.Uint64
	// looked is the start of the last look that came to its end, or nil.
	looked atomic.Pointer[time.Time]
}

func (s *Service) checkNamesake(ctx context.Context, c Caller, r rule) error {
	if !r.changes || !c.claims.Unprefixed() {
		return nil
	}
	err := s.learnSubjects(ctx, r)
	if _, taken := s.issued.subjects.Load(c.claims.Subject); taken {
		return forbiddenf("%q is also the subject of a token that the cluster has issued; an operator must give the provider a subject_prefix", c.claims.Subject)
	}
	if err == nil || r.mendsCluster() {
		return nil
	}
	return about("the provider has no subject_prefix, so its users' changes need the records of the cluster's own tokens", err)
}

// outwaitLooks comes between the record of a token and the reply that has it.
func (s *Service) outwaitLooks() {
	if s.deps.Signer.HasUnprefixedProvider() {
		time.Sleep(issuedEvery + issuedEvery/10) // clocks differ in their rates
	}
}

func (s *Service) learnSubjects(ctx context.Context, r rule) error {
	known, began := &s.issued, time.Now()
	last := known.looked.Load()
	if last != nil && began.Sub(*last) < issuedEvery {
		return nil
	}
	if last != nil && r.mendsCluster() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, issuedEvery)
		defer cancel()
	}
	err := s.eachChange(ctx, &recantpb.AuditRequest{Prefix: auth.TokenKeyPrefix, From: known.read.Load()}, func(change *recantpb.Change) (bool, error) {
		var token auth.TokenRecord
		err := json.Unmarshal(change.Value, &token)
		known.subjects.Store(token.Subject, true)
		known.read.Store(change.Version)
		return false, err
	})
	if err == nil {
		known.looked.Store(&began)
	}
	return err
}
