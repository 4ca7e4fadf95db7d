package spec

import (
	"encoding/json"
	"fmt"
	"net/url"
)

func testNamedFields(c caller) {
	key, deleted, never := c.name("p/1"), c.name("p/2"), c.name("p/3")
	keys := []string{key, deleted, never}
	c.put(key, `{"value":{"z":1.10,"home":{"city":"Hull","street":"Quay"},"a.b":null,"rest":[1]}}`).ok()
	c.set(deleted, 1)
	c.delete(deleted, object{"overwrite": true}).ok()
	type shown struct {
		Version string          `json:"version"`
		Value   json.RawMessage `json:"value"`
		Partial bool            `json:"partial"`
		Absent  bool            `json:"absent"`
	}
	describe := func(s shown) string { return fmt.Sprintf("%d %s %t %t", len(s.Version), s.Value, s.Partial, s.Absent) }
	records := func(r reply) []string {
		return each(decode[struct {
			Records []shown `json:"records"`
		}](r.ok()).Records, describe)
	}
	const cut = `16 {"z":1.10,"home":{"city":"Hull"},"a.b":null} true false`
	fields := []string{`"a.b"`, "home.city", "z", "missing"}
	query := url.Values{"field": fields}.Encode()
	for node := range c.site.nodes {
		c := c.on(node)
		one := c.call("GET", recordPath(key)+"?"+query, nil).ok()
		same(c.T, "a get", describe(decode[shown](one)), cut)
		declared := func(short, readSet string) []ref {
			c.saveWith(short, readSet).ok()
			return c.history().newest(c.name(short)).Reads
		}
		same(c.T, "what its read set declares", declared(fmt.Sprint("on-part/", node), one.readSet()), declared(fmt.Sprint("on-whole/", node), c.get(key).readSet()))
		c.put(key, object{"value": 1, "if_version": decode[shown](one).Version, "read_sets": []string{one.readSet()}}).fails("invalid")
		same(c.T, "a scan", records(c.call("GET", "/v1/records?prefix="+url.QueryEscape(c.name("p/"))+"&"+query, nil)), []string{cut})
		same(c.T, "a read", records(c.call("POST", "/v1/read", object{"keys": keys, "fields": fields, "values": true})), []string{cut, "16  false false", "0  false false"})
		same(c.T, "versions", records(c.call("POST", "/v1/read", object{"keys": keys, "values": false})), []string{"16  false false", "16  false true", "0  false true"})
	}
	for _, bad := range []object{{"fields": []string{}}, {"fields": "z"}, {"fields": []string{"a..b"}}, {"fields": fields, "values": false}, {"values": "no"}} {
		bad["keys"] = keys
		c.call("POST", "/v1/read", bad).fails("invalid")
	}
	c.call("GET", recordPath(key)+"?field=", nil).fails("invalid")
	c.call("GET", "/v1/records?field=a.", nil).fails("invalid")
}
