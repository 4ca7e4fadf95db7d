package evidence

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

const rowsKind documentKind = "recant-backup-rows-1"

// Backup is what a backup's checkpoint states beside history. A checkpoint that has it
// is good only together with each group's signed Rows.
type Backup struct {
	Replicas int `json:"replicas"`
	// Final says that every group was read-only at the cut.
	Final bool `json:"final,omitzero"`
	// Format is the newest in which any group had written. Format 2 leaves it out.
	Format cluster.Format `json:"format,omitzero"`
	// Lineages has the store.Lineage of each group that has one, by its position.
	Lineages map[int][]byte `json:"lineages,omitempty"`
}

// Rows states what one group's rows were at a backup's cut, as far as they have been handed out.
type Rows struct {
	Cut Stamp `json:"cut"`
	// Group is the position in the checkpoint.
	Group int  `json:"group"`
	Hash  Hash `json:"hash"`
	// Next says where the rest is held. It is empty once Hash covers all the rows.
	Next []byte `json:"next,omitempty"`

	// signer is that of the document which OpenOwnRows read.
	signer *Signer
}

// Add extends the hash by a page, which is given by its own SHA-256.
func (r *Rows) Add(page Hash) { r.Hash.Add(page) }

// SignRows signs what the node has handed out.
func (n *Notary) SignRows(r *Rows) ([]byte, error) {
	return cmp.Or(r.signer, n.signer).sign(rowsKind, r)
}

// OpenOwnRows is OpenRows with this cluster's key.
func (n *Notary) OpenOwnRows(text []byte) (*Rows, error) {
	signer := n.signer.namedIn(text)
	r, err := OpenRows(text, signer.PublicKey())
	if err != nil {
		return nil, err
	}
	r.signer = signer
	return r, nil
}

// OpenRows returns the statement in a document, if key signed it.
func OpenRows(text []byte, key string) (*Rows, error) { return open[Rows](text, rowsKind, key) }
