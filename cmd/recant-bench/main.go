// Recant-bench times a throwaway cluster of real processes, with syncs and tokens on, and
// checks every answer. docs/interfaces-speed.md has its results.
//
//	recant-bench audits      first pages of many kinds over keys with long histories, beside jobs
//	recant-bench edits       single read-then-save edits on skewed keys
//	recant-bench interfaces  each kind of call through HTTP, gRPC, the Go client and the command line
//	recant-bench transactions  the same writes as plain batches and as transactions of four
//	recant-bench lookups     queries of ten records through an index, and what an index costs writes
//	recant-bench mixes       jobs that read and change batches, with records, keys and batches of many shapes
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
)

// A benchmark declares its flags, and returns the function that runs it.
type benchmark func(*flag.FlagSet) func(context.Context, *cluster, io.Writer) error

var benchmarks = map[string]benchmark{"audits": auditsBenchmark, "edits": editsBenchmark, "interfaces": interfacesBenchmark, "lookups": lookupsBenchmark, "mixes": mixesBenchmark, "transactions": transactionsBenchmark}

func main() {
	debug.SetGCPercent(400) // so that the callers' garbage is not what is timed
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "recant-bench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string, out io.Writer) (err error) {
	if len(args) == 0 || benchmarks[args[0]] == nil {
		return errors.New("name a benchmark, audits, edits, transactions, lookups, interfaces or mixes; -help after it lists its flags")
	}
	flags := flag.NewFlagSet(args[0], flag.ContinueOnError)
	binary := flags.String("recant", "recant", "the `program` to time")
	cores := flags.String("server-cores", "", "confine the nodes to these `cores`, such as 0-5 (Linux)")
	nodes := flags.Int("nodes", 3, "the size of the cluster")
	groups := flags.Int("groups", 0, "the `number` of groups (default 2 a node)")
	cold := flags.Bool("cold", false, "give the nodes small caches, and have them read past the system's")
	measure := benchmarks[args[0]](flags)
	if err := flags.Parse(args[1:]); err != nil {
		return err
	}
	if flags.NArg() > 0 {
		return fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	c := &cluster{size: *nodes, groups: *groups, cold: *cold}
	defer func() { err = errors.Join(err, c.remove()) }()
	if err := c.start(ctx, *binary, *cores); err != nil {
		return err
	}
	return measure(ctx, c, out)
}
