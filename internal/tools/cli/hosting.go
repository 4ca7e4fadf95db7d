//go:build unix

package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

// hostingCommands make nodes' folders, or run nodes.
func (a *app) hostingCommands() []*cobra.Command {
	return []*cobra.Command{a.drillCommand(), a.localCommand(), a.initCommand(), a.nodeCommand(), a.standInCommand(), a.restoreCommand(), a.authorityCommand()}
}

func localConfig(config *client.Config, dir string) error {
	c, err := local.Open(dir)
	if err != nil {
		return err
	}
	config.Token = cmp.Or(config.Token, c.Token)
	for _, node := range c.Nodes {
		if running, err := c.Running(node.Name); err != nil {
			return err
		} else if running {
			config.Addrs = append(config.Addrs, node.GRPC)
		}
	}
	if len(config.Addrs) == 0 {
		return recantpb.Errorf(client.CodeUnavailable, "no node is running; start them with: %s", commandLine("local up", nil, "--dir", c.Dir))
	}
	return nil
}

func replaceLocalToken(dir, old, token string) error {
	c, err := local.Open(dir)
	if err != nil {
		return err
	}
	return c.ReplaceToken(old, token)
}
