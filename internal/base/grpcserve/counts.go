package grpcserve

// A counted connection, from the listener, bounds the bytes that wait in it. Adding to them may close any of the listener's connections.
type counted interface {
	Hold(size int)
	Owe(size int)
}

// hold counts bytes that are kept of requests: the open calls' headers, and the input that no handler has taken.
func (c *conn) hold(size int) {
	if raw, ok := c.raw.(counted); ok && size != 0 {
		raw.Hold(size)
	}
}

// owe counts bytes that wait to be sent.
func (c *conn) owe(size int) {
	if raw, ok := c.raw.(counted); ok && size != 0 {
		raw.Owe(size)
	}
}

func (c *Call) fieldBytes() (size int) {
	for _, f := range c.fields {
		size += int(f.Size())
	}
	return size
}
