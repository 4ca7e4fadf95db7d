package standby

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// LastLogged returns a record as it will be once this node has applied all that it has logged. The version is zero if it has no
// mirror of the record, or one that cannot read it, from which no takeover goes on.
func (s *Standby) LastLogged(key string) (hlc.Timestamp, []byte) {
	layout := s.Host.Layout()
	kin := append([]cluster.GroupID{layout.GroupOf(key)}, layout.Ancestors(layout.GroupOf(key))...)
	nearest := slices.IndexFunc(kin, func(g cluster.GroupID) bool { return s.applied(g).Index > 0 })
	if !layout.IsStandby(s.Host.Self) || nearest < 0 {
		return 0, nil
	}
	var logged []entry // first, so that the store has whatever the lines let go of meanwhile
	for _, g := range slices.Backward(kin[:nearest+1]) {
		if l := s.line(g); l != nil {
			logged = append(logged, l.held()...)
		}
	}
	r := s.Host.Replica(kin[nearest])
	if r == nil {
		return 0, nil
	}
	applied := r.Store().Applied()
	record, err := store.NewRecordAhead(r.Store(), key)
	for _, e := range logged {
		if err == nil && e.stamp > applied.Stamp && !e.ChangesMembers {
			err = record.Pass(e.Data)
		}
	}
	if err != nil {
		s.Host.Log.Warn("could not read a record in a mirror", "key", key, "error", err)
		return 0, nil
	}
	return record.Version, record.Value
}

func (l *line) held() []entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.entries)
}
