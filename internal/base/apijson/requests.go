package apijson

import "github.com/harbor-mutual/recant/recantpb"

// filter is what an audit and a selector have in common.
type filter struct {
	Actor    names          `json:"actor,omitempty"`
	Via      name           `json:"via,omitzero"`
	Run      name           `json:"run,omitzero"`
	Rollback name           `json:"rollback,omitzero"`
	Keys     someOf[string] `json:"keys,omitempty"`
	Prefix   name           `json:"prefix,omitzero"`
	From     instant        `json:"from,omitzero"`
	To       instant        `json:"to,omitzero"`
}

type selector struct {
	Filter  filter                   `json:",embed"`
	AllTime bool                     `json:"all_time,omitzero"`
	Changes someOf[ref]              `json:"changes,omitempty"`
	Gaps    []gap                    `json:"gaps,omitempty"`
	Reverts choice[recantpb.Reverts] `json:"reverts,omitzero"`
}

func (r ref) proto() *recantpb.Ref { return &recantpb.Ref{Key: r.Key, Version: uint64(r.Version)} }

// DecodeRead decodes a request for a snapshot.
func DecodeRead(body []byte) (*recantpb.ReadRequest, error) {
	var form struct {
		Keys   someOf[string] `json:"keys"`
		AsOf   instant        `json:"as_of"`
		Permit string         `json:"permit"`
		Fields someOf[string] `json:"fields"`
		Values *bool          `json:"values"`
	}
	err := Decode(body, &form)
	return &recantpb.ReadRequest{
		Keys: form.Keys, AsOf: uint64(form.AsOf), Permit: form.Permit, Fields: form.Fields, NoValues: form.Values != nil && !*form.Values, WithReadSet: true,
	}, err
}

// DecodeCreateRollback decodes a request for a new rollback.
func DecodeCreateRollback(body []byte) (*recantpb.CreateRollbackRequest, error) {
	var form struct {
		Select       selector `json:"select"`
		Reason       string   `json:"reason"`
		DryRun       bool     `json:"dry_run"`
		SuspendActor bool     `json:"suspend_actor"`
		Mark         bool     `json:"mark"`
		SplitLarge   bool     `json:"split_large_units"`
	}
	err := decodeChoosing(body, &form, "select")
	f := form.Select.Filter
	return &recantpb.CreateRollbackRequest{
		Select: &recantpb.Selector{
			Actors: f.Actor, Via: string(f.Via), Run: string(f.Run), Rollback: string(f.Rollback), Keys: f.Keys,
			Prefix: string(f.Prefix), From: uint64(f.From), To: uint64(f.To),
			AllTime: form.Select.AllTime, Changes: mapped(form.Select.Changes, ref.proto), Gaps: mapped(form.Select.Gaps, gap.proto), Reverts: form.Select.Reverts.value,
		},
		Reason: form.Reason, DryRun: form.DryRun, SuspendActor: form.SuspendActor, SplitLargeUnits: form.SplitLarge, Mark: form.Mark,
	}, err
}

// DecodeIssueToken decodes a request for a token.
func DecodeIssueToken(body []byte) (*recantpb.IssueTokenRequest, error) {
	var form struct {
		Subject  string         `json:"subject"`
		Roles    someOf[string] `json:"roles"`
		Prefixes someOf[string] `json:"prefixes"`
		TTLS     uint64         `json:"ttl_s"`
	}
	err := Decode(body, &form)
	return &recantpb.IssueTokenRequest{Subject: form.Subject, Roles: form.Roles, Prefixes: form.Prefixes, TtlS: form.TTLS}, err
}

// DecodeReason decodes a body that may give a reason and nothing else.
func DecodeReason(body []byte) (string, error) {
	var form struct {
		Reason string `json:"reason"`
	}
	err := Decode(body, &form)
	return form.Reason, err
}
