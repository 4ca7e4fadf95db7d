// Command recant-faults checks Recant's promises under faults. docs/promises.md describes it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/tools/cli"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
)

func main() {
	// The clusters' nodes are this same program.
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Main())
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "recant-faults:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := longFormCommand()
	root.AddCommand(roundCommand(), watchCommand())
	root.SilenceErrors, root.SilenceUsage, root.CompletionOptions.DisableDefaultCmd = true, true, true
	return root.ExecuteContext(ctx)
}

func addMixFlags(cmd *cobra.Command, mix *workload.Mix) {
	f := cmd.Flags()
	f.IntVar(&mix.StoryKeys, "rollback-keys", mix.StoryKeys, "records that each bad job works on; more make rollbacks longer")
	f.IntVar(&mix.Jobs, "jobs", mix.Jobs, "batch jobs, at about 1,000 changes a second each")
	f.BoolFunc("transactions", "also send transactions, lookups and writes with resolves", func(value string) error {
		wanted, err := strconv.ParseBool(value)
		if wanted {
			*mix = mix.WithTransactions()
		}
		return err
	})
	f.IntVar(&mix.Flood, "flood", 0, "batches to keep in flight besides, for 2 s in about every 6, so that some are refused")
}
