package auth

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// Role is a kind of permission. Its text is what a token holds.
type Role string

// The roles. A writer is also a reader; no other role implies another.
const (
	Reader   Role = "reader"
	Writer   Role = "writer"
	Auditor  Role = "auditor"
	Resolver Role = "resolver"
	Operator Role = "operator"
	Delegate Role = "delegate"
)

// AllRoles lists every role.
var AllRoles = []Role{Reader, Writer, Auditor, Resolver, Operator, Delegate}

// ParseRoles returns the named roles, each once and in the order of AllRoles.
func ParseRoles(names []string) ([]Role, error) {
	for _, name := range names {
		if !slices.Contains(AllRoles, Role(name)) {
			return nil, recantpb.Invalidf("%.40q is not a role; the roles are %s", name, JoinRoles(AllRoles, ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(AllRoles), func(r Role) bool { return !slices.Contains(names, string(r)) }), nil
}

// JoinRoles lists roles for a message.
func JoinRoles(roles []Role, separator string) string {
	names := make([]string, len(roles))
	for i, role := range roles {
		names[i] = string(role)
	}
	return strings.Join(names, separator)
}
