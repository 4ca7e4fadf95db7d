package cluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// ResealGrace is how long after the finalize a cursor from before it stays good, where the authority has been replaced.
const ResealGrace = 24 * time.Hour

// Reseal is the change, at the finalize to format 4, from the cluster's first key for cursors and receipts to the authority's.
type Reseal struct {
	// At is zero until the finalize.
	At hlc.Timestamp `json:"at,omitzero"`
	// To is the fingerprint of the authority's key.
	To string `json:"to"`
}

// ResealDue returns what a finalize would change. It is zero if the first key is still one of the node's own.
func (id *Identity) ResealDue() Reseal {
	seeds := id.SealingSeeds()
	if slices.ContainsFunc(seeds, func(seed []byte) bool { return bytes.Equal(seed, id.TokenKey.Seed()) }) {
		return Reseal{}
	}
	return Reseal{To: sealFingerprint(seeds[0])}
}

// InGrace reports whether a node still opens what the first key sealed. That key may have leaked, so
// an authority that is put in after the finalize ends it at once.
func (r Reseal) InGrace(id *Identity, now func() hlc.Timestamp) bool {
	return r.To != "" && (r.At == 0 || now() < r.At.Add(ResealGrace)) &&
		slices.ContainsFunc(id.SealingSeeds(), func(seed []byte) bool { return sealFingerprint(seed) == r.To })
}

func sealFingerprint(seed []byte) string {
	sum := sha256.Sum256(slices.Concat([]byte("recant seal fingerprint "), seed))
	return hex.EncodeToString(sum[:8])
}
