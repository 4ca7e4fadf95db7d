package shelf

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// S3Config says how to reach a bucket. There is no default endpoint and no search for credentials.
type S3Config struct {
	// Endpoint is a URL with no path, such as https://s3.eu-west-1.amazonaws.com.
	Endpoint string
	// Region is us-east-1 if it is empty.
	Region                             string
	AccessKey, SecretKey, SessionToken string
}

// bucket is a shelf under a prefix in a bucket that exists.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(path string, c S3Config) (Shelf, error) {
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
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(c.AccessKey, c.SecretKey, c.SessionToken),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(c.Region, "us-east-1"),
	})
	if err != nil {
		return nil, recantpb.Invalidf("the S3 endpoint: %v", err)
	}
	return b, nil
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	// In one part, an interrupted upload leaves nothing behind. Buckets with object lock require the MD5.
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return b.about(name, err)
}

func (b *bucket) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.about(name, err)
	}
	defer object.Close()
	data, err := io.ReadAll(io.LimitReader(object, limit))
	return data, b.about(name, err)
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
