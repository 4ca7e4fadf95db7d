package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/recantpb"
)

// A group that has lost its majority cannot change its members, so no new node can join it. But a lost member can come
// back with an empty disk, for which it needs only its identity. Every node has the keys to make that again.

// MakeStandIn gives dir a new identity for the member with a name, from another member's folder, which may be in use.
// It returns that member. The stand-in is like any node whose data is lost.
func MakeStandIn(fs vfs.FS, from, dir, name string) (cluster.Node, error) {
	source := Options{FS: fs, Dir: from}.withDefaults()
	identity, err := ReadIdentity(fs, from)
	if err != nil {
		return cluster.Node{}, err
	}
	layout := loadLayout(source, identity)
	lost, err := layout.Named(name)
	switch {
	case err != nil:
		return lost, err
	case lost.State == cluster.Removed:
		return lost, recantpb.Invalidf("node %s has been removed, which is final, so nothing can stand in for it", name)
	case exists(Options{FS: fs, Dir: dir}, identityFile):
		return lost, recantpb.Invalidf("%s is a node's folder already; a stand-in needs a new one", dir)
	}
	key, keyText, err := cluster.NewKey()
	if err != nil {
		return lost, err
	}
	standIn, err := identity.Certify(layout, lost.ID, key.Public())
	if err != nil {
		return lost, err
	}
	standIn.Key = keyText
	if err := durable.MakeDir(fs, dir); err != nil {
		return lost, err
	}
	return lost, writeIdentity(fs, dir, standIn)
}
