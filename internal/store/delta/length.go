package delta

// ResultLen returns the length of what d makes of a base, or the error that Apply would.
func (d Delta) ResultLen(baseLen int) (length int, err error) {
	for e := (edit{}); len(d) > 0; length += e.keep + len(e.insert) {
		if d, err = d.next(&e); err != nil {
			return 0, err
		}
		if e.drop > baseLen-e.keep {
			return 0, ErrShortBase
		}
		baseLen -= e.keep + e.drop
	}
	return length + baseLen, nil
}
