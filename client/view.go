package client

import (
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// view is what one run of an edit or a transaction has read. It holds one state of each key, and a save of the key
// is conditional on that. A run that has been shown two cannot save the key, as nothing tells which it built on.
type view struct {
	// missing are the keys that were read and had no version.
	missing []string
	// These are declared on its saves.
	refs   []Ref
	hasRef map[Ref]bool
	scans  []ScanRange
	sets   []ReadSet

	// keys come from reads of the present. A save on a read of the past could fail however often the function ran.
	keys map[string]keyState
	// extents has the keys that the run has found.
	extents map[string]extent
	// moments are those of the snapshots that this run took of the present.
	moments map[Version]bool
	// listed has each key of a list with the list's moment.
	listed map[Ref]bool
	// marked tells of the first record that came with OpenConflicts.
	marked *Error
}

// keyState is a key as a run first read it, or as an edit's last save left it.
type keyState struct {
	version Version
	exists  bool
	// saved says that the version is the edit's own.
	saved bool
	// former are the states that its saves replaced. An earlier snapshot may show them again.
	former []keyState
	// assumed says that a transaction created the key unread, and so only takes it to be absent.
	assumed bool
	// contradicted says that another read gave another state.
	contradicted bool
}

// extent has the newest versions of a record that a run has been shown in part, and whole.
type extent struct{ part, whole Version }

func newView() view {
	return view{hasRef: map[Ref]bool{}, keys: map[string]keyState{}, extents: map[string]extent{}, moments: map[Version]bool{}, listed: map[Ref]bool{}}
}

// is takes all absences for one, as a scan does not tell a deletion's version.
func (k keyState) is(record Record) bool {
	return k.exists == record.Exists() && (!k.exists || k.version == record.Version)
}

// addRecords notes records that were read by their keys, and shown.
func (v *view) addRecords(records []Record, present bool) {
	for _, record := range records {
		v.addRef(record.Ref())
		v.noteMark(record)
		if v.noteExtent(record); present {
			v.noteState(record)
		}
	}
}

// addRow notes a record that was shown in a list of some moment.
func (v *view) addRow(row Record, moment Version) {
	v.noteMark(row)
	if v.noteExtent(row); v.moments[moment] {
		v.noteState(row)
		v.listed[Ref{row.Key, moment}] = true
	}
}

func (v *view) noteMark(record Record) {
	if v.marked == nil && len(record.OpenConflicts) > 0 {
		v.marked = recantpb.Errorf(CodeMarked, "%q was marked by rollback %s when it was read, so that value may be wrong", record.Key, record.OpenConflicts[0]).ForKey(record.Key)
	}
}

func (v *view) addRef(ref Ref) {
	if ref.Version == 0 {
		v.missing = append(v.missing, ref.Key)
	} else if !v.hasRef[ref] {
		v.refs, v.hasRef[ref] = append(v.refs, ref), true
	}
}

// neverExisted returns the reads of keys that had no version. They are declared, as a replay may come to create them.
func (v *view) neverExisted(except func(key string) bool) (reads []Ref) {
	for _, key := range slices.Compact(slices.Sorted(slices.Values(v.missing))) {
		if !except(key) {
			reads = append(reads, Ref{key, recantpb.NeverExisted})
		}
	}
	return reads
}

// addScan joins a range to the one that it goes on from. A lookup's pages are joined by the node.
func (v *view) addScan(r ScanRange) {
	for i, earlier := range slices.Backward(v.scans) {
		if earlier.AsOf == r.AsOf && earlier.Prefix == r.Prefix && earlier.Through == r.After && r.After != "" && earlier.Field+r.Field == "" {
			v.scans[i].Through = r.Through
			return
		}
	}
	v.scans = append(v.scans, r)
}

func (v *view) noteState(record Record) {
	k, known := v.keys[record.Key]
	if !known {
		k = keyState{version: record.Version, exists: record.Exists()}
	}
	was := slices.ContainsFunc(k.former, func(former keyState) bool { return former.is(record) })
	k.contradicted = k.contradicted || !k.assumed && !k.is(record) && !was
	v.keys[record.Key] = k
}

// noteSave moves a key to the state that an edit has given it.
func (v *view) noteSave(key string, version Version, op Op) {
	old, exists := v.keys[key], op != OpDelete
	if op == OpPut || v.extents[key].whole >= old.version {
		v.extents[key] = extent{whole: version}
	}
	v.keys[key] = keyState{version: version, exists: exists, saved: true, former: append(old.former, keyState{version: old.version, exists: old.exists})}
}

func (v *view) noteExtent(record Record) {
	e := v.extents[record.Key]
	switch {
	case !record.Exists():
		return
	case !record.Partial:
		e.whole = max(e.whole, record.Version)
	case len(record.Value) == 0: // any whole value may be put over that, as when an old one is restored
		e.part = max(e.part, 1)
	default:
		e.part = max(e.part, record.Version)
	}
	v.extents[record.Key] = e
}

// onlyInPart reports whether the newest that the run has read of a record is some fields, or it has read only its version.
func (v *view) onlyInPart(key string) bool { return v.extents[key].part > v.extents[key].whole }

// wholeReadOf returns what a put must declare so that no node takes it to be built on a part, which a declared set may be.
func (v *view) wholeReadOf(w Write) []ReadSet {
	if w.Op != OpPut || w.IfVersion == 0 || len(v.sets) == 0 {
		return nil
	}
	return []ReadSet{ReadSetOf(Record{Key: w.Key, Version: w.IfVersion})}
}

// baseOf returns the version that a save of key must find, and whether the run has read that.
func (v *view) baseOf(key string) (base Version, known bool) {
	if k, noted := v.keys[key]; noted {
		return k.version, !k.assumed
	}
	return 0, v.passedOver(key)
}

// passedOver reports whether a scan of the present has shown key to be absent.
func (v *view) passedOver(key string) bool {
	return !recantpb.IsSystemKey(key) && slices.ContainsFunc(v.scans, func(r ScanRange) bool {
		return v.moments[r.AsOf] && r.Field == "" && r.scan().Place(key) == 0 && !v.listed[Ref{key, r.AsOf}]
	})
}

// checkOneState fails if the run has been shown key in two states.
func (v *view) checkOneState(key string) error {
	if k := v.keys[key]; k.contradicted || k.exists && !k.saved && v.passedOver(key) {
		return recantpb.Errorf(CodeVersionMismatch, "%q changed between two of the function's reads", key).ForKey(key)
	}
	return nil
}
