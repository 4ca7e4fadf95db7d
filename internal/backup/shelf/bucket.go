package shelf

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// stallLimit ends a transfer in which no byte has moved. The library times only the wait for a reply's headers.
	stallLimit = time.Minute
	// getAttempts is for a download that breaks off. The library repeats a request only until its reply begins.
	getAttempts = 5
)

// S3Config says how to reach a bucket. There is no default endpoint and no search for credentials.
type S3Config struct {
	// Endpoint is a URL with no path, such as https://s3.eu-west-1.amazonaws.com.
	Endpoint string
	// Region, if it is empty, is the one in an AWS endpoint's name, or else us-east-1.
	Region                             string
	AccessKey, SecretKey, SessionToken string
}

// bucket is a shelf under a prefix in a bucket that exists.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(path string, c S3Config, stall time.Duration) (Shelf, error) {
	endpoint, err := url.Parse(c.Endpoint)
	switch {
	case err != nil || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" || endpoint.Scheme != "http" && endpoint.Scheme != "https":
		return nil, recantpb.Invalidf("an s3:// location needs an endpoint such as https://s3.example.com; pass --s3-endpoint or set AWS_ENDPOINT_URL")
	case endpoint.Scheme == "http" && !cluster.Private(net.JoinHostPort(endpoint.Hostname(), "0")):
		return nil, recantpb.Invalidf("%s would carry every record in the clear; beyond loopback, use https", endpoint.Host)
	case c.AccessKey == "" || c.SecretKey == "":
		return nil, recantpb.Invalidf("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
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
	// For AWS, the library calls the host of the region, whatever the endpoint, and by default its dual-stack name.
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(c.AccessKey, c.SecretKey, c.SessionToken),
		Secure: secure, Transport: transport, Region: cmp.Or(c.Region, s3utils.GetRegionFromURL(*endpoint), "us-east-1"),
	})
	if err != nil {
		return nil, recantpb.Invalidf("the S3 endpoint: %v", err)
	}
	b.client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return b, nil
}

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
	// In one part, an interrupted upload leaves nothing behind. Buckets with object lock require the MD5.
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return b.about(name, err)
}

func (b *bucket) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return nil, b.about(name, err)
		}
		data, err := io.ReadAll(io.LimitReader(body, limit))
		if err = errors.Join(err, body.Close()); err == nil || attempt == getAttempts {
			return data, b.about(name, err)
		}
	}
}

func (b *bucket) List(ctx context.Context, section string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + section + "/", Recursive: true}) {
		if object.Err != nil {
			return nil, b.about(section, object.Err)
		}
		sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
	}
	return sizes, ctx.Err() // a cancelled listing just ends
}

func (b *bucket) about(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
}
