package column

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

const (
	// A gap of up to bridgeBytes is read too, which costs less than another request to the disk.
	bridgeBytes = 8 << 10
	// Gather's caller must find room for what it reads, so the system's cache keeps all past maxGatherBytes.
	maxGatherBytes = 4 << 20
)

// Prefetch brings the blocks that hold some versions into the cache. It asks for them all at once, and
// for neighbours together. It sorts the versions. It reports no error, since Get will.
func (c *Column) Prefetch(versions []hlc.Timestamp) {
	PrefetchAll(direct.ReadAll, []Wanted{{Column: c, Versions: versions}})
}

// PrefetchAll is Prefetch for several columns that share a cache, with one wait for them all.
func PrefetchAll(readAll direct.Reader, wanted []Wanted) {
	if len(wanted) == 1 && len(wanted[0].Versions) < 2 {
		return // Get does as well
	}
	var runs []run
	for _, w := range wanted {
		runs = append(runs, w.Column.runsOf(w.Versions, w.Column.opts.Cache)...)
	}
	readBlocks(readAll, runs, false, func(_ *run, block wantedBlock, raw []byte) { wanted[0].Column.opts.Cache.put(block.id, raw) })
}

// Gather is Prefetch for blocks that are not worth caching. It passes each record to found, which must
// not use the column. It may leave out any, and Get will find those or report the error.
func (c *Column) Gather(versions []hlc.Timestamp, found func(version hlc.Timestamp, record []byte)) {
	GatherAll(direct.ReadAll, []Wanted{{c, versions, found}})
}

// Wanted is one column's part of GatherAll or PrefetchAll.
type Wanted struct {
	Column   *Column
	Versions []hlc.Timestamp
	Found    func(version hlc.Timestamp, record []byte)
}

// GatherAll is Gather for several columns of one store, with one wait for them all.
func GatherAll(readAll direct.Reader, wanted []Wanted) {
	var runs []run
	var bytes int64
	for _, w := range wanted {
		for _, r := range w.Column.runsOf(w.Versions, nil) {
			if size := r.end - r.offset; size <= direct.MaxBytes && bytes+size <= maxGatherBytes {
				r.found = w.Found
				runs, bytes = append(runs, r), bytes+size
			} else {
				r.seg.prefetch(r.offset, r.end)
			}
		}
	}
	readBlocks(readAll, runs, len(runs) > 0 && wanted[0].Column.bypassing(), func(r *run, block wantedBlock, raw []byte) {
		for rs := recordsOf(raw); rs.next(); {
			if _, has := slices.BinarySearch(block.versions, rs.version); has {
				r.found(rs.version, rs.record)
			}
		}
	})
}

// run is a part of one file, and the blocks that are wanted from it.
type run struct {
	seg         *segment
	offset, end int64
	blocks      []wantedBlock
	found       func(version hlc.Timestamp, record []byte)
}

type wantedBlock struct {
	place
	versions []hlc.Timestamp
}

// runsOf sorts the versions, and returns where they lie in the files. It leaves out the blocks in
// a cache, unless that is nil.
func (c *Column) runsOf(versions []hlc.Timestamp, unless *Cache) (runs []run) {
	slices.Sort(versions)
	if x := c.Extent(); x.Missing > 0 {
		versions = slices.DeleteFunc(slices.Clone(versions), func(v hlc.Timestamp) bool { return v >= x.LocalFrom && v < x.HeldFrom })
	}
	c.prefetchIndexes(versions)
	var blocks []wantedBlock
	for from, to := 0, 0; from < len(versions); from = to {
		p, err := c.locate(versions[from], func([]byte) {})
		if err != nil || p.seg == nil {
			break
		}
		for to++; to < len(versions) && versions[to] < p.next; {
			to++
		}
		if (unless == nil || !unless.has(p.id)) && p.seg.isWritten(p.offset) {
			blocks = append(blocks, wantedBlock{p, versions[from:to]})
		}
	}
	runs = make([]run, 0, len(blocks))
	for i, b := range blocks {
		if n := len(runs) - 1; n >= 0 && b.seg == runs[n].seg && b.offset <= runs[n].end+bridgeBytes && b.end-runs[n].offset <= direct.MaxBytes {
			runs[n].end, runs[n].blocks = b.end, blocks[i-len(runs[n].blocks):i+1]
		} else {
			runs = append(runs, run{seg: b.seg, offset: b.offset, end: b.end, blocks: blocks[i : i+1]})
		}
	}
	return runs
}

