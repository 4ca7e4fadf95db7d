package records

import (
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/recantpb"
)

// A write with `resolves` comes with a finding about its key's conflict, which holds for as long as the key
// stays at one version. The leader checks that version, and otherwise judges the write like any other.

// Settled is a resolve that a caller's write has made.
type Settled struct {
	change.Ref
	Rollback string
}

func isOrdinary(write *recantpb.Write) bool {
	return !write.Finding.GetSettles() && write.Finding.GetRefusal() == nil
}

// needsRow reports whether a write's outcome depends on more than its record, so that history could not tell it.
func needsRow(write *recantpb.Write) bool { return write.Resolves != "" || write.IfClean }

// lacksRole reports whether a finding has refused the caller's token. That is no outcome: a repeat with another is judged afresh.
func lacksRole(refusal *recantpb.Error) bool {
	return refusal.GetCode() == recantpb.Code_CODE_FORBIDDEN
}

func checkFinding(write *recantpb.Write, head hlc.Timestamp) *recantpb.Error {
	if write.Finding.Head == uint64(head) {
		return nil
	}
	moved := recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%q changed during the call; read it again", write.Key)
	moved.Version = uint64(head)
	return moved
}

func makeResolve(c *change.Change, write *recantpb.Write) {
	c.Op, c.Rollback = change.Resolve, write.Resolves
	for _, version := range slices.Backward(write.Finding.Reads) {
		if read := (change.Ref{Key: c.Key, Version: hlc.Timestamp(version)}); !slices.Contains(c.Reads, read) {
			c.Reads = append(c.Reads, read)
		}
	}
}

func (j *judge) noteResolve(c *change.Change) {
	table.NoteResolve(j.writer, c)
	j.settled = append(j.settled, Settled{change.Ref{Key: strings.Clone(c.Key), Version: c.Version}, strings.Clone(c.Rollback)})
}

func (s *Records) awaitSettled(ctx context.Context, r *replica.Replica, p *replica.Proposal, settled []Settled, resp *recantpb.WriteResponse) writeRest {
	return writeRest{Run: func() (*recantpb.WriteResponse, error) {
		return resp, s.marker.AwaitSettled(ctx, r, p, settled)
	}}
}
