package console_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

// publicName is not "localhost", so a node that is known by it serves TLS. It still leads only to loopback.
const publicName = "n3.localhost"

// openOverTLS starts a cluster whose third node has a public name, and a browser that trusts only
// the certificate that the cluster's authority gave that node. It returns that node's URL.
func openOverTLS(t *testing.T) (*tab, *site, string) {
	findBrowser(t)
	var public, bound string
	create := func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		bound = o.Nodes[2].HTTP
		_, port, _ := net.SplitHostPort(bound)
		public = net.JoinHostPort(publicName, port)
		o.Nodes[2].HTTP = public
		layout, token, err := node.Init(fs, o)
		check(t, err)
		layout.Nodes[2].HTTP = layout.Nodes[0].HTTP // nodetest speaks only plain HTTP
		return layout, token, nil
	}
	nodes := nodetest.StartWith(t, 3, create, func(o *node.Options) {
		o.Listen = func(address string) (net.Listener, error) {
			return net.Listen("tcp", strings.Replace(address, public, bound, 1))
		}
	})
	identity, err := node.ReadIdentity(vfs.Default, nodes.NodeDir(2))
	check(t, err)
	config, err := identity.TLS()
	check(t, err)
	conn, err := tls.Dial("tcp", bound, &tls.Config{RootCAs: config.RootCAs, ServerName: publicName, MinVersion: tls.VersionTLS13})
	check(t, err)
	defer conn.Close()
	key := sha256.Sum256(conn.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
	b := newTab(t, chromedp.Flag("host-resolver-rules", fmt.Sprintf("MAP %s %s", publicName, bound)),
		chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:])))
	return b, &site{nodes, t, nodes.Layout.Nodes[0].URL()}, "https://" + public
}

func TestOverTLSWithAProvidersToken(t *testing.T) {
	slow.Test(t)
	b, s, address := openOverTLS(t)
	provider := authtest.Start(t)
	call[object](s, "PUT", "/v1/signin/provider", object{"issuer": provider.Issuer, "audience": authtest.Audience, "subject_claim": "email", "rules": []object{
		{"claim": "groups", "value": "on-call", "roles": []string{"auditor", "operator", "resolver"}},
	}})
	token := func(audience string) string {
		return provider.Token(object{"aud": audience, "email": "ann@example.com", "email_verified": true, "groups": []string{"on-call"}})
	}
	s.contested(2)

	b.visit(address)
	b.paste("token", token("payroll"))
	b.keys(kb.Enter)
	b.see("Not signed in")
	b.paste("token", token(authtest.Audience))
	b.keys(kb.Enter)
	b.see("ann@example.com", "From "+provider.Issuer)
	if got := eval[string](b, "location.origin"); got != address {
		t.Fatalf("the console is at %s, want %s", got, address)
	}

	b.typeInto("run", "bad")
	b.typeInto("key", policyKey(0)+", "+policyKey(1)+kb.Enter)
	b.seeKeys(policyKey(0), policyKey(1))
	b.press("Export…")
	if _, rows := b.exportCSV(); len(rows) != 2 {
		t.Errorf("the export has the rows %q, want 2", rows)
	}
	b.press("Plan a rollback…")
	b.typeInto("reason", "Wrong rate table"+kb.Enter)
	b.press("Start…")
	b.press("Start the rollback")
	b.see("2 conflicts still open", "Started by oidc:ann@example.com")
	b.open("record?key=" + policyKey(0))
	b.press("open conflict")
	b.press("Merge…")
	b.keys(kb.Enter)
	b.see("edited resolved")
	if got := call[struct{ Actor string }](s, "GET", "/v1/records/"+policyKey(0), nil).Actor; got != "oidc:ann@example.com" {
		t.Errorf("the resolve is by %q", got)
	}
	s.wantIn(policyKey(0), `"premium":1,`, `"phone"`)
	b.keys("gc")
	b.see("Nodes up 3 of 3", "Waits on "+publicName)
	b.inspect("cluster-tls")

	call[object](s, "POST", "/v1/revocations", object{"subject": "oidc:ann@example.com"})
	b.see("Not signed in", "revoked")
}

