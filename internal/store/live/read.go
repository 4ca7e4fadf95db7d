package live

import (
	"errors"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

// A gap of up to bridgeBytes is read too, which costs less than another request to the disk.
const bridgeBytes = 8 << 10

// Visitor is given a record, which lasts until it returns.
type Visitor func(version hlc.Timestamp, record []byte)

// run is some neighbouring blocks of one file, which are read at once.
type run struct {
	file        *file
	size        *size
	first, last int
	wanted      []hlc.Timestamp
	visitor     Visitor
	wasRead     bool
}

// Wanted is some ascending versions of one Dir. With Bypass they are read past the system's cache.
type Wanted struct {
	Dir      *Dir
	Versions []hlc.Timestamp
	Bypass   bool
	Visit    Visitor
}

// Read is ReadAll for one Dir, and for work that can wait.
func (d *Dir) Read(versions []hlc.Timestamp, bypass bool, visit Visitor) {
	ReadAll(direct.ReadAll, []Wanted{{d, versions, bypass, visit}})
}

// ReadAll visits the records that there are of the wanted versions, in any order. It asks for them all at once, and for neighbours together.
func ReadAll(readAll direct.Reader, wanted []Wanted) {
	r := readings.Get().(*reading)
	defer r.release()
	for _, w := range wanted {
		r.add(w)
	}
	readAll(r.ranges, func(i int, data []byte) { r.runs[i].visit(data) })
	for i := range r.runs {
		if !r.runs[i].wasRead {
			r.runs[i].file.bad.Store(true)
		}
	}
}

// reading is one call of ReadAll. It has a range for each run.
type reading struct {
	runs   []run
	ranges []direct.Range
	held   []*file
}

var readings = sync.Pool{New: func() any { return new(reading) }}

func (r *reading) add(w Wanted) {
	for l, versions := w.Dir.list.Load(), w.Versions; len(versions) > 0; {
		p, count := l.find(versions[0]), 1
		if p != nil && !p.file.forged.Load() && p.file.acquire() {
			r.held = append(r.held, p.file)
			count = sort.Search(len(versions), func(i int) bool { return versions[i] > p.upTo })
			if h, s := p.file.load(); h != nil {
				r.runs = appendRuns(r.runs, p.file, s, versions[:count])
				for i := len(r.ranges); i < len(r.runs); i++ {
					r.runs[i].visitor, r.ranges = w.Visit, append(r.ranges, r.runs[i].rangeIn(h, w.Bypass))
				}
			}
		}
		versions = versions[count:]
	}
}

func (r *reading) release() {
	for _, f := range r.held {
		f.release()
	}
	clear(r.runs)
	clear(r.ranges)
	clear(r.held)
	r.runs, r.ranges, r.held = r.runs[:0], r.ranges[:0], r.held[:0]
	readings.Put(r)
}

func appendRuns(runs []run, f *file, s *size, versions []hlc.Timestamp) []run {
	before := len(runs) // those have other versions, even if they are of the same file
	for i, version := range versions {
		block := sort.Search(s.blocks, func(b int) bool { return s.index.first(b) > version }) - 1
		if block < 0 {
			continue
		}
		if n := len(runs) - 1; n >= before && runs[n].reaches(block) {
			runs[n].last, runs[n].wanted = block, versions[i-len(runs[n].wanted):i+1]
		} else {
			runs = append(runs, run{file: f, size: s, first: block, last: block, wanted: versions[i : i+1]})
		}
	}
	return runs
}

func (r *run) reaches(block int) bool {
	x := r.size.index
	return block == r.last ||
		x.offset(block) <= r.size.endOf(r.last)+bridgeBytes && r.size.endOf(block)-x.offset(r.first) <= direct.MaxBytes
}

func (r *run) rangeIn(h *handles, bypass bool) direct.Range {
	return h.rangeOf(r.size.index.offset(r.first), r.size.endOf(r.last), bypass)
}

func (h *handles) rangeOf(offset, end int64, bypass bool) direct.Range {
	where := direct.Range{File: h.cached, Offset: offset, End: end}
	if bypass {
		where.Direct = h.direct
	}
	return where
}

// visit passes on the wanted records in the run's bytes. It does not look at the blocks in between.
func (r *run) visit(data []byte) {
	r.wasRead = true
	x, wanted := r.size.index, r.wanted
	start := x.offset(r.first)
	for block := r.first; block <= r.last; block++ {
		count := len(wanted)
		if block < r.last {
			count, _ = slices.BinarySearch(wanted, x.first(block+1))
		}
		sound := count == 0 || eachInBlock(data[x.offset(block)-start:r.size.endOf(block)-start], func(version hlc.Timestamp, record []byte) {
			if _, has := slices.BinarySearch(wanted[:count], version); has {
				r.visitor(version, record)
			}
		})
		if !sound {
			r.file.bad.Store(true)
		}
		wanted = wanted[count:]
	}
}

// Check reads every finished file whole, marks those that are bad, and visits the records in its part's range. It stops at visit's first error.
// It keeps no index that was not in memory before.
func (d *Dir) Check(bypass bool, visit func(version hlc.Timestamp, record []byte) error) error {
	for _, p := range d.list.Load().parts {
		if !p.file.size.Load().finished || p.file.forged.Load() || !p.file.acquire() {
			continue
		}
		sound, err := p.file.check(bypass, func(version hlc.Timestamp, record []byte) error {
			if version <= p.after || version > p.upTo {
				return nil
			}
			return visit(version, record)
		})
		p.file.release()
		if err != nil {
			return err
		}
		if !sound {
			p.file.bad.Store(true)
		}
	}
	return nil
}

// Condemn marks the part that holds a version as bad, although its checksums are right. It is read no more.
// Its file is deleted, as nothing else would give it away after a restart or a split.
func (d *Dir) Condemn(version hlc.Timestamp) error {
	p := d.list.Load().find(version)
	if p == nil {
		return nil
	}
	p.file.forged.Store(true)
	p.file.bad.Store(true)
	if err := d.fs.Remove(p.file.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDir(d.fs, d.path)
}

func (f *file) check(bypass bool, visit func(hlc.Timestamp, []byte) error) (sound bool, err error) {
	h, s := f.open(), *f.size.Load()
	if h == nil {
		return false, nil
	}
	s.index = readIndex(h.cached, &s)
	sound = s.index.blocks() == s.blocks
	var data []byte
	for next := 0; sound && err == nil && next < s.blocks; {
		data, next, sound = h.readRun(data, &s, next, bypass, func(version hlc.Timestamp, record []byte) {
			if err == nil {
				err = visit(version, record)
			}
		})
	}
	return sound, err
}

// readRun reads some blocks from the first on into buf, and visits their records. What cannot be read is zeros.
func (h *handles) readRun(buf []byte, s *size, first int, bypass bool, visit Visitor) (data []byte, next int, sound bool) {
	r := run{size: s, first: first, last: first}
	for r.last+1 < s.blocks && r.reaches(r.last+1) {
		r.last++
	}
	where := r.rangeIn(h, bypass)
	length := int(where.End - where.Offset)
	data, sound = slices.Grow(buf[:0], length)[:length], true
	clear(data)
	direct.ReadAll([]direct.Range{where}, func(_ int, read []byte) { copy(data, read) })
	for block := first; sound && block <= r.last; block++ {
		sound = eachInBlock(data[s.index.offset(block)-where.Offset:s.endOf(block)-where.Offset], visit)
	}
	return data, r.last + 1, sound
}
