package drill

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harbor-mutual/recant/client"
)

// Fault is what goes wrong in the middle of the undo.
type Fault string

// The faults. A kill is SIGKILL, and the drill starts the nodes again.
const (
	NoFault Fault = "none"
	KillOne Fault = "kill"
	KillAll Fault = "kill-all"
)

// Options describe one run. Start from Profile.
type Options struct {
	Profile string `json:"profile"`
	Seed    uint64 `json:"seed"`
	// Rate is the changes offered a second. With Peak, jobs run flat out instead.
	Rate        int  `json:"rate"`
	Peak        bool `json:"peak"`
	Records     int  `json:"records"`
	BadChanges  int  `json:"bad_changes"`
	JobSessions int  `json:"job_sessions"` // of each part
	// Exports is how many whole-cluster exports run at once.
	Exports int `json:"exports"`
	// Duration is the least time measured. The run goes on until the bad day is over.
	Duration time.Duration `json:"-"`
	// UndoShare is the part of the run that rollbacks must fill. At zero there is one undo.
	UndoShare float64 `json:"-"`
	Fault     Fault   `json:"fault"`
	// Resolve ends the bad day with a bulk merge.
	Resolve bool `json:"resolve"`

	// This process is number Part, from 1, of the Parts that share the sizes and the rate. Part 1
	// listens on Lead, and the others connect to it there.
	Part  int    `json:"-"`
	Parts int    `json:"parts"`
	Lead  string `json:"-"`

	// The cluster that the drill starts, unless it is given one. Binary is as in local.Options.
	Nodes       int    `json:"nodes"`
	Groups      int    `json:"groups"`
	ServerCores string `json:"server_cores"`
	BasePort    int    `json:"-"`
	Binary      string `json:"-"`
	// Keep leaves that cluster running, with its data.
	Keep bool `json:"-"`

	// Existing is a cluster to use. Faults also need ExistingDir, its folder from `recant local up`.
	Existing    *client.Config `json:"-"`
	ExistingDir string         `json:"-"`
}

// Profile returns the options of "quick", "standard" or "large".
func Profile(name string) (Options, error) {
	o := Options{Profile: name, JobSessions: 16, Exports: 1, Part: 1, Parts: 1, Rate: 30_000, UndoShare: 0.25, Fault: NoFault}
	switch name {
	case "quick":
		o.Records, o.BadChanges, o.Duration = 50_000, 10_000, 10*time.Second
		o.Rate, o.UndoShare, o.Fault = 5000, 0, KillOne
	case "standard":
		o.Records, o.BadChanges, o.Duration = 1_000_000, 300_000, time.Minute
	case "large":
		o.Records, o.BadChanges, o.Duration, o.UndoShare = 10_000_000, 3_000_000, 30*time.Minute, 0
	default:
		return o, fmt.Errorf("there is no profile %q: use quick, standard or large", name)
	}
	return o, nil
}

const (
	minRecords = 4 * chunkRecords // a chunk must fit among the records that are not bad
	maxRecords = 99_000_000       // key numbers have eight digits
	minBad     = 100              // the staff's 2% must be some records
	maxParts   = 99               // part numbers have two digits
	maxExports = 1000             // each holds a page of several megabytes
	// maxChanges keeps the log's 32-bit ticks, of which a change takes about one, from wrapping.
	maxChanges = 2e9
)

// share returns one part's options. Sizes are rounded up, so that all parts have the same.
func (o Options) share() *Options {
	for _, size := range []*int{&o.Records, &o.BadChanges, &o.Rate} {
		*size = (*size + o.Parts - 1) / o.Parts
	}
	o.Seed += uint64(o.Part-1) << 32
	return &o
}

// portion returns how many of the numbers from 0 up to n are this part's: every Parts-th one.
func (o *Options) portion(n int) int { return (n + o.Parts - o.Part) / o.Parts }

// pickOwn returns one of this part's numbers below n.
func (o *Options) pickOwn(n int, r *rand.Rand) int { return o.Part - 1 + o.Parts*r.IntN(o.portion(n)) }

// terms are the options that all parts must agree on. They take the seed from the lead.
func (o *Options) terms() string {
	return fmt.Sprintf("parts=%d profile=%s rate=%d peak=%t records=%d bad-changes=%d job-sessions=%d exports=%d duration=%v resolve=%t",
		o.Parts, o.Profile, o.Rate, o.Peak, o.Records, o.BadChanges, o.JobSessions, o.Exports, o.Duration, o.Resolve)
}

// Validate says what is wrong with the options, if anything.
func (o *Options) Validate() error {
	switch {
	case o.Part < 1 || o.Part > o.Parts || o.Parts > maxParts:
		return fmt.Errorf("there is no part %d/%d: parts are numbered from 1, and there are %d at most", o.Part, o.Parts, maxParts)
	case o.Parts > 1 && (o.Existing == nil || o.Fault != NoFault):
		return errors.New("a drill in several parts needs an existing cluster, and causes no faults itself")
	case o.Records < minRecords*o.Parts || o.share().Records > maxRecords:
		return fmt.Errorf("the records must number %d to %d for each part, not %d", minRecords, maxRecords, o.Records/o.Parts)
	case o.BadChanges < minBad*o.Parts || o.BadChanges > o.Records/2:
		return fmt.Errorf("the bad changes must number from %d to half the records (%d), not %d", minBad*o.Parts, o.Records/2, o.BadChanges)
	case o.Rate < 1 || o.Duration <= 0 || o.JobSessions < 1:
		return errors.New("the rate, the duration and the job sessions must be above zero")
	case o.Exports < 0 || o.Exports > maxExports:
		return fmt.Errorf("the exports must number 0 to %d, not %d", maxExports, o.Exports)
	case float64(o.share().Rate)*o.Duration.Seconds() > maxChanges:
		return fmt.Errorf("%d changes a second for %v is more than the checker's limit of %.0f changes for each part", o.Rate, o.Duration, maxChanges)
	case o.Fault != NoFault && o.Fault != KillOne && o.Fault != KillAll:
		return fmt.Errorf("there is no fault %q: use %s, %s or %s", o.Fault, NoFault, KillOne, KillAll)
	case o.Existing != nil && (o.ServerCores != "" || o.Groups != 0 || o.Nodes != 0):
		return errors.New("nodes, groups and cores can be set only for a cluster that the drill starts")
	case o.Fault != NoFault && o.Existing != nil && o.ExistingDir == "":
		return errors.New("faults need a cluster on this machine: one that the drill starts, or one named by its folder")
	}
	return nil
}
