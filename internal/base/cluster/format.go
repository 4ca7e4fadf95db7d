package cluster

import (
	"fmt"
	"math"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/recantpb"
)

// Format numbers a generation of all that nodes store and send to each other.
type Format = format.Number

// Formats is a range of formats, both ends included.
type Formats struct {
	Oldest Format `json:"oldest"`
	Newest Format `json:"newest"`
}

// Has reports whether f is in the range.
func (r Formats) Has(f Format) bool { return r.Oldest <= f && f <= r.Newest }

func (r Formats) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("format ", r.Oldest)
	}
	return fmt.Sprintf("formats %d to %d", r.Oldest, r.Newest)
}

// Supported are the formats in which this build can take part.
var Supported = Formats{Oldest: format.Previous, Newest: format.Newest}

// CheckReadable returns an error unless this build can read what was stored in a format.
func CheckReadable(what string, f Format) error {
	if f == 0 || f > Supported.Newest {
		return fmt.Errorf("%s has format version %d, and this build reads only versions 1 to %d", what, f, Supported.Newest)
	}
	return nil
}

// ActiveFormat returns the format that nodes write.
func (l *Layout) ActiveFormat() Format { return max(l.Format, format.Previous) }

// Has reports whether nodes may write and send a feature. Once true, it stays so.
func (l *Layout) Has(f format.Feature) bool { return l.ActiveFormat().Has(f) }

// CheckFit returns an error unless a build with these formats can be a member.
func (l *Layout) CheckFit(node string, formats Formats) error {
	if !formats.Has(l.ActiveFormat()) {
		return recantpb.Invalidf("the cluster is in format %d, and the build on %s supports only %s; install the release that the other nodes run",
			l.ActiveFormat(), node, formats)
	}
	return nil
}

// CommonFormat returns the newest format of the nodes' builds, if all are up and have the same.
func CommonFormat(status *recantpb.StatusResponse) (Format, error) {
	lowest, highest := &recantpb.NodeStatus{NewestFormat: math.MaxUint32}, new(recantpb.NodeStatus)
	for _, n := range status.Nodes {
		if !n.Up {
			return 0, recantpb.Invalidf("%s is down, so its build is not known; start it, or run: recant cluster remove %[1]s", n.Name)
		}
		if n.NewestFormat < lowest.NewestFormat {
			lowest = n
		}
		if n.NewestFormat > highest.NewestFormat {
			highest = n
		}
	}
	if lowest.NewestFormat != highest.NewestFormat {
		return 0, recantpb.Invalidf("%s runs %s, which lacks format %d; upgrade it first, as %s was",
			lowest.Name, lowest.Release, highest.NewestFormat, highest.Name)
	}
	return Format(lowest.NewestFormat), nil
}
