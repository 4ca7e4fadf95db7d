package console_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/api/console"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

// Text that does harm wherever it is taken for markup, a formula or part of a URL.
const (
	oddKey    = `policy/<img src=x onerror=alert(1)>/../?a=b#c%2F`
	oddActor  = `=1+1<script>alert("actor")</script>`
	oddMarkup = `</td><b>bold</b>`
	// oddValue has numbers that a float64 cannot hold, and names that JSON.parse would move or drop.
	oddValue = `{"z":"` + oddMarkup + `","2":12345678901234567890123,"1":1.10,"__proto__":1e400,"premium":100}`
)

const (
	policies = 240
	taxed    = 130 // policies that the billing job then computed a tax for
	moved    = 14  // policies whose address someone then changed
	repriced = 5   // policies whose premium someone then changed, so that they cannot merge
	invoices = 8   // records computed from a bad premium
)

// site is a cluster, reached through its first node.
type site struct {
	*nodetest.Cluster
	t   testing.TB
	url string
}

type object = map[string]any

// open starts a browser and a cluster.
func open(t testing.TB) (*tab, *site) {
	b := newTab(t)
	cluster := nodetest.Start(t, 3)
	return b, &site{cluster, t, cluster.Layout.Nodes[0].URL()}
}

// signIn opens the console with a token for these roles.
func (s *site) signIn(b *tab, subject string, roles ...string) {
	b.visit(console.SignInURL(s.url, call[struct{ Token string }](s, "POST", "/v1/tokens", object{"subject": subject, "roles": roles}).Token))
	b.see(subject)
}

func call[Reply any](s *site, method, path string, body object) (reply Reply) {
	s.t.Helper()
	var sent []byte
	if body != nil {
		var err error
		sent, err = json.Marshal(body, jsontext.PreserveRawStrings(true))
		check(s.t, err)
	}
	req, err := http.NewRequest(method, s.url+path, strings.NewReader(string(sent)))
	check(s.t, err)
	req.Header.Set("Authorization", "Bearer "+s.Token)
	resp, err := nodetest.Patient(s.t).Do(req)
	check(s.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	check(s.t, err)
	if resp.StatusCode != http.StatusOK {
		s.t.Fatalf("%s %s: %s", method, path, text)
	}
	check(s.t, json.Unmarshal(text, &reply, json.MatchCaseInsensitiveNames(true)))
	return reply
}

func (s *site) value(key string) string {
	s.t.Helper()
	return string(call[struct{ Value jsontext.Value }](s, "GET", "/v1/records/"+url.PathEscape(key), nil).Value)
}

// write applies n writes, and returns their versions.
func (s *site) write(n int, item func(i int) object) (versions []string) {
	s.t.Helper()
	var writes []object
	for i := range n {
		writes = append(writes, item(i))
	}
	for _, result := range call[struct{ Results []object }](s, "POST", "/v1/write", object{"writes": writes}).Results {
		version, ok := result["version"].(string)
		if !ok {
			s.t.Fatal(result)
		}
		versions = append(versions, version)
	}
	return versions
}

func raw(format string, args ...any) jsontext.Value { return fmt.Appendf(nil, format, args...) }

func policyKey(i int) string { return fmt.Sprintf("policy/HM-%06d", 204100+i) }

func patch(key, actor, run string, fields jsontext.Value) object {
	return object{"op": "patch", "key": key, "actor": actor, "run": run, "unconditional": true, "patch": fields}
}

// badDay has the job rate-fix-7 multiply every premium by ten, and others build on some of them.
func (s *site) badDay() {
	s.write(policies, func(i int) object {
		return object{"op": "put", "key": policyKey(i), "actor": "importer", "value": raw(
			`{"holder":"Holder %d","line":"home","address":{"street":"%d Quay Road","city":"Portland"},"pricing":{"premium":%d.50,"table":"2026-B"},"billing":{"tax":%d,"plan":"monthly"}}`,
			i, i+1, 1200+i, 96+i/12)}
	})
	bad := s.write(policies, func(i int) object {
		return patch(policyKey(i), "rate-fix-7", "2027-q1", raw(`{"pricing":{"premium":%d5.00,"table":"2027-X"}}`, 1200+i))
	})
	s.write(taxed, func(i int) object {
		return patch(policyKey(i), "billing-sync", "nightly", raw(`{"billing":{"tax":%d}}`, 960+i))
	})
	s.write(moved, func(i int) object {
		return patch(policyKey(taxed+i), "service-desk", "", raw(`{"address":{"street":"%d Mill Lane"}}`, i+1))
	})
	s.write(repriced, func(i int) object {
		return patch(policyKey(taxed+moved+i), "underwriting", "", raw(`{"pricing":{"premium":9000}}`))
	})
	s.write(invoices, func(i int) object {
		return object{"op": "put", "key": fmt.Sprint("invoice/", 7001+i), "actor": "invoicing", "value": raw(`{"due":%d5.00}`, 1200+i),
			"reads": []object{{"key": policyKey(i), "version": bad[i]}}}
	})
}

// contested has "job" spoil the premiums of n policies in the run "bad", and "desk" then add a phone to each.
func (s *site) contested(n int) {
	s.write(n, func(i int) object { return object{"op": "put", "key": policyKey(i), "value": raw(`{"premium":1}`)} })
	s.write(n, func(i int) object { return patch(policyKey(i), "job", "bad", raw(`{"premium":2}`)) })
	s.write(n, func(i int) object { return patch(policyKey(i), "desk", "", raw(`{"phone":%d}`, i)) })
}

// oddDay is a bad day for one record, with odd text in every place that takes text.
func (s *site) oddDay() {
	later := patch(oddKey, oddActor, oddMarkup, raw(`{%q:"a\u202eb"}`, oddMarkup))
	later["reason"] = oddMarkup
	writes := []object{{"op": "put", "key": oddKey, "value": raw("%s", oddValue)}, patch(oddKey, "<b>job</b>", "odd", raw(`{"premium":1000}`)), later}
	s.write(len(writes), func(i int) object { return writes[i] })
}

// rollBack undoes a run, and opens the rollback's page once it is complete.
func (s *site) rollBack(b *tab, run string) (id string) {
	id = call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": run}, "reason": oddMarkup}).ID
	b.keys("gb")
	b.press(id)
	b.see(id + " complete")
	return id
}
