package records

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// judge decides one caller's writes inside a transaction.
type judge struct {
	writer   *store.Writer
	subject  string
	outcomes *Outcomes
	gate     gate.Gate
	// previous is the version that the call's last write to this group made, or zero if it was rejected.
	previous uint64
	// term is the leader's.
	term uint64
	// refusal is the caller's node's, if that has already refused the writes.
	refusal *recantpb.Error

	change change.Change
	// delta leads from the old value to the new one, if hasDelta is set.
	delta    delta.Delta
	hasDelta bool
	value    []byte
	weighed  weighed
	// settled are the resolves that it has written.
	settled []Settled
}

var judges = sync.Pool{New: func() any { return new(judge) }}

func newJudge(w *store.Writer, subject string, outcomes *Outcomes) *judge {
	j := judges.Get().(*judge)
	j.writer, j.subject, j.outcomes, j.gate = w, subject, outcomes, *gate.Of(w)
	return j
}

func (j *judge) release() {
	j.writer, j.outcomes, j.refusal, j.settled, j.gate = nil, nil, nil, nil, gate.Gate{}
	judges.Put(j)
}

// write returns the write's version, or why it is rejected. An error ends the transaction.
func (j *judge) write(write *recantpb.Write, ids requestIDs) (hlc.Timestamp, *recantpb.Error, error) {
	if write.IfPrevious && j.previous == 0 {
		return 0, ErrPreviousFailed, nil // not remembered, as the caller may send the write again on its own
	}
	if write.IfPrevious && write.IfVersion == 0 && !write.Overwrite && !write.Unconditional {
		// From here on it is a plain conditional write, so it may be repeated in either form.
		write = proto.CloneOf(write)
		write.IfVersion = j.previous
	}
	return j.once(write, ids)
}

// look returns the newest version of a write's record, and why the write does not suit that, if it does not.
func (j *judge) look(write *recantpb.Write) (head hlc.Timestamp, unfit *recantpb.Error, err error) {
	err = j.writer.Look(write.Key, func(version hlc.Timestamp, value []byte) {
		head, unfit = version, j.weigh(write, store.Record{Version: version, Value: value})
	})
	return head, unfit, err
}

// decide applies or rejects the write that was last looked at.
func (j *judge) decide(write *recantpb.Write, digest change.Digest, unfit *recantpb.Error) (hlc.Timestamp, *recantpb.Error, error) {
	if rejection, err := j.admit(write); rejection != nil || err != nil {
		return 0, rejection, err
	}
	if unfit != nil {
		return 0, unfit, nil
	}
	if breach, err := j.gate.AdmitValues(j.proposalOf(write, j.delta)); err != nil {
		return 0, nil, err
	} else if breach != nil {
		return 0, breach, j.noteBreaches(breach, 1, func(int) gate.Proposal { return j.proposalOf(write, j.delta) })
	}

	c := j.changeOf(write, digest)
	if err := j.append(c, write); err != nil {
		return 0, nil, err
	}
	return c.Version, nil, nil
}

// noteBreaches is for some changes that the gate has just refused.
func (j *judge) noteBreaches(refusal *recantpb.Error, count int, proposal func(int) gate.Proposal) error {
	breaches, err := j.gate.AllBreaches(count, proposal)
	if err != nil {
		return err
	}
	return j.gate.NoteOutcome(refusal, breaches...)
}

// changeOf returns the change that a write is to make. It lasts until the next call.
func (j *judge) changeOf(write *recantpb.Write, digest change.Digest) *change.Change {
	actor, via := actorAndVia(j.subject, write)
	c := &j.change
	*c = change.Change{
		Key: write.Key, Op: change.Op(write.Op), Overwrite: write.Overwrite, Unconditional: write.Unconditional,
		Reads: change.AppendRefs(c.Reads[:0], write.Reads), Scans: scansOf(write),
		Actor: actor, Via: via, Run: write.Run, Reason: write.Reason, Intent: change.IntentOf(write.Intent), Request: digest,
	}
	if len(c.Reads) > 0 && j.writer.Has(format.Intents) { // the last release would take a repeat for another write
		c.Reads = withoutAbsencesOf(c.Reads, write)
	}
	if write.Finding.GetSettles() {
		makeResolve(c, write)
	}
	return c
}

func scansOf(write *recantpb.Write) (scans []change.Scan) {
	for _, scan := range write.Scans {
		scans = append(scans, change.ScanOf(scan))
	}
	return scans
}

// admit returns the gate's refusal of a write, or nil.
func (j *judge) admit(write *recantpb.Write) (*recantpb.Error, error) {
	actor, via := actorAndVia(j.subject, write)
	return j.gate.Admit(gate.Proposal{Op: change.Op(write.Op), Key: write.Key, Actor: actor, Via: via})
}

// proposalOf returns what guards judge of a write that suits its record. edit is what weigh has found.
func (j *judge) proposalOf(write *recantpb.Write, edit delta.Delta) gate.Proposal {
	actor, via := actorAndVia(j.subject, write)
	p := gate.Proposal{
		Op: change.Op(write.Op), Key: write.Key, Actor: actor, Via: via, Run: write.Run,
		Conditional: !write.Overwrite && !write.Unconditional, Value: write.Value,
	}
	if write.Op == recantpb.Op_OP_PATCH {
		p.Value, p.Edit, p.Edits = nil, edit, true
	}
	if write.Finding.GetSettles() {
		p.Op, p.Own, p.Onset = change.Resolve, true, hlc.Timestamp(write.Finding.Onset)
	}
	return p
}

