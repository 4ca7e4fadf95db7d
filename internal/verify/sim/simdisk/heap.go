package simdisk

// HeapBytes returns about what the disk takes of the process's memory, which has each file as written and as synced.
func (d *Disk) HeapBytes() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return 2 * d.used()
}
