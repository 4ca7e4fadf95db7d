package service

import (
	"context"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// suspendedActors is Rollbacks with only a list of suspensions. Each is an actor, and perhaps a space and the reason.
type suspendedActors struct {
	Rollbacks
	actors []string
}

func (s suspendedActors) ListSuspensions(context.Context, records.Author, *recantpb.ListSuspensionsRequest) (*recantpb.ListSuspensionsResponse, error) {
	list := &recantpb.ListSuspensionsResponse{}
	for _, line := range s.actors {
		actor, reason, _ := strings.Cut(line, " ")
		list.Suspensions = append(list.Suspensions, &recantpb.Suspension{Actor: actor, Reason: reason})
	}
	return list, nil
}

// wantRename expects a refusal that has the given words, or with none, that the settings are accepted.
func wantRename(t *testing.T, old, next *auth.Provider, refusal string, suspended ...string) {
	t.Helper()
	s := &Service{deps: Deps{Rollbacks: suspendedActors{actors: suspended}}}
	err := s.checkNaming(t.Context(), Caller{claims: &auth.Claims{}}, &auth.Policy{Provider: old, ProviderOrigin: auth.ProviderOrigin{ID: "traced"}}, next.Naming())
	if refusal == "" && err != nil || refusal != "" && (recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID || !strings.Contains(err.Error(), refusal)) {
		t.Errorf("with %q suspended, the change gave %v; want %q", suspended, err, refusal)
	}
}

// Only release 0.1.0 stored settings with no prefix, so the API cannot set this up.
func TestAFirstPrefixLiftsNoSuspension(t *testing.T) {
	bare, prefixed := &auth.Provider{}, &auth.Provider{SubjectPrefix: "oidc:"}
	wantRename(t, bare, prefixed, `suspend "oidc:eve" first, with the reason "new-name"`, "eve")
	wantRename(t, bare, prefixed, "", "eve", "oidc:eve new-name")

	// The provider itself calls a second user oidc:eve.
	wantRename(t, bare, prefixed, `suspend "oidc:oidc:eve" first`, "oidc:eve")
	wantRename(t, bare, prefixed, `suspend "oidc:oidc:eve" first`, "eve", "oidc:eve")
	wantRename(t, bare, prefixed, "", "eve", "oidc:eve", "oidc:oidc:eve new-name")

	// The reason excuses only a name under the first prefix.
	wantRename(t, bare, prefixed, `suspend "oidc:eve" first`, "eve new-name")
}

func TestAFirstPrefixIsTheOnlyRename(t *testing.T) {
	wantRename(t, &auth.Provider{}, &auth.Provider{SubjectPrefix: "sso:", SubjectClaim: "employee"}, "subject_claim cannot change")
	wantRename(t, &auth.Provider{SubjectPrefix: "oidc:"}, &auth.Provider{SubjectPrefix: "o"}, "subject_prefix cannot change")
}

func TestAFirstSubjectClaimMustNotBeOneThatUsersEdit(t *testing.T) {
	editable := &auth.Provider{SubjectPrefix: "oidc:", SubjectClaim: "preferred_username"}
	wantRename(t, nil, editable, "could then act under another's name")
	wantRename(t, editable, editable, "")
	wantRename(t, nil, &auth.Provider{SubjectPrefix: "oidc:", SubjectClaim: "employee"}, "")
}

func TestAnEditableSubjectClaimCanBeCorrected(t *testing.T) {
	editable, corrected := &auth.Provider{SubjectPrefix: "oidc:", SubjectClaim: "preferred_username"}, &auth.Provider{SubjectPrefix: "sso:"}
	wantRename(t, editable, corrected, "", "job", "sso:123")
	for _, prefix := range []string{"oidc:", "oidc:2", "oi"} {
		wantRename(t, editable, &auth.Provider{SubjectPrefix: prefix}, "give a new subject_prefix")
	}
	wantRename(t, editable, &auth.Provider{SubjectPrefix: "sso:", SubjectClaim: "nickname"}, "subject_claim cannot change")
}

func TestACorrectionResumesNobody(t *testing.T) {
	editable, corrected := &auth.Provider{SubjectPrefix: "oidc:", SubjectClaim: "preferred_username"}, &auth.Provider{SubjectPrefix: "sso:"}
	wantRename(t, editable, corrected, "", "oidc:eve", `sso:2 new-name of "oidc:eve"`)
	wantRename(t, editable, corrected, "", "oidc:eve", "oidc:ev", `sso:2 new-name of "oidc:eve", new-name of "oidc:ev"`)
	wantRename(t, editable, corrected, `new-name of "oidc:eve"`, "oidc:eve", "sso:2 new-name")
	wantRename(t, editable, corrected, `new-name of "oidc:eve"`, "oidc:eve", `2 new-name of "oidc:eve"`)
	wantRename(t, editable, corrected, `new-name of "oidc:ev"`, "oidc:eve", "oidc:ev", `sso:2 new-name of "oidc:eve"`)
}

func TestAnEditableClaimOfTheFirstReleaseCanBeCorrected(t *testing.T) {
	s, corrected := &Service{deps: Deps{Rollbacks: suspendedActors{}}}, &auth.Provider{SubjectPrefix: "sso:"}
	for _, prefix := range []string{"", "oidc:"} {
		policy := &auth.Policy{Provider: &auth.Provider{SubjectClaim: "preferred_username", SubjectPrefix: prefix}}
		if err := s.checkNaming(t.Context(), Caller{claims: &auth.Claims{}}, policy, corrected.Naming()); err != nil {
			t.Errorf("with the prefix %q, the change gave %v", prefix, err)
		}
	}
	bare := &auth.Provider{SubjectClaim: "preferred_username"}
	wantRename(t, bare, corrected, `new-name of "eve"`, "eve")
	wantRename(t, bare, corrected, `new-name of "sso:eve"`, "sso:eve")
	wantRename(t, bare, corrected, "", "eve", `sso:2 new-name of "eve"`)
}