// weigh returns why a write does not suit its key's head, or else finds its delta. It keeps none of the head's value.
func (j *judge) weigh(write *recantpb.Write, head store.Record) *recantpb.Error {
	j.hasDelta = false
	if j.refusal != nil {
		return j.refusal
	}
	if refusal := write.Finding.GetRefusal(); refusal != nil { // a failed condition would tell of a record that the caller may not write
		return refusal
	}
	if write.IfChanged && isOrdinary(write) && j.leavesAsIs(write, head) {
		return recantpb.Errorf(recantpb.Code_CODE_UNCHANGED, "the record is already so, at version %s", head.Version)
	}
	if write.Turn != 0 && !turn(write.Turn).isOf(j.term) {
		return errTurnLapsed
	}
	if rejection := checkCondition(write, head); rejection != nil {
		if rejection.Code != recantpb.Code_CODE_NOT_FOUND {
			rejection.Version = uint64(head.Version)
		}
		return rejection
	}
	if write.Finding != nil {
		if rejection := checkFinding(write, head.Version); rejection != nil {
			return rejection
		}
	}
	j.findDelta(write, head.Value)
	size := len(write.Value)
	if write.Op == recantpb.Op_OP_PATCH {
		size = len(head.Value) + j.delta.Growth()
	}
	if size > recantpb.MaxValueBytes {
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
			"the patch would make %q %d bytes, and the limit is %d", write.Key, size, recantpb.MaxValueBytes)
	}
	return nil
}

func (j *judge) leavesAsIs(write *recantpb.Write, head store.Record) bool {
	if write.Op != recantpb.Op_OP_PATCH || head.Value == nil {
		return head.Version != 0 && bytes.Equal(write.Value, head.Value) // a delete has no value, nor has a deleted record
	}
	if j.findDelta(write, head.Value); j.delta.Growth() != 0 {
		return false
	}
	var err error
	j.value, err = delta.Apply(j.value[:0], head.Value, j.delta)
	return err == nil && bytes.Equal(j.value, head.Value)
}

func createsOnly(write *recantpb.Write) bool {
	return write.Op == recantpb.Op_OP_PUT && write.IfVersion == 0 && !write.Overwrite
}

// checkVersion lets any version pass if none is wanted.
func checkVersion(key string, want, head hlc.Timestamp) *recantpb.Error {
	switch {
	case want == 0 || want == head:
		return nil
	case head == 0:
		return recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%q has no version %s: it has never existed", key, want)
	}
	return recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%q is at version %s, not %s; read it again", key, head, want)
}

func checkCondition(write *recantpb.Write, head store.Record) *recantpb.Error {
	switch mismatch := checkVersion(write.Key, hlc.Timestamp(write.IfVersion), head.Version); {
	case mismatch != nil:
		return mismatch
	case createsOnly(write) && head.Value != nil && write.Resolves != "":
		return recantpb.Errorf(recantpb.Code_CODE_EXISTS, "%q exists, at version %s; give if_version to replace it", write.Key, head.Version)
	case createsOnly(write) && head.Value != nil:
		return recantpb.Errorf(recantpb.Code_CODE_EXISTS, "%q exists, at version %s; give if_version or overwrite to replace it", write.Key, head.Version)
	case write.IfNew && head.Version != 0 && head.Value == nil:
		return recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%q was deleted, at version %s", write.Key, head.Version)
	case write.Op == recantpb.Op_OP_DELETE && head.Version != 0 && write.Finding.GetSettles(): // it may keep a record deleted
	case write.Op != recantpb.Op_OP_PUT && head.Value == nil:
		return recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "%q does not exist", write.Key)
	}
	return nil
}

// findDelta finds the way from the old value to the new one, if there are both.
func (j *judge) findDelta(write *recantpb.Write, old []byte) {
	switch {
	case j.hasDelta || old == nil || write.Op == recantpb.Op_OP_DELETE:
	case write.Op == recantpb.Op_OP_PATCH:
		j.delta, j.hasDelta = jsondoc.Patch(j.delta, old, write.Value), true
	default:
		j.delta, j.hasDelta = jsondoc.Diff(j.delta, old, write.Value), true
	}
}

// append adds a write that has been weighed.
func (j *judge) append(c *change.Change, write *recantpb.Write) error {
	err := j.appendContent(c, write)
	if c.Op == change.Resolve && err == nil {
		j.noteResolve(c)
	}
	return err
}

func (j *judge) appendContent(c *change.Change, write *recantpb.Write) error {
	if c.Op == change.Resolve {
		j.gate.NextIsOwn(hlc.Timestamp(write.Finding.Onset))
	}
	switch {
	case write.Op == recantpb.Op_OP_PATCH:
		return j.gate.AppendEdit(c, j.delta)
	case write.Op == recantpb.Op_OP_DELETE:
		return j.gate.Append(c, store.Content{})
	case j.hasDelta:
		return j.gate.Append(c, store.Content{Value: write.Value, Delta: j.delta})
	}
	return j.gate.Append(c, store.Content{Value: write.Value})
}
