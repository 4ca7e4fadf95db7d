package cluster

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// ArchiveOff takes the place of a location, and stops the moving of history.
	ArchiveOff = "off"
	// DefaultKeepLocal covers a bad job that is found at the month's end.
	DefaultKeepLocal = 35 * 24 * time.Hour
	// maxArchives bounds the places in which a missing bundle is looked for.
	maxArchives = 16
)

// Archive says where old history goes. The zero value keeps it all on the replicas.
type Archive struct {
	// Locations has every place that may hold history, the present one first. None is ever forgotten.
	Locations []string `json:"locations,omitempty"`
	// Marker names an object that one node wrote at the present location, when that was last set. A node that cannot
	// see it has some other folder at that path, such as an empty mount point.
	Marker string `json:"marker,omitempty"`
	// Off says that no more history leaves the replicas.
	Off       bool          `json:"off,omitempty"`
	KeepLocal time.Duration `json:"keep_local_ns,omitempty"`
	// Backup is the last of the Locations, if the cluster was restored directly from there. It is only ever read.
	Backup string `json:"backup,omitempty"`
}

// RestoredFrom returns the settings of a cluster whose old history is in a backup's place.
func RestoredFrom(place string) Archive {
	return Archive{Locations: []string{place}, Off: true, KeepLocal: DefaultKeepLocal, Backup: place}
}

// CheckWritable refuses the place of that backup, and any inside it, which would be deleted with it. It goes by the names alone.
func (a Archive) CheckWritable(location string) error {
	asFolder := func(name string) string { return strings.TrimSuffix(path.Clean(name), "/") + "/" }
	if a.Backup != "" && strings.HasPrefix(asFolder(location), asFolder(a.Backup)) {
		return recantpb.Invalidf("%s holds the backup that the cluster was restored from; the archive needs a place of its own, outside that", a.Backup)
	}
	return nil
}

// With returns the settings after a change, in which zero values change nothing.
func (a Archive) With(location, marker string, keepLocal time.Duration) (Archive, error) {
	switch {
	case location == ArchiveOff:
		a.Off = len(a.Locations) > 0
	case location != "":
		if err := a.CheckWritable(location); err != nil {
			return a, err
		}
		others := slices.DeleteFunc(slices.Clone(a.Locations), func(other string) bool { return other == location })
		if len(others) >= maxArchives {
			return a, recantpb.Invalidf("the archive has been in %d places, which is the most; use one of them again", len(others))
		}
		a.Locations, a.Marker, a.Off = append([]string{location}, others...), marker, false
	}
	if a.KeepLocal = cmp.Or(keepLocal, a.KeepLocal); len(a.Locations) > 0 {
		a.KeepLocal = cmp.Or(a.KeepLocal, DefaultKeepLocal)
	}
	return a, nil
}

// Settings returns what operators can set.
func (l *Layout) Settings() *recantpb.Settings {
	a := l.Archive
	s := &recantpb.Settings{ReplaceAfterS: uint64(l.ReplaceAfter / time.Second), KeepLocalS: uint64(a.KeepLocal / time.Second), FormerArchives: a.Locations}
	s.LeastGroups = l.LeastGroups
	if len(a.Locations) > 0 && !a.Off {
		s.Archive, s.FormerArchives = a.Locations[0], a.Locations[1:]
	}
	return s
}
