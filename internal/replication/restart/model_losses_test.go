package restart

import (
	"fmt"
	"slices"
	"testing"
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
	for _, known := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
		t.Run(fmt.Sprint("known to be old: ", known), func(t *testing.T) {
			m := newModel(setup{size: 3}, 0)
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

// steadyModel returns a group whose voters all have the same log, and know it to be committed.
func steadyModel(size int) (*model, []*modelNode) {
	m := newModel(setup{size: size}, 0)
	m.changes = false
	all := m.nodes[:size:size]
	m.serves(all...)
	for _, n := range all {
		m.start(n, n.diskWithCommit())
	}
	return m, all
}

func (n *modelNode) diskWithCommit() modelDisk {
	disk := n.disk()
	disk.Committed = n.LastCommitted()
	return disk
}

func TestALostDiskAndOlderCopiesDoNotRefillFromLaggards(t *testing.T) {
	for name, c := range map[string]struct{ copiedLate, laggardsReboot bool }{
		"the copies are level with the laggards": {},
		"the copies are level, and all reboot":   {laggardsReboot: true},
		"the copies are ahead":                   {copiedLate: true},
		"the copies are ahead, and all reboot":   {copiedLate: true, laggardsReboot: true},
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, ", of ", size), func(t *testing.T) {
				m, all := steadyModel(size)
				writers, laggards := slices.Clip(all[:size/2+1]), all[size/2+1:]
				if c.copiedLate {
					m.serves(writers...)
				}
				disks := []modelDisk{emptyModelDisk()}
				for _, n := range writers[1:] {
					disks = append(disks, n.diskWithCommit())
				}
				if !m.serves(writers...) {
					t.Fatal("a majority commits nothing")
				}
				for i, n := range writers {
					m.startInDoubt(n, disks[i])
				}
				for _, n := range laggards {
					if c.laggardsReboot {
						m.startInDoubt(n, n.disk())
					}
				}
				if m.serves(all...) || m.violation != "" {
					t.Fatalf("the group goes on: %s", m.violation)
				}
			})
		}
	}
}

func TestAnOlderCopyThatIsPutBackEndsNoWait(t *testing.T) {
	m, all := steadyModel(3)
	old := all[1].diskWithCommit()
	if !m.serves(all[0], all[1]) {
		t.Fatal("a majority commits nothing")
	}
	m.startInDoubt(all[0], emptyModelDisk())
	m.startInDoubt(all[1], emptyModelDisk())
	m.talk(all...)
	if m.startInDoubt(all[1], old); m.serves(all...) || m.violation != "" {
		t.Errorf("the group goes on: %s", m.violation)
	}
}

func TestARebootedNodeThatHeardFromADiskBeforeItsLossNeedsNoOperator(t *testing.T) {
	m, all := steadyModel(3)
	m.startInDoubt(all[1], all[1].disk())
	m.talk(all[0], all[1])
	if m.startInDoubt(all[0], emptyModelDisk()); !m.serves(all...) || m.violation != "" {
		t.Errorf("the group should go on: %s", m.violation)
	}
}
