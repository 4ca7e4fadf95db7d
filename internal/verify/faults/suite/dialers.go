package suite

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
)

// Once the layout changes, as by a recovery, a restore, a split or a partition, nodes may take each other's copies of it. If each had
// its own proxies' addresses there, cuts would then strike the wrong links, or none. So in such a round all have the
// same layout, each node has one proxy in front of it, and that asks the kernel who has dialled.

const nodeHost, proxyHost = "127.0.0.1", "127.0.0.2"

// sharesProxies holds for any round with no script, since that may draw a vouch.
func (o Options) sharesProxies() bool {
	return !o.Moving && (len(o.Script) == 0 || o.Gap || o.Restore || o.SplitInto > 0 || o.Mix.Tellers+o.Mix.Seekers > 0)
}

// behindProxies has a restored cluster start with them in place, since its first start changes its layout.
func (r *rig) behindProxies(restore node.InitFunc) node.InitFunc {
	return func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		layout, token, err := restore(fs, o)
		if err != nil {
			return nil, "", err
		}
		var names []string
		for _, n := range layout.Nodes {
			names = append(names, n.Name)
		}
		return layout, token, r.shareProxies(names)
	}
}

func (r *rig) shareProxies(names []string) error {
	fronts := map[string]string{}
	for _, name := range names {
		err := node.EditIdentity(vfs.Default, r.path(name), func(identity *cluster.Identity) (err error) {
			r.layout = identity.Layout
			for i, peer := range identity.Layout.Nodes {
				if fronts[peer.Name] == "" {
					if fronts[peer.Name], err = r.front(peer, names); err != nil {
						return err
					}
				}
				identity.Layout.Nodes[i].Peer = fronts[peer.Name]
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// front starts the proxy by which all nodes reach one, and returns its address.
func (r *rig) front(to cluster.Node, names []string) (string, error) {
	address, err := r.net.serve(strings.Replace(to.Peer, nodeHost, proxyHost, 1), to.Name, to.Peer, func(conn net.Conn) string {
		if !r.net.isCutFromAny(to.Name) && len(r.openFiles(to.Name)) == 0 {
			return "" // a node that is down is dialled often, and asking takes milliseconds
		}
		socket := farSocket(conn)
		for _, name := range names {
			if slices.Contains(r.openFiles(name), socket) {
				return name
			}
		}
		return ""
	})
	if err != nil {
		return "", err
	}
	for _, from := range names {
		r.net.ports[direction{from, to.Name}] = address.Port
	}
	return address.String(), nil
}

// openFiles returns what a node's descriptors lead to. One that is down has none.
func (r *rig) openFiles(name string) (files []string) {
	pid, _ := os.ReadFile(r.path(name, "pid"))
	dir := filepath.Join("/proc", strings.TrimSpace(string(pid)), "fd")
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if file, err := os.Readlink(filepath.Join(dir, entry.Name())); err == nil {
			files = append(files, file)
		}
	}
	return files
}

// farSocket names the other end of a local connection as openFiles does, or returns "" if that has gone.
func farSocket(conn net.Conn) string {
	inTable := func(a net.Addr) string {
		tcp := a.(*net.TCPAddr)
		return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(tcp.IP.To4()), tcp.Port)
	}
	ends := inTable(conn.RemoteAddr()) + " " + inTable(conn.LocalAddr())
	for range 3 { // the table skips rows if it changes while it is read
		if inode := findInode(ends); inode != "" {
			return "socket:[" + inode + "]"
		}
	}
	return ""
}

func findInode(ends string) string {
	const inodeColumn = 9
	table, err := os.Open("/proc/net/tcp")
	if err != nil {
		return ""
	}
	defer table.Close()
	for rows := bufio.NewScanner(table); rows.Scan(); {
		if strings.Contains(rows.Text(), ends) {
			return strings.Fields(rows.Text())[inodeColumn]
		}
	}
	return ""
}
