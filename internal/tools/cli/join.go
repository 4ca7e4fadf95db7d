//go:build unix

package cli

import (
	"cmp"
	"context"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// joinFlags describe a node that is to join a cluster before it runs.
type joinFlags struct {
	via                              []string
	token, name, host, zone, machine string
	standby                          bool
}

func (j *joinFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&j.via, "join", nil, "first join the cluster through these members' peer `addresses` (default port 7402)")
	flags.StringVar(&j.token, "token", "", "with --join: the `token` from \"recant cluster join-token\" (or RECANT_JOIN_TOKEN)")
	flags.StringVar(&j.name, "name", "", "with --join: this node's `name`")
	flags.StringVar(&j.host, "host", "", "with --join: where others reach this node, as `HOST[:PORT]`; it uses three ports from there")
	flags.StringVar(&j.zone, "zone", "", "with --join: its `zone` (default: one of its own)")
	flags.StringVar(&j.machine, "machine", "", "with --join: its `machine`, if several hosts share one (default: its host)")
	flags.BoolVar(&j.standby, "standby", false, "with --join: it is in another region, and joins the standby")
	cmd.MarkFlagsRequiredTogether("join", "name", "host")
}

func (j *joinFlags) join(ctx context.Context, o node.Options) error {
	if len(j.via) == 0 {
		if j.token+j.zone+j.machine != "" || j.standby {
			return recantpb.Invalidf("--token, --zone, --machine and --standby go with --join")
		}
		return nil
	}
	self, ok := memberAt(j.host)
	if !ok {
		return recantpb.Invalidf("--host must be HOST[:PORT], such as 10.0.0.4:7400, not %q", j.host)
	}
	self.Name, self.Zone, self.Machine, self.Standby = j.name, j.zone, j.machine, j.standby
	options := node.JoinOptions{Node: self, Token: cmp.Or(j.token, os.Getenv("RECANT_JOIN_TOKEN"))}
	for _, address := range j.via {
		if address = strings.TrimSpace(address); strings.Contains(address, "/") {
			return recantpb.Invalidf("--join takes a member's peer address, such as 10.0.0.1:7402, not %q", address)
		}
		if _, _, err := net.SplitHostPort(address); err != nil {
			member, _ := memberAt(address)
			address = member.Peer
		}
		options.Via = append(options.Via, address)
	}
	return node.Join(ctx, o, options)
}
