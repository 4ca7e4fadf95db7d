package node

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/signin"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// policyFile holds the sign-in policy. It lies beside the identity, so that a node whose data is lost still knows what was revoked.
const policyFile = "signin"

type policyCopy struct {
	folderFile
	// The mark is a file on markFS, which begins with boot.
	markFS         vfs.FS
	markPath, boot string
}

func (n *node) policyCopy() policyCopy {
	return policyCopy{folderFile{n.FS, n.FS.PathJoin(n.Dir, policyFile)}, n.MarkFS, strings.TrimSuffix(n.markPath(), ".mark") + "-signin.mark", n.boot()}
}

// Mark fails only if it leaves an older mark behind. With none, the node's next start is as after a reboot.
func (c policyCopy) Mark(mark signin.Mark) error {
	text, err := json.Marshal(mark, json.Deterministic(true))
	if err == nil {
		err = durable.Replace(c.markFS, c.markPath, append([]byte(c.boot), text...))
	}
	if err == nil {
		return nil
	}
	_ = c.markFS.Remove(c.markPath) // what is left is looked at next
	if left, ok := c.Marked(); ok && left.Version < mark.Version {
		return err
	}
	return nil
}

func (c policyCopy) Marked() (mark signin.Mark, ok bool) {
	text, _ := readFile(c.markFS, c.markPath) // an absent mark is not JSON
	text, sameBoot := bytes.CutPrefix(text, []byte(c.boot))
	ok = sameBoot && json.Unmarshal(text, &mark) == nil
	return mark, ok
}

// newSigner returns a signer that goes by the agreed time. Until that is known, the wall clock has to do.
func (n *node) newSigner(clock *hlc.Clock) *auth.Signer {
	signer := auth.NewSigner(n.identity.TokenKey, n.identity.Layout.ID, func() time.Time {
		if !clock.Known() {
			return slices.MaxFunc([]time.Time{n.wall.now().Round(0), clock.Latest().Time()}, time.Time.Compare)
		}
		return clock.Agreed()
	})
	signer.Stamp = func() time.Time { return clock.Now().Time() }
	signer.KnowsTime, signer.Log = clock.Ready, n.Log
	signer.SealWith(n.identity.SealingSeeds())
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
