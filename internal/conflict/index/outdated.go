package index

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// outdated are the rollbacks whose conflict index a leader found to be made afresh, as after the upgrade from release 0.1.0.
// Until such a trace has passed what was written before the term, its marks are those of some moment in the past.
type outdated struct {
	changing sync.Mutex
	ids      atomic.Pointer[[]string]
}

func (o *outdated) list() []string {
	if ids := o.ids.Load(); ids != nil {
		return *ids
	}
	return nil
}

// Outdated returns them for a group that this node leads. Their traces must take steps there, even if nothing changes.
func (s *Index) Outdated(lead *term.Term) ([]string, error) {
	st := s.states.In(lead)
	err := st.recallGoals()
	return slices.Concat(st.outdated.list(), st.catchingUp()), err
}

func (o *outdated) set(id string, is bool) {
	o.changing.Lock()
	defer o.changing.Unlock()
	ids := without(o.list(), id)
	if is {
		ids = append(slices.Clip(ids), id)
	}
	o.ids.Store(&ids)
}

// strip takes their marks off some records.
func (o *outdated) strip(records []*recantpb.Record) {
	for _, id := range o.list() {
		for _, record := range records {
			record.OpenConflicts = without(record.OpenConflicts, id)
		}
	}
}

// without leaves ids as it is, since readers share it.
func without(ids []string, id string) []string {
	if i := slices.Index(ids, id); i >= 0 {
		return slices.Concat(ids[:i], ids[i+1:])
	}
	return ids
}

// notePresent ends that state. A trace rests while no record changes, so it need not reach the term's own stamp.
func (m marker) notePresent(through hlc.Timestamp) error {
	if !slices.Contains(m.outdated.list(), m.id) {
		return nil
	}
	next, err := lookup.NextChangeIn(m.lead.Replica.Store(), through)
	if err == nil && next > m.began {
		m.outdated.set(m.id, false)
	}
	return err
}
