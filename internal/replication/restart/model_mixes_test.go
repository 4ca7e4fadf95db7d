package restart

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// runMix has a bare majority commit some entries, and then takes those from each of its disks, amid reboots and polls.
// The usual random steps seldom get there, as a group that has lost most of its disks waits for good.
func runMix(s setup, seed uint64) *model {
	m := newModel(s, seed)
	m.changes = false
	all := slices.Clone(m.nodes[:s.size])
	shuffle := func(nodes []*modelNode) {
		m.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	shuffle(all)
	writers := slices.Clone(all[:s.size/2+1])
	if s.away {
		writers = slices.Clone(all[:s.size-1])
	}
	for _, n := range writers {
		m.frail, m.images[n.id] = append(m.frail, n.id), []modelDisk{emptyModelDisk()}
	}
	copyDisks := func() {
		for _, n := range writers {
			m.images[n.id] = append(m.images[n.id], n.diskWithCommit())
		}
	}
	m.serves(all...)
	if copyDisks(); m.IntN(3) == 0 {
		m.move()
		m.talk(all...)
	}
	for m.changes = s.away; m.IntN(2) == 0; copyDisks() {
		m.serves(writers...)
	}
	shuffle(writers)
	m.campaignOf(writers[0])
	m.exchange(sideOf(writers), 2)
	for range 1 + m.IntN(2) { // after one, only the leader knows of a commit
		m.propose()
		m.exchange(sideOf(writers), 2)
	}
	m.inFlight = nil

	shuffle(writers)
	for _, n := range append(writers, writers[:m.IntN(len(writers)+1)]...) {
		if m.IntN(3) == 0 {
			m.reboot()
		}
		if len(m.machines[n.id]) > 0 && m.IntN(2) == 0 {
			m.goBack()
		} else {
			m.startOnOldDisk(n, m.images[n.id][m.IntN(len(m.images[n.id]))])
		}
		for range m.IntN(3) {
			m.tick()
			m.exchange(m.Uint32()|m.Uint32(), 2)
		}
	}
	m.serves(all...)
	return m
}

func TestNoMixOfDisksLosesAnEntryUnlessMostAreOldUnawares(t *testing.T) {
	slow.Test(t)
	for _, s := range []setup{{size: 3}, {size: 5}, {size: 3, away: true}, {size: 5, away: true}} {
		s.anyDiskIsLost, s.fewCannotTell = true, true
		t.Run(fmt.Sprintf("%+v", s), func(t *testing.T) {
			t.Parallel()
			for seed := range *modelSeeds {
				if m := runMix(s, seed); m.violation != "" {
					t.Fatalf("seed %d: %s\n%s", seed, m.violation, strings.Join(m.trace(), "\n"))
				}
			}
		})
	}
}
