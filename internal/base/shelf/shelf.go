// Package shelf stores the objects of a backup or an archive in a folder, or in S3-compatible storage.
package shelf

import (
	"context"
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
	// ReadAt fills buf from a part of an object. If the object is shorter, the error wraps io.ErrUnexpectedEOF.
	ReadAt(ctx context.Context, name string, buf []byte, offset int64) error
	// List returns the sizes of a section's objects, by their whole names.
	List(ctx context.Context, section string) (map[string]int64, error)
}

// Open returns the shelf at a location: a folder, or s3://BUCKET/PREFIX. It touches nothing yet.
func Open(location string, s3 S3Config) (Shelf, error) {
	if path, ok := strings.CutPrefix(location, "s3://"); ok {
		return openBucket(path, s3, stallLimit)
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, recantpb.Invalidf("%q is neither a folder nor s3://BUCKET/PREFIX", location)
	}
	return folder(location), nil
}
