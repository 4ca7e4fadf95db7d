package replica

import "sync/atomic"

// An entry takes room long after it is logged: history is written behind, and rows only at a checkpoint. So no measure of
// the disk shows yet what a spent follower has just taken. Until one does, that is a debt, which counts against every group.

// diskBytesPerEntryByte covers the log, history, the rows, and a compaction of those rows.
const diskBytesPerEntryByte = 4

type debt struct {
	// entryBytes were taken on a spent disk, and may be missing from its last measure. It belongs to the loop.
	entryBytes int
	// measured is an index that was durable before that measure.
	measured atomic.Uint64
	// resumed says that what the replica may have owed before it started has been counted.
	resumed bool
}

func diskCost(entryBytes int) uint64 { return diskBytesPerEntryByte * uint64(entryBytes) }

func (r *Replica) owe(entryBytes int) {
	r.debt.entryBytes += entryBytes
	r.host.disk.owed.Add(diskCost(entryBytes))
}

// settleDebts forgets what the disk's measure now shows, and what Raft did not log after all.
func (h *Host) settleDebts() {
	total := 0
	for _, r := range h.Replicas() {
		d, l := &r.debt, &r.log
		if !d.resumed && h.disk.store.reserve.Load() > 0 { // the disk has been measured
			if d.resumed = true; h.disk.spent() {
				d.entryBytes = l.bytesAfter(r.store.Durable().Index)
			}
		}
		switch measured := d.measured.Load(); {
		case d.entryBytes == 0 || !h.disk.full():
			d.entryBytes = 0
		case !r.touched && measured >= l.base.Index: // or else its log may lack some of the entries
			d.entryBytes = min(d.entryBytes, l.bytesAfter(measured))
		}
		total += d.entryBytes
	}
	h.disk.owed.Store(diskCost(total))
}

func (l *memoryLog) bytesAfter(index uint64) int {
	return bytesOf(l.entries[min(max(index, l.base.Index), l.end().Index)-l.base.Index:])
}

// fetchRoom is what one fetch of entries owes.
type fetchRoom struct {
	host *Host
	// needed lets it go into the reserve.
	needed bool
	owed   uint64
}

// take fails unless there is room for some more entries.
func (f *fetchRoom) take(entryBytes int) error {
	d := &f.host.disk
	if !d.full() {
		return nil
	}
	if f.needed {
		f.owed += diskCost(entryBytes)
		if d.fetched.Add(diskCost(entryBytes)); d.leaves(lastReserveShare, d.debts()) {
			return nil
		}
	}
	return f.host.errDiskFull()
}

// settle is for after the fetch's checkpoint.
func (f *fetchRoom) settle() {
	if f.owed > 0 {
		_ = f.host.measureDisk() // watchDisk reports a failure
		f.host.disk.fetched.Add(-f.owed)
	}
}
