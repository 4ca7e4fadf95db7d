package client

import (
	"cmp"
	"iter"
	"slices"
)

// declared is what one run of an edit has read.
type declared struct {
	refs  []Ref
	seen  map[Ref]bool // the members of refs
	scans []ScanRange
	sets  []ReadSet
	// base is what a save of each key must find: its first read of the present, or our own last save.
	// A read of the past is no base, as a save on it could fail however often the edit ran.
	base map[string]Version
	// appeared has the keys that were absent at their first read, and there at a later one.
	appeared map[string]bool
	// whole has the keys that the run has found, and says whether it has seen all of some value of each.
	whole map[string]bool
	// moments are those of the snapshots that this run took of the present.
	moments map[Version]bool
}

func newDeclared() declared {
	return declared{seen: map[Ref]bool{}, base: map[string]Version{}, appeared: map[string]bool{}, whole: map[string]bool{}, moments: map[Version]bool{}}
}

func (d *declared) addRecords(records []Record, present bool) {
	for _, record := range records {
		if d.noteExtent(record); present {
			d.addBase(record)
		}
		if ref := record.Ref(); ref.Version != 0 && !d.seen[ref] {
			d.refs, d.seen[ref] = append(d.refs, ref), true
		}
	}
}

func (d *declared) noteExtent(record Record) {
	if record.Exists() {
		d.whole[record.Key] = d.whole[record.Key] || !record.Partial
	}
}

// onlyInPart reports whether all that the run has read of a record is some fields, or its version.
func (d *declared) onlyInPart(key string) bool {
	whole, found := d.whole[key]
	return found && !whole
}

func (d *declared) addBase(record Record) {
	_, read := d.base[record.Key]
	switch base, known := d.baseOf(record.Key); {
	case known && base == 0 && record.Exists():
		d.appeared[record.Key] = true
	case !read && !d.appeared[record.Key]: // a scan does not tell a deletion's version
		d.base[record.Key] = record.Version
	}
}

// addScan notes a range and the records in it, and joins it to the range that it goes on from. A lookup's pages are joined by the node.
func (d *declared) addScan(r ScanRange, records ...Record) {
	for _, record := range records {
		if d.noteExtent(record); d.moments[r.AsOf] {
			d.addBase(record)
		}
	}
	for i, earlier := range slices.Backward(d.scans) {
		if earlier.AsOf == r.AsOf && earlier.Prefix == r.Prefix && earlier.Through == r.After && r.After != "" && earlier.Field+r.Field == "" {
			d.scans[i].Through = r.Through
			return
		}
	}
	d.scans = append(d.scans, r)
}

// baseOf also knows of the keys that a scan of the present found absent.
func (d *declared) baseOf(key string) (base Version, known bool) {
	if base, known = d.base[key]; known {
		return base, true
	}
	return 0, slices.ContainsFunc(d.scans, func(r ScanRange) bool {
		return d.moments[r.AsOf] && r.Field == "" && r.scan().Place(key) == 0
	})
}

// Get is [Client.Get]. Finding a record deleted counts as reading the deletion.
func (e *Editor) Get(key string) (Record, error) {
	return first(e.GetMany([]string{key}))
}

// GetMany is [Client.GetMany].
func (e *Editor) GetMany(keys []string) ([]Record, error) {
	records, err := e.readPresent(keys)
	e.read.addRecords(records, true)
	return records, err
}

// GetAsOf is [Client.GetAsOf]. What it reads is declared, but to replace a record the edit must
// also read its present version.
func (e *Editor) GetAsOf(key string, asOf Version) (Record, error) {
	if err := e.proveOffer(); err != nil {
		return Record{}, err
	}
	record, err := e.client.GetAsOf(e.ctx, key, asOf)
	if err == nil || CodeOf(err) == CodeNotFound {
		e.read.addRecords([]Record{record}, asOf == 0 || e.read.moments[asOf])
	}
	return record, err
}

// Read is [Client.Read]. With an asOf it is like [Editor.GetAsOf].
func (e *Editor) Read(keys []string, asOf Version) (Snapshot, error) {
	if err := e.proveOffer(); err != nil {
		return Snapshot{}, err
	}
	snapshot, err := e.client.Read(e.ctx, keys, asOf)
	if err == nil && asOf == 0 {
		e.read.moments[snapshot.AsOf] = true
	}
	e.read.addRecords(snapshot.Records, e.read.moments[snapshot.AsOf])
	return snapshot, err
}

// ScanPage is [Client.ScanPage]. It declares the page's range of keys, deletions included, and
// neighbouring pages count as one read. With an AsOf it is like [Editor.GetAsOf].
func (e *Editor) ScanPage(q ScanQuery) (Snapshot, error) {
	page, err := e.fetchPage(q)
	if err == nil {
		e.read.addScan(*page.Range, page.Records...)
	}
	return page, err
}

func (e *Editor) fetchPage(q ScanQuery) (Snapshot, error) {
	if err := e.proveOffer(); err != nil {
		return Snapshot{}, err
	}
	page, err := e.client.ScanPage(e.ctx, q)
	if err == nil && q.AsOf == 0 && q.Cursor == "" {
		e.read.moments[page.AsOf] = true
	}
	return page, err
}

// Scan is [Client.Scan]. However long it is, it counts as one read: of every key up to the last that
// it has yielded, deletions included, and of the whole prefix once it has ended. With an AsOf it
// is like [Editor.GetAsOf].
func (e *Editor) Scan(q ScanQuery) iter.Seq2[Record, error] {
	q.Limit = cmp.Or(q.Limit, iteratorPageRows)
	return func(yield func(Record, error) bool) {
		for q := q; ; {
			page, err := e.fetchPage(q)
			if err != nil {
				yield(Record{}, err)
				return
			}
			rest := *page.Range
			for _, record := range page.Records {
				step := rest
				step.Through, rest.After = record.Key, record.Key
				e.read.addScan(step, record)
				if !yield(record, nil) {
					return
				}
			}
			e.read.addScan(rest)
			if q.Cursor = page.Cursor; q.Cursor == "" {
				return
			}
		}
	}
}

// Declare adds reads that were made outside the edit, as in an earlier request, to its later saves.
func (e *Editor) Declare(sets ...ReadSet) { e.read.sets = append(e.read.sets, sets...) }
