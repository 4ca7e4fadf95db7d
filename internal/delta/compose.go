package delta

// Compose appends to dst one delta with the effect of first and then second. What first inserts and
// second drops leaves no trace, so a run of edits to one field folds into a single edit.
// The spare capacity of dst must not overlap either delta.
func Compose(dst []byte, first, second Delta) (Delta, error) {
	c := composer{out: Builder{buf: dst}, rest: first}
	var e edit
	for len(second) > 0 {
		var err error
		if second, err = second.next(&e); err != nil {
			return nil, err
		}
		if err := c.advance(e.keep, true); err != nil {
			return nil, err
		}
		if err := c.advance(e.drop, false); err != nil {
			return nil, err
		}
		c.out.Insert(e.insert)
	}
	for {
		c.out.Keep(c.open.keep)
		c.out.Drop(c.open.drop)
		c.out.Insert(c.open.insert)
		if len(c.rest) == 0 {
			return c.out.Delta(), nil
		}
		var err error
		if c.rest, err = c.rest.next(&c.open); err != nil {
			return nil, err
		}
	}
}

// A composer walks the result of the first delta, which is the base of the second.
type composer struct {
	out  Builder
	open edit  // what remains of the first delta's current edit
	rest Delta // its later edits
}

// advance passes n bytes of the first delta's result, which the second keeps or drops.
func (c *composer) advance(n int, keep bool) error {
	for n > 0 {
		switch e := &c.open; {
		case e.keep > 0:
			step := min(n, e.keep)
			if keep {
				c.out.Keep(step)
			} else {
				c.out.Drop(step)
			}
			e.keep -= step
			n -= step
		case e.drop > 0:
			c.out.Drop(e.drop)
			e.drop = 0
		case len(e.insert) > 0:
			step := min(n, len(e.insert))
			if keep {
				c.out.Insert(e.insert[:step])
			}
			e.insert = e.insert[step:]
			n -= step
		case len(c.rest) > 0:
			var err error
			if c.rest, err = c.rest.next(e); err != nil {
				return err
			}
		default: // the first delta keeps everything after its last edit
			e.keep = n
		}
	}
	return nil
}
