package node

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// policyFile holds the sign-in policy. It lies beside the identity, so that a node whose data is lost still knows what was revoked.
const policyFile = "signin"

type policyCopy struct {
	fs  vfs.FS
	dir string
}

func (c policyCopy) Read() ([]byte, error) { return readFile(c.fs, c.fs.PathJoin(c.dir, policyFile)) }

func (c policyCopy) Replace(text []byte) error {
	return durable.Replace(c.fs, c.fs.PathJoin(c.dir, policyFile), text)
}

// newSigner returns a signer that goes by the agreed time. Until that is known, the wall clock has to do.
func (n *node) newSigner(clock *hlc.Clock) *auth.Signer {
	signer := auth.NewSigner(n.identity.TokenKey, n.identity.Layout.ID, func() time.Time {
		if !clock.Known() {
			return slices.MaxFunc([]time.Time{n.wall.now().Round(0), clock.Latest().Time()}, time.Time.Compare)
		}
		return clock.Now().Time()
	})
	signer.KnowsTime = clock.Ready
	return signer
}

// rescueFile holds the token that Options.Rescue asks for.
const rescueFile = "rescue.token"

// offerRescue writes a rescue token once the node knows the time, by which it will expire.
func (n *node) offerRescue(ctx context.Context) error {
	for ; n.Rescue && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if n.host.Clock.Known() {
			n.Log.Warn("this node accepts a rescue token for an hour", "file", n.FS.PathJoin(n.Dir, rescueFile))
			return durable.Replace(n.FS, n.FS.PathJoin(n.Dir, rescueFile), []byte(n.tokens.Rescue()+"\n"))
		}
	}
	return nil
}

// EditIdentity changes the identity in a node's folder, for its next start.
func EditIdentity(fs vfs.FS, dir string, edit func(*cluster.Identity) error) error {
	id, err := ReadIdentity(fs, dir)
	if err != nil {
		return err
	}
	if err := edit(id); err != nil {
		return err
	}
	return writeIdentity(fs, dir, id)
}
