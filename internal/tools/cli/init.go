//go:build unix

package cli

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/internal/node"
)

const adminTokenFile = node.AdminTokenFile

func (a *app) initCommand() *cobra.Command {
	var o node.InitOptions
	cmd := &cobra.Command{
		Use: "init", Short: "Create a cluster's identity, with a folder to copy to each machine", Args: takes(0, 0),
		Long: fmt.Sprintf(`Create a cluster's identity: a folder for each node, the certificate ca.pem that clients trust, and
%s, a token with every role.

A node serves HTTP on PORT (default %d), gRPC on PORT+1 and its peers on PORT+2, with TLS unless HOST
is loopback. A shard's replicas go to different machines and zones. A node with no zone is its own, and
its machine is its HOST unless named.`, adminTokenFile, defaultPort),
		Example: `  recant init --dir harbor --node n1=db1.example.com@east --node n2=db2.example.com@west --node n3=db3.example.com@north
  scp -rp harbor/n1 db1.example.com:/var/lib/recant/
  ssh db1.example.com recant node --dir /var/lib/recant/n1`,
		RunE: func(*cobra.Command, []string) error { return a.initCluster(node.Init, o) },
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "the `folder` to create it in")
	memberFlag(flags, &o.Nodes)
	shapeFlags(flags, &o.Shards, &o.Replicas, &o.Groups)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("node")))
	return cmd
}

func memberFlag(flags *pflag.FlagSet, members *[]cluster.Node) {
	flags.Func("node", "a member, as `NAME=HOST[:PORT][@ZONE[/MACHINE]]` (repeatable)", func(text string) error {
		member, err := parseMember(text)
		*members = append(*members, member)
		return err
	})
}

func shapeFlags(flags *pflag.FlagSet, shards, replicas, groups *int) {
	countFlag(flags, shards, "shards", "the `number` of shards (default 512)")
	countFlag(flags, replicas, "replicas", "the `number` of copies of each shard (default 3)")
	countFlag(flags, groups, "groups", "the `number` of replicated logs that the shards share at first (default 2 a node)")
}

func parseMember(text string) (cluster.Node, error) {
	name, rest, _ := strings.Cut(text, "=")
	addr, place, _ := strings.Cut(rest, "@")
	member, ok := memberAt(addr)
	if name == "" || !ok {
		return member, errors.New("it must be NAME=HOST[:PORT][@ZONE[/MACHINE]], such as n1=10.0.0.1:7400@east")
	}
	member.Name = name
	member.Zone, member.Machine, _ = strings.Cut(place, "/")
	return member, nil
}

// memberAt returns a node with the three addresses that start at HOST[:PORT].
func memberAt(addr string) (cluster.Node, bool) {
	host, portText, err := net.SplitHostPort(addr)
	if err != nil {
		host, portText = strings.Trim(addr, "[]"), strconv.Itoa(defaultPort)
	}
	port, err := strconv.Atoi(portText)
	at := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	return cluster.Node{HTTP: at(0), GRPC: at(1), Peer: at(2)}, host != "" && err == nil && port >= 1 && port <= math.MaxUint16-2
}

func (a *app) initCluster(create node.InitFunc, o node.InitOptions) error {
	layout, token, err := create(vfs.Default, o)
	if err != nil {
		return err
	}
	ca, tokenFile := filepath.Join(o.Dir, "ca.pem"), filepath.Join(o.Dir, adminTokenFile)
	if err := durable.ReplacePrivate(tokenFile, []byte(token+"\n")); err != nil {
		return err
	}
	return a.result(struct {
		Cluster   string         `json:"cluster"`
		Shards    uint32         `json:"shards"`
		Groups    int            `json:"groups"`
		Nodes     []cluster.Node `json:"nodes"`
		CA        string         `json:"ca"`
		TokenFile string         `json:"token_file"`
	}{layout.ID, layout.Shards, len(layout.Groups), layout.Nodes, ca, tokenFile}, func() {
		rows := [][]string{heading("node", "zone", "http", "grpc", "peer", "folder")}
		for _, n := range layout.Nodes {
			rows = append(rows, []string{n.Name, n.Zone, n.HTTP, n.GRPC, n.Peer, filepath.Join(o.Dir, n.Name)})
		}
		a.printTable(rows)
		a.notef("Move each folder, which holds secret keys, to its machine, and there run: recant node --dir FOLDER")
		settings := fmt.Sprintf("RECANT_ADDR=%s RECANT_TOKEN=$(cat %s)", shell.Word(layout.Nodes[0].GRPC), shell.Word(tokenFile))
		if !cluster.Private(layout.Nodes[0].GRPC) {
			settings += " RECANT_CA=" + shell.Word(ca)
		}
		a.notef("Then call the cluster after: export %s", settings)
	})
}
