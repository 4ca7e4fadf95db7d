package restart

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// This is a model of one group: Raft at its plainest, with a real Machine in each node. Each step is atomic and
// synced. Messages are lost, delayed and reordered, and outlive their senders. Any node may restart or reboot, and a
// minority may also get an old or empty disk, or move to another machine and later go back to the stale disk and mark.

var modelSeeds = flag.Uint64("model.seeds", 500, "how many seeds of the model to run for each setup")

// setup says what a run has besides the usual faults.
type setup struct {
	size int
	// strands has leaders lose entries that only a newcomer holds.
	strands bool
	// anyDiskIsLost lets most disks be old or empty at once, but only where their nodes can tell.
	anyDiskIsLost bool
	// fewCannotTell adds a minority whose old disks may pass for reboots, or come with a stale mark.
	fewCannotTell bool
	// away has leaders set any voter aside, whether or not it is down, and reseat it at any time.
	away    bool
	planted planted
}

// planted is an error in what a Machine is told, or in what is done on its word.
type planted string

const (
	noIncarnations     planted = "messages carry no incarnations"
	countDoubtful      planted = "doubtful answers count towards a majority"
	keepOldAcks        planted = "a leader keeps an older incarnation's acks"
	keepTermWithAnyLog planted = "a replica keeps the term with any log"
	censusOfFew        planted = "one answer ends a census, with no least floor to stop it"
	hideLeastFloor     planted = "answers leave out what a voter held"
	hideLosses         planted = "answers do not say that a disk is old"
	awayInOneStep      planted = "a voter is set aside with no joint membership"
	awayStillCounts    planted = "a voter that is away makes a majority with either other"
	pollOfOne          planted = "one answer ends a poll, though nobody is away"
	hidePending        planted = "answers leave out memberships that are not committed"
)

func TestTheModelKeepsEveryCommittedEntry(t *testing.T) {
	slow.Test(t)
	usual := []string{"commit", "change of voters", "joint change", "superseded", "old ack voided", "left doubt", "kept the term"}
	for s, events := range map[setup][]string{
		{size: 3}:                                  usual,
		{size: 5}:                                  usual,
		{size: 3, strands: true}:                   {"floor lowered", "newcomer left out"},
		{size: 5, strands: true}:                   {"floor lowered"},
		{size: 3, anyDiskIsLost: true}:             {"commit", "most disks lost"},
		{size: 5, anyDiskIsLost: true}:             {"commit", "most disks lost"},
		{size: 3, away: true}:                      {"left doubt on one answer", "old disk left doubt on one answer", "reseated", "moved while one was away", "set aside during a move", "superseded"},
		{size: 5, away: true}:                      {"reseated", "moved while one was away", "superseded"},
		{size: 3, away: true, anyDiskIsLost: true}: {"old disk left doubt on one answer", "most disks lost"},
	} {
		t.Run(fmt.Sprintf("%+v", s), func(t *testing.T) {
			t.Parallel()
			seen := map[string]int{}
			for seed := range *modelSeeds {
				m := runModel(s, seed)
				if m.violation != "" {
					t.Fatalf("seed %d: %s\n%s", seed, m.violation, strings.Join(m.trace(), "\n"))
				}
				for event := range m.seen {
					seen[event]++
				}
			}
			t.Logf("seeds with each event: %v", seen)
			for _, event := range events {
				if seen[event] == 0 {
					t.Errorf("no seed had the event %q", event)
				}
			}
		})
	}
}

func TestTheModelNeedsEachRule(t *testing.T) {
	slow.Test(t)
	for _, s := range []setup{
		{size: 3, planted: noIncarnations},
		{size: 5, planted: noIncarnations},
		{size: 5, planted: countDoubtful},
		{size: 5, planted: keepOldAcks},
		{size: 3, planted: keepTermWithAnyLog},
		{size: 3, planted: censusOfFew, strands: true},
		{size: 3, planted: hideLosses, anyDiskIsLost: true, fewCannotTell: true},
		{size: 3, planted: hideLeastFloor, anyDiskIsLost: true, fewCannotTell: true},
		{size: 3, planted: awayInOneStep, away: true},
		{size: 3, planted: awayStillCounts, away: true},
		{size: 3, planted: pollOfOne, away: true},
		{size: 3, planted: hidePending, away: true},
	} {
		t.Run(fmt.Sprintf("%s, of %d", s.planted, s.size), func(t *testing.T) {
			t.Parallel()
			run := runModel
			if s.fewCannotTell { // a node that knows its own disk to be old waits, whatever it is told
				run = runMix
			}
			control := s
			if control.planted = ""; s.planted == censusOfFew { // that is two errors, and the other must not be enough
				control.planted = hideLeastFloor
			}
			for seed := range uint64(5000) {
				if m := run(s, seed); m.violation != "" && run(control, seed).violation == "" {
					t.Logf("seed %d: %s", seed, m.violation)
					return
				}
			}
			t.Error("no seed lost an entry by that error alone")
		})
	}
}
