package cluster

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strings"
)

// Authority is a certificate authority and its key, as PEM.
//
// Every member holds that key, so a leaked identity is mended only by replacing the authority. That
// takes three passes over the nodes, Trust, Use and Forget, and each node trusts every other throughout.
type Authority struct{ Certificate, Key string }

// NewAuthority creates an authority with a name.
func NewAuthority(name string) (Authority, error) {
	key, keyText, err := NewKey()
	if err != nil {
		return Authority{}, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name},
		IsCA:    true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	certificate, err := sign(template, key.Public(), tls.Certificate{Leaf: template, PrivateKey: key})
	return Authority{certificate, keyText}, err
}

// ParseAuthority reads an authority's certificate and key from one text.
func ParseAuthority(text []byte) (Authority, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return Authority{}, fmt.Errorf("it must hold a certificate and its key: %w", err)
	}
	if !pair.Leaf.IsCA {
		return Authority{}, errors.New("its certificate is not an authority's")
	}
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	return Authority{toPEM("CERTIFICATE", pair.Leaf.Raw), toPEM("PRIVATE KEY", key)}, err
}

// Trust makes the node accept a's certificates as well.
func (id *Identity) Trust(a Authority) error {
	if !id.trusts(a) {
		id.AlsoTrusted += a.Certificate
	}
	return nil
}

func (id *Identity) trusts(a Authority) bool {
	return strings.Contains(id.Authority+id.AlsoTrusted, a.Certificate)
}

// Use gives the node a new key, certified by a. It goes on trusting its former authority.
func (id *Identity) Use(a Authority) error {
	if !id.trusts(a) {
		return errors.New("this node does not trust that authority yet; first make every node trust it")
	}
	id.AlsoTrusted = strings.Replace(id.Authority+id.AlsoTrusted, a.Certificate, "", 1)
	id.Authority, id.AuthorityKey = a.Certificate, a.Key
	key, keyText, err := NewKey()
	if err != nil {
		return err
	}
	certified, err := id.Certify(id.Layout, id.Self, key.Public())
	if err != nil {
		return err
	}
	id.Certificate, id.Key = certified.Certificate, keyText
	return nil
}

// Forget makes the node trust no authority but a.
func (id *Identity) Forget(a Authority) error {
	if id.Authority != a.Certificate {
		return errors.New("this node does not use that authority yet; first make every node use it")
	}
	id.AlsoTrusted = ""
	return nil
}
