package peer

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A join is one request and one reply, each ended by the end of its direction.
const (
	joinTimeout = 15 * time.Second
	// maxJoinRequestBytes is what a stranger can make a node read.
	maxJoinRequestBytes = 16 << 10
)

// ErrStranger says that an address does not belong to the cluster that was expected. Nothing was sent to it.
var ErrStranger = errors.New("that is not the peer port of a node in the cluster that made the token")

// JoinHandler answers a node that asks to join. The request comes from a stranger.
type JoinHandler func(ctx context.Context, request []byte) (reply []byte)

// OnJoin sets the handler, before Run.
func (t *Transport) OnJoin(handler JoinHandler) { t.onJoin = handler }

func (t *Transport) serveJoin(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	request, err := io.ReadAll(io.LimitReader(conn, maxJoinRequestBytes))
	if err != nil {
		return err
	}
	_, err = conn.Write(t.onJoin(ctx, request))
	return errors.Join(err, conn.CloseWrite())
}

// AskToJoin sends a request to the peer port of a node, once that has shown a certificate from the
// authority whose own certificate has the given SHA-256.
func AskToJoin(ctx context.Context, dial DialFunc, address string, authority [sha256.Size]byte, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	raw, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn := tls.Client(raw, &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{joinProtocol},
		InsecureSkipVerify: true, // the root is not known until it is shown, so the chain is verified below
		VerifyConnection: func(state tls.ConnectionState) error {
			chain, roots := state.PeerCertificates, x509.NewCertPool()
			if root := chain[len(chain)-1]; sha256.Sum256(root.Raw) == authority {
				roots.AddCert(root)
			}
			if _, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, CurrentTime: cluster.CertificateTime()}); err != nil {
				return ErrStranger
			}
			return nil
		},
	})
	if err := conn.Handshake(); errors.As(err, new(tls.RecordHeaderError)) { // it does not speak TLS
		return nil, ErrStranger
	} else if refusedProtocols(err) {
		return nil, ErrFormat1
	}
	if _, err := conn.Write(request); err != nil {
		return nil, err
	}
	if err := conn.CloseWrite(); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(conn, maxMessageBytes))
}
