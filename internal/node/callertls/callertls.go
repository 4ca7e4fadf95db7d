// Package callertls is the TLS of a node's client ports.
//
// A caller who asks for the node's own address always gets the cluster's certificate, so that joining nodes and
// clients that trust only the cluster's authority go on working. Any other gets the operator's, if there is one.
package callertls

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

// ExpiryMetric names the gauge of Files.Expires.
const ExpiryMetric = "recant_certificate_expiry_timestamp_seconds"

const rereadEvery = 5 * time.Second

// Config returns the client ports' form of a node's configuration. operators may be nil.
func Config(own *tls.Config, operators *Files) *tls.Config {
	config := own.Clone()
	// Stock proxies offer no later version to an upstream.
	config.MinVersion, config.CipherSuites = tls.VersionTLS12, []uint16{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
		tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
	}
	if operators == nil {
		return config
	}
	nodes := &own.Certificates[0]
	config.Certificates = nil // or a caller who sends no name would get the first
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		// TLS sends no name for an IP address.
		if hello.ServerName == "" && len(nodes.Leaf.IPAddresses) > 0 || nodes.Leaf.VerifyHostname(hello.ServerName) == nil {
			return nodes, nil
		}
		return &operators.current.Load().Certificate, nil
	}
	return config
}

// Files is an operator's certificate, as its files last held it whole.
type Files struct {
	chain, key string
	current    atomic.Pointer[chain]
}

// Open reads a chain of certificates and its key, in PEM.
func Open(chain, key string) (*Files, error) {
	f := &Files{chain: chain, key: key}
	_, err := f.read()
	return f, err
}

func (f *Files) read() (changed bool, _ error) {
	next, err := loadChain(f.chain, f.key)
	last := f.current.Load()
	if err == nil && last != nil {
		err = next.checkReplaces(last, time.Now())
	}
	if err != nil {
		return false, fmt.Errorf("the certificate %s and its key %s: %w", f.chain, f.key, err)
	}
	f.current.Store(next)
	return last == nil || !slices.EqualFunc(last.links, next.links, (*x509.Certificate).Equal), nil
}

// Expires returns the earliest end in the chain that callers are given.
func (f *Files) Expires() time.Time {
	return slices.MinFunc(f.current.Load().links, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// Follow reads the files again until ctx ends. The two cannot be replaced at once, so a pair that does not fit changes nothing.
func (f *Files) Follow(ctx context.Context, log *slog.Logger) {
	for failure := ""; wait.Sleep(ctx, rereadEvery); {
		changed, err := f.read()
		switch {
		case err != nil && err.Error() != failure:
			log.Warn("callers still get the last certificate", "error", err)
			failure = err.Error()
		case changed:
			log.Info("callers get a new certificate", "expires", f.Expires())
			failure = ""
		}
	}
}
