package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) finalizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "finalize", Short: "End an upgrade, so that nodes may write the new formats", Args: takes(0, 0),
		Long: `Until this is run, upgraded nodes write only what the earlier release can read, and it can be put back.
Afterwards it cannot. Every node must be up and run the new release. With no newer format, it changes nothing.`,
		Example: `  recant cluster status
  recant cluster finalize --reason "a week on the new release"`,
	}
	reason := reasonFlag(cmd.Flags(), new(string))
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		reply, err := c.Service().Finalize(ctx, &recantpb.FinalizeRequest{Reason: *reason})
		if err != nil {
			return err
		}
		return a.result(reply, func() { a.printf("The cluster writes format %d\n", reply.Format) })
	})
}
