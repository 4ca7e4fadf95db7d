package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// turns spreads calls over the nodes, as a load balancer would.
type turns struct{ atomic.Uint32 }

func (t *turns) among(n int) int { return int(t.Add(1) % uint32(n)) }

// httpDoor keeps its connections open, and calls each node in turn.
type httpDoor struct {
	*cluster
	http http.Client
	turn turns
}

func openHTTP(_ context.Context, c *cluster) (door, error) {
	return &httpDoor{cluster: c, http: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: manyCallers}}}, nil
}

func (d *httpDoor) Close() error {
	d.http.CloseIdleConnections()
	return nil
}

// reply has the fields of every call's reply.
type reply struct {
	Row     row `json:",embed"`
	Records []row
	Changes []row
	Results []struct{ Error jsontext.Value }
	Cursor  string
}

func (d *httpDoor) call(ctx context.Context, method, path string, body any) (r reply, _ error) {
	var content io.Reader
	if body != nil {
		content = bytes.NewReader(encode(body))
	}
	req, err := http.NewRequestWithContext(ctx, method, d.Nodes[d.turn.among(len(d.Nodes))].HTTP+path, content)
	if err != nil {
		return r, err
	}
	req.Header.Set("Authorization", "Bearer "+d.Token)
	resp, err := d.http.Do(req)
	if err != nil {
		return r, err
	}
	defer resp.Body.Close()
	received := bytes.NewBuffer(make([]byte, 0, max(resp.ContentLength, 0)+bytes.MinRead))
	_, err = received.ReadFrom(resp.Body)
	text := received.Bytes()
	switch {
	case err != nil:
		return r, err
	case resp.Header.Get("Retry-After") != "":
		return r, recantpb.Errorf(client.CodeOverloaded, "%s", text)
	case resp.StatusCode != http.StatusOK:
		return r, fmt.Errorf("%s %.100s: %s", method, path, text)
	}
	return r, json.Unmarshal(text, &r, json.MatchCaseInsensitiveNames(true))
}

// list makes a call that returns rows, and returns its cursor.
func (d *httpDoor) list(ctx context.Context, method, path string, body any, visit func(row)) (string, error) {
	r, err := d.call(ctx, method, path, body)
	for _, row := range append(r.Records, r.Changes...) {
		visit(row)
	}
	return r.Cursor, err
}

func (d *httpDoor) get(ctx context.Context, key string, asOf client.Version, visit func(row)) error {
	path := "/v1/records/" + url.PathEscape(key)
	if asOf != 0 {
		path += "?as_of=" + asOf.String()
	}
	r, err := d.call(ctx, http.MethodGet, path, nil)
	visit(r.Row)
	return err
}

// item is a write in the form that HTTP and `recant import` take.
type item struct {
	Op             string         `json:"op,omitzero"`
	Key            string         `json:"key,omitzero"`
	Value          jsontext.Value `json:"value,omitzero"`
	Patch          jsontext.Value `json:"patch,omitzero"`
	Overwrite      bool           `json:"overwrite,omitzero"`
	Unconditional  bool           `json:"unconditional,omitzero"`
	IfVersion      client.Version `json:"if_version,omitzero"`
	IdempotencyKey string         `json:"idempotency_key,omitzero"`
	Run            string         `json:"run"`
	Reads          []ref          `json:"reads,omitzero"`
}

type ref struct {
	Key     string         `json:"key"`
	Version client.Version `json:"version"`
}

func itemOf(w client.Write) item {
	it := item{Op: apijson.Name(w.Op), Key: w.Key, Value: w.Value, Overwrite: w.Overwrite, Unconditional: w.Unconditional, Run: w.Run}
	it.IfVersion, it.IdempotencyKey = w.IfVersion, w.IdempotencyKey
	if w.Op == client.OpPatch {
		it.Value, it.Patch = nil, w.Value
	}
	for _, read := range w.Reads {
		it.Reads = append(it.Reads, ref(read))
	}
	return it
}

func (d *httpDoor) write(ctx context.Context, writes []client.Write) error {
	items := make([]item, len(writes))
	for i, w := range writes {
		items[i] = itemOf(w)
	}
	if len(items) == 1 {
		it := items[0]
		method, path := strings.ToUpper(it.Op), "/v1/records/"+url.PathEscape(it.Key)
		it.Op, it.Key = "", ""
		_, err := d.call(ctx, method, path, it)
		return err
	}
	r, err := d.call(ctx, http.MethodPost, "/v1/write", map[string]any{"writes": items})
	for _, result := range r.Results {
		if result.Error != nil {
			return fmt.Errorf("a write failed: %s", result.Error)
		}
	}
	return err
}

func (d *httpDoor) read(ctx context.Context, keys []string, visit func(row)) error {
	_, err := d.list(ctx, http.MethodPost, "/v1/read", map[string]any{"keys": keys}, visit)
	return err
}

func (d *httpDoor) scan(ctx context.Context, prefix string, visit func(row)) error {
	query := url.Values{"prefix": {prefix}, "limit": {fmt.Sprint(pageRows)}}
	return eachPage(func(cursor string) (string, error) {
		if cursor != "" {
			query.Set("cursor", cursor)
		}
		return d.list(ctx, http.MethodGet, "/v1/records?"+query.Encode(), nil, visit)
	})
}

func (d *httpDoor) audit(ctx context.Context, f filter, visit func(row)) error {
	return eachPage(func(cursor string) (string, error) {
		return d.list(ctx, http.MethodPost, "/v1/audit", struct {
			Actor  []string       `json:"actor,omitzero"`
			Keys   []string       `json:"keys,omitzero"`
			From   client.Version `json:"from,omitzero"`
			Limit  int            `json:"limit"`
			Cursor string         `json:"cursor,omitzero"`
		}{f.actors, f.keys, f.from, pageRows, cursor}, visit)
	})
}
