package cluster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"slices"
)

// The key that signs evidence is replaced with the authority, in the same three passes. Each node derives it from the
// new authority's key, so all get the same one, and it never crosses a cluster that a leaked identity can still read.

// EvidenceSeeds returns the seeds of the node's keys for evidence. The first signs. There are more only while the authority is being replaced.
func (id *Identity) EvidenceSeeds() ([][]byte, error) {
	if len(id.EvidenceKeys) > 0 {
		return id.EvidenceKeys, nil
	}
	first, err := id.evidenceSeed(nil)
	return [][]byte{first}, err
}

func (id *Identity) evidenceSeed(authorityKey []byte) ([]byte, error) {
	if len(id.TokenKey) != ed25519.PrivateKeySize {
		return nil, errors.New("the key for tokens is damaged")
	}
	return hkdf.Key(sha256.New, slices.Concat(id.TokenKey.Seed(), authorityKey), nil, "recant evidence", ed25519.SeedSize)
}

// holdEvidenceKey gives the node the key that goes with a, and returns its place in EvidenceKeys.
func (id *Identity) holdEvidenceKey(a Authority) (int, error) {
	seed, err := id.evidenceSeed([]byte(a.Key))
	if err != nil {
		return 0, err
	}
	held, err := id.EvidenceSeeds()
	if err != nil {
		return 0, err
	}
	id.EvidenceKeys = slices.Clone(held) // identities from Certify share it
	if at := slices.IndexFunc(held, func(s []byte) bool { return bytes.Equal(s, seed) }); at >= 0 {
		return at, nil
	}
	id.EvidenceKeys = append(id.EvidenceKeys, seed)
	return len(held), nil
}

// SealingSeeds returns the seeds of the keys for cursors and receipts, which go through the passes with those for evidence. The first seals.
func (id *Identity) SealingSeeds() [][]byte {
	if len(id.EvidenceKeys) == 0 {
		return [][]byte{id.TokenKey.Seed()}
	}
	first, _ := id.evidenceSeed(nil) // a node with a damaged key does not start
	seeds := slices.Clone(id.EvidenceKeys)
	if at := slices.IndexFunc(seeds, func(s []byte) bool { return bytes.Equal(s, first) }); at >= 0 {
		seeds[at] = id.TokenKey.Seed()
	}
	return seeds
}
