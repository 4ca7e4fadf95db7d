package cli

import (
	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

var errNoNodes = recantpb.Invalidf("nodes run on Linux and macOS; from Windows, call a cluster through RECANT_ADDR and RECANT_TOKEN")

// hostingCommands only say where to run them.
func (a *app) hostingCommands() (commands []*cobra.Command) {
	for _, name := range []string{"drill", "local", "init", "node", "restore", "authority"} {
		commands = append(commands, &cobra.Command{
			Use: name, Short: "Not on Windows", DisableFlagParsing: true, RunE: func(*cobra.Command, []string) error { return errNoNodes },
		})
	}
	return commands
}

func localConfig(*client.Config, string) error { return errNoNodes }

func replaceLocalToken(_, _, _ string) error { return errNoNodes }
