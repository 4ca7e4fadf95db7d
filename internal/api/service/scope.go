package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/rollback/warnings"
	"github.com/harbor-mutual/recant/recantpb"
)

// checkKey checks a key's form, and that it is within the caller's prefixes.
func (c Caller) checkKey(key string) error {
	if err := checkKey(key); err != nil {
		return err
	}
	if !c.claims.Covers(key) {
		return forbiddenf("%.100q is outside the token's prefixes, %s", key, c.somePrefixes())
	}
	return nil
}

// somePrefixes names the first few of the caller's prefixes. A batch may repeat them in each of its results.
func (c Caller) somePrefixes() string {
	const named = 3
	all := c.claims.Prefixes
	if len(all) > named {
		return fmt.Sprintf("%.40q and %d more", all[:named], len(all)-named)
	}
	return fmt.Sprintf("%.40q", all)
}

func (c Caller) checkRef(ref *recantpb.Ref) error {
	if err := c.checkKey(ref.GetKey()); err != nil {
		return err
	}
	if ref.Version == 0 {
		return recantpb.Invalidf("%.100q has no version", ref.Key)
	}
	return nil
}

// checkReach refuses a query that could match a key outside the caller's prefixes. Narrowing it
// instead would make a part of the answer look like the whole.
func (c Caller) checkReach(prefix string) error {
	if !c.claims.Covers(prefix) {
		return forbiddenf("the token is limited to the prefixes %s; give keys or a prefix within them", c.somePrefixes())
	}
	return nil
}

// checkUnlimited guards what acts on every key at once.
func (c Caller) checkUnlimited(what string) error {
	if c.claims.Limited() {
		return forbiddenf("%s affects every key, and the token is limited to the prefixes %s", what, c.somePrefixes())
	}
	return nil
}

// checkSystemRead keeps the records of rollbacks and tokens from those who may only read records.
func (c Caller) checkSystemRead(keyOrPrefix string) error {
	if recantpb.IsSystemKey(keyOrPrefix) && !c.claims.Has(auth.Auditor) && !c.claims.Has(auth.Operator) {
		return forbiddenf("keys that begin with %q belong to the system; reading them needs the role auditor or operator", recantpb.SystemPrefix)
	}
	return nil
}

// maxUndoDepth bounds how far a limited token's check follows rollbacks of rollbacks.
const maxUndoDepth = 32

// checkSelectorReach refuses a selector that could target a key outside the caller's prefixes.
// A rollback's reverts lie within its own selector's reach and its units', so that of an undo is found by asking.
func (s *Service) checkSelectorReach(ctx context.Context, c Caller, sel *recantpb.Selector) error {
	if !c.claims.Limited() {
		return nil
	}
	for range maxUndoDepth {
		switch {
		case !c.coversNamed(sel):
			return c.checkReach("")
		case len(sel.GetKeys()) > 0 || len(sel.GetChanges()) > 0:
			return nil
		case sel.GetRollback() == "":
			return c.checkReach(sel.GetPrefix())
		}
		undone, err := s.deps.Rollbacks.GetRollback(ctx, c.author(), &recantpb.GetRollbackRequest{Id: sel.Rollback})
		if err != nil {
			return recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
		}
		if err := c.checkUnitsReach(undone); err != nil {
			return err
		}
		sel = undone.Select
	}
	return c.checkUnlimited("so long a chain of rollbacks")
}

// checkUnitsReach refuses a rollback whose transactions may lead outside the caller's prefixes.
func (c Caller) checkUnitsReach(r *recantpb.Rollback) error {
	if slices.ContainsFunc(r.GetUnits().GetReach(), func(prefix string) bool { return !c.claims.Covers(prefix) }) {
		return forbiddenf("the transactions of rollback %s may have keys outside the token's prefixes, %s", r.GetId(), c.somePrefixes())
	}
	return nil
}

// coversNamed reports whether every key and prefix that sel names is within the caller's prefixes.
func (c Caller) coversNamed(sel *recantpb.Selector) bool {
	return (sel.GetPrefix() == "" || c.claims.Covers(sel.GetPrefix())) &&
		!slices.ContainsFunc(sel.GetKeys(), func(key string) bool { return !c.claims.Covers(key) }) &&
		len(visible(c, sel.GetChanges())) == len(sel.GetChanges())
}

// visible returns the rows whose keys are within the caller's prefixes, and leaves rows as it is.
func visible[Row interface{ GetKey() string }](c Caller, rows []Row) []Row {
	if !c.claims.Limited() {
		return rows
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !c.claims.Covers(row.GetKey()) })
}

// The hide methods take out of a reply what it says of keys outside the caller's prefixes.

func (s *Service) hideOutside(ctx context.Context, c Caller, changes []*recantpb.Change) error {
	if !c.claims.Limited() {
		return nil
	}
	for _, change := range changes {
		if change.Intent != nil { // its arguments may tell of other records
			change.Intent = &recantpb.Intent{Name: change.Intent.Name}
		}
		change.Reads = visible(c, change.Reads)
		change.Scans = slices.DeleteFunc(slices.Clone(change.Scans), func(scan *recantpb.ScanRange) bool { return !c.claims.Covers(scan.Prefix) })
	}
	return s.hideReasons(ctx, c, changes)
}

func (c Caller) hideCause(conflict *recantpb.Conflict) {
	if cause := conflict.GetBecause(); cause != nil && !c.claims.Covers(cause.Key) {
		conflict.Because = nil
	}
}

// visibleStatus hides the reason and the counts of a rollback that could reach outside the caller's prefixes.
// If its selector names something there, all of that goes, since a part of one would misstate what is undone.
func (s *Service) visibleStatus(ctx context.Context, c Caller, r *recantpb.Rollback) (*recantpb.Rollback, error) {
	if err := cmp.Or(c.checkUnitsReach(r), s.checkSelectorReach(ctx, c, r.Select)); err == nil {
		return r, nil
	} else if recantpb.CodeOf(err) != recantpb.Code_CODE_FORBIDDEN {
		return nil, err
	}
	if r = warnings.Hide(r); !c.coversNamed(r.Select) {
		r.Select = nil
	}
	return r, nil
}
