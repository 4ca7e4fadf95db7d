package recantpb

// A stream's header has Protocol under the name ProtocolHeader. Nodes of release 0.1.0 send none. They refuse a
// field that they do not know, so a client asks them for no grouping, confirmation or length of turn.
const (
	ProtocolHeader = "recant-protocol"
	Protocol       = "2"
)

// EarlyRefusalsHeader says, with any value, that a stream's client takes an EarlyRefusal before a request's reply.
const EarlyRefusalsHeader = "recant-early-refusals"

// PackedValuesHeader says, with any value, that a stream's client takes a record's packed_value in place of its value.
const PackedValuesHeader = "recant-packed-values"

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

// AnyHeader must name each of a request's OpenLists, with commas between them. An empty list looks like none, and must not select everything.
const AnyHeader = "recant-any"

// OpenLists names the lists that a request for a rollback or a bulk resolution leaves out, so that they match anything.
func OpenLists(req any) (names []string) {
	note := func(name string, list []string) {
		if len(list) == 0 {
			names = append(names, name)
		}
	}
	switch r := req.(type) {
	case *CreateRollbackRequest:
		if s := r.GetSelect(); len(s.GetChanges()) == 0 && s.GetRollback() == "" {
			note("actors", s.GetActors())
			note("keys", s.GetKeys())
		}
	case *CreateResolutionRequest:
		note("actors", r.GetFilter().GetActors())
		note("fields", r.GetFilter().GetFields())
	}
	return names
}
