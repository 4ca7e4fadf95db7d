package auth

import (
	"crypto/ed25519"
	"encoding/base64"

	"github.com/harbor-mutual/recant/recantpb"
)

// SigningKey is a key that this node signs tokens with.
type SigningKey struct {
	private    ed25519.PrivateKey
	generation uint32
	// id is the public key as text, or "" in generation 0.
	id string
}

var keyEncoding = base64.RawURLEncoding.Strict()

// NewKey makes a signing key of the policy's newest generation, and lists it.
func (p *Policy) NewKey() (*SigningKey, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	key := &SigningKey{private: private, generation: p.Signing.Generation, id: keyEncoding.EncodeToString(public)}
	p.Signing.Keys[key.id] = key.generation
	return key, nil
}

// NeedsKey reports whether the keys have been rotated since this node got its own.
func (s *Signer) NeedsKey() bool {
	return s.signing.Load().generation < s.policy.Load().Signing.Generation
}

// SignWith makes key sign from now on. The policy that lists it must already be in history.
func (s *Signer) SignWith(key *SigningKey) { s.signing.Store(key) }

// publicKey returns the key that an ID stands for. It does not say that the key is trusted.
func (s *Signer) publicKey(id string) (any, error) {
	if id == "" {
		return s.key.Public(), nil
	}
	public, err := keyEncoding.DecodeString(id)
	return ed25519.PublicKey(public), err
}

// awaitKey covers a token that is younger than this node's copy of the policy.
func (s *Signer) awaitKey(c *Claims) error {
	unknown := func() bool {
		keys := s.policy.Load().Signing
		_, listed := keys.Keys[c.key]
		return c.key != "" && !listed && c.generation >= keys.Oldest
	}
	if !unknown() {
		return nil
	}
	if err := s.Refresh(); err != nil && unknown() {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node does not know the token's signing key, and cannot ask: %v", err)
	}
	return nil
}
