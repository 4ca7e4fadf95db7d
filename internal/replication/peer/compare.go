package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// maxComparisonBytes fits a sample of every group.
const maxComparisonBytes = 4 << 20

// Sample is enough of a replica to tell whether another comes from the same log.
type Sample struct {
	Group cluster.GroupID `json:"group"`
	// The last entry that the store has applied, and the hash of its history.
	Index uint64        `json:"index"`
	Term  uint64        `json:"term"`
	Stamp hlc.Timestamp `json:"stamp"`
	Chain []byte        `json:"chain"`
	// Tentative says that those come of entries in the log, which may never have been committed.
	Tentative bool `json:"tentative,omitempty"`
	// Logged is a later entry in the log, if there is one.
	Logged EntryDigest `json:"logged"`
}

// EntryDigest stands for an entry of a log.
type EntryDigest struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	Sum   uint32 `json:"sum"`
}

// Comparison answers a node's samples with the peer's own of those groups. Only the one that is further on can
// check the other's chain, so the asker must look at them too.
type Comparison struct {
	Samples []Sample `json:"samples"`
	Differs bool     `json:"differs"`
	// Disputed says that they differ only in a tentative sample that a later leader may have replaced.
	Disputed bool `json:"disputed,omitempty"`
	// Related says that they have some history in common.
	Related bool `json:"related,omitempty"`
	// Marked says that the peer's boot mark shows its log to be its own.
	Marked bool `json:"marked,omitempty"`
}

// Comparer holds another node's samples against this one's data.
type Comparer func(context.Context, []Sample) (Comparison, error)

// OnCompare sets what answers AskComparison. Call it before Run.
func (t *Transport) OnCompare(compare Comparer) { t.onCompare = compare }

// AskComparison has another node compare its data with some samples.
func AskComparison(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node, samples []Sample) (c Comparison, err error) {
	err = converse(ctx, dial, own, node, compareProtocol, dialTimeout, func(conn *tls.Conn) error {
		if err := json.NewEncoder(conn).Encode(samples); err != nil {
			return err
		}
		return json.NewDecoder(io.LimitReader(conn, maxComparisonBytes)).Decode(&c)
	})
	return c, err
}

func (compare Comparer) serve(ctx context.Context, conn *tls.Conn) error {
	if compare == nil {
		return nil // the asker tries again
	}
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	var samples []Sample
	if err := json.NewDecoder(io.LimitReader(conn, maxComparisonBytes)).Decode(&samples); err != nil {
		return err
	}
	c, err := compare(ctx, samples)
	if err != nil {
		return err
	}
	return json.NewEncoder(conn).Encode(c)
}
