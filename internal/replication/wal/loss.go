package wal

import (
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A frame is written only once the one before it is durable. So a mark that is ahead of the log, or a sound frame beyond
// a bad one, shows that the log has lost something. After a mere reboot there is neither.

const (
	// searchedBytes after a bad frame are searched for a sound one, and at most hashedBytes hashed for that.
	searchedBytes, hashedBytes = 4 << 20, 64 << 20
	// lineageTag begins every frame's body.
	lineageTag = 1<<3 | 1
)

// markIsOfAnother reports whether the node last ran here with another log, or with this one in another lineage.
func (l *Log) markIsOfAnother() bool {
	return l.mark != nil && !l.Unlabelled && l.mark.lineage() != l.position.lineage
}

// hasLost reports whether the log is known to have held more than replay found, in no matter which group.
func (l *Log) hasLost(groups map[cluster.GroupID]*Group, end ending) (bool, error) {
	if l.mark != nil && l.mark.lineage() == l.position.lineage && l.mark.sequence() > l.position.sequence {
		return true, nil
	}
	held := slices.AppendSeq(slices.Clone(l.Stored), maps.Keys(groups))
	if l.markIsOfAnother() && (l.mark.outcounts(l.position.sequence, held) || l.mark.outdates(groups)) {
		return true, nil
	}
	for _, f := range end.beyond {
		if lost, err := l.hasFrameFrom(f.number, 0); lost || err != nil {
			return lost, err
		}
	}
	if last := end.last; len(last.data) > 0 {
		return l.hasFrameFrom(last.file, last.at+int64(len(last.data)))
	}
	return false, nil
}

func (l *Log) hasFrameFrom(number uint64, at int64) (bool, error) {
	data, err := readUpTo(l.FS, l.path(number, logSuffix), at, searchedBytes)
	for hashed := 0; len(data) > headerBytes && hashed < hashedBytes; data = data[1:] {
		if format := data[headerBytes-1]; format == 0 || format > formatVersion || data[headerBytes] != lineageTag || frameBytes(data) > len(data) {
			continue
		}
		if body, _ := cutBody(data, number); body != nil {
			return true, nil
		}
		hashed += frameBytes(data)
	}
	return false, err
}

func readUpTo(fs vfs.FS, path string, at, most int64) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(f, at, most))
	return data, errors.Join(err, f.Close())
}
