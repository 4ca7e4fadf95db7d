// Package repair makes the groups agree again after a recovery, before any of them serves, and puts the recovery on record.
//
// A system record and the rows that follow it lie in different groups, and a recovery may have set any of those back.
// So every group's leader refuses its callers until one of them, that of the key Prefix, has run each feature's Step
// over all the groups and has opened them. Steps can be repeated, so the next leader begins again.
package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// Prefix begins the key of a recovery's record, which ends with its epoch.
const Prefix = store.RecoveryPrefix

const awaitPause = 20 * time.Millisecond

// Step makes one feature's records and rows agree.
type Step func(ctx context.Context, shards *Shards) error

// Repairs is one node's part in them.
type Repairs struct {
	calls *calls
	view  *cluster.View
	terms *term.Runner
	// recordSteps and then steps run while no group serves. mended has the states that they look after.
	recordSteps, steps []Step
	mended             []*store.State
	// Plan returns the one that began the epoch, if this node has it. Set it before the host runs.
	Plan func() *recovery.Plan
	// OnGaps is given all the gaps once the groups serve, and again when one is added. Set it before the host runs.
	OnGaps func(ctx context.Context, gaps []cluster.Gap) error
}

// New registers the node's handlers.
func New(rt *route.Router, host *replica.Host, sys *system.Records, terms *term.Runner) *Repairs {
	s := &Repairs{calls: newCalls(rt, sys), view: host.View, terms: terms, mended: []*store.State{store.LastRepairState}}
	host.OnLead(s.lead)
	host.OnLead(s.mendDeferred)
	return s
}

// AddRecordStep adds a step that looks after some system records, and the states that follow them. It runs again to
// mend deferred records, so it may act only through its Shards. Call it before the host runs.
func (s *Repairs) AddRecordStep(step Step, mends ...*store.State) {
	s.recordSteps, s.mended = append(s.recordSteps, step), append(s.mended, mends...)
}

// AddStep adds one that runs after those, and only while no group serves.
func (s *Repairs) AddStep(step Step, mends ...*store.State) {
	s.steps, s.mended = append(s.steps, step), append(s.mended, mends...)
}

// CheckSteps returns an error unless the steps look after just the states that are declared to be repaired.
func (s *Repairs) CheckSteps() error {
	for _, state := range store.States() {
		if (state.Recovery == store.Repaired) != slices.Contains(s.mended, state) {
			return fmt.Errorf("the state %q must have a step of repair just if it is declared to be repaired", state.Name)
		}
	}
	return nil
}

func (s *Repairs) lead(ctx context.Context, r *replica.Replica) {
	for done := 0; ; {
		layout, newer := s.view.Watch()
		if due, since := len(layout.Recoveries)+len(layout.Gaps), time.Now(); due != done && layout.GroupOf(Prefix) == r.ID() {
			s.terms.Persist(ctx, "repairing after a recovery", func() error { return s.repair(ctx, since) })
			s.terms.Persist(ctx, "recording a recovery", func() error { return s.record(ctx, s.view.Layout(), since) })
			done = due
		}
		select {
		case <-newer:
		case <-ctx.Done():
			return
		}
	}
}

// repair runs the steps, unless some group is open, which shows that they are done. It then opens all the groups.
func (s *Repairs) repair(ctx context.Context, since time.Time) error {
	shards := s.shards(since)
	at, shut := uint64(shards.Layout.LastRecovery().At), 0
	states, err := s.calls.open.CallEvery(ctx, &rollbackpb.Stamp{})
	for _, repaired := range states {
		if shards.trueAfter = max(shards.trueAfter, hlc.Timestamp(repaired.Stamp)); repaired.Stamp < at {
			shut++
		}
	}
	if err != nil || shut == 0 {
		return err
	}
	if shut == len(states) {
		if err := shards.run(ctx, slices.Concat(s.recordSteps, s.steps)); err != nil {
			return err
		}
		if err := shards.deferUnreadable(ctx); err != nil {
			return err
		}
	}
	_, err = s.calls.open.CallEvery(ctx, &rollbackpb.Stamp{Stamp: at})
	return err
}

func (s *Repairs) shards(since time.Time) *Shards {
	return &Shards{calls: s.calls, Layout: s.view.Layout(), plan: s.Plan(), since: since, unreadable: map[string]bool{}}
}

// document is a recovery as it is stored and audited.
type document struct {
	Epoch    uint64           `json:"epoch"`
	At       string           `json:"at"`
	Operator string           `json:"operator"`
	Reason   string           `json:"reason,omitzero"`
	Gaps     []jsontext.Value `json:"gaps"`
}

func keyOf(r cluster.Recovery) string { return fmt.Sprint(Prefix, r.Epoch) }

// onRecord returns the recoveries that have a record, oldest first. A restore's needs no repair, as its cut is a state that a crash could have left.
func onRecord(layout *cluster.Layout) []cluster.Recovery {
	return append(layout.Seams(), layout.Recoveries...)
}

// record needs no note of what is owed: the layout has every recovery for good, and each new leader looks.
// An earlier recovery's records may be unreadable for good, and must not keep this one from ending.
func (s *Repairs) record(ctx context.Context, layout *cluster.Layout, since time.Time) error {
	err := s.OnGaps(ctx, layout.Gaps)
	if err != nil && time.Since(since) < unreadablePatience {
		return err
	}
	for _, r := range onRecord(layout) {
		err = errors.Join(err, s.recordOne(ctx, layout, r))
	}
	return err
}

func (s *Repairs) recordOne(ctx context.Context, layout *cluster.Layout, r cluster.Recovery) error {
	version, whole, err := s.recorded(ctx, layout, r)
	if err != nil || whole {
		return err
	}
	doc := document{Epoch: r.Epoch, At: r.At.String(), Operator: r.Actor, Reason: r.Reason}
	for _, gap := range layout.GapsOf(r) {
		text, err := apijson.Marshal(gap.Proto())
		if err != nil {
			return err
		}
		doc.Gaps = append(doc.Gaps, text)
	}
	_, err = s.calls.system.Write(ctx, keyOf(r), version, doc, &rollbackpb.Author{Actor: r.Actor, Via: r.Via}, r.Reason)
	return err
}

// recorded returns the version of a recovery's record, and whether that has all that a layout knows. A restored cluster may
// have the record of another's recovery under the same key.
func (s *Repairs) recorded(ctx context.Context, layout *cluster.Layout, r cluster.Recovery) (version hlc.Timestamp, whole bool, err error) {
	stored, err := s.calls.system.Read(ctx, keyOf(r), 0)
	if err != nil || stored.Version == 0 {
		return 0, false, err
	}
	var doc document
	err = json.Unmarshal(stored.Value, &doc)
	return hlc.Timestamp(stored.Version), doc.At == r.At.String() && len(doc.Gaps) >= len(layout.GapsOf(r)), err
}

// AwaitRepair returns once the last recovery or seam that this node knows is on record. Every group then serves.
func (s *Repairs) AwaitRepair(ctx context.Context) error {
	for {
		layout := s.view.Layout()
		all, err := onRecord(layout), layout.CheckSeam()
		done := err == nil && len(all) == 0
		if err == nil && !done {
			_, done, err = s.recorded(ctx, layout, all[len(all)-1])
		}
		if done {
			return nil
		}
		if !wait.Sleep(ctx, awaitPause) {
			return cmp.Or(err, ctx.Err())
		}
	}
}
