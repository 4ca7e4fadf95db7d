package shelf

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// stallLimit ends a transfer in which no byte has moved. The library times only the wait for a reply's headers.
	stallLimit = time.Minute
	// attempts is for what the library does not repeat: a reply that breaks off, and an upload that was spoiled on its way.
	attempts = 5
	// retryPause is doubled for each of those.
	retryPause = 25 * time.Millisecond
)

// bucket is a shelf under a prefix in a bucket that exists.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(path string, c S3Config, stall time.Duration) (Shelf, error) {
	endpoint, ok := webAddress(c.Endpoint)
	switch {
	case !ok || strings.Trim(endpoint.Path, "/") != "":
		return nil, recantpb.Invalidf("an s3:// location needs an endpoint such as https://s3.example.com; set AWS_ENDPOINT_URL, or for a backup pass --s3-endpoint")
	case inTheClear(endpoint):
		return nil, recantpb.Invalidf("%s would carry every record in the clear; beyond loopback, use https", endpoint.Host)
	}
	keys, err := c.keys(stall)
	if err != nil {
		return nil, err
	}
	b := &bucket{}
	b.name, b.prefix, _ = strings.Cut(path, "/")
	if b.prefix = strings.Trim(b.prefix, "/"); b.prefix != "" {
		b.prefix += "/"
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, stall}, nil
	}
	region, err := regionOf(endpoint, c.Region)
	if err != nil {
		return nil, err
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: secure, Transport: cmp.Or[http.RoundTripper](c.transport, transport), Region: region,
	})
	if err != nil {
		return nil, recantpb.Invalidf("the S3 endpoint: %v", err)
	}
	b.client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack.")) // for AWS, the library would take that name unasked
	return b, nil
}

const defaultRegion = "us-east-1"

// regionOf lets the endpoint decide, since for AWS the library calls the region's host, whatever the endpoint. If it does
// not know the region it calls that of us-east-1, which shows in an address that it only signs.
func regionOf(endpoint *url.URL, given string) (string, error) {
	region := cmp.Or(s3utils.GetRegionFromURL(*endpoint), given, defaultRegion)
	if !s3utils.IsAmazonEndpoint(*endpoint) || region == defaultRegion {
		return region, nil
	}
	signer, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4("none", "none", ""), Secure: true, Transport: noNetwork{}, Region: region})
	if err != nil {
		return "", recantpb.Invalidf("the S3 endpoint: %v", err)
	}
	if u, err := signer.PresignedGetObject(context.Background(), "bucket", "object", time.Second, nil); err == nil && strings.Contains(u.Host, "."+defaultRegion+".") {
		return "", recantpb.Invalidf("this release does not know AWS's region %q, and would call %s in its place", region, defaultRegion)
	}
	return region, nil
}

type noNetwork struct{}

func (noNetwork) RoundTrip(*http.Request) (*http.Response, error) { return nil, errors.ErrUnsupported }