func TestAnAuditAcrossTheEndOfAMonth(t *testing.T) {
	slow.Test(t)
	t.Parallel() // it mostly waits for midnight
	findBrowser(t)
	soon := time.Now().UTC().AddDate(0, 0, 1)
	midnight := time.Date(soon.Year(), soon.Month()+1, 1, 0, 0, 0, 0, time.UTC)
	var offset atomic.Int64
	offset.Store(int64(time.Until(midnight.Add(-30 * time.Minute))))
	nodes := nodetest.StartWith(t, 3, node.Init, func(o *node.Options) {
		o.Wall = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})
	b, s := newTab(t), &site{nodes, t, nodes.Layout.Nodes[0].URL()}

	// The job writes two listed policies and one other, again and again, while the clocks run up to midnight and past it.
	var early, late []string
	for ticking := time.Now(); len(late) < 6; time.Sleep(100 * time.Millisecond) {
		for _, version := range s.write(3, func(i int) object {
			return object{"op": "put", "key": policyKey(i), "actor": "job", "overwrite": true, "value": len(early) + len(late)}
		})[:2] {
			stamp, err := hlc.Parse(version)
			check(t, err)
			if stamp.Time().Before(midnight) {
				early = append(early, version)
			} else {
				late = append(late, version)
			}
		}
		if len(early) == 2 {
			offset.Store(int64(time.Until(midnight.Add(-time.Second))))
		}
		if time.Since(ticking) > time.Minute {
			t.Fatal("the cluster's time does not reach midnight")
		}
	}

	s.signIn(b, "internal-audit", "auditor")
	b.typeInto("actor", "job")
	b.typeInto("key", "204100, 204101")
	b.typeInto("template", "policy/HM-{id}")
	month := func(n int) string { return midnight.AddDate(0, n, 0).Format("2006-01") }
	for _, c := range []struct {
		from, to string
		want     []string
	}{
		{month(-1), month(0), early},
		{month(0), month(1), late},
		{month(-1), month(1), slices.Concat(early, late)},
		// The month ends five hours later in New York, and has ended an hour earlier in Paris.
		{month(-1) + " -05:00", month(0) + " -05:00", slices.Concat(early, late)},
		{month(-1) + " +01:00", month(0) + " +01:00", nil},
	} {
		b.typeInto("from", c.from)
		b.typeInto("to", c.to)
		b.press("Export…")
		_, rows := b.exportCSV()
		var got []string
		for _, row := range rows {
			got = append(got, row[1])
		}
		slices.Sort(c.want)
		if !slices.Equal(got, c.want) {
			t.Errorf("from %s to %s: exported the versions\n%q, want\n%q", c.from, c.to, got, c.want)
		}
		shown := eval[[]string](b, "[...document.querySelectorAll('tbody time')].map((time) => time.title.slice(-16))")
		if want := c.want[:min(len(c.want), 50)]; !slices.Equal(shown, want) {
			t.Errorf("from %s to %s: the first page has the versions\n%q, want\n%q", c.from, c.to, shown, want)
		}
	}

	b.typeInto("from", "")
	b.typeInto("to", "")
	b.press("Summary")
	b.see(fmt.Sprint(len(early)+len(late), " changes by hour"))
	b.inspect("summary-month")
	hours := eval[[]string](b, "[...document.querySelectorAll('.hours a')].map((a) => a.ariaLabel)")
	label := func(hour time.Time, changes []string) string {
		return fmt.Sprintf("%s: %d changes", hour.Format("2006-01-02 15:04"), len(changes))
	}
	if want := []string{label(midnight.Add(-time.Hour), early), label(midnight, late)}; !slices.Equal(hours, want) {
		t.Errorf("the hours are %q, want %q", hours, want)
	}
}
