// Package java_test runs the Java client's tests against a real cluster.
package java_test

import (
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/java/javatest"
)

const debianRepository = "/usr/share/maven-repo"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestMavenBuildsAndTestsTheClient(t *testing.T) {
	slow.Test(t)
	javatest.Need(t, "mvn", debianRepository+"/com/fasterxml/jackson", debianRepository+"/org/junit/jupiter", debianRepository+"/org/apache/maven/surefire")
	javatest.Sources(t, "src")
	_, err := os.Stat("pom.xml") // so that a change to it voids the cached result
	check(t, err)
	cluster := nodetest.Start(t, 3)
	var urls []string
	for _, node := range cluster.Layout.Nodes {
		urls = append(urls, node.URL())
	}
	// A node on loopback does not serve TLS itself.
	node, err := url.Parse(urls[0])
	check(t, err)
	secure := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(node))
	defer secure.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))

	// Debian's version of Surefire was never published to Maven Central.
	mvn := exec.CommandContext(t.Context(), "mvn", "--batch-mode", "--offline", "-Dmaven.repo.local="+debianRepository,
		"-Dsurefire.version=2.22.3", "-Drecant.target="+t.TempDir(), "-DskipTests=false", "package")
	mvn.Env = append(os.Environ(), "JAVA_TOOL_OPTIONS="+javatest.Quick,
		"RECANT_ADDR="+strings.Join(urls, ","), "RECANT_TOKEN="+cluster.Token, "RECANT_TLS_ADDR="+secure.URL, "RECANT_CA="+ca)
	text, err := mvn.CombinedOutput()
	t.Logf("%s", text)
	check(t, err)
	if !regexp.MustCompile(`(?m)Tests run: [1-9]\d*, Failures: 0, Errors: 0, Skipped: 0$`).Match(text) {
		t.Error("Maven ran no tests")
	}
}
