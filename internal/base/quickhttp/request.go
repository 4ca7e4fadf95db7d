package quickhttp

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// verdict is what the bytes of a request have shown so far.
type verdict uint8

const (
	whole verdict = iota
	partial
	// headed is a plain request that lacks only some of its body.
	headed
	// unusual is anything but a plain request, whether it is sound or not. That is for net/http to say.
	unusual
)

// parsed is the memory of a connection's request, which the next one reuses.
type parsed struct {
	request http.Request
	url     url.URL
	header  http.Header
	values  []string
	body    body
	// token is the last one that was found valid.
	token string
}

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

// parse reads a plain request from the start of input: one in HTTP/1.1 for a path under the prefix, with no query, no
// header twice, and nothing that bears on the connection but a Content-Length. The body points into input.
func (p *parsed) parse(input []byte, prefix string) (size int, _ verdict) {
	headBytes := bytes.Index(input, []byte("\r\n\r\n"))
	if headBytes < 0 {
		if bytes.Count(input, []byte("\n")) != bytes.Count(input, []byte("\r\n")) { // it may end in a way that only net/http knows
			return 0, unusual
		}
		return 0, partial
	}
	line, fields, _ := strings.Cut(string(input[:headBytes]), "\r\n")
	if !p.parseLine(line, prefix) || !p.parseFields(fields) {
		return 0, unusual
	}
	start := headBytes + len("\r\n\r\n")
	switch size = start + int(p.request.ContentLength); {
	case size > maxRequestBytes:
		return 0, unusual
	case size > len(input):
		return 0, headed
	}
	p.body.Reset(input[start:size])
	p.request.URL, p.request.Header, p.request.Body = &p.url, p.header, &p.body
	return size, whole
}

func (p *parsed) parseLine(line, prefix string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, ok := strings.CutSuffix(rest, " HTTP/1.1")
	if !ok || !strings.HasPrefix(target, prefix) || strings.ContainsFunc(target, func(r rune) bool { return r <= ' ' || r > '~' || r == '?' || r == '#' }) {
		return false
	}
	path, err := url.PathUnescape(target)
	p.request.Method, p.request.RequestURI, p.url = method, target, url.URL{Path: path}
	return err == nil && (method == http.MethodGet || method == http.MethodPut || method == http.MethodPatch || method == http.MethodDelete)
}

func (p *parsed) parseFields(fields string) bool {
	clear(p.header)
	p.values, p.request.ContentLength = p.values[:0], 0
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, ok := strings.Cut(field, ":")
		if value = strings.Trim(value, " \t"); !ok || !httpguts.ValidHeaderFieldName(name) || value != p.token && !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		switch name = textproto.CanonicalMIMEHeaderKey(name); name {
		case "Content-Length":
			length, err := strconv.ParseUint(value, 10, 16)
			p.request.ContentLength, ok = int64(length), err == nil
		case "Authorization":
			p.token = value
		case "Host":
			p.request.Host, ok = value, httpguts.ValidHostHeader(value)
		case "Connection":
			ok = strings.EqualFold(value, "keep-alive")
		case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
			ok = false
		}
		if !ok || p.header[name] != nil {
			return false
		}
		p.values = append(p.values, value)
		p.header[name] = p.values[len(p.values)-1 : len(p.values) : len(p.values)]
	}
	hasHost := p.header["Host"] != nil
	delete(p.header, "Host")
	return hasHost
}
