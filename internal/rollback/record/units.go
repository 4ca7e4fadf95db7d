package record

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// Units is what a rollback's record says of the transactions among its targets.
type Units struct {
	SplitLarge bool `json:"split_large,omitzero"`
	// Within are the prefixes of the token that created the rollback.
	Within []string `json:"within,omitempty"`

	// Once they have been linked, there is either a refusal or the rest.
	Refusal string `json:"refusal,omitzero"`

	// These are as in pb.Links.
	Rows    string        `json:"rows,omitzero"`
	At      hlc.Timestamp `json:"at,omitzero,string"`
	Extra   bool          `json:"extra,omitzero"`
	First   hlc.Timestamp `json:"first,omitzero,string"`
	Singles bool          `json:"singles,omitzero"`
	Batches uint32        `json:"batches,omitzero"`

	// These are as in recantpb.Units.
	Transactions uint64 `json:"transactions,omitzero"`
	Count        uint64 `json:"count,omitzero"`
	Added        uint64 `json:"added,omitzero"`
	LargeKeys    uint64 `json:"large_keys,omitzero"`
	SharedKey    string `json:"shared_key,omitzero"`
}

// Linking reports whether the rollback's targets are not yet known. Nothing is decided or traced until they are.
func (r *Record) Linking() bool { return r.Units != nil && r.Units.Rows == "" }

// Links returns nil unless there are units.
func (u *Units) Links() *pb.Links {
	if u == nil || u.Rows == "" {
		return nil
	}
	return &pb.Links{Rows: u.Rows, At: uint64(u.At), Extra: u.Extra, First: uint64(u.First), Singles: u.Singles}
}

// LinkPoll is how often those who wait for a rollback's targets look at its record.
const LinkPoll = 25 * time.Millisecond

// LoadLinked is Load, once the rollback's targets are known or it has been abandoned.
func (s *Store) LoadLinked(ctx context.Context, id string) (*Record, error) {
	for {
		rec, err := s.Load(ctx, id)
		if err != nil || !rec.Linking() || rec.Abandoned {
			return rec, err
		}
		if !wait.Sleep(ctx, LinkPoll) {
			return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "rollback %s is still finding the members of its transactions; ask again", id)
		}
	}
}
