package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"path"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// LinkRows begins the rows of a rollback's units, which both its passes use.
func LinkRows(id string) string { return id + "/l" }

// AttemptRows begins those of one attempt to find them. The rollback's record names the attempt that counts.
func AttemptRows(id string, attempt uint64) string {
	return fmt.Sprintf("%s%016x/", LinkRows(id), attempt)
}

// LinkingRow has, since format 4, how far the driver has come in finding them. It begins MemberRows too, and all are in the record's group.
func LinkingRow(id string) string { return LinkRows(id) + "-" }

// MemberRows begins the pages of one list of the members that the driver has gathered.
func MemberRows(id string, list uint64) string { return fmt.Sprintf("%s%016x/", LinkingRow(id), list) }

const tieTag, extraTag, wholeTag = "k", "x", "w"

// TieRows holds pb.Ties, by batch.
func TieRows(l *pb.Links) string { return l.GetRows() + tieTag }

// TieRow is one of those.
func TieRow(l *pb.Links, batch uint32) string { return fmt.Sprintf("%s%08x", TieRows(l), batch) }

// IsTieRow is for one of LinkRows.
func IsTieRow(name string) bool { return strings.HasPrefix(path.Base(name), tieTag) }

// ExtraRows holds lists of versions, ascending: the targets that the selector does not find.
func ExtraRows(l *pb.Links) string { return l.GetRows() + extraTag }

// WholeLinksRow is the last of them that each group stores.
func WholeLinksRow(l *pb.Links) string { return l.GetRows() + wholeTag }

// IsWholeLinksRow is for one of LinkRows.
func IsWholeLinksRow(name string) bool { return path.Base(name) == wholeTag }

// ReadTies returns a group's keys in a batch.
func ReadTies(rows Reader, l *pb.Links, batch uint32) ([]*pb.Tie, error) {
	value, err := rows.Row(store.Rollbacks, TieRow(l, batch))
	ties := &pb.Ties{}
	err = cmp.Or(err, strict.Unmarshal(value, ties))
	return ties.GetTies(), err
}

// ListOf encodes ascending versions, each as the gap from the one before.
func ListOf(versions []hlc.Timestamp) (value []byte) {
	var last hlc.Timestamp
	for _, version := range versions {
		value, last = binary.AppendUvarint(value, uint64(version-last)), version
	}
	return value
}

// ListIn is the inverse of ListOf.
func ListIn(value []byte) (versions []hlc.Timestamp, _ error) {
	for version, err := range Listed(func(yield func(store.Row, error) bool) { yield(store.Row{Value: value}, nil) }) {
		if err != nil {
			return nil, err
		}
		versions = append(versions, version)
	}
	return versions, nil
}

// Listed yields the versions in some rows that ListOf made.
func Listed(rows iter.Seq2[store.Row, error]) iter.Seq2[hlc.Timestamp, error] {
	return func(yield func(hlc.Timestamp, error) bool) {
		for row, err := range rows {
			r := codec.NewReader(row.Value)
			for version := hlc.Timestamp(0); err == nil && r.More(); {
				if version += hlc.Timestamp(r.Uvarint()); r.Failed() {
					err = codec.Damaged("the row %q is malformed", row.Key)
				} else if !yield(version, nil) {
					return
				}
			}
			if err != nil {
				yield(0, err)
				return
			}
		}
	}
}

// Drain waits for the transactions that have locked keys in a group. After a fence, those are the last that can have passed it.
func Drain(ctx context.Context, rt *route.Router, r *replica.Replica) error {
	return rt.Reach(ctx, r, r.Store().Applied().Stamp)
}
