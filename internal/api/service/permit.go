package service

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// A permit lets a reader ask again for a moment that was the present when it was shown, so that several lists agree.
// It opens nothing that its holder could not have read then: it is for one moment, one subject and one set of prefixes.
//
// Only a list's first page gives one. A later page would renew it. A read takes its moment from its keys' groups
// alone, and if those are quiet, that is the past of the others.
//
// It goes beside as_of, and not in its place, so a caller that was given none is refused, and not answered for the present.
const permitLife = time.Hour

// permitPrefix is all of a permit but the time at which it was given. No cursor or receipt begins so.
func (c Caller) permitPrefix(asOf uint64) string {
	holder := fmt.Appendf(nil, "%q %q", c.claims.Subject, slices.Sorted(slices.Values(c.claims.Prefixes)))
	return fmt.Sprintf("permit %s %.16x ", hlc.Timestamp(asOf), sha256.Sum256(holder))
}

func (s *Service) permit(c Caller, asOf uint64) string {
	return s.deps.Signer.Seal(c.permitPrefix(asOf) + hlc.FromTime(s.deps.Signer.Now()).String())
}

// pastRequest is one that takes a permit.
type pastRequest interface {
	GetAsOf() uint64
	GetPermit() string
}

// permitRule is readRule for such a request. Its call must begin with checkPermit.
func permitRule(name string, req pastRequest) rule {
	r := readRule(name, req.GetAsOf())
	if req.GetPermit() != "" {
		r.anyOf = []auth.Role{auth.Reader, auth.Auditor}
	}
	return r
}

// checkPermit lets a list that has begun go on past the hour, as its cursor alone would.
func (s *Service) checkPermit(c Caller, req pastRequest, begun bool) error {
	switch sealed := req.GetPermit(); {
	case sealed == "":
		return nil
	case req.GetAsOf() == 0:
		return recantpb.Invalidf("a permit needs the as_of that came with it")
	case c.claims.Has(auth.Auditor):
		return nil
	}
	given, ok := s.openPermit(c, req)
	if !ok {
		return forbiddenf("the permit is damaged, or is for another as_of, subject, set of prefixes or cluster; start again without as_of")
	}
	if !begun && s.deps.Signer.Now().Sub(given).Abs() > permitLife {
		return forbiddenf("the permit is over an hour old; start again without as_of")
	}
	return nil
}

func (s *Service) openPermit(c Caller, req pastRequest) (given time.Time, ok bool) {
	if len(req.GetPermit()) > maxCursorBytes {
		return given, false
	}
	text, _ := s.deps.Signer.Open(req.GetPermit())
	text, ok = strings.CutPrefix(text, c.permitPrefix(req.GetAsOf()))
	at, err := hlc.Parse(text)
	return at.Time(), ok && err == nil
}
