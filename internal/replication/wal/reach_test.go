package wal

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Each state gets to index 8 by one field alone, as entries that were compacted, or never sent, are not in the log.
func TestAMarkCountsHowFarAReplicaGotWithoutEntries(t *testing.T) {
	logged := func(o Options, s *wire.VoterState) Options {
		l, _, err := Open(o)
		must(0, err)
		must(0, l.Append([]*wire.LogRecord{{State: s}}))
		return o
	}
	for name, c := range map[string]struct {
		state *wire.VoterState
		noted bool
	}{
		"the floor":           {&wire.VoterState{Term: 5, FloorTerm: 5, FloorIndex: 8}, true},
		"the committed entry": {&wire.VoterState{Term: 5, CommittedTerm: 5, CommittedIndex: 8}, true},
		"the last index":      {&wire.VoterState{Term: 5, LastIndex: 8}, false},
	} {
		for index, behind := range map[uint64]bool{7: true, 8: false, 9: false} {
			o := onBoot("first")
			run{10, []uint64{index}}.on(o)
			if o.FS = logged(onBoot("elsewhere"), c.state).FS; lostGroups(o)[0] != (index > 8) {
				t.Errorf("%s of a log is 8 and the mark has %d, but lost is %v", name, index, index <= 8)
			}
			if !c.noted {
				continue
			}
			o = logged(onBoot("first"), c.state)
			if o.FS = (run{10, []uint64{index}}).on(onBoot("elsewhere")); lostGroups(o)[0] != behind {
				t.Errorf("%s was 8 and a log ends at %d, but lost is %v", name, index, !behind)
			}
		}
	}
}
