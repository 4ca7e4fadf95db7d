package column

// ReleaseBuffer frees the memory that the open segment keeps for its next unwritten bytes. Call it after
// Writeback, on a column that will be idle.
func (c *Column) ReleaseBuffer() {
	c.output.lock()
	defer c.output.unlock()
	if seg, _ := c.segmentAt(c.output.next); seg != nil {
		seg.unwrittenMu.Lock()
		defer seg.unwrittenMu.Unlock()
		seg.unwritten = append([]byte(nil), seg.unwritten...)
	}
}
