// Package drill runs Harbor's bad day against a real cluster: staff and jobs at a set rate, a bad
// job among them, its undo, auditors, and nodes killed. It logs what every client sends and gets
// back, has package check judge that log, and reports the figures against the gates.
//
// It uses only the public client. Arrivals are open loop, and a wait counts from when the work was
// due, so a slow cluster cannot lighten its own load.
package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/harbor-mutual/recant/internal/console"
	"github.com/harbor-mutual/recant/internal/drill/check"
	"github.com/harbor-mutual/recant/internal/drill/policy"
)

const maxWarmUp = 5 * time.Second

// ballast is memory that is never touched. The values read make about 8 KB of garbage a change, so
// it puts the collector's cycles some four seconds apart: too rare to reach the staff's p99.
func ballast(rate int) []byte { return make([]byte, min(int64(rate)<<15, 4<<30)) }

// drill is one run.
type drill struct {
	*Options
	story   *Story
	cluster *cluster
	names   *names
	log     *check.Log
	mix     *mix
	meters  *meters
	report  *Report

	// began is below every change of the drill, and loaded is the load's last.
	began, loaded check.Version
	start         time.Time // of the measured time
	badKeys       []check.Key
	undos         []*undo
	serverCPU     serverCPU
}

// Run runs one drill. A wrong answer or a missed gate is in the report; an error means that the
// drill could not finish.
func Run(ctx context.Context, o Options, story *Story) (*Report, error) {
	if err := o.Validate(); err != nil {
		return nil, err
	}
	d := &drill{Options: &o, story: story, cluster: &cluster{}, report: &Report{Options: o, Faults: []FaultReport{}}}
	grownBytes, err := d.play(ctx)
	story.showNow("")
	if err = errors.Join(err, d.cluster.stop(o.Keep)); err == nil {
		story.say("Checking every answer against the clients' own log")
		d.conclude(d.log.Judge(), grownBytes)
	}
	failed := ctx.Err() == nil && (err != nil || d.report.Violations > 0)
	if err = errors.Join(err, d.cleanUp(failed)); err != nil {
		return nil, err
	}
	return d.report, nil
}

// play does all that needs the cluster, and returns how much a replica grew after the load.
func (d *drill) play(ctx context.Context) (grownBytes float64, _ error) {
	defer runtime.KeepAlive(ballast(d.Rate))
	if err := d.connect(ctx); err != nil {
		return 0, err
	}
	if err := d.load(ctx); err != nil {
		return 0, err
	}
	before, err := d.cluster.storedBytes(ctx)
	if err != nil {
		return 0, err
	}
	if err := d.measure(ctx); err != nil {
		return 0, err
	}
	if err := d.readBack(ctx); err != nil {
		return 0, err
	}
	after, err := d.cluster.storedBytes(ctx)
	return after - before, err
}

func (d *drill) cleanUp(failed bool) error {
	dir, started := d.cluster.ownDir, d.cluster.processes != nil
	switch {
	case dir == "":
		return nil
	case started && d.Keep:
		d.story.epilogue = d.keptClusterAdvice()
		return nil
	case started && failed:
		d.story.say("The nodes' logs are kept in %s", dir)
	}
	return d.cluster.remove(started && failed)
}

func (d *drill) keptClusterAdvice() string {
	kept, dir := d.cluster.processes, d.cluster.ownDir
	link := console.SignInURL(kept.Nodes[0].HTTP, kept.Token)
	if undos := d.report.Rollbacks; len(undos) > 0 {
		link = console.RollbackURL(kept.Nodes[0].HTTP, kept.Token, undos[len(undos)-1].ID)
	}
	return fmt.Sprintf(`
The cluster is still running. To review the conflicts, open this link, which signs in with every role:
  %s
Or use the command line:
  export RECANT_DIR=%s
  recant conflicts groups last
Afterwards, stop it and delete that folder:
  recant local down --dir %[2]s
`, link, dir)
}

