package peer

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// protocol is one use of the peer port. They are told apart by ALPN, where each side offers a name for
// every format in which it may still take part. So the handshake itself refuses an unfit build.
type protocol string

const (
	linkProtocol protocol = "recant-link"
	callProtocol protocol = "recant-call"
)

// These are the same in every format, as they are how builds, and folders, find out that they differ.
const (
	// joinProtocol is for nodes that have no certificate yet.
	joinProtocol    = "recant-join/2"
	greetProtocol   = "recant-greet/1"
	compareProtocol = "recant-compare/1"
	recoverProtocol = "recant-recover/1"
)

func (p protocol) names(active cluster.Format, sideSuffix string) (names []string) {
	for f := cluster.Supported.Newest; f >= max(active, cluster.Supported.Oldest); f-- {
		names = append(names, fmt.Sprintf("%s/%d%s", p, f, sideSuffix))
	}
	return names
}

func memberProtocols(active cluster.Format, sideSuffix string) []string {
	return slices.Concat(linkProtocol.names(active, sideSuffix), callProtocol.names(active, sideSuffix), []string{greetProtocol, compareProtocol, recoverProtocol})
}

func (p protocol) is(negotiated string) bool { return strings.HasPrefix(negotiated, string(p)+"/") }

// refusedProtocols reports whether a handshake failed because the other side speaks none of those offered.
// crypto/tls has no exported type for an alert that it receives.
func refusedProtocols(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error" && op.Err.Error() == "tls: no application protocol"
}
