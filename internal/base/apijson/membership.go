package apijson

import (
	"cmp"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// DecodeCreateJoinToken decodes a request for a join token.
func DecodeCreateJoinToken(body []byte) (*recantpb.CreateJoinTokenRequest, error) {
	var form struct {
		TTLS   uint64 `json:"ttl_s"`
		Reason string `json:"reason"`
	}
	err := Decode(body, &form)
	return &recantpb.CreateJoinTokenRequest{TtlS: form.TTLS, Reason: form.Reason}, err
}

// DecodeConfigure decodes new settings for the cluster.
func DecodeConfigure(body []byte) (*recantpb.ConfigureRequest, error) {
	var form struct {
		ReplaceAfterS *uint64 `json:"replace_after_s"`
		Archive       *string `json:"archive"`
		KeepLocalS    *uint64 `json:"keep_local_s"`
		LeastGroups   *uint32 `json:"least_groups"`
		Reason        string  `json:"reason"`
	}
	if err := Decode(body, &form); err != nil {
		return nil, err
	}
	req := &recantpb.ConfigureRequest{Reason: form.Reason}
	return req, cmp.Or(setting(&req.ReplaceAfterS, form.ReplaceAfterS, "replace_after_s"),
		setting(&req.Archive, form.Archive, "archive"), setting(&req.KeepLocalS, form.KeepLocalS, "keep_local_s"),
		setting(&req.LeastGroups, form.LeastGroups, "least_groups"))
}

// setting refuses a zero, which the request would take for a setting that was left out.
func setting[T comparable](to, given *T, name string) error {
	if given == nil {
		return nil
	}
	if *given == *new(T) {
		return recantpb.Invalidf("%s may not be zero or empty; leave it out to keep its value", name)
	}
	*to = *given
	return nil
}

func joinTokenForm(t *recantpb.JoinToken) any {
	return struct {
		Token     string    `json:"token"`
		ID        string    `json:"id"`
		Expires   time.Time `json:"expires"`
		Addresses []string  `json:"addresses"`
	}{t.Token, t.Id, time.Unix(t.ExpiresUnixS, 0).UTC(), t.Addresses}
}

func nodeProgressForm(p *recantpb.NodeProgress) any {
	return struct {
		Node       string `json:"node"`
		State      string `json:"state"`
		Dead       bool   `json:"dead"`
		ShardsHeld uint32 `json:"shards_held"`
	}{p.Node, p.State, p.Dead, p.ShardsHeld}
}

func settingsForm(s *recantpb.Settings) any {
	return struct {
		ReplaceAfterS  uint64   `json:"replace_after_s"`
		Archive        string   `json:"archive,omitzero"`
		KeepLocalS     uint64   `json:"keep_local_s,omitzero"`
		LeastGroups    uint32   `json:"least_groups,omitzero"`
		FormerArchives []string `json:"former_archives,omitempty"`
	}{s.ReplaceAfterS, s.Archive, s.KeepLocalS, s.LeastGroups, s.FormerArchives}
}

// DecodeFinalize decodes a request to end an upgrade.
func DecodeFinalize(body []byte) (*recantpb.FinalizeRequest, error) {
	reason, err := DecodeReason(body)
	return &recantpb.FinalizeRequest{Reason: reason}, err
}

func finalizedForm(r *recantpb.FinalizeResponse) any {
	return struct {
		Format uint32 `json:"format"`
	}{r.Format}
}
