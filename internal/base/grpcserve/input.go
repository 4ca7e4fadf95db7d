package grpcserve

import "io"

// Most connections carry a few small requests, and a few carry batches.
const leastInputBytes, mostInputBytes = 2 << 10, 256 << 10

// input is a buffered reader whose buffer grows whenever a read fills it.
type input struct {
	from   io.Reader
	buf    []byte
	unread []byte
	filled bool
}

func (in *input) Read(p []byte) (int, error) {
	if len(in.unread) == 0 {
		if in.buf == nil || in.filled && len(in.buf) < mostInputBytes {
			in.buf = make([]byte, max(2*len(in.buf), leastInputBytes))
		}
		n, err := in.from.Read(in.buf)
		if n == 0 {
			return 0, err
		}
		in.unread, in.filled = in.buf[:n], n == len(in.buf) // a lasting error comes again
	}
	n := copy(p, in.unread)
	in.unread = in.unread[n:]
	return n, nil
}
