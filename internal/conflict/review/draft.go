package review

import (
	"bytes"
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// Draft returns what an action would write, or why a merge is not offered. value is for set. With losses, a restore says what it erases.
func (e Reader) Draft(c Case, action recantpb.ResolveAction, value []byte, losses bool) (_ *pb.Draft, noMerge string, err error) {
	d := &pb.Draft{Replaces: uint64(c.Head)}
	var current, sourceValue []byte
	var reads []hlc.Timestamp
	var source hlc.Timestamp
	var l *line
	if action == recantpb.ResolveAction_RESOLVE_ACTION_MERGE {
		found, err := e.Analyze(c)
		if err != nil {
			return nil, "", err
		}
		if found.Undecided != nil {
			return nil, "", found.Undecided
		}
		if found.NoMerge != "" {
			return d, found.NoMerge, nil
		}
		current, value = found.Current, bytes.Clone(found.Merged())
		l, source, sourceValue = found.line, found.Base, found.baseValue
		if reads, err = found.MergeReads(c, value); err != nil {
			return nil, "", err
		}
	} else {
		var readsErr error
		reads, l, readsErr = withdrawnAndLine(e, e.Targets.Contains, c)
		if current, err = e.Value(c.Head); cmp.Or(readsErr, err) != nil {
			return nil, "", cmp.Or(readsErr, err)
		}
	}
	switch action {
	case recantpb.ResolveAction_RESOLVE_ACTION_KEEP:
		value = current
	case recantpb.ResolveAction_RESOLVE_ACTION_RESTORE:
		if source, err = e.Group.VersionAt(c.GetKey(), c.Onset-1); err == nil {
			value, err = e.Value(source)
		}
		if reads, sourceValue = append(reads, source), value; err == nil && losses {
			err = e.noteLosses(c, d)
		}
	default:
	}
	for _, version := range reads {
		d.Reads = append(d.Reads, uint64(version))
	}
	d.Value, d.Bytes, d.Deletes = value, uint32(len(current)+len(value)), current != nil && value == nil
	if source != 0 && err == nil {
		e.noteSources(d, l, c.Onset, source, sourceValue)
	}
	if d.HasDelta = current != nil && value != nil; d.GetHasDelta() {
		d.Delta = jsondoc.Diff(delta.Delta{}, current, value)
	}
	return d, "", err
}

// BareDraft returns a draft with no value, and the reads that any resolve of the conflict must declare.
func (e Reader) BareDraft(c Case) (*pb.Draft, error) {
	d := &pb.Draft{Replaces: uint64(c.Head)}
	reads, err := e.Withdrawn(c)
	for _, version := range reads {
		d.Reads = append(d.Reads, uint64(version))
	}
	return d, err
}

func (e Reader) noteLosses(c Case, d *pb.Draft) error {
	found, err := e.Analyze(c)
	if err == nil {
		d.LostActors, d.LostFields = found.Actors, found.Fields
	}
	return err
}
