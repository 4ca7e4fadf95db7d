//go:build unix

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/tools/drill"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) drillCommand() *cobra.Command {
	var given drill.Options
	var search bool
	var part string
	cmd := &cobra.Command{
		Use: "drill", Short: "Play a bad day on a real cluster, and check every answer", Args: takes(0, 0),
		Long: `Play a bad day on a real cluster: staff and jobs edit records while auditors query, a bad job rewrites
many records, and an operator undoes it. Every answer is checked against the clients' own log.

The drill starts its own cluster and removes it afterwards. With --dir, --addr or RECANT_ADDR it uses that
cluster instead, where its records and their history stay for good.

To spread the load, start it on each client machine with the same options, its own --part, and --lead.
Part 1 prints the report.

It fails on any wrong answer. A missed time or size limit is only reported.`,
		Example: `  recant drill
  recant drill --keep
  recant drill --faults kill-all
  recant drill --profile standard --rate 50000 --server-cores 0-5 --json
  recant drill --profile standard --server-cores 0-5 --search
  recant drill --profile long --history 10000000 --records 1000000 --spread 10
  recant drill --profile desk --interface http --rate 3000
  recant drill --profile large --rate 150000 --addr db1:7401 --part 2/8 --lead client1:7900`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Sscanf(part+"\n", "%d/%d\n", &given.Part, &given.Parts)
			if err != nil {
				return recantpb.Invalidf("--part takes two numbers, such as 2/8, not %q", part)
			}
			o, err := a.drillOptions(cmd, given)
			if err != nil {
				return err
			}
			if search {
				return a.runDrill(cmd.Context(), o, drill.Search)
			}
			return a.runDrill(cmd.Context(), o, drill.Run)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&given.Profile, "profile", "quick", "the work and its sizes: `quick`, standard, large, long or desk")
	flags.Uint64Var(&given.Seed, "seed", 0, "picks the data and the keys (default random)")
	countFlag(flags, &given.Rate, "rate", "`changes` offered a second")
	countFlag(flags, &given.Records, "records", "the `number` of records")
	countFlag(flags, &given.BadChanges, "bad-changes", "the `number` of records that the bad job rewrites")
	flags.IntVar(&given.Age, "age", 0, "first edit each record this `number` of times, in no order")
	countFlag(flags, &given.History, "history", "first make this `number` of changes at any speed, with the bad job spread through them")
	flags.IntVar(&given.PastRollbacks, "past-rollbacks", 0, "first finish this `number` of small rollbacks, as an old cluster has")
	flags.Float64Var(&given.Spread, "spread", drill.DefaultSpread, "the records built on bad ones, as a `multiple` of the bad ones")
	flags.StringVar((*string)(&given.Interface), "interface", "", "how people call in the profile desk: grpc, http, client or `all` (default all)")
	countFlag(flags, &given.Connections, "connections", "the `number` of people's connections in the profile desk (default 1000)")
	countFlag(flags, &given.JobSessions, "job-sessions", "the most job `chunks` in flight")
	countFlag(flags, &given.LargeAudits, "large-audits", "the `number` of pages of 2,000 rows that they ask for in a second besides, with the same token")
	countFlag(flags, &given.Audits, "audits", "the `number` of first pages that auditors ask for in a second (default 20)")
	flags.IntVar(&given.Exports, "exports", 1, "the `number` of whole-cluster exports that run at once")
	flags.DurationVar(&given.Duration, "duration", 0, "the least time to measure")
	flags.StringVar((*string)(&given.Fault), "faults", "", "what to kill in the middle of the undo: `none`, kill (one node), kill-all, or lose-region for a standby to take over")
	flags.BoolVar(&given.Standby, "standby", false, "start a standby too, 80 ms away; lose-region implies it")
	flags.StringVar(&given.StandbyCores, "standby-cores", "", "confine the standby to these `cores`, in the place of the servers'")
	flags.BoolVar(&given.Resolve, "resolve", false, "after the last undo, merge its edited conflicts in bulk")
	flags.BoolVar(&given.TwoFields, "two-fields", false, "jobs read only two fields of each record; reported as PROFILE+two-fields")
	flags.BoolVar(&given.Peak, "peak", false, "run jobs flat out, with no limit on waits")
	flags.BoolVar(&search, "search", false, "find the highest rate that holds every gate, starting at --rate")

	countFlag(flags, &given.Nodes, "nodes", "the `number` of nodes to start (default 3)")
	countFlag(flags, &given.Groups, "groups", "the `number` of replicated logs that the shards share")
	flags.IntVar(&given.BasePort, "base-port", 0, "the nodes' first `port` (default any free ones)")
	flags.StringVar(&given.ServerCores, "server-cores", "", "confine the nodes to these `cores`, such as 0-5, and keep the drill off them (Linux)")
	flags.BoolVar(&given.Keep, "keep", false, "leave the cluster running, so that you can settle its conflicts")

	flags.StringVar(&part, "part", "1/1", "this client machine's `place` among those that share the load, such as 2/8")
	flags.StringVar(&given.Lead, "lead", "", "the `host:port` where part 1 listens for the other parts")
	cmd.MarkFlagsRequiredTogether("part", "lead")

	flags.StringVar(&a.target.dir, "dir", "", "use the local cluster in this `folder`")
	flags.StringVar(&a.target.addr, "addr", "", "use the cluster at these `nodes`, with RECANT_TOKEN and RECANT_CA (or RECANT_ADDR)")
	for _, pair := range [][]string{{"dir", "addr"}, {"peak", "search"}, {"peak", "rate"}, {"keep", "search"}, {"part", "search"}} {
		cmd.MarkFlagsMutuallyExclusive(pair...)
	}
	return cmd
}

// drillOptions lays the flags over their profile.
func (a *app) drillOptions(cmd *cobra.Command, o drill.Options) (drill.Options, error) {
	// RECANT_DIR does not count: whoever has set it for other commands still expects a throwaway cluster.
	if cmp.Or(a.target.dir, a.target.addr, os.Getenv("RECANT_ADDR")) != "" {
		config, err := a.target.config(cmd.Context())
		if err != nil {
			return o, err
		}
		o.Existing, o.ExistingDir = &config, a.target.dir
	}
	if !cmd.Flags().Changed("seed") {
		o.Seed = uint64(rand.Uint32())
	}
	o, err := o.WithProfile()
	if err == nil {
		err = o.Validate()
	}
	if err != nil {
		return o, recantpb.Invalidf("%v", err)
	}
	return o, nil
}

func (a *app) runDrill(ctx context.Context, o drill.Options, run func(context.Context, drill.Options, *drill.Story) (*drill.Report, error)) error {
	story := drill.NewStory(a.stderr, a.stderrTerminal)
	defer func() {
		_ = a.stdout.Flush() // its error sticks
		story.End()
	}()
	report, err := run(ctx, o, story)
	if report != nil { // only part 1 has one
		err = errors.Join(err, a.result(report, func() { report.Print(a.out()) }))
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("the drill was interrupted")
	case err != nil:
		return errors.New(err.Error()) // a call that the cluster found invalid is not this command misused
	case report != nil && report.Violations > 0:
		return exitStatus(exitFailure)
	}
	return nil
}
