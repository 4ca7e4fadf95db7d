package callertls

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(label, host string, life time.Duration) (chain, key []byte) {
	private := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	c := &x509.Certificate{Subject: pkix.Name{CommonName: label}, NotAfter: time.Now().Add(life), DNSNames: []string{host}}
	if ip := net.ParseIP(host); ip != nil {
		c.DNSNames, c.IPAddresses = nil, []net.IP{ip}
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, c, c, private.Public(), private))}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})
}

func nodeAt(host string) *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(issue("node", host, time.Hour)))}, MinVersion: tls.VersionTLS13}
}

// shown returns the label of the certificate that a caller gets, or nothing if the handshake fails.
func shown(server *tls.Config, host string, version uint16) string {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_ = tls.Server(far, server).Handshake()
	}()
	caller := tls.Client(near, &tls.Config{ServerName: host, InsecureSkipVerify: true, MinVersion: version, MaxVersion: version}) //nolint:gosec // it only looks
	if caller.Handshake() != nil {
		return ""
	}
	return caller.ConnectionState().PeerCertificates[0].Subject.CommonName
}

func save(t *testing.T, path string, text []byte) {
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
}

func openIssued(t *testing.T) *Files {
	chain, key := issue("operator", "*.harbor.test", time.Hour)
	chainFile, keyFile := filepath.Join(t.TempDir(), "chain.pem"), filepath.Join(t.TempDir(), "key.pem")
	save(t, chainFile, chain)
	save(t, keyFile, key)
	return must(Open(chainFile, keyFile))
}

func TestOnlyTheNodesOwnAddressGetsTheClustersCertificate(t *testing.T) {
	files := openIssued(t)
	for _, c := range []struct {
		files            *Files
		own, asked, want string
	}{
		{nil, "db1.harbor.test", "recant.harbor.test", "node"},
		{files, "db1.harbor.test", "db1.harbor.test", "node"},
		{files, "db1.harbor.test", "recant.harbor.test", "operator"},
		{files, "db1.harbor.test", "192.0.2.9", "operator"},
		{files, "192.0.2.1", "192.0.2.1", "node"},
		{files, "192.0.2.1", "recant.harbor.test", "operator"},
	} {
		for version, want := range map[uint16]string{tls.VersionTLS11: "", tls.VersionTLS12: c.want, tls.VersionTLS13: c.want} {
			if got := shown(Config(nodeAt(c.own), c.files), c.asked, version); got != want {
				t.Errorf("%s, asked for %s in %s, shows %q, and not %q", c.own, c.asked, tls.VersionName(version), got, want)
			}
		}
	}
}

func TestARenewalTakesEffectOnceBothFilesFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := openIssued(t)
		config := Config(nodeAt("db1.harbor.test"), files)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var log strings.Builder
		go files.Follow(ctx, slog.New(slog.NewTextHandler(&log, nil)))
		chain, key := issue("renewed", "*.harbor.test", 48*time.Hour)
		for _, step := range []struct {
			file, want string
			text       []byte
		}{{files.chain, "operator", chain}, {files.key, "renewed", key}} {
			save(t, step.file, step.text)
			time.Sleep(3*rereadEvery + time.Second)
			if got := shown(config, "recant.harbor.test", tls.VersionTLS13); got != step.want {
				t.Errorf("with a new %s, callers get %q, and not %q", filepath.Base(step.file), got, step.want)
			}
		}
		synctest.Wait()
		if time.Until(files.Expires()) < 24*time.Hour || strings.Count(log.String(), "\n") != 2 {
			t.Errorf("it expires at %v, and logged:\n%s", files.Expires(), &log)
		}
	})
}
