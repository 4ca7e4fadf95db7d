package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/hlc"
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
	return replaceFile(c.fs, c.dir, policyFile, fmt.Appendf(nil, "%s\n%s", version, value))
}

// replaceFile leaves the old content or the new, whenever the power fails.
func replaceFile(fs vfs.FS, dir, name string, data []byte) error {
	if err := writeSynced(fs, dir, name+".new", data); err != nil {
		return err
	}
	if err := fs.Rename(fs.PathJoin(dir, name+".new"), fs.PathJoin(dir, name)); err != nil {
		return err
	}
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
