package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// A copy of a node's folder has the node's certificate, and can dial from anywhere. Incarnations keep two such twins
// from both being counted, but each would void the other's for ever. So the process that answers at the node's address
// is the node, and any other stops. It finds out by asking that address itself or, if the name leads
// back to its own machine, from a peer whose link it tries to take over or knocks for.

const (
	// A start waits for its own address for firstLookPatience, as a machine need not be able to reach that.
	firstLookPatience = 250 * time.Millisecond
	lookAgainAfter    = 5 * time.Second
)

// ErrTwin ends Run in a process that runs on a copy of a running node's folder.
var ErrTwin = errors.New("another process is running as this node, at the node's address; this one's folder is a copy of that one's, and must not be started")

// processAt returns the process that answers at a node's address, or zero.
func (t *Transport) processAt(ctx context.Context, node cluster.Node) uint64 {
	g, _ := t.meet(ctx, node, noReply)
	return g.Process
}

// watchAddress looks for a twin until ctx ends. It returns after the first look.
func (t *Transport) watchAddress(ctx context.Context) {
	first, looked := context.WithTimeout(ctx, firstLookPatience)
	t.running.Go(func() {
		for awake := true; awake; awake = wait.Sleep(ctx, lookAgainAfter) {
			if p := t.processAt(ctx, t.View.Layout().Node(t.Identity.Self)); p != 0 && p != t.process {
				t.stop(ErrTwin)
			}
			looked()
		}
	})
	<-first.Done()
}

// introduce begins a link with the number of the process that has dialled it.
func (t *Transport) introduce(conn *tls.Conn) error {
	return binary.Write(conn, binary.BigEndian, t.process)
}

func readIntroduction(conn *tls.Conn) (process uint64, err error) {
	if err := conn.SetReadDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return 0, err
	}
	err = binary.Read(conn, binary.BigEndian, &process)
	return process, err
}

// answerKnock looks into a knock from a node that has its link already.
func (l *link) answerKnock(conn *tls.Conn) error {
	linked, _ := l.current()
	process, err := readIntroduction(conn)
	if err != nil || linked == nil {
		return err
	}
	if found := l.transport.processAt(l.ctx, l.node); found != 0 && found != process {
		return l.refuseTwin(conn)
	}
	return nil
}

// awaitVerdict ends a knock. The peer closes the connection, unless this process is a twin.
func (l *link) awaitVerdict(conn *tls.Conn) {
	defer context.AfterFunc(l.ctx, func() { conn.NetConn().Close() })()
	if conn.SetReadDeadline(time.Now().Add(dialTimeout)) != nil {
		return
	}
	frames := frameReader{in: bufio.NewReader(conn)}
	if kind, _, _, err := frames.next(); err == nil && kind == twin {
		l.transport.stop(ErrTwin)
	}
}

// admit reads the introduction, and fails unless that process may take the link from the one that has it.
func (l *link) admit(conn *tls.Conn) (process uint64, err error) {
	t := l.transport
	if process, err = readIntroduction(conn); err != nil {
		return 0, err
	}
	if holder := l.holder.Load(); holder == 0 || holder == process {
		return process, nil
	}
	switch found := t.processAt(l.ctx, l.node); {
	case found == process, found == 0 && t.LongSilent(l.node.ID):
		return process, nil
	case found == 0:
		return 0, errors.New("another process holds the link")
	}
	return 0, l.refuseTwin(conn)
}

func (l *link) refuseTwin(conn *tls.Conn) error {
	l.transport.Log.Warn("refused a process that runs on a copy of a peer's folder", "peer", l.node.Name, "from", conn.RemoteAddr())
	if _, err := conn.Write(appendFrame(nil, twin, 0, func(buf []byte) []byte { return buf })); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, conn) // to close it with bytes unread might reset it before the frame is read
	return ErrTwin
}
