package drill

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
	"github.com/harbor-mutual/recant/internal/tools/local"
)

// Fault is what goes wrong in the middle of the undo.
type Fault string

// The faults. A kill is SIGKILL, and the drill starts the nodes again.
const (
	NoFault Fault = "none"
	KillOne Fault = "kill"
	KillAll Fault = "kill-all"
	// LoseRegion kills all but the standby for good.
	LoseRegion Fault = "lose-region"
)

// Options describe one run. WithProfile fills in what they leave out.
type Options struct {
	Profile string `json:"profile"`
	Seed    uint64 `json:"seed"`
	// Rate is the changes offered a second. With Peak, jobs run flat out instead.
	Rate        int  `json:"rate"`
	Peak        bool `json:"peak"`
	Records     int  `json:"records"`
	BadChanges  int  `json:"bad_changes"`
	JobSessions int  `json:"job_sessions"` // of each part
	// Age is how often each record is edited after the load, in no order.
	Age int `json:"age"`
	// History is how many changes are made after that, at any speed. If there are any, the bad job is among them.
	History int `json:"history"`
	// PastRollbacks is how many small rollbacks are finished before all else.
	PastRollbacks int `json:"past_rollbacks,omitzero"`
	// Spread is how many other records are built on the bad ones, for each bad one.
	Spread float64 `json:"spread"`
	// Small makes the records and the edits small.
	Small bool `json:"small_records"`
	// TwoFields has jobs read only policy.TwoFields of each record. That is other work, so it has a name of its own.
	TwoFields bool `json:"two_fields,omitzero"`
	// Plan has each rollback planned first, and then started.
	Plan bool `json:"plan"`
	// With an Interface there are only people, who use it from this many Connections.
	Interface   Interface `json:"interface,omitempty"`
	Connections int       `json:"connections,omitzero"`
	// Audits is how many first pages auditors ask for in a second, or zero for the usual number.
	Audits int `json:"audits_per_s,omitzero"`
	// LargeAudits is how many pages of thousands of rows the auditors ask for in a second, besides.
	LargeAudits int `json:"large_audits_per_s,omitzero"`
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
	Nodes  int `json:"nodes"`
	Groups int `json:"groups"`
	// Standby gives a new cluster one, with as many nodes again.
	Standby      bool   `json:"standby,omitempty"`
	StandbyCores string `json:"standby_cores,omitempty"`
	// GroupsForNode, if not zero, sets the default for Groups.
	GroupsForNode int    `json:"-"`
	ServerCores   string `json:"server_cores"`
	BasePort      int    `json:"-"`
	Binary        string `json:"-"`
	// Keep leaves that cluster running, with its data.
	Keep bool `json:"-"`

	// Existing is a cluster to use. Faults also need ExistingDir, its folder from `recant local up`.
	Existing    *client.Config `json:"-"`
	ExistingDir string         `json:"-"`
}

// DefaultSpread is Harbor's, two hours after the bad job.
const DefaultSpread = derivedShare

const (
	// Harbor's bad job is 3 million changes among a billion, which is about this.
	badShareOfHistory = 0.0028
	// maxBadShare of the records are bad by default, in the profiles whose sizes depend on the machine.
	maxBadShare = 0.3
	// maxTaintedShare of the records leaves the mix some clean ones to read.
	maxTaintedShare = 0.9
)

