// Package shelf stores the objects of a backup or an archive in a folder, or in S3-compatible storage.
package shelf

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// Shelf holds objects with names of the form "section/name". It is safe for concurrent use.
// The error for a missing object wraps fs.ErrNotExist.
type Shelf interface {
	// Put stores an object whole or not at all, and durably, in place of any of that name.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns an object, or its first limit bytes.
	Get(ctx context.Context, name string, limit int64) ([]byte, error)
	// ReadPart writes a part of an object to w, as it arrives. If the object is shorter, the error wraps io.ErrUnexpectedEOF.
	ReadPart(ctx context.Context, name string, offset, length int64, w io.Writer) error
	// List returns the sizes of a section's objects, by their whole names.
	List(ctx context.Context, section string) (map[string]int64, error)
}

// Mounted is a shelf whose name may lead to another place at any moment, as a folder's does while it is not mounted.
// So a look for one object says nothing of where the next was found.
type Mounted interface {
	// ReadBeside is ReadPart from the start, in a place that also has the object witness. Any other gives ErrElsewhere.
	ReadBeside(witness, name string, length int64, w io.Writer) error
	// ListBeside returns the whole names of a section's objects, in the same way.
	ListBeside(witness, section string) ([]string, error)
}

// ErrElsewhere is explained at ReadBeside.
var ErrElsewhere = errors.New("the folder is not the one that was set, and may only be unmounted")

// Open returns the shelf at a location: a folder, or s3://BUCKET/PREFIX. It touches nothing yet.
func Open(location string, s3 S3Config) (Shelf, error) {
	if path, ok := strings.CutPrefix(location, "s3://"); ok {
		return openBucket(path, s3, stallLimit)
	}
	if err := CheckFolder(location); err != nil {
		return nil, err
	}
	return folder(location), nil
}

// remote matches a bucket that has lost a slash, and HOST:PATH. It matches no time of day in a folder's
// name, and no absolute path, which is how an archive's folder is stored.
var remote = regexp.MustCompile(`^(?i:s3:|[^/]*:(\D|$))`)

// CheckFolder refuses a name that was most likely not meant as a folder of this machine.
func CheckFolder(name string) error {
	switch {
	case name == "" || strings.Contains(name, "://"):
		return recantpb.Invalidf("%q is neither a folder nor s3://BUCKET/PREFIX", name)
	case !filepath.IsAbs(name) && remote.MatchString(name):
		return recantpb.Invalidf("%q is neither s3://BUCKET/PREFIX nor plainly a folder of this machine; for a folder of that name, write %q", name, "./"+name)
	}
	return nil
}
