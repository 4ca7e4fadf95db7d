package service

import (
	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

// CheckWrite returns why a node would refuse a write from any caller, whatever its record holds. Like a node,
// it compacts the value in place.
func CheckWrite(w *recantpb.Write) error {
	return Caller{claims: &auth.Claims{Roles: auth.AllRoles}}.prepare(w)
}
