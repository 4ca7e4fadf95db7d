package delta

// A Builder writes a Delta while its caller walks the base from the start. Neighbouring calls
// merge, so equal effects give equal bytes. The zero value is ready to use.
type Builder struct {
	buf []byte
	// The open edit has no header yet. Its inserted bytes are the last ones in buf.
	keep, drop, inserted int
}

// Reset starts a new delta, which overwrites buf.
func (b *Builder) Reset(buf []byte) { *b = Builder{buf: buf[:0]} }

// Keep copies the next n bytes of the base.
func (b *Builder) Keep(n int) {
	if n > 0 {
		b.closeEdit()
		b.keep += n
	}
}

// Drop skips the next n bytes of the base.
func (b *Builder) Drop(n int) { b.drop += n }

// Insert adds text to the result.
func (b *Builder) Insert(text []byte) {
	b.buf = append(b.buf, text...)
	b.inserted += len(text)
}

// Delta keeps the rest of the base and returns the delta, which shares the buffer given to Reset.
func (b *Builder) Delta() Delta {
	b.closeEdit()
	return b.buf
}

// closeEdit puts a header in front of the open edit, if that changes anything.
func (b *Builder) closeEdit() {
	if b.drop == 0 && b.inserted == 0 {
		return
	}
	var room [maxHeaderBytes]byte
	header := Edit{b.keep, b.drop, b.inserted}.appendHeader(room[:0])
	start := len(b.buf) - b.inserted
	b.buf = append(b.buf, header...)
	copy(b.buf[start+len(header):], b.buf[start:])
	copy(b.buf[start:], header)
	b.keep, b.drop, b.inserted = 0, 0, 0
}
