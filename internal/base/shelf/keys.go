package shelf

import (
	"cmp"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// S3Config says how to reach a bucket. Nothing is called or read that it does not name: there is no
// default endpoint, file or metadata address.
type S3Config struct {
	// Endpoint is a URL with no path, such as https://s3.eu-west-1.amazonaws.com.
	Endpoint string
	// Region is for an endpoint whose name has none. If it is empty too, it is us-east-1.
	Region string

	// The keys come from the first of these that is set. All but the first are asked again before their keys expire.
	AccessKey, SecretKey, SessionToken string
	// KeysFile has profiles, as AWS's tools write them.
	KeysFile string
	// WebIdentityFile holds a token, which the service at STSEndpoint exchanges for keys.
	WebIdentityFile, STSEndpoint string
	// ContainerEndpoint and InstanceEndpoint hand out the keys of a container's or a machine's role.
	ContainerEndpoint, InstanceEndpoint string

	// transport, in tests, takes the place of the network.
	transport http.RoundTripper
}

// S3FromEnvironment returns what the AWS_ variables say.
func S3FromEnvironment() S3Config {
	return S3Config{
		Endpoint: os.Getenv("AWS_ENDPOINT_URL"), Region: os.Getenv("AWS_REGION"),
		AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		KeysFile:        os.Getenv("AWS_SHARED_CREDENTIALS_FILE"),
		WebIdentityFile: os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), STSEndpoint: os.Getenv("AWS_ENDPOINT_URL_STS"),
		ContainerEndpoint: os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"), InstanceEndpoint: os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"),
	}
}

func (c S3Config) keys(stall time.Duration) (*credentials.Credentials, error) {
	switch {
	case c.AccessKey != "" && c.SecretKey != "":
		return credentials.NewStaticV4(c.AccessKey, c.SecretKey, c.SessionToken), nil
	case c.KeysFile != "":
		return credentials.New(&renewal{fetch: profile{c.KeysFile, cmp.Or(os.Getenv("AWS_PROFILE"), "default"), stall}.fetch}), nil
	case c.WebIdentityFile != "":
		if u, ok := webAddress(c.STSEndpoint); !ok || inTheClear(u) {
			return nil, recantpb.Invalidf("AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ENDPOINT_URL_STS, such as https://sts.eu-west-1.amazonaws.com; beyond loopback, use https")
		}
		return c.roleKeys("AWS_ENDPOINT_URL_STS", c.STSEndpoint)
	case c.ContainerEndpoint != "":
		return c.roleKeys("AWS_CONTAINER_CREDENTIALS_FULL_URI", c.ContainerEndpoint)
	case c.InstanceEndpoint != "":
		return c.roleKeys("AWS_EC2_METADATA_SERVICE_ENDPOINT", c.InstanceEndpoint)
	}
	return nil, recantpb.Invalidf("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a source of keys: AWS_SHARED_CREDENTIALS_FILE, " +
		"AWS_WEB_IDENTITY_TOKEN_FILE, AWS_CONTAINER_CREDENTIALS_FULL_URI or AWS_EC2_METADATA_SERVICE_ENDPOINT")
}

// roleKeys returns those of a role. The library picks the protocol in
// the order of keys, and falls back on AWS's own addresses only when it is given no endpoint.
func (c S3Config) roleKeys(variable, endpoint string) (*credentials.Credentials, error) {
	if _, ok := webAddress(endpoint); !ok {
		return nil, recantpb.Invalidf("%s must be an http or https URL, not %q", variable, endpoint)
	}
	role := &credentials.IAM{Endpoint: endpoint}
	role.EKSIdentity.TokenFile, role.Container.CredentialsFullURI = c.WebIdentityFile, c.ContainerEndpoint
	return credentials.New(&renewal{fetch: role.RetrieveWithCredContext}), nil
}

func webAddress(text string) (*url.URL, bool) {
	u, err := url.Parse(text)
	return u, err == nil && u.Host != "" && (u.Scheme == "http" || u.Scheme == "https")
}

func inTheClear(u *url.URL) bool {
	return u.Scheme == "http" && !cluster.Private(net.JoinHostPort(u.Hostname(), "0"))
}
