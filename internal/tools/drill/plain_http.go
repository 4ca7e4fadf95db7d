package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// idleHTTPConns keeps the extra connections that a desk opened while its own was busy.
const idleHTTPConns = 16

// httpConn calls one node over HTTP/1.1.
type httpConn struct {
	client          http.Client
	records, bearer string
}

func newHTTPConn(baseURL string, config client.Config) *httpConn {
	transport := &http.Transport{MaxIdleConnsPerHost: idleHTTPConns, TLSClientConfig: config.TLS.Clone()}
	return &httpConn{http.Client{Transport: transport}, baseURL + "/v1/records/", "Bearer " + config.Token}
}

func (c *httpConn) Close() error {
	c.client.CloseIdleConnections()
	return nil
}

type httpRef struct {
	Key     string         `json:"key"`
	Version client.Version `json:"version"`
}

type httpPatch struct {
	Patch     json.RawMessage `json:"patch"`
	IfVersion client.Version  `json:"if_version"`
	Run       string          `json:"run,omitempty"`
	Reads     []httpRef       `json:"reads,omitempty"`
}

type httpReply struct {
	Version client.Version  `json:"version"`
	Value   json.RawMessage `json:"value"`
	Error   struct {
		Code         string `json:"code"`
		Message      string `json:"message"`
		RetryAfterMs uint32 `json:"retry_after_ms"`
	} `json:"error"`
}

func (c *httpConn) get(ctx context.Context, key string, after client.Version) (client.Record, error) {
	reply, err := c.call(ctx, http.MethodGet, key, http.Header{}, nil, after)
	return client.Record{Key: key, Version: reply.Version, Value: reply.Value}, err
}

func (c *httpConn) patch(ctx context.Context, w client.Write, after client.Version) (client.Version, error) {
	patch := httpPatch{Patch: w.Value, IfVersion: w.IfVersion, Run: w.Run}
	for _, read := range w.Reads {
		patch.Reads = append(patch.Reads, httpRef{read.Key, read.Version})
	}
	body, err := json.Marshal(patch)
	if err != nil {
		return 0, recantpb.Invalidf("%v", err)
	}
	header := http.Header{"Content-Type": {"application/json"}, "Recant-Actor": {w.Actor}, "Idempotency-Key": {w.IdempotencyKey}}
	reply, err := c.call(ctx, http.MethodPatch, w.Key, header, body, after)
	return reply.Version, err
}

// call needs no escaping for the drill's keys.
func (c *httpConn) call(ctx context.Context, method, key string, header http.Header, body []byte, after client.Version) (reply httpReply, _ error) {
	request, err := http.NewRequestWithContext(ctx, method, c.records+key, bytes.NewReader(body))
	if err != nil {
		return reply, recantpb.Invalidf("%v", err)
	}
	request.Header = header
	header.Set("Authorization", c.bearer)
	if after != 0 {
		header.Set("Recant-After", after.String())
	}
	response, err := c.client.Do(request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	text := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), recantpb.MaxMessageBytes)+bytes.MinRead))
	if _, err := io.Copy(text, response.Body); err != nil {
		return reply, err
	}
	if err := json.Unmarshal(text.Bytes(), &reply); err != nil {
		return reply, recantpb.Invalidf("wrong answer: %s with %.100q: %v", response.Status, text, err)
	}
	if response.StatusCode == http.StatusOK {
		return reply, nil
	}
	code := recantpb.Code(recantpb.Code_value["CODE_"+strings.ToUpper(reply.Error.Code)])
	return reply, &recantpb.Error{Code: code, Message: reply.Error.Message, RetryAfterMs: reply.Error.RetryAfterMs}
}
