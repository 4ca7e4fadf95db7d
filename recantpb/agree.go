package recantpb

// Reading is the first round of a read of several keys, in the Go client or on a node.
//
// Keys that are read at different moments can show an effect without its cause. A cause has a lower
// version than its effect, so that takes a record above the version up to which another is known to be
// complete. The reader then asks which of the keys that are behind had changed by a later moment.
type Reading struct {
	Records []*Record
	// CompleteTo has, for each record, a version up to which its key has no later change.
	CompleteTo []uint64
}

// Moment returns the highest version among the records, and whether they all stood at it.
func (r Reading) Moment() (version uint64, agree bool) {
	for _, record := range r.Records {
		version = max(version, record.Version)
	}
	return version, r.Behind(version) == nil
}

// Behind returns the positions of the records that may have changed by a moment.
func (r Reading) Behind(moment uint64) (positions []int) {
	for i, record := range r.Records {
		if r.CompleteTo[i] < moment && record.Error == nil {
			positions = append(positions, i)
		}
	}
	return positions
}

// Update takes the answer to a Get that had a record's version as a known one.
func (r Reading) Update(position int, later *Record) {
	if old := r.Records[position]; later.Error != nil || later.Version != old.Version {
		later.OpenConflicts = old.OpenConflicts // a read of the past has none
		r.Records[position] = later
	}
}
