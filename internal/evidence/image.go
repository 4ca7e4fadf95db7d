package evidence

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

const imageKind documentKind = "recant-backup-image-1"

// Image states what a replica has handed out of a group's image (see store/image.go).
type Image struct {
	FirstShard uint32 `json:"first_shard"`
	LastShard  uint32 `json:"last_shard"`
	// The group's history passes through this place, after all the bundles. A whole image is of it.
	UpTo  Stamp `json:"up_to"`
	Chain Hash  `json:"chain"`
	// Bundles covers their descriptions, from the group's first on, and Segments counts them.
	Bundles  Hash                `json:"bundles"`
	Segments store.SegmentCounts `json:"segments"`
	// Copy and Kits cover the objects of those series. They are zero until the image is whole.
	Copy Hash `json:"copy,omitzero"`
	Kits Hash `json:"kits,omitzero"`
}

// Add extends a hash by an item, which is given by its own SHA-256.
func (h *Hash) Add(item Hash) { *h = sha256.Sum256(slices.Concat(h[:], item[:])) }

// AddBundle extends Bundles.
func (m *Image) AddBundle(b store.Bundle) {
	m.Bundles.Add(sha256.Sum256(b.Append(nil)))
	m.Segments.Count(b)
}

// Place returns UpTo and Chain.
func (m *Image) Place() store.Place {
	return store.Place{Stamp: hlc.Timestamp(m.UpTo), Chain: store.Hash(m.Chain)}
}

// Shards returns those whose heads it has.
func (m *Image) Shards() cluster.Span { return cluster.Span{First: m.FirstShard, Last: m.LastShard} }

// BlankImage is what a caller goes on from who has no bundles yet. It only names the key that is to sign.
func BlankImage(key string) []byte { return fmt.Appendf(nil, `{"key":%q}`, key) }

// ResumeImage returns what has been handed out, if anything, and what signs the rest. That has the same key, as the node that began the
// backup may have another than this one, and what a former key has stated must never get a new one's signature.
func (n *Notary) ResumeImage(text []byte) (sent *Image, sign func() ([]byte, error), err error) {
	signer := n.signer.namedIn(text)
	if sent = new(Image); len(text) > 0 && !bytes.Equal(text, BlankImage(signer.PublicKey())) {
		sent, err = OpenImage(text, signer.PublicKey())
	}
	return sent, func() ([]byte, error) { return signer.sign(imageKind, sent) }, err
}

// OpenImage returns the statement in a document, if key signed it.
func OpenImage(text []byte, key string) (*Image, error) { return open[Image](text, imageKind, key) }