// prefetchIndexes asks the archive for the indexes that some ascending versions need, so that they share one wait.
func (c *Column) prefetchIndexes(versions []hlc.Timestamp) {
	var next hlc.Timestamp
	below, _ := slices.BinarySearch(versions, c.LocalFrom())
	for _, version := range versions[:below] {
		if version < next {
			continue
		}
		p, _, err := c.locateSegment(version, func([]byte) {})
		if err != nil || p.seg == nil {
			return
		}
		if next = p.next; p.seg.remote != nil && p.seg.index.Load() == nil {
			p.seg.prefetch(p.seg.IndexAt, p.seg.Size)
		}
	}
}

// readBlocks visits those of the wanted blocks that it can read, in any order.
func readBlocks(readAll direct.Reader, runs []run, bypass bool, visit func(r *run, block wantedBlock, raw []byte)) {
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	readRuns(readAll, runs, bypass, func(i int, data []byte) {
		for _, block := range runs[i].blocks {
			if raw, err := b.unpack(data[block.offset-runs[i].offset:block.end-runs[i].offset], block.id.first); err == nil {
				visit(&runs[i], block, raw)
			}
		}
	})
}

func (c *Column) bypassing() bool { return c.opts.Bypass != nil && c.opts.Bypass.Load() }

// readRuns is readAll for runs, so it may leave any out.
func readRuns(readAll direct.Reader, runs []run, bypass bool, visit direct.Visitor) {
	if len(runs) == 0 {
		return
	}
	for _, r := range runs {
		if r.seg.remote != nil { // Get waits for it
			r.seg.prefetch(r.offset, r.end)
		} else {
			r.seg.ready(bypass)
		}
	}
	// Several files are held at once from here on, so nothing may wait for one.
	ranges, held := make([]direct.Range, 0, len(runs)), make([]int, 0, len(runs))
	for i, r := range runs {
		if !r.seg.mu.TryRLock() {
			continue
		}
		if r.seg.file == nil {
			r.seg.mu.RUnlock()
			continue
		}
		part := direct.Range{File: r.seg.file, Offset: r.offset, End: r.end}
		if bypass {
			part.Direct = r.seg.direct
		}
		ranges, held = append(ranges, part), append(held, i)
	}
	readAll(ranges, func(n int, data []byte) { visit(held[n], data) })
	for _, i := range held {
		runs[i].seg.mu.RUnlock()
	}
}

// readPast fills buf from the file, past the system's cache where it can, and reports whether it did.
func (s *segment) readPast(buf []byte, offset int64) (done bool) {
	if end := offset + int64(len(buf)); s.isWritten(end - 1) {
		readRuns(direct.ReadAll, []run{{seg: s, offset: offset, end: end}}, true, func(_ int, data []byte) { done = copy(buf, data) > 0 })
	}
	return done
}

// ready opens the file if it can, and perhaps for direct reads too.
func (s *segment) ready(directly bool) {
	tried := true
	_ = s.withFile(func(vfs.File) error { tried = s.triedDirect; return nil }) // Get reports a failure
	if tried || !directly {
		return
	}
	file := direct.Open(s.files.fs, s.path)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil && !s.triedDirect {
		s.direct, s.triedDirect = file, true
	} else if file != nil {
		_ = file.Close() // it was not used
	}
}
