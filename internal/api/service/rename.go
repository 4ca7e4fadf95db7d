package service

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

// newNameReason marks the suspension of a name that a user is about to get. Under settings with no prefix any name
// can be a user's present one, whenever it was suspended, so only the operator can say that it is not.
const newNameReason = "new-name"

// editableClaims are the standard claims of a user's profile that could pass for a name.
var editableClaims = []string{"name", "given_name", "middle_name", "family_name", "nickname", "preferred_username", "phone_number"}

// checkNaming refuses new names for the provider's users, but for the first prefix of settings from release 0.1.0,
// and the correction of a claim that they can edit.
func (s *Service) checkNaming(ctx context.Context, c Caller, p *auth.Policy, next auth.Naming) error {
	switch old, set := p.Naming(); {
	case !set && slices.Contains(editableClaims, next.Claim):
		return recantpb.Invalidf(`users can commonly edit the claim %q, and could then act under another's name; subject_claim cannot change later, `+
			`so choose "sub", "email", or a claim that only administrators assign`, next.Claim)
	case !set || old == next:
		return nil
	case slices.Contains(editableClaims, old.Claim) && !slices.Contains(editableClaims, next.Claim):
		if err := p.CheckNewClaim(next.Prefix, c.claims); err != nil {
			return err
		}
		return s.checkNewNamesAreSuspended(ctx, c, old.Prefix, next.Prefix)
	case old.Claim != next.Claim:
		return errNamingFixed("subject_claim", old.Claim)
	case old.Prefix != "":
		return errNamingFixed("subject_prefix", old.Prefix)
	}
	return s.checkSuspensionsHold(ctx, c, next.Prefix)
}

func errNamingFixed(setting, value string) error {
	return recantpb.Invalidf("%s cannot change, since history, revocations and suspensions know users by it; keep it %q", setting, value)
}

// checkNewNamesAreSuspended refuses a new claim that would lift a suspension. Only the operator can tell a user's new name.
// The old one stays suspended, as a delegate may still act under it.
func (s *Service) checkNewNamesAreSuspended(ctx context.Context, c Caller, oldPrefix, prefix string) error {
	list, err := s.suspensionsForRename(ctx, c)
	for _, old := range list {
		reason := fmt.Sprintf("%s of %q", newNameReason, old.Actor)
		follows := func(next *recantpb.Suspension) bool {
			return strings.HasPrefix(next.Actor, prefix) && strings.Contains(next.Reason, reason)
		}
		// With no prefix, any name may be a user's, but for the new ones.
		isNew := strings.HasPrefix(old.Actor, prefix) && strings.HasPrefix(old.Reason, newNameReason)
		if strings.HasPrefix(old.Actor, oldPrefix) && !isNew && !slices.ContainsFunc(list, follows) {
			return recantpb.Invalidf("%q is suspended, and the new subject_claim would lift that; leave it so, and first suspend that user's new name too, with the reason '%s'",
				old.Actor, reason)
		}
	}
	return err
}

// checkNotFormerName refuses to revoke a name from before a correction. That would miss what its user has handed out since.
func checkNotFormerName(p *auth.Policy, subject string) error {
	now, _ := p.Naming()
	if slices.Contains(editableClaims, now.Claim) || strings.HasPrefix(subject, now.Prefix) {
		return nil
	}
	for _, old := range p.FormerNamings {
		if slices.Contains(editableClaims, old.Claim) && old.Prefix != "" && strings.HasPrefix(subject, old.Prefix) {
			return errFormerName(subject, now)
		}
	}
	return nil
}

func errFormerName(subject string, now auth.Naming) error {
	return recantpb.Invalidf("%q is a name from before subject_claim changed, and revoking it would miss what that user has handed out since; "+
		"revoke %q followed by the user's claim %q, or a token of the cluster's own by its id", subject, now.Prefix, now.Claim)
}

const findSubjectWithin = 2 * time.Second

