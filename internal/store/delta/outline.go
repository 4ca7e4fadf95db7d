package delta

import "slices"

// An Outline is a delta without the text that it inserts. All of that text is in the delta's result, so
// deltas can be folded from their outlines alone, which take a few bytes each.
type Outline []Edit

// An Edit keeps some bytes of the base, drops some, and inserts some.
type Edit struct{ Keep, Drop, Insert int }

// Outline appends d's outline to dst.
func (d Delta) Outline(dst Outline) (_ Outline, err error) {
	var e edit
	for len(d) > 0 {
		if d, err = d.next(&e); err != nil {
			return nil, err
		}
		dst = append(dst, Edit{e.keep, e.drop, len(e.insert)})
	}
	return dst, nil
}

// Reach returns how much of its base and of its result the outline covers. The rest of the two is the same.
func (o Outline) Reach() (base, result int) {
	for _, e := range o {
		base, result = base+e.Keep+e.Drop, result+e.Keep+e.Insert
	}
	return base, result
}

// Size returns the length of the delta that Fill makes.
func (o Outline) Size() (size int) {
	var room [maxHeaderBytes]byte
	for _, e := range o {
		size += len(e.appendHeader(room[:0])) + e.Insert
	}
	return size
}

// Fill appends the delta that has this outline and that result, which must be as long as Reach says.
func (o Outline) Fill(dst, result []byte) Delta {
	for _, e := range o {
		dst = append(e.appendHeader(dst), result[e.Keep:][:e.Insert]...)
		result = result[e.Keep+e.Insert:]
	}
	return dst
}

// Compose returns one outline with the effect of first and then second. What first inserts and second
// drops leaves no trace, so a run of edits to one field folds into a single edit. It overwrites buf.
func Compose(buf, first, second Outline) Outline {
	c := composer{out: buf[:0], rest: first}
	for _, e := range second {
		c.advance(e.Keep, true)
		c.advance(e.Drop, false)
		c.last.Insert += e.Insert
	}
	c.add(c.open)
	for _, e := range c.rest {
		c.add(e)
	}
	c.close()
	return c.out
}

// A composer walks the result of the first outline, which is the base of the second.
type composer struct {
	out  Outline
	last Edit    // the end of out, which may yet grow
	open Edit    // what remains of the first outline's current edit
	rest Outline // its later edits
}

func (c *composer) close() {
	if c.last.Drop+c.last.Insert > 0 {
		c.out, c.last = append(c.out, c.last), Edit{}
	}
}

func (c *composer) add(e Edit) {
	if e.Keep > 0 {
		c.close()
	}
	c.last = Edit{c.last.Keep + e.Keep, c.last.Drop + e.Drop, c.last.Insert + e.Insert}
}

// advance passes n bytes of the first outline's result, which the second keeps or drops.
func (c *composer) advance(n int, keep bool) {
	for n > 0 {
		switch e := &c.open; {
		case e.Keep > 0:
			step := min(n, e.Keep)
			if keep {
				c.add(Edit{Keep: step})
			} else {
				c.last.Drop += step
			}
			e.Keep, n = e.Keep-step, n-step
		case e.Drop+e.Insert > 0:
			step := min(n, e.Insert)
			if c.last.Drop += e.Drop; keep {
				c.last.Insert += step
			}
			e.Drop, e.Insert, n = 0, e.Insert-step, n-step
		case len(c.rest) > 0:
			*e, c.rest = c.rest[0], c.rest[1:]
		default: // the first outline keeps everything after its last edit
			e.Keep = n
		}
	}
}

// Shift returns how far the start of a base of that size must move, for Splice to leave its longest kept run where it is.
func (o Outline) Shift(size int) (shift int) {
	longest, grown := -1, 0
	for _, e := range o {
		if e.Keep > longest {
			longest, shift = e.Keep, -grown
		}
		size, grown = size-e.Keep-e.Drop, grown+e.Insert-e.Drop
	}
	if size > longest {
		return -grown
	}
	return shift
}

// Splice applies d, whose outline this is, in place. The base is the size bytes at buf[from], and the result
// is left at buf[to]. The base must be as long as Reach says, and the result must fit.
func (o Outline) Splice(d Delta, buf []byte, from, size, to int) {
	// Runs that move down go first to last, and those that move up last to first, so none is overwritten before it has moved.
	at, end := to, from+size
	for _, e := range o {
		if at < from {
			copy(buf[at:], buf[from:][:e.Keep])
		}
		from, at = from+e.Keep+e.Drop, at+e.Keep+e.Insert
	}
	if at != from {
		copy(buf[at:], buf[from:end])
	}
	for _, e := range slices.Backward(o) {
		if from, at = from-e.Keep-e.Drop, at-e.Keep-e.Insert; at > from {
			copy(buf[at:], buf[from:][:e.Keep])
		}
	}
	var e edit
	for len(d) > 0 {
		d, _ = d.next(&e) // it has an outline
		to += e.keep + copy(buf[to+e.keep:], e.insert)
	}
}
