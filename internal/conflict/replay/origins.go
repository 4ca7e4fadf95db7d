package replay

import (
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Another rollback's trace follows the reads that were really made, up to the version that a resolve replaces. Where a replay has
// made a value flow in some other way, its resolves must declare the stored versions that the value comes from, however far back.

// origin is an earlier step that a step has read from. With unseen, no real read leads from that one to the reader.
type origin struct {
	*step
	unseen bool
}

// noteOrigin notes the step that computed an input, if the trace cannot find all that this comes from.
func (e *evaluation) noteOrigin(v value, unseen bool) {
	if v.by != nil && (unseen || len(v.by.sources)+len(v.by.origins) > 0) {
		e.origins = append(e.origins, origin{v.by, unseen})
	}
}

// sourcesOf returns the stored versions to be declared for some origins. It stops once they are more than a resolve may declare.
func (g *graph) sourcesOf(origins []origin) (sources []change.Ref) {
	found, visited := map[change.Ref]bool{}, map[origin]bool{}
	add := func(key string, version hlc.Timestamp) {
		if ref := (change.Ref{Key: key, Version: version}); version > recantpb.NeverExisted && !found[ref] {
			found[ref], sources = true, append(sources, ref)
		}
	}
	for len(origins) > 0 && len(sources) <= recantpb.MaxReads {
		o := origins[len(origins)-1]
		if origins = origins[:len(origins)-1]; visited[o] {
			continue
		}
		visited[o], origins = true, append(origins, o.origins...)
		for _, ref := range o.sources {
			add(ref.Key, ref.Version)
		}
		if !o.unseen {
			continue
		}
		g.eachInput(o.step, func(key string, v value) {
			if v.by != nil {
				origins = append(origins, origin{v.by, true})
			} else {
				add(key, hlc.Timestamp(v.source))
			}
		})
	}
	return sources
}

// eachInput visits the good values of what a step read the first time, and of its function's lists. The graph must have finished.
func (g *graph) eachInput(s *step, visit func(key string, v value)) {
	d := new(delay)
	for _, l := range s.keys {
		visit(l.key, g.good(l, s.commit-1, d))
	}
	for _, read := range s.declared {
		visit(read.key, g.good(read.line, s.readMoment(read), d))
	}
	scanned := func(scan change.Scan) {
		lines, _ := g.linesIn(scan, d) // an obstacle has failed the step
		for _, l := range lines {
			if l.mayDiffer(uint64(scan.AsOf), d) {
				visit(l.key, g.good(l, uint64(scan.AsOf), d))
			}
		}
	}
	for _, scan := range s.first.Scans {
		scanned(change.ScanOf(scan))
	}
	for _, list := range s.lists {
		scanned(list.scan)
		for _, row := range list.stored {
			if l := g.keys[row.Key]; l == nil || !l.mayDiffer(uint64(list.scan.AsOf), d) {
				visit(row.Key, value{source: row.Version})
			}
		}
	}
}
