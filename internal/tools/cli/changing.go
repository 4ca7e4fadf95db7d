package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
)

// changing is calling for an operator's command that changes something. The client keeps its own
// retries from applying twice. The flag does the same for a second run of the command.
func (a *app) changing(cmd *cobra.Command, fn clientFunc) *cobra.Command {
	key := cmd.Flags().String("idempotency-key", "", "a `name` that makes this command safe to repeat for ten minutes")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		err := fn(client.WithIdempotencyKey(ctx, *key), c, args)
		if a.printed { // such a command prints only what the cluster has answered
			a.applied = "the request was applied"
		}
		return err
	})
}
