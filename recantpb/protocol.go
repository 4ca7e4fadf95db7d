package recantpb

// A stream's header has Protocol under the name ProtocolHeader. Nodes of release 0.1.0 send none. They refuse a
// field that they do not know, so a client asks them for no grouping, confirmation or length of turn.
const (
	ProtocolHeader = "recant-protocol"
	Protocol       = "2"
)

// EarlyRefusalsHeader says, with any value, that a stream's client takes an EarlyRefusal before a request's reply.
const EarlyRefusalsHeader = "recant-early-refusals"

// AllKeysHeader must have a request's GrantsOfAllKeys, unless that is zero. An empty list of prefixes looks like none, and must not grant every key.
const AllKeysHeader = "recant-all-keys"

// GrantsOfAllKeys counts the tokens and the provider's rules in a request that have no prefixes.
func GrantsOfAllKeys(req any) (grants int) {
	switch r := req.(type) {
	case *IssueTokenRequest:
		if len(r.GetPrefixes()) == 0 {
			grants++
		}
	case *SetProviderRequest:
		for _, rule := range r.GetProvider().GetRules() {
			if len(rule.GetPrefixes()) == 0 {
				grants++
			}
		}
	}
	return grants
}

// AnyHeader must name a request's ListsLeftOut, with commas between. An empty list looks like none, and must not match everything.
const AnyHeader = "recant-any"

// ListsLeftOut names the lists that would narrow a request, and that it lacks.
func ListsLeftOut(req any) (names []string) {
	note := func(name string, list []string) {
		if len(list) == 0 {
			names = append(names, name)
		}
	}
	switch r := req.(type) {
	case interface{ GetAudit() *AuditRequest }:
		return ListsLeftOut(r.GetAudit())
	case interface{ GetFilter() *ConflictFilter }:
		return ListsLeftOut(r.GetFilter())
	case *CreateRollbackRequest:
		if s := r.GetSelect(); len(s.GetChanges()) == 0 && s.GetRollback() == "" {
			note("actors", s.GetActors())
			note("keys", s.GetKeys())
		}
	case *AuditRequest:
		note("actors", r.GetActors())
		note("keys", r.GetKeys())
	case *ExportRequest:
		note("actors", r.GetActors())
		note("keys", r.GetKeys())
	case *ListConflictsRequest:
		return ListsLeftOut(&ConflictFilter{Actors: r.GetActors(), Fields: r.GetFields()})
	case *ConflictFilter:
		note("actors", r.GetActors())
		note("fields", r.GetFields())
	case *SetProviderRequest:
		if p := r.GetProvider(); p != nil {
			note("clients", p.Clients)
			if p.SubjectClaim == "email" {
				note("email_domains", p.EmailDomains)
			}
		}
	}
	return names
}