// WithProfile returns o with its profile's settings, and with that profile's sizes, rate and fault in place of zeros.
func (o Options) WithProfile() (Options, error) {
	p := Options{JobSessions: 16, Rate: 30_000, Duration: time.Minute, Fault: NoFault}
	switch o.Profile {
	case "quick":
		p.Records, p.BadChanges, p.Duration, p.Rate, p.Fault = 50_000, 10_000, 10*time.Second, 5000, KillOne
	case "standard":
		p.Records, p.BadChanges, o.UndoShare = 1_000_000, 300_000, 0.25
	case "large":
		p.Records, p.Duration, o.GroupsForNode = cmp.Or(o.Records, 3_500_000), 10*time.Minute, 8
		p.BadChanges = min(3_000_000, int(maxBadShare*float64(p.Records)))
	case "long":
		p.Records, p.History, o.Small, o.Plan = 10_000_000, 100_000_000, true, true
	case "desk":
		p.Records, p.Rate, p.Interface, p.Connections = cmp.Or(o.Records, 1_000_000), 2000, AllInterfaces, 1000
		p.BadChanges = min(30_000, int(maxBadShare*float64(p.Records)))
	default:
		return o, fmt.Errorf("there is no profile %q: use quick, standard, large, long or desk", o.Profile)
	}
	if p.Interface == "" && (o.Interface != "" || o.Connections != 0) {
		return o, errors.New("the interface and the connections can be set only for the profile desk")
	}
	if p.Interface != "" && o.TwoFields {
		return o, errors.New("the profile desk has no jobs that could read two fields")
	}
	if o.Existing != nil {
		p.Fault = NoFault // nobody's node is killed unasked
	}
	if o.History = cmp.Or(o.History, p.History); o.History > 0 {
		p.BadChanges = max(minBad*o.Parts, int(math.Round(badShareOfHistory*float64(o.History))))
	}
	o.BadChanges = cmp.Or(o.BadChanges, p.BadChanges)
	o.Records = cmp.Or(o.Records, max(p.Records, int(min(math.Ceil(o.leastRecords()), math.MaxInt32))))
	o.Rate, o.JobSessions, o.Duration = cmp.Or(o.Rate, p.Rate), cmp.Or(o.JobSessions, p.JobSessions), cmp.Or(o.Duration, p.Duration)
	o.Fault, o.Interface, o.Connections = cmp.Or(o.Fault, p.Fault), cmp.Or(o.Interface, p.Interface), cmp.Or(o.Connections, p.Connections)
	o.Standby = o.Standby || o.Fault == LoseRegion
	return o, nil
}

// leastRecords have room for the bad records and for all that are built on them.
func (o *Options) leastRecords() float64 {
	return float64(o.BadChanges) * (1 + (1+racingShare)*o.Spread) / maxTaintedShare
}

// workName is the profile's name in a report.
func (o *Options) workName() string {
	if o.TwoFields {
		return o.Profile + "+two-fields"
	}
	return o.Profile
}

func (o *Options) onlyPeople() bool { return o.Interface != "" }

// harborRate is the rate at which the Harbor mix makes as many calls, and as much garbage, as this one.
func (o *Options) harborRate() int {
	if o.onlyPeople() {
		return int(float64(o.Rate) / staffChanges)
	}
	return o.Rate
}

func (o *Options) data() policy.Data {
	if o.Small {
		return policy.Small(o.Seed)
	}
	return policy.Seed(o.Seed)
}

// groups returns how many a new cluster has, or zero for the usual number.
func (o *Options) groups() int {
	return cmp.Or(o.Groups, min(o.GroupsForNode*cmp.Or(o.Nodes, local.DefaultNodes), shards))
}

const (
	minRecords     = 4 * chunkRecords // a chunk must fit among the records that are not bad
	maxRecords     = 99_000_000       // key numbers have eight digits
	minBad         = 100              // the staff's 2% must be some records
	maxParts       = 99               // part numbers have two digits
	maxExports     = 1000             // each holds a page of several megabytes
	maxAudits      = 100_000          // every page is kept until it is checked
	maxAge         = 1000
	maxHistory     = 100_000_000_000 // keeps the ticks from wrapping: a batch takes two
	maxConnections = 50_000          // a machine has some 60,000 ports
	// maxChanges keeps the log's 32-bit ticks, of which a change takes about one, from wrapping.
	maxChanges = 2e9
)

// sizes are what the parts share.
func (o *Options) sizes() []*int {
	return []*int{&o.Records, &o.BadChanges, &o.Rate, &o.History, &o.Connections}
}

