package suite

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// With these, a round evicts hundreds of segments, and most rollbacks and audits reach into the archive.
const (
	archiveSegmentBytes = 64 << 10
	keepLocalSeconds    = 2
)

// The nodes know the archive by a link, which stands for a mount point.
const archiveLink, archiveDir = "archive", "archived"

func (r *round) mountArchive(name string) error {
	link := filepath.Join(r.options.Dir, archiveLink)
	return errors.Join(os.MkdirAll(filepath.Join(r.options.Dir, name), 0o700), os.Symlink(name, link+".new"), os.Rename(link+".new", link))
}

// unmountArchive leaves an empty folder in the archive's place, which takes uploads and then goes away.
func (e *episode) unmountArchive(string) error {
	e.heals = append(e.heals, func() error { return e.mountArchive(archiveDir) })
	return e.mountArchive("mount-point")
}

// garbleArchive flips a bit in every bundle.
func (e *episode) garbleArchive(string) (err error) {
	paths, _ := filepath.Glob(filepath.Join(e.options.Dir, archiveDir, "bundles", "*", "[0-9a-f]*")) // the pattern is valid
	if len(paths) == 0 {
		return errNothingToDo
	}
	for _, path := range paths {
		data, readErr := os.ReadFile(path)
		if readErr != nil {
			return readErr
		}
		at := e.IntN(len(data))
		good := data[at]
		e.heals = append(e.heals, func() error { return patchFile(path, at, good) })
		err = errors.Join(err, patchFile(path, at, good^1))
	}
	return err
}

func (r *round) useArchive() error {
	dir, err := filepath.Abs(filepath.Join(r.options.Dir, archiveLink))
	if err = errors.Join(err, r.mountArchive(archiveDir)); err != nil {
		return err
	}
	return operate(r, pb.RecantClient.Configure, &pb.ConfigureRequest{Archive: dir, KeepLocalS: keepLocalSeconds, Reason: "a fault test"})
}

// countEvicted goes by the number of each replica's first file of change records. A round that evicted none has not tested the archive.
func (r *round) countEvicted() {
	for _, name := range r.names {
		groups, _ := filepath.Glob(r.path(name, "data", "store", "history", "*")) // the patterns are valid
		for _, group := range groups {
			files, _ := filepath.Glob(filepath.Join(group, "meta-*.seg"))
			var first int
			if len(files) > 0 {
				_, _ = fmt.Sscanf(filepath.Base(slices.Min(files)), "meta-%d", &first) // any other name counts as none
			}
			r.result.Evicted += first
		}
	}
	if r.result.Evicted == 0 {
		r.incidentf("no history left the nodes' disks")
	}
}
