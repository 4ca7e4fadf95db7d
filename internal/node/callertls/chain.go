package callertls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"time"
)

// chain is a leaf with its key, and the certificates that are sent with it.
type chain struct {
	tls.Certificate
	links []*x509.Certificate
}

// loadChain refuses what package tls passes over: a block that is not whole, and a later one that is no certificate.
func loadChain(chainFile, keyFile string) (*chain, error) {
	text, err := os.ReadFile(chainFile)
	key, keyErr := os.ReadFile(keyFile)
	if err := cmp.Or(err, keyErr); err != nil {
		return nil, err
	}
	if !isWholePEM(text) {
		return nil, errors.New("the chain is cut short or damaged")
	}
	c := new(chain)
	if c.Certificate, err = tls.X509KeyPair(text, key); err != nil {
		return nil, err
	}
	c.links, err = x509.ParseCertificates(bytes.Join(c.Certificate.Certificate, nil))
	return c, err
}

// isWholePEM allows notes around the blocks, as tools write them.
func isWholePEM(text []byte) bool {
	begin := []byte("-----BEGIN")
	begun := bytes.Count(text, begin)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		begun, text = begun-1, rest
	}
	lastLine := text[bytes.LastIndexByte(text, '\n')+1:]
	return begun == 0 && (len(lastLine) == 0 || !bytes.HasPrefix(begin, lastLine))
}

// checkReplaces returns why callers are better off with the last chain.
func (c *chain) checkReplaces(last *chain, now time.Time) error {
	if stillGood := last.checkDates(now) == nil; !stillGood {
		return nil
	}
	// A file that ends just after its leaf is sound PEM. Only the last chain shows that its issuer is no root.
	if len(c.links) == 1 && len(last.links) > 1 {
		if issuer := last.links[1]; bytes.Equal(c.links[0].RawIssuer, issuer.RawSubject) && !bytes.Equal(issuer.RawIssuer, issuer.RawSubject) {
			return fmt.Errorf("the chain lacks its intermediate %q", issuer.Subject)
		}
	}
	return c.checkDates(now)
}

func (c *chain) checkDates(now time.Time) error {
	for _, link := range c.links {
		if now.Before(link.NotBefore) || now.After(link.NotAfter) {
			return fmt.Errorf("%q is valid only from %s to %s", link.Subject, link.NotBefore.Format(time.RFC3339), link.NotAfter.Format(time.RFC3339))
		}
	}
	return nil
}
