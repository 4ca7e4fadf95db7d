package restart

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// These play the model through set runs in which more disks are old than know it.

func sideOf(nodes []*modelNode) (side uint32) {
	for _, n := range nodes {
		side |= 1 << n.id
	}
	return side
}

// talk lets some nodes poll each other.
func (m *model) talk(nodes ...*modelNode) {
	for range 6 {
		m.tick()
		m.exchange(sideOf(nodes), 4)
	}
	m.inFlight = nil
}

// serves has each of some nodes try to lead the others, and reports whether anything was committed.
func (m *model) serves(nodes ...*modelNode) bool {
	before := len(m.committed)
	m.talk(nodes...)
	for _, n := range append(nodes, nodes...) {
		m.campaignOf(n)
		m.exchange(sideOf(nodes), 4)
		m.propose()
		m.talk(nodes...)
	}
	return len(m.committed) > before
}

func TestDisksThatGoBackInTurnDoNotRefillFromALaggard(t *testing.T) {
	for format := cluster.FirstRolling; format <= cluster.Supported.Newest; format++ {
		for _, known := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
			t.Run(fmt.Sprint("format ", format, ", known to be old: ", known), func(t *testing.T) {
				m := newModel(setup{size: 3, format: format}, 0)
				m.changes = false
				all := m.nodes[:3:3]
				m.serves(all...)
				old := []modelDisk{all[0].disk(), all[1].disk()}
				m.start(all[2], all[2].disk()) // so that it does not lead
				if !m.serves(all[0], all[1]) {
					t.Fatal("two of three commit nothing")
				}
				right := all[1].disk()
				for i, disk := range old {
					disk.Lost = known[i]
					m.startInDoubt(all[i], disk)
					if m.talk(all...); i == 0 && all[0].Doubtful {
						t.Fatal("the first should end its doubt")
					}
				}
				if m.serves(all...) || m.violation != "" {
					t.Fatalf("the group goes on: %s", m.violation)
				}
				if m.startInDoubt(all[1], right); !m.serves(all...) || m.violation != "" {
					t.Fatalf("the right disk should end the wait: %s", m.violation)
				}
			})
		}
	}
}
