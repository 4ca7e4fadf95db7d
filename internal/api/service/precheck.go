package service

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// Grant is what a tool's token allows, by which the tool checks all its writes before it sends any. The zero Grant allows everything.
type Grant struct{ claims *auth.Claims }

// AskGrant asks a node. It returns the zero Grant if that is of an earlier release, and for a token that can write nothing,
// so that a reader can check a file for someone else.
func AskGrant(ctx context.Context, api recantpb.RecantClient) (Grant, error) {
	routes, err := api.Routes(ctx, &recantpb.RoutesRequest{})
	claims := &auth.Claims{Prefixes: routes.GetCallerPrefixes()}
	for _, role := range routes.GetCallerRoles() {
		claims.Roles = append(claims.Roles, auth.Role(role))
	}
	if !claims.Has(auth.Writer) && !claims.Has(auth.Resolver) {
		return Grant{}, err
	}
	return Grant{claims}, nil
}

// CheckWrite returns why a node would refuse a write, whatever its record holds. Like a node, it compacts the value in place.
func (g Grant) CheckWrite(w *recantpb.Write) error {
	if g.claims == nil {
		g.claims = &auth.Claims{Roles: auth.AllRoles}
	}
	if !hasResolves(w) && !g.claims.Has(auth.Writer) {
		return forbiddenf("a write without resolves needs the writer role")
	}
	onPart := CheckPuts(w)
	return cmp.Or(Caller{claims: g.claims}.prepareMember(w, new(readset.LeftOut)), onPart)
}

// CheckPuts refuses a put on a record of which the writes, between them, declare only a part. It also refuses one that
// a node would judge by history, which a tool's token may not read. Call it before CheckWrite, which expands read sets.
func CheckPuts(writes ...*recantpb.Write) error {
	doubts, err := readset.CheckPuts(writes...)
	if len(doubts) > 0 {
		return recantpb.Invalidf("the put may be built on a part of %.100q; patch it, or declare a read of the whole version that it replaces", doubts[0].Key)
	}
	return err
}
