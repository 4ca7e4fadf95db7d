package apijson

import (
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
		ReplaceAfterS uint64 `json:"replace_after_s"`
		Reason        string `json:"reason"`
	}
	err := Decode(body, &form)
	return &recantpb.ConfigureRequest{ReplaceAfterS: form.ReplaceAfterS, Reason: form.Reason}, err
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
		ReplaceAfterS uint64 `json:"replace_after_s"`
	}{s.ReplaceAfterS}
}
