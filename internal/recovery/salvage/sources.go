package salvage

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

type ref struct {
	key     string
	version uint64
}

// declared is what one change was built on.
type declared struct {
	reads []ref
	scans []*recantpb.ScanRange
}

// sources has that for every salvaged change.
type sources map[ref]declared

func (s sources) add(c *recantpb.Change) {
	var d declared
	if c.Op == recantpb.Op_OP_REVERT { // it takes nothing from what it replaced
		d.reads = []ref{{c.Key, c.Restores}}
	} else {
		for _, read := range c.Reads {
			d.reads = append(d.reads, ref{read.Key, read.Version})
		}
	}
	for _, scan := range c.Scans {
		d.scans = append(d.scans, declarable(scan))
	}
	s[ref{c.Key, c.Version}] = d
}

// declarable widens a lookup whose bounds a row cannot give to a scan of its prefix.
func declarable(scan *recantpb.ScanRange) *recantpb.ScanRange {
	if scan.Field != "" && len(scan.Equals) == 0 && cmp.Or(string(scan.From), string(scan.To), "null") == "null" {
		return &recantpb.ScanRange{Prefix: scan.Prefix, AsOf: scan.AsOf}
	}
	return scan
}

// of returns what a row must declare, apart from the version that it replaces, for a rollback to reach it as it would have reached a salvaged change.
// The cluster has no salvaged version, so each read of one brings in what that was built on.
//
// The recovery's trace lists for review a row that declares a lost version. So a row keeps such a read unless that key comes back together with it,
// as nothing else would tie it to the key's new version. Past what a write may declare, it declares the salvaged change itself.
func (s sources) of(salvaged, replaced ref, together func(read ref) bool) (reads []*recantpb.Ref, scans []*recantpb.ScanRange) {
	seen, seenScans := map[ref]bool{replaced: true}, map[change.Scan]bool{}
	for queue := []ref{salvaged}; len(queue) > 0; queue = queue[1:] {
		fitReads, fitScans := reads, scans
		for _, read := range s[queue[0]].reads {
			if seen[read] || read.version == 0 {
				continue
			}
			_, lost := s[read]
			if lost {
				queue = append(queue, read)
			}
			if !lost || !together(read) {
				reads = append(reads, &recantpb.Ref{Key: read.key, Version: read.version})
			}
			seen[read] = true
		}
		for _, scan := range s[queue[0]].scans {
			if name := change.ScanOf(scan); !seenScans[name] {
				scans, seenScans[name] = append(scans, scan), true
			}
		}
		if len(seen)+len(scans) > recantpb.MaxReads {
			return append(fitReads, &recantpb.Ref{Key: salvaged.key, Version: salvaged.version}), fitScans
		}
	}
	return reads, scans
}
