package cluster

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"
)

// Certificates are valid from long before to long after now, so that no wrong clock cuts a node off.
const certificateYears = 30

// Identity is everything that a node needs to be a member. It is secret.
type Identity struct {
	Self   NodeID  `json:"self"`
	Layout *Layout `json:"layout"`
	// Authority, Certificate and Key are PEM.
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
	// TokenKey signs callers' tokens. Every node has the same one.
	TokenKey ed25519.PrivateKey `json:"token_key"`
}

// NewIdentities creates a certificate authority and returns an identity for each node, in order.
// The authority's key is then forgotten.
func NewIdentities(l *Layout) ([]Identity, error) {
	_, tokenKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Recant cluster " + l.ID},
		IsCA:    true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	signer, err := sign(authority, nil)
	if err != nil {
		return nil, err
	}
	identities := make([]Identity, len(l.Nodes))
	for i, n := range l.Nodes {
		signed, err := sign(nodeTemplate(n), signer)
		if err != nil {
			return nil, err
		}
		key, err := x509.MarshalPKCS8PrivateKey(signed.PrivateKey)
		if err != nil {
			return nil, err
		}
		identities[i] = Identity{
			Self: n.ID, Layout: l, TokenKey: tokenKey,
			Authority:   toPEM("CERTIFICATE", signer.Leaf.Raw),
			Certificate: toPEM("CERTIFICATE", signed.Leaf.Raw),
			Key:         toPEM("PRIVATE KEY", key),
		}
	}
	return identities, nil
}

// TLSName is the name by which peers check a node's certificate, whatever its address.
func (n Node) TLSName() string { return n.Name + ".recant.internal" }

func nodeTemplate(n Node) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: n.Name},
		DNSNames:    []string{n.TLSName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, address := range []string{n.HTTP, n.GRPC} {
		host, _, _ := net.SplitHostPort(address) // checked by NewLayout
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// sign gives a template a new key and a signature: signer's, or with none, its own.
func sign(template *x509.Certificate, signer *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().AddDate(-certificateYears, 0, 0)
	template.NotAfter = time.Now().AddDate(certificateYears, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	return &tls.Certificate{Leaf: leaf, PrivateKey: key}, err
}

func toPEM(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// TLS returns a configuration that shows this node's certificate and trusts only the cluster's authority.
func (id *Identity) TLS() (*tls.Config, error) {
	certificate, err := tls.X509KeyPair([]byte(id.Certificate), []byte(id.Key))
	if err != nil {
		return nil, fmt.Errorf("the node's certificate: %w", err)
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM([]byte(id.Authority)) {
		return nil, errors.New("the cluster's authority is not a PEM certificate")
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: authority, ClientCAs: authority,
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}, nil
}