// share returns one part's options. Sizes are rounded up, so that all parts have the same.
func (o Options) share() *Options {
	for _, size := range o.sizes() {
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
	return fmt.Sprintf("parts=%d profile=%s rate=%d peak=%t records=%d bad-changes=%d job-sessions=%d exports=%d duration=%v resolve=%t"+
		" age=%d history=%d spread=%v interface=%s connections=%d audits=%d large-audits=%d past-rollbacks=%d",
		o.Parts, o.workName(), o.Rate, o.Peak, o.Records, o.BadChanges, o.JobSessions, o.Exports, o.Duration, o.Resolve,
		o.Age, o.History, o.Spread, o.Interface, o.Connections, o.Audits, o.LargeAudits, o.PastRollbacks)
}

// Validate says what is wrong with the options, if anything.
func (o *Options) Validate() error {
	switch {
	case o.Part < 1 || o.Part > o.Parts || o.Parts > maxParts:
		return fmt.Errorf("there is no part %d/%d: parts are numbered from 1, and there are %d at most", o.Part, o.Parts, maxParts)
	case o.Parts > 1 && (o.Existing == nil || o.Fault != NoFault):
		return errors.New("a drill in several parts needs an existing cluster, and causes no faults itself")
	case !(o.Spread >= 0) || math.IsInf(o.Spread, 0):
		return fmt.Errorf("the spread must be a number from 0 up, not %v", o.Spread)
	case o.PastRollbacks < 0 || o.PastRollbacks > maxPastRollbacks:
		return fmt.Errorf("the past rollbacks must number 0 to %d, not %d", maxPastRollbacks, o.PastRollbacks)
	case o.Age < 0 || o.Age > maxAge:
		return fmt.Errorf("the age must be 0 to %d, not %d", maxAge, o.Age)
	case o.History != 0 && (o.History < 2*o.BadChanges || o.History > maxHistory):
		return fmt.Errorf("the history must be from twice the bad changes (%d) to %d, not %d", 2*o.BadChanges, maxHistory, o.History)
	case o.Records < minRecords*o.Parts || o.share().Records > maxRecords:
		return fmt.Errorf("the records must number %d to %d for each part, not %d", minRecords, maxRecords, o.Records/o.Parts)
	case o.BadChanges < minBad*o.Parts || o.BadChanges > o.Records/2:
		return fmt.Errorf("the bad changes must number from %d to half the records (%d), not %d", minBad*o.Parts, o.Records/2, o.BadChanges)
	case float64(o.Records) < o.leastRecords():
		return fmt.Errorf("%d bad changes with a spread of %v need %.0f records, not %d", o.BadChanges, o.Spread, math.Ceil(o.leastRecords()), o.Records)
	case o.onlyPeople() && o.Interface != AllInterfaces && !slices.Contains(interfaces, o.Interface):
		return fmt.Errorf("there is no interface %q: use %s, %s, %s or %s", o.Interface, GRPC, HTTP, GoClient, AllInterfaces)
	case o.onlyPeople() && (o.Connections < 1 || o.Connections > maxConnections*o.Parts):
		return fmt.Errorf("the connections must number 1 to %d for each part, not %d", maxConnections, o.Connections/o.Parts)
	case o.onlyPeople() && (o.Peak || o.History > 0):
		return errors.New("the profile desk has no jobs, so it has no peak and no history")
	case o.Rate < 1 || o.Duration <= 0 || o.JobSessions < 1:
		return errors.New("the rate, the duration and the job sessions must be above zero")
	case o.Audits < 0 || o.Audits > maxAudits:
		return fmt.Errorf("the audits must number 1 to %d a second, not %d", maxAudits, o.Audits)
	case o.LargeAudits < 0 || o.LargeAudits > maxExports:
		return fmt.Errorf("the large audits must number 0 to %d a second, not %d", maxExports, o.LargeAudits)
	case o.Exports < 0 || o.Exports > maxExports:
		return fmt.Errorf("the exports must number 0 to %d, not %d", maxExports, o.Exports)
	case float64(o.share().harborRate())*o.Duration.Seconds() > maxChanges:
		return fmt.Errorf("%d changes a second for %v is more than the checker's limit of %.0f changes for each part", o.Rate, o.Duration, maxChanges)
	case o.Fault != NoFault && o.Fault != KillOne && o.Fault != KillAll && o.Fault != LoseRegion:
		return fmt.Errorf("there is no fault %q: use %s, %s, %s or %s", o.Fault, NoFault, KillOne, KillAll, LoseRegion)
	case o.Existing != nil && o.Standby || o.StandbyCores != "" && !o.Standby:
		return errors.New("a standby, its cores and the loss of a region are only for a cluster that the drill starts with one")
	case o.Fault == LoseRegion && o.Interface != "" && o.Interface != GoClient:
		return errors.New("only the Go client finds the standby by itself, so the loss of a region needs --interface client")
	case o.Existing != nil && (o.ServerCores != "" || o.Groups != 0 || o.Nodes != 0):
		return errors.New("nodes, groups and cores can be set only for a cluster that the drill starts")
	case o.Fault != NoFault && o.Existing != nil && o.ExistingDir == "":
		return errors.New("faults need a cluster on this machine: one that the drill starts, or one named by its folder")
	}
	return nil
}
