//go:build unix

package cli

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/node"
)

func (a *app) standInCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "stand-in NODE", Short: "Make an empty folder for a node that is lost for good, from another node's", Args: takes(1, 1),
		Long: `Make a new node.json for a member whose folder is lost for good. It needs no running cluster, and changes
nothing in the folder that it reads. Start the new folder at the lost node's address, and it fetches the rest.

This is how shards that have lost most of their replicas get a majority again. They then wait for
"recant cluster recover", as any write that only the lost disks held is gone.`,
		Example: "  recant stand-in n2 --from /var/lib/recant/n1 --dir n2",
	}
	from := cmd.Flags().String("from", "", "the `folder` of a node that is left")
	dir := cmd.Flags().String("dir", "", "the `folder` to create")
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		lost, err := node.MakeStandIn(vfs.Default, *from, *dir, args[0])
		if err != nil {
			return err
		}
		return a.result(map[string]string{"node": lost.Name, "dir": *dir, "peer": lost.Peer}, func() {
			a.printf("Made %s for node %s. Start it where the other nodes reach it as %s.\n", *dir, lost.Name, lost.Peer)
			a.notef("First make sure that the lost node cannot run again. The folder holds the cluster's keys.")
		})
	}
	return cmd
}
