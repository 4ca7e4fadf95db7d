package evidence

import (
	"crypto/sha256"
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

// SignImage signs what the node has handed out.
func (n *Notary) SignImage(m *Image) ([]byte, error) { return n.signer.sign(imageKind, m) }

// OpenOwnImage is OpenImage with the key that SignImage uses. So what a former key has stated never gets a new one's signature.
func (n *Notary) OpenOwnImage(text []byte) (*Image, error) {
	return OpenImage(text, n.signer.PublicKey())
}

// OpenImage returns the statement in a document, if key signed it.
func OpenImage(text []byte, key string) (*Image, error) { return open[Image](text, imageKind, key) }
