package replay

import (
	"cmp"
	"context"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// flagIntent marks a resolve that opens a conflict. No caller can give it.
const flagIntent = change.ByReplay + "/flag"

// settlementKind is the txn.Kind of the transactions that settle sets. Only release 0.5.0 sends it flags and sways.
type settlementKind struct{ conflicts *index.Index }

func (k settlementKind) Update(ctx context.Context, r *replica.Replica, p replica.Priority, fn func(*store.Writer, txn.Judge) error) error {
	j := &judge{}
	return k.conflicts.Update(ctx, r, p, func(w *store.Writer) error {
		j.w, j.gate, j.written = w, gate.Of(w), nil
		return fn(w, j)
	}, func(m *marks.Marks) {
		for _, c := range j.written {
			m.Set(c.Rollback, c.Version, marks.SettledHere, c.Key)
		}
	})
}

// judge is for one fragment.
type judge struct {
	w       *store.Writer
	gate    *gate.Gate
	written []*change.Change
	// header is the last one that was decoded.
	header  *pb.Header
	encoded string
}

func (j *judge) open(encoded []byte) error {
	if j.header != nil && string(encoded) == j.encoded {
		return nil
	}
	j.header, j.encoded = &pb.Header{}, string(encoded)
	return strict.Unmarshal(encoded, j.header)
}

// Weigh counts the rows that the resolves would write in indexes. Guards judge only the values that change.
func (j *judge) Weigh(header []byte, members []*txn.Member, vote *txn.Vote) error {
	if err := j.open(header); err != nil {
		return err
	}
	like := gate.Proposal{Op: change.Resolve, Actor: j.header.Author.GetActor(), Via: j.header.Author.GetVia(), Run: j.header.Run, Conditional: true, Own: true}
	refusal, err := j.gate.Admit(like)
	var changing []gate.Proposal
	for _, m := range members {
		r := &pb.Resolve{}
		if err = cmp.Or(err, strict.Unmarshal(m.Body, r)); err != nil {
			return err
		}
		err = j.w.Look(m.Key, func(head hlc.Timestamp, value []byte) {
			if uint64(head) != r.Replaces && refusal == nil && !j.header.Flags { // a flag keeps whatever value it finds
				refusal = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%.100q has changed", m.Key)
			} else if !r.Same {
				like.Key, like.Value, like.Onset = m.Key, r.Value, hlc.Timestamp(r.Onset)
				changing, vote.Bytes = append(changing, like), vote.Bytes+uint64(j.w.Catalog().RowBytes(m.Key, value, r.Value))
			}
		})
	}
	if refusal == nil && err == nil {
		refusal, err = j.gate.AdmitEach(len(changing), func(i int) gate.Proposal { return changing[i] })
	}
	vote.Refusal = cmp.Or(vote.Refusal, refusal)
	return err
}

// Decide keeps no outcome. A repeat finds its keys changed, and the replay then finds its own resolves in history.
func (j *judge) Decide(_ []byte, _ []*txn.Member, vote *txn.Vote, commit func() (hlc.Timestamp, error)) (hlc.Timestamp, *recantpb.Error, error) {
	if vote.Refusal != nil {
		return 0, vote.Refusal, j.gate.NoteOutcome(vote.Refusal)
	} else if vote.Bytes > recantpb.MaxUnitIndexBytes {
		return 0, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "%s", tooMany.why), nil
	}
	at, err := commit()
	return at, nil, err
}

func (j *judge) Append(header []byte, m *txn.Member, join func(*change.Change)) error {
	r := &pb.Resolve{}
	if err := cmp.Or(j.open(header), strict.Unmarshal(m.Body, r)); err != nil {
		return err
	}
	h := j.header
	c := &change.Change{
		Key: strings.Clone(m.Key), Op: change.Resolve, Reads: change.AppendRefs(nil, r.Reads), Intent: change.Intent{Name: change.ByReplay},
		Rollback: h.Rollback, Run: h.Run, Actor: h.Author.GetActor(), Via: h.Author.GetVia(), Reason: h.Reason,
	}
	if h.Flags {
		c.Intent.Name = flagIntent
	}
	for _, scan := range r.Scans {
		c.Scans = append(c.Scans, change.ScanOf(scan))
	}
	var content store.Content
	keeps := false
	err := j.w.Look(m.Key, func(_ hlc.Timestamp, old []byte) {
		if keeps = r.Same && old != nil; len(r.Value) > 0 {
			if content.Value = r.Value; old != nil {
				content.Delta = jsondoc.Diff(delta.Delta{}, old, r.Value)
			}
		}
	})
	if err != nil {
		return err
	}
	if join(c); !r.Same {
		j.gate.NextIsOwn(hlc.Timestamp(r.Onset))
	}
	if keeps {
		err = j.gate.AppendEdit(c, delta.Delta{})
	} else {
		err = j.gate.Append(c, content)
	}
	if err == nil {
		table.NoteResolve(j.w, c)
		if j.written = append(j.written, c); r.Sway != nil {
			err = table.NoteSway(j.w, c, r.Sway)
		}
	}
	return err
}
