package apijson

import "github.com/harbor-mutual/recant/recantpb"

// DecodeRevoke decodes a revocation.
func DecodeRevoke(body []byte) (*recantpb.RevokeRequest, error) {
	var form struct {
		ID      string         `json:"id"`
		Subject string         `json:"subject"`
		Keep    someOf[string] `json:"keep"`
		Reason  string         `json:"reason"`
	}
	err := Decode(body, &form)
	return &recantpb.RevokeRequest{Id: form.ID, Subject: form.Subject, Keep: form.Keep, Reason: form.Reason}, err
}

// DecodeSetProvider decodes an identity provider's settings.
func DecodeSetProvider(body []byte) (*recantpb.SetProviderRequest, error) {
	type rule struct {
		Claim    string         `json:"claim"`
		Value    string         `json:"value"`
		Roles    someOf[string] `json:"roles"`
		Prefixes someOf[string] `json:"prefixes"`
	}
	var form struct {
		Issuer        string         `json:"issuer"`
		Audience      string         `json:"audience"`
		SubjectClaim  string         `json:"subject_claim"`
		SubjectPrefix string         `json:"subject_prefix"`
		Clients       someOf[string] `json:"clients"`
		EmailDomains  someOf[string] `json:"email_domains"`
		Rules         someOf[rule]   `json:"rules"`
		Reason        string         `json:"reason"`
	}
	err := Decode(body, &form)
	return &recantpb.SetProviderRequest{Reason: form.Reason, Provider: &recantpb.Provider{
		Issuer: form.Issuer, Audience: form.Audience, SubjectClaim: form.SubjectClaim, SubjectPrefix: form.SubjectPrefix,
		Clients: form.Clients, EmailDomains: form.EmailDomains,
		Rules: mapped(form.Rules, func(r rule) *recantpb.RoleRule {
			return &recantpb.RoleRule{Claim: r.Claim, Value: r.Value, Roles: r.Roles, Prefixes: r.Prefixes}
		}),
	}}, err
}

func signInChangeForm(c *recantpb.SignInChange) any {
	return struct {
		Version    version `json:"version"`
		Time       instant `json:"time"`
		Generation uint32  `json:"generation"`
		Standby    string  `json:"standby,omitzero"`
	}{version(c.Version), instant(c.Version), c.Generation, c.Standby}
}
