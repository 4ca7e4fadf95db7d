package client

import (
	"cmp"

	"github.com/harbor-mutual/recant/recantpb"
)

// checkLists applies notEmpty to each list that narrows a request. It must come before any copy, which makes such a list nil.
func checkLists(req any) error {
	switch r := req.(type) {
	case *recantpb.ScanRequest:
		return notEmpty("Fields", r.GetFields())
	case *recantpb.QueryRequest:
		return notEmpty("Fields", r.GetFields())
	case *recantpb.AuditRequest:
		return cmp.Or(notEmpty("Actors", r.GetActors()), notEmpty("Keys", r.GetKeys()))
	case *recantpb.FeedRequest:
		return checkLists(r.GetAudit())
	case *recantpb.SummarizeRequest:
		return checkLists(r.GetAudit())
	case *recantpb.ExportRequest:
		return cmp.Or(notEmpty("Actors", r.GetActors()), notEmpty("Keys", r.GetKeys()))
	case *recantpb.CreateRollbackRequest:
		s := r.GetSelect()
		return cmp.Or(notEmpty("Actors", s.GetActors()), notEmpty("Keys", s.GetKeys()), notEmpty("Changes", s.GetChanges()))
	case *recantpb.ConflictFilter:
		return cmp.Or(notEmpty("Actors", r.GetActors()), notEmpty("Fields", r.GetFields()))
	case *recantpb.ListConflictsRequest:
		return cmp.Or(notEmpty("Actors", r.GetActors()), notEmpty("Fields", r.GetFields()))
	case *recantpb.GroupConflictsRequest:
		return checkLists(r.GetFilter())
	case *recantpb.CreateResolutionRequest:
		return checkLists(r.GetFilter())
	case *recantpb.IssueTokenRequest:
		return notEmpty("Prefixes", r.GetPrefixes())
	case *recantpb.SetProviderRequest:
		p := r.GetProvider()
		err := cmp.Or(notEmpty("Clients", p.GetClients()), notEmpty("EmailDomains", p.GetEmailDomains()))
		for _, rule := range p.GetRules() {
			err = cmp.Or(err, notEmpty("Prefixes", rule.GetPrefixes()))
		}
		return err
	}
	return nil
}

// notEmpty refuses a filter's list that is empty but not nil. A node cannot tell it from no filter,
// so a search that found no keys would otherwise select all of them.
func notEmpty[T any](field string, list []T) error {
	if list != nil && len(list) == 0 {
		return recantpb.Invalidf("%s is empty; leave it nil if it should not apply", field)
	}
	return nil
}