// watchedConn fails once nothing has moved either way for a while. A deadline also covers a call that is already waiting.
type watchedConn struct {
	net.Conn
	stall time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stall)) // it fails only on a closed connection, as the read then does
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stall))
	return c.Conn.Write(p)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	// Some servers tidy an object's path and not a listing's prefix, so it would be stored in another place.
	if !fs.ValidPath(b.prefix+name) || strings.Contains(b.prefix, `\`) {
		return recantpb.Invalidf(`the prefix %q has "//", ".", ".." or a backslash, which S3 servers read differently; write to one without`, b.prefix)
	}
	// In one part, an interrupted upload leaves nothing behind. Buckets with object lock require the MD5.
	return b.about(name, repeat(ctx, func() error {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)),
			minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
		return err
	}))
}

// repeat makes a request again after a failure that another attempt may well be spared.
func repeat(ctx context.Context, request func() error) error {
	for attempt := 1; ; attempt++ {
		err := request()
		if err == nil || attempt == attempts || !passing(err) || !wait.Sleep(ctx, retryPause<<attempt) {
			return err
		}
	}
}

func passing(err error) bool {
	if _, repeated := errors.AsType[*url.Error](err); repeated { // the library has, as no reply began
		return false
	}
	_, broken := errors.AsType[*net.OpError](err)
	reply := minio.ToErrorResponse(err)
	return broken || errors.Is(err, io.ErrUnexpectedEOF) ||
		reply.StatusCode == http.StatusConflict || reply.Code == "BadDigest" || reply.Code == "IncompleteBody"
}

func (b *bucket) Get(ctx context.Context, name string, limit int64) (data []byte, err error) {
	err = b.download(ctx, name, &minio.GetObjectOptions{}, func(body io.Reader, _ http.Header) (err error) {
		data, err = io.ReadAll(io.LimitReader(body, limit))
		return err
	})
	return data, err
}

func (b *bucket) ReadPart(ctx context.Context, name string, offset, length int64, w io.Writer) error {
	var opts minio.GetObjectOptions
	end := offset + length
	if err := opts.SetRange(offset, end-1); err != nil {
		return err
	}
	var verdict error
	err := b.download(ctx, name, &opts, func(body io.Reader, header http.Header) error {
		if verdict = checkRange(header, offset, end); verdict != nil {
			return nil //nolint:nilerr // another attempt would end alike
		}
		n, err := io.CopyN(w, body, end-offset)
		if offset += n; err == nil {
			return nil
		}
		// It is not wrapped, as it does not say that the object is short. The next attempt asks for the rest.
		return errors.Join(fmt.Errorf("the download broke off: %s", err.Error()), opts.SetRange(offset, end-1))
	})
	if minio.ToErrorResponse(errors.Unwrap(err)).Code == minio.InvalidRange {
		verdict = io.ErrUnexpectedEOF
	}
	return cmp.Or(b.about(name, verdict), err)
}

// checkRange fails unless a reply's body begins with the bytes that were asked for. Only a size that the server
// states makes an object short: whatever else is wrong is the server's fault, and says nothing about the object.
func checkRange(header http.Header, offset, end int64) error {
	var first, last, size int64
	given := header.Get("Content-Range")
	stated, _ := fmt.Sscanf(given, "bytes %d-%d/%d", &first, &last, &size) // the size may be "*"
	switch {
	case given == "" && offset == 0: // a server may ignore a range, and send the whole object
		if size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64); err == nil && size < end {
			return io.ErrUnexpectedEOF
		}
	case stated == 3 && size < end:
		return io.ErrUnexpectedEOF
	case stated < 2 || first != offset:
		return fmt.Errorf("the server does not send parts of objects: for bytes %d-%d, its Content-Range is %q", offset, end-1, given)
	}
	return nil
}

// download asks again if read fails, which may first change opts.
func (b *bucket) download(ctx context.Context, name string, opts *minio.GetObjectOptions, read func(io.Reader, http.Header) error) error {
	for attempt := 1; ; attempt++ {
		var body io.ReadCloser
		var header http.Header
		err := repeat(ctx, func() (err error) {
			body, _, header, err = minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, *opts)
			return err
		})
		if reply := minio.ToErrorResponse(err); reply.Code == minio.NoSuchKey {
			if err = fs.ErrNotExist; reply.XMLName.Local == "" { // the library makes that code up for any 404
				err = errors.New("the reply is a 404 that is not the bucket's own, as from a gateway with no route to it")
			}
		}
		if err != nil {
			return b.about(name, err)
		}
		if err = errors.Join(read(body, header), body.Close()); err == nil || attempt == attempts {
			return b.about(name, err)
		}
	}
}

func (b *bucket) List(ctx context.Context, section string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := repeat(ctx, func() error {
		clear(sizes)
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + section + "/", Recursive: true}) {
			if object.Err != nil {
				return object.Err
			}
			sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
		}
		return ctx.Err() // a cancelled listing just ends
	})
	if err != nil {
		return nil, b.about(section, err)
	}
	return sizes, nil
}

func (b *bucket) about(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
}