// checkBareName is checkNotFormerName for a subject with no prefix, which also stands for the user of that name under the default one, or under none.
// It passes if it is the subject of one of the cluster's own tokens.
func (s *Service) checkBareName(ctx context.Context, p *auth.Policy, subject string) error {
	now, _ := p.Naming()
	wasBare := func(old auth.Naming) bool { return old.Prefix == "" && old.Claim != now.Claim }
	if subject == "" || auth.IsBuiltIn(subject) || strings.HasPrefix(subject, now.Prefix) || checkNotFormerName(p, auth.DefaultSubjectPrefix+subject) == nil && !slices.ContainsFunc(p.FormerNamings, wasBare) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, findSubjectWithin)
	defer cancel()
	found := false
	err := s.eachChange(ctx, &recantpb.AuditRequest{Prefix: auth.TokenKeyPrefix}, func(change *recantpb.Change) (bool, error) {
		var token auth.TokenRecord
		err := json.Unmarshal(change.Value, &token)
		found = token.Subject == subject
		return found, err
	})
	switch {
	case found:
		return nil
	case err != nil:
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the records of tokens cannot be read: %v", err)
	}
	return errFormerName(subject, now)
}

func (s *Service) suspensionsForRename(ctx context.Context, c Caller) ([]*recantpb.Suspension, error) {
	list, err := s.deps.Rollbacks.ListSuspensions(ctx, c.author(), &recantpb.ListSuspensionsRequest{})
	if err != nil {
		return nil, about("new names for the provider's users need the list of suspensions", err)
	}
	return list.Suspensions, nil
}

func isNewName(suspension *recantpb.Suspension, prefix string) bool {
	return strings.HasPrefix(suspension.Actor, prefix) && suspension.Reason == newNameReason
}

// checkSuspensionsHold refuses a first prefix that would lift a suspension.
func (s *Service) checkSuspensionsHold(ctx context.Context, c Caller, prefix string) error {
	list, err := s.suspensionsForRename(ctx, c)
	if err != nil {
		return err
	}
	suspended := map[string]bool{}
	for _, suspension := range list {
		suspended[suspension.Actor] = true
	}
	for _, suspension := range list {
		actor, renamed := suspension.Actor, prefix+suspension.Actor
		if !isNewName(suspension, prefix) && !suspended[renamed] && auth.IsName(renamed) {
			return recantpb.Invalidf("%q is suspended, and the new subject_prefix would lift that; suspend %q first, with the reason %q", actor, renamed, newNameReason)
		}
	}
	return nil
}

// checkPrefixIsFree refuses settings under which a user could have the name of one of the cluster's own tokens.
func (s *Service) checkPrefixIsFree(ctx context.Context, p *auth.Policy, provider *auth.Provider) error {
	// No token has been issued under the present prefix since it was checked, nor under the default one after a removal.
	if last, _ := p.Naming(); last.Prefix == provider.SubjectPrefix && (p.Provider != nil || last.Prefix == auth.DefaultSubjectPrefix) {
		return nil
	}
	var good []string
	now := s.deps.Signer.Now()
	err := s.eachChange(ctx, &recantpb.AuditRequest{Prefix: auth.TokenKeyPrefix}, func(change *recantpb.Change) (bool, error) {
		var token auth.TokenRecord
		err := json.Unmarshal(change.Value, &token)
		id := strings.TrimPrefix(change.Key, auth.TokenKeyPrefix)
		if provider.Owns(token.Subject) && token.Expires.After(now) && p.Accepts(id, token.Subject, token.Issued, token.Generation, token.Lineage) {
			good = append(good, id)
		}
		return false, err
	})
	if err != nil || len(good) == 0 {
		return err
	}
	return recantpb.Invalidf("under the subject_prefix %q, a user could be taken for a job that has tokens of the cluster's own. Replace and revoke those first: %s (%d in all)",
		provider.SubjectPrefix, strings.Join(good[:min(len(good), 10)], ", "), len(good))
}
