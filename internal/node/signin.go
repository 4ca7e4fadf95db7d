package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// policyFile holds a version, a newline and the sign-in policy. It lies beside the identity, so
// that a node whose data is lost still knows what was revoked.
const policyFile = "signin"

type policyCopy struct {
	fs  vfs.FS
	dir string
}

func (c policyCopy) Load() (hlc.Timestamp, []byte, error) {
	path := c.fs.PathJoin(c.dir, policyFile)
	text, err := readFile(c.fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	first, value, _ := bytes.Cut(text, []byte("\n"))
	version, err := hlc.Parse(string(first))
	if err != nil || !jsontext.Value(value).IsValid() {
		return 0, nil, fmt.Errorf("%s is damaged; replace it with another node's", path)
	}
	return version, value, nil
}

func (c policyCopy) Save(version hlc.Timestamp, value []byte) error {
	return durable.Replace(c.fs, c.fs.PathJoin(c.dir, policyFile), fmt.Appendf(nil, "%s\n%s", version, value))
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
