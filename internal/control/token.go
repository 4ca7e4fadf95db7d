package control

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

const joinTokenPrefix = "recant-join-1."

// joinToken lets any number of nodes join until it expires. It also tells them which cluster to trust.
type joinToken struct {
	Authority    [sha256.Size]byte // of the authority's certificate
	ID           [10]byte
	ExpiresUnixS int64
	MAC          [16]byte
}

func newJoinToken(id *cluster.Identity, tokenID [10]byte, expires time.Time) joinToken {
	authority, _ := pem.Decode([]byte(id.Authority)) // a node does not start without one
	t := joinToken{Authority: sha256.Sum256(authority.Bytes), ID: tokenID, ExpiresUnixS: expires.Unix()}
	t.MAC = t.sum(id)
	return t
}

func (t joinToken) bytes() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, t) // its size is fixed
	return data
}

// sum is keyed by the authority, so that once that is replaced, a leaked identity can make no token.
func (t joinToken) sum(id *cluster.Identity) [16]byte {
	t.MAC = [16]byte{}
	h := hmac.New(sha256.New, []byte(id.AuthorityKey))
	h.Write(append([]byte(joinTokenPrefix), t.bytes()...))
	return [16]byte(h.Sum(nil))
}

func (t joinToken) id() string { return hex.EncodeToString(t.ID[:]) }

func (t joinToken) text() string {
	return joinTokenPrefix + base64.RawURLEncoding.EncodeToString(t.bytes())
}

func parseJoinToken(text string) (t joinToken, err error) {
	body, ok := strings.CutPrefix(strings.TrimSpace(text), joinTokenPrefix)
	data, err := base64.RawURLEncoding.DecodeString(body)
	if !ok || err != nil || len(data) != binary.Size(t) {
		return t, recantpb.Invalidf("that is not a whole join token; `recant cluster join-token` makes one")
	}
	_, err = binary.Decode(data, binary.BigEndian, &t)
	return t, err
}

func (t joinToken) check(id *cluster.Identity, now time.Time) error {
	if sum := t.sum(id); !hmac.Equal(sum[:], t.MAC[:]) {
		return recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, "this cluster did not make the join token")
	}
	if expires := time.Unix(t.ExpiresUnixS, 0); !now.Before(expires) {
		return recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, "the join token expired at %s", expires.UTC().Format(time.RFC3339))
	}
	return nil
}

// JoinToken returns the token with an ID and an expiry, and the peer addresses of a few nodes to take it to.
func (c *Control) JoinToken(id [10]byte, expires time.Time) *recantpb.JoinToken {
	layout, t := c.host.Layout(), newJoinToken(c.identity, id, expires)
	token := &recantpb.JoinToken{Token: t.text(), Id: t.id(), ExpiresUnixS: t.ExpiresUnixS}
	for _, id := range append([]cluster.NodeID{c.host.Self}, cluster.Without(layout.Control, c.host.Self)...) {
		token.Addresses = append(token.Addresses, layout.Node(id).Peer)
	}
	return token
}
