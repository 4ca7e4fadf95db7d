package wire

// Repeat notes that an attempt has ended with an unknown outcome, and that another will follow.
func (w *Writes) Repeat() { w.Repeats++ }
