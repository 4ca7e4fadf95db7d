package cluster

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"
)

// A certificate's dates owe nothing to the clock of the machine that made it, and nodes check each
// other's at CertificateTime. So no wrong clock cuts a node off.
var (
	certificatesBegin = time.Date(1950, time.January, 1, 0, 0, 0, 0, time.UTC)
	certificatesEnd   = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// CertificateTime is within the life of every certificate, those of format 1 included, which began 30 years before they were made.
func CertificateTime() time.Time { return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC) }

// Identity is everything that a node needs to be a member. It is secret.
type Identity struct {
	Self NodeID `json:"self"`
	// Layout is the one in which the node first appears.
	Layout *Layout `json:"layout"`
	// Format is the one in which the node's folder was made. Format 1 left it out.
	Format Format `json:"format,omitempty"`
	// StandIn is set in a stand-in from format 2, and no longer means anything.
	StandIn bool `json:"stand_in,omitempty"`
	// These four are PEM. Every node has the authority's key, so that any of them can let another join.
	Authority    string `json:"authority"`
	AuthorityKey string `json:"authority_key"`
	Certificate  string `json:"certificate"`
	Key          string `json:"key"`
	// AlsoTrusted has the certificates of other authorities, while one is being replaced.
	AlsoTrusted string `json:"also_trusted,omitempty"`
	// TokenKey signs callers' tokens. Every node has the same one.
	TokenKey ed25519.PrivateKey `json:"token_key"`
	// EvidenceKeys is empty until the authority is first replaced. Read it with EvidenceSeeds.
	EvidenceKeys [][]byte `json:"evidence_keys,omitempty"`
	// Reseal may have been set by release 0.4.0, and no longer means anything.
	Reseal json.RawMessage `json:"reseal,omitempty"`
}

// NewIdentities creates a certificate authority and returns an identity for each node, in order.
func NewIdentities(l *Layout) ([]*Identity, error) {
	_, tokenKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	authority, err := NewAuthority("Recant cluster " + l.ID)
	if err != nil {
		return nil, err
	}
	founder := &Identity{Authority: authority.Certificate, AuthorityKey: authority.Key, TokenKey: tokenKey}
	identities := make([]*Identity, len(l.Nodes))
	for i, n := range l.Nodes {
		key, keyText, err := NewKey()
		if err != nil {
			return nil, err
		}
		if identities[i], err = founder.Certify(l, n.ID, key.Public()); err != nil {
			return nil, err
		}
		identities[i].Key = keyText
	}
	return identities, nil
}

// NewKey returns a new private key, and its PEM.
func NewKey() (crypto.Signer, string, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, "", err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return key, toPEM("PRIVATE KEY", der), err
}

// ParseKey reads the PEM that NewKey returned.
func ParseKey(text []byte) (crypto.Signer, error) {
	if block, _ := pem.Decode(text); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if signer, ok := key.(crypto.Signer); ok {
			return signer, nil
		}
	}
	return nil, errors.New("the node's key is damaged")
}

// Certify returns another node's identity, but for the private key, which only that node has.
func (id *Identity) Certify(l *Layout, node NodeID, key crypto.PublicKey) (*Identity, error) {
	authority, err := tls.X509KeyPair([]byte(id.Authority), []byte(id.AuthorityKey))
	if err != nil {
		return nil, fmt.Errorf("the cluster's authority: %w", err)
	}
	other := &Identity{
		Self: node, Layout: l, Format: l.ActiveFormat(),
		Authority: id.Authority, AuthorityKey: id.AuthorityKey, AlsoTrusted: id.AlsoTrusted, TokenKey: id.TokenKey, EvidenceKeys: id.EvidenceKeys,
	}
	other.Certificate, err = sign(nodeTemplate(l.Node(node)), key, authority)
	return other, err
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
		host, _, _ := net.SplitHostPort(address) // checked by Add
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

func sign(template *x509.Certificate, key crypto.PublicKey, signer tls.Certificate) (string, error) {
	template.NotBefore, template.NotAfter = certificatesBegin, certificatesEnd
	der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key, signer.PrivateKey)
	return toPEM("CERTIFICATE", der), err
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
	if !authority.AppendCertsFromPEM([]byte(id.Authority + id.AlsoTrusted)) {
		return nil, errors.New("the cluster's authority is not a PEM certificate")
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: authority, ClientCAs: authority,
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}, nil
}
