package drill

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"
)

// lead is the part that the others connect to. It plays the operator, and writes the report.
const lead = 0

const redialEvery = 200 * time.Millisecond

// team is the processes that share one drill. All run the same steps, and meet in the same order to
// swap versions, IDs and figures through the lead. A part that fails hangs up, which fails the others
// at their next meeting. A team of one uses no network.
type team struct {
	me    int
	lines []*line // by part: the lead has one to each other part, and they have one to it
}

type line struct {
	conn net.Conn
	in   *gob.Decoder
	out  *gob.Encoder
}

func newLine(conn net.Conn) *line { return &line{conn, gob.NewDecoder(conn), gob.NewEncoder(conn)} }

func (t *team) size() int   { return len(t.lines) }
func (t *team) leads() bool { return t.me == lead }

// form returns once this part has its lines. The caller must call hangUp even if it fails.
func (t *team) form(ctx context.Context, o *Options) error {
	t.me, t.lines = o.Part-1, make([]*line, o.Parts)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if t.size() == 1 {
		return nil
	} else if t.leads() {
		return t.welcome(ctx, o)
	}
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", o.Lead)
		if err == nil {
			t.lines[lead] = newLine(conn)
			return t.lines[lead].out.Encode(hello{t.me, o.terms()})
		}
		if sleep(ctx, redialEvery) != nil {
			return fmt.Errorf("reaching part 1: %w", err)
		}
	}
}

// hello is the first message on a line.
type hello struct {
	Part  int
	Terms string
}

func (t *team) welcome(ctx context.Context, o *Options) error {
	listener, err := net.Listen("tcp", o.Lead)
	if err != nil {
		return fmt.Errorf("listening for the other parts: %w", err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for joined := 1; joined < t.size(); joined++ {
		conn, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("only %d of %d parts joined within %v: %w", joined, t.size(), patience, err)
		}
		var h hello
		l, keep := newLine(conn), context.AfterFunc(ctx, func() { _ = conn.Close() })
		err = l.in.Decode(&h)
		keep()
		switch {
		case err != nil:
			err = fmt.Errorf("%v connected, but is no part of a drill: %w", conn.RemoteAddr(), err)
		case h.Terms != o.terms():
			err = fmt.Errorf("every part needs the same options: part %d has %s, and part 1 has %s", h.Part+1, h.Terms, o.terms())
		case h.Part <= lead || h.Part >= t.size() || t.lines[h.Part] != nil:
			err = fmt.Errorf("part %d was started twice, or is not one of %d", h.Part+1, t.size())
		}
		if err != nil {
			return errors.Join(err, conn.Close())
		}
		t.lines[h.Part] = l
	}
	return nil
}

func (t *team) hangUp() {
	for _, l := range t.lines {
		if l != nil {
			_ = l.conn.Close() // nothing is buffered
		}
	}
}

// route sends out[p] to part p, and returns what each part sent to this one, once all have sent.
func (t *team) route(ctx context.Context, out [][]byte) (in [][]byte, _ error) {
	defer context.AfterFunc(ctx, t.hangUp)()
	left := func(part int, err error) error {
		return fmt.Errorf("part %d has left the drill, and its own output says why: %w", part+1, err)
	}
	if !t.leads() {
		if err := errors.Join(t.lines[lead].out.Encode(out), t.lines[lead].in.Decode(&in)); err != nil {
			return nil, left(lead, err)
		}
		return in, nil
	}
	bySender := make([][][]byte, t.size())
	bySender[lead] = out
	for from := lead + 1; from < t.size(); from++ {
		if err := t.lines[from].in.Decode(&bySender[from]); err != nil {
			return nil, left(from, err)
		}
	}
	for to := t.size() - 1; ; to-- {
		in = make([][]byte, t.size())
		for from, messages := range bySender {
			in[from] = messages[to]
		}
		if to == lead {
			return in, nil
		}
		if err := t.lines[to].out.Encode(in); err != nil {
			return nil, left(to, err)
		}
	}
}

// swap sends out[p] to part p, for as many parts as out has. It returns, by sender, what this part
// was sent, with zero from those that sent it nothing. No part returns before all have called it.
func swap[T any](ctx context.Context, t *team, out []T) ([]T, error) {
	messages, in := make([][]byte, t.size()), make([]T, t.size())
	for to, value := range out {
		var message bytes.Buffer
		if to == t.me {
			in[to] = value
		} else if err := gob.NewEncoder(&message).Encode(value); err != nil {
			return nil, err
		}
		messages[to] = message.Bytes()
	}
	messages, err := t.route(ctx, messages)
	for from, message := range messages {
		if len(message) > 0 {
			err = errors.Join(err, gob.NewDecoder(bytes.NewReader(message)).Decode(&in[from]))
		}
	}
	return in, err
}

// meet waits for every part.
func (t *team) meet(ctx context.Context) error {
	_, err := swap[int](ctx, t, nil)
	return err
}

// dealt has the lead alone fill in a value for each part, once all have called it, and returns this part's.
func dealt[T any](ctx context.Context, t *team, deal func(byPart []T) error) (mine T, _ error) {
	var out []T
	err := t.meet(ctx)
	if err == nil && t.leads() {
		out = make([]T, t.size())
		err = deal(out)
	}
	if err == nil {
		out, err = swap(ctx, t, out)
	}
	if err != nil {
		return mine, err
	}
	return out[lead], nil
}

// told is dealt with the same value for every part.
func told[T any](ctx context.Context, t *team, tell func() (T, error)) (T, error) {
	return dealt(ctx, t, func(byPart []T) error {
		value, err := tell()
		for part := range byPart {
			byPart[part] = value
		}
		return err
	})
}
