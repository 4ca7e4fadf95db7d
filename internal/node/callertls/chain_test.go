package callertls

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

type signed struct {
	*x509.Certificate
	private   *ecdsa.PrivateKey
	text, key []byte
}

// sign makes a certificate that is valid between two hours from now. With no issuer, it signs itself.
func sign(name string, issuer *signed, from, to time.Duration) *signed {
	s := &signed{private: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), Certificate: &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(from * time.Hour), NotAfter: time.Now().Add(to * time.Hour), IsCA: true, BasicConstraintsValid: true,
	}}
	if issuer == nil {
		issuer = s
	}
	der := must(x509.CreateCertificate(rand.Reader, s.Certificate, issuer.Certificate, s.private.Public(), issuer.private))
	s.Certificate, s.text = must(x509.ParseCertificate(der)), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	s.key = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(s.private))})
	return s
}

func openChain(t *testing.T, leaf, issuer *signed) *Files {
	chain, key := filepath.Join(t.TempDir(), "chain.pem"), filepath.Join(t.TempDir(), "key.pem")
	save(t, chain, slices.Concat(leaf.text, issuer.text))
	save(t, key, leaf.key)
	return must(Open(chain, key))
}

func TestOnlyAWholeAndValidChainReplacesAGoodOne(t *testing.T) {
	root := sign("root", nil, -9, 99)
	middle := sign("middle", root, -9, 50)
	good, expired, renewed := sign("old", middle, -1, 1), sign("expired", middle, -2, -1), sign("new", middle, -1, 9)
	for name, test := range map[string]struct {
		old, leaf *signed
		rest      []byte
		taken     bool
	}{
		"whole":                       {good, renewed, middle.text, true},
		"with notes and its key":      {good, renewed, slices.Concat([]byte("subject=middle\n"), middle.text, renewed.key, []byte("# end\n")), true},
		"straight from the root":      {good, sign("new", root, -1, 9), nil, true},
		"cut in the intermediate":     {good, renewed, middle.text[:len(middle.text)-200], false},
		"cut in a first line":         {good, renewed, slices.Concat(middle.text, root.text[:3]), false},
		"cut after the leaf":          {good, renewed, nil, false},
		"torn in the middle":          {good, renewed, slices.Concat(middle.text[:100], []byte("\n"), root.text), false},
		"with no certificate in PEM":  {good, renewed, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("x")}), false},
		"expired":                     {good, expired, middle.text, false},
		"not yet valid":               {good, sign("new", middle, 1, 9), middle.text, false},
		"with an expired issuer":      {good, renewed, sign("middle", root, -9, -1).text, false},
		"in place of an expired leaf": {expired, renewed, middle.text, true},
	} {
		files := openChain(t, test.old, middle)
		save(t, files.chain, slices.Concat(test.leaf.text, test.rest))
		save(t, files.key, test.leaf.key)
		if _, err := files.read(); (err == nil) != test.taken || files.current.Load().Leaf.Equal(test.leaf.Certificate) != test.taken {
			t.Errorf("%s: taken should be %v, and the error is %v", name, test.taken, err)
		}
	}
}

func TestAChainExpiresWithItsEarliestCertificate(t *testing.T) {
	middle := sign("middle", sign("root", nil, -9, 99), -9, 2)
	if got := openChain(t, sign("leaf", middle, -1, 90), middle).Expires(); !got.Equal(middle.NotAfter) {
		t.Errorf("it expires at %v, and its intermediate at %v", got, middle.NotAfter)
	}
}
