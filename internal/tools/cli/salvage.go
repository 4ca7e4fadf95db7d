package cli

import (
	"context"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "salvage HISTORY...", Short: "Join the salvages of fenced nodes into one file to import", Args: takes(1, math.MaxInt),
		Long: `Print the rows that bring back the lost writes in some files salvage/NAME.history.jsonl. It writes nothing.

A transaction may lie in several nodes' salvages, or partly in the cluster, so give the files of all the fenced nodes.
One that is still not whole is held back, with what followed it on its records. Those rows have "lacks", and an import refuses them.`,
		Example: `  recant cluster salvage n4/salvage/*.history.jsonl n5/salvage/*.history.jsonl > lost.jsonl
  recant import lost.jsonl`,
	}
	return a.calling(cmd, func(ctx context.Context, c *client.Client, names []string) error {
		return salvage.Join(a.stdout, historiesIn(names), func(txn string) (kept []*recantpb.Ref, _ error) {
			for change, err := range c.Audit(ctx, &recantpb.AuditRequest{Txn: txn}) {
				if err != nil {
					return nil, err
				}
				kept = append(kept, &recantpb.Ref{Key: change.Key, Version: change.Version})
			}
			return kept, nil
		})
	})
}

func historiesIn(names []string) salvage.Changes {
	return func(yield func(salvage.Change, error) bool) {
		for _, name := range names {
			if more, err := readHistory(name, yield); err != nil {
				yield(salvage.Change{}, fmt.Errorf("%s: %w", name, err))
				return
			} else if !more {
				return
			}
		}
	}
}

func readHistory(name string, yield func(salvage.Change, error) bool) (more bool, _ error) {
	if info, err := os.Stat(name); err == nil && !info.Mode().IsRegular() {
		return false, recantpb.Invalidf("it is read twice, so it must be a regular file")
	}
	file, err := os.Open(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	for c, err := range salvage.ReadHistory(file) {
		if err != nil || !yield(c, nil) {
			return false, err
		}
	}
	return true, nil
}
