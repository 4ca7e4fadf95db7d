package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) partitionCommand() *cobra.Command {
	add := &cobra.Command{
		Use: "add PREFIX", Short: "Partition a prefix that has never had a record", Args: takes(1, 1),
		Example: `  recant partition add account/`,
	}
	reason := reasonFlag(add.Flags(), new(string))
	return parent("partition", "Keep keys with the same {braced} part in one shard",
		a.changing(add, func(ctx context.Context, c *client.Client, args []string) error {
			reply, err := c.Service().DeclarePartition(ctx, &recantpb.DeclarePartitionRequest{Prefix: args[0], Reason: *reason})
			if err != nil {
				return err
			}
			return a.result(reply, func() { a.printf("%s is partitioned\n", args[0]) })
		}),
		a.calling(&cobra.Command{Use: "list", Short: "List the partitioned prefixes", Args: takes(0, 0), Example: "  recant partition list"}, a.listPartitions),
	)
}

func (a *app) listPartitions(ctx context.Context, c *client.Client, _ []string) error {
	reply, err := c.Service().ListPartitions(ctx, &recantpb.ListPartitionsRequest{})
	if err != nil {
		return err
	}
	return a.result(reply, func() {
		if len(reply.Prefixes) == 0 {
			a.notef("No prefix is partitioned.")
		}
		for _, prefix := range reply.Prefixes {
			a.printf("%s\n", prefix)
		}
	})
}