func (d *drill) connect(ctx context.Context) error {
	if err := d.cluster.open(ctx, d.Options); err != nil {
		return err
	}
	if d.ServerCores != "" {
		if moved, err := keepOffCoresOf(d.cluster.processes.Nodes[0].PID); err != nil {
			return fmt.Errorf("moving the drill off the servers' cores: %w", err)
		} else if !moved {
			d.story.say("The drill has no cores but the servers', so its own work will slow them")
		}
	}
	status, err := d.cluster.status(ctx)
	if err != nil {
		return err
	}
	d.report.Nodes, d.report.Groups = len(status.Nodes), len(status.Groups)

	// History is never deleted, so on a given cluster even one seed needs new names each time.
	run, prefix := fmt.Sprintf("drill-%08x", rand.Uint32()), ""
	if d.Existing != nil {
		prefix = run + "/"
		d.story.say("Using the given cluster of %d nodes. The drill's keys begin with %s", len(status.Nodes), prefix)
	} else {
		d.story.say("Started %d node processes with %d shards", len(status.Nodes), status.Shards)
	}
	data := policy.Seed(d.Seed)
	d.names = newNames(prefix, d.Records)
	d.log = check.NewLog(data, d.names.keyCount())
	now, err := d.cluster.jobs.Read(ctx, []string{d.names.key(0)}, 0)
	if err != nil {
		return fmt.Errorf("asking for the cluster's time: %w", err)
	}
	d.began = check.Version(now.AsOf)
	d.mix = newMix(d.Options)
	d.mix.staff = &session{client: d.cluster.staff, log: d.log, names: d.names, data: data}
	d.mix.jobs = &session{client: d.cluster.jobs, log: d.log, names: d.names, data: data}
	d.mix.badRun = run
	d.badKeys, err = d.pickBadKeys(status.Shards, d.mix.random())
	return err
}

// measure runs the mix through a warm-up and the bad day.
func (d *drill) measure(ctx context.Context) error {
	d.start = time.Now().Add(min(maxWarmUp, d.Duration/10))
	d.meters = newMeters(d.start)
	d.mix.meters = d.meters
	pace := "as fast as they can"
	if !d.Peak {
		pace = thousands(d.Rate) + " changes a second"
	}
	d.story.say("%s staff and %d jobs start work, %s. Auditors ask questions, and an export runs", thousands(staffCount), jobCount, pace)

	c := newCrew(ctx)
	d.mix.start(c)
	d.startAuditors(c)
	if err := d.measureBadDay(c); err != nil {
		c.abort(err)
	}
	defer d.story.showNow("")
	return c.finish()
}

func (d *drill) measureBadDay(c *crew) error {
	if err := sleep(c.ctx, time.Until(d.start)); err != nil {
		return err
	}
	saved, exported, clientCPU := d.meters.saved.Load(), d.meters.exported.Load(), processCPU()
	c.Go(func() { d.followSeconds(c.open) })
	if err := d.serverCPU.sample(c.ctx, d.cluster); err != nil {
		return err
	}
	if err := d.badDay(c); err != nil {
		return err
	}
	r := d.report
	r.Seconds, r.Changes, r.Backlog = time.Since(d.start).Seconds(), int(d.meters.saved.Load()-saved), int(d.meters.backlog())
	r.ExportRowsPerS = float64(d.meters.exported.Load()-exported) / r.Seconds
	r.ClientCPUMicros = (processCPU() - clientCPU).Seconds() * 1e6 / float64(r.Changes)
	c.close()
	return d.serverCPU.sample(c.ctx, d.cluster)
}

// followSeconds notes each second's changes, and shows how things stand.
func (d *drill) followSeconds(ctx context.Context) {
	saved := d.meters.saved.Load()
	for second := 0; sleep(ctx, time.Until(d.start.Add(time.Duration(second+1)*time.Second))) == nil; second++ {
		changes := d.meters.saved.Load() - saved
		saved += changes
		d.report.Series = append(d.report.Series, Second{Second: second, Changes: int(changes)})
		d.story.showNow("%s changes/s, staff saves p99 %.1f ms", thousands(changes), d.meters.staffSaves.between(second, second+1).quantileMS(0.99))
	}
}
