package shelf

import (
	"crypto/sha1" //nolint:gosec // it is how AWS's tools name a file
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// recorder stands for the whole network, and opens no connection.
type recorder struct{ requests []*http.Request }

func (r *recorder) RoundTrip(req *http.Request) (*http.Response, error) {
	r.requests = append(r.requests, req)
	return httptest.NewRecorder().Result(), nil
}

// putThrough returns the requests that one Put makes.
func putThrough(t *testing.T, c S3Config) ([]*http.Request, error) {
	network := &recorder{}
	c.transport = network
	s, err := Open("s3://backups", c)
	if err == nil {
		err = s.Put(t.Context(), "piece", []byte("data"))
	}
	return network.requests, err
}

func TestAProfileWithNoKeysOfItsOwnCallsNothing(t *testing.T) {
	home := t.TempDir()
	onlyVariables(t, map[string]string{"HOME": home})
	const start = "https://harbor.invalid/start"
	const signOn = "sso_role_name = r\nsso_account_id = 1\nsso_region = eu-west-1\nsso_start_url = " + start
	cache, profiles := filepath.Join(home, ".aws", "sso", "cache"), filepath.Join(home, "profiles")
	write := func(path, text string) {
		if err := errors.Join(os.MkdirAll(cache, 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	write(filepath.Join(cache, fmt.Sprintf("%x.json", sha1.Sum([]byte(start)))), `{"accessToken":"t","expiresAt":"2999-01-01T00:00:00Z"}`) //nolint:gosec // as above
	for profile, want := range map[string]string{
		"[default]\n" + signOn:                        "credential_process",
		"[profile default]\n" + signOn:                "credential_process",
		"[default]\nrole_arn = r\nsource_profile = s": "has no keys",
	} {
		write(profiles, profile)
		requests, err := putThrough(t, S3Config{Endpoint: "https://s3.invalid", KeysFile: profiles})
		if len(requests) > 0 {
			t.Errorf("%q calls %s", profile, requests[0].URL.Host)
		} else if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, and should say %q", profile, err, want)
		}
	}
	write(profiles, "[default]\naws_access_key_id = a\naws_secret_access_key = s\n"+signOn)
	if requests, err := putThrough(t, S3Config{Endpoint: "https://s3.invalid", KeysFile: profiles}); err != nil || len(requests) != 1 {
		t.Errorf("with keys beside those settings, %d requests give %v", len(requests), err)
	}
}

func TestRequestsGoToTheRegionThatTheEndpointNames(t *testing.T) {
	for _, c := range []struct{ endpoint, variable, host, signedFor string }{
		{"s3.eu-west-1.amazonaws.com", "", "backups.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		{"s3.eu-west-1.amazonaws.com", "us-west-2", "backups.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		{"s3.dualstack.eu-west-1.amazonaws.com", "us-west-2", "backups.s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1"},
		{"s3.amazonaws.com", "us-west-2", "backups.s3.us-west-2.amazonaws.com", "us-west-2"},
		{"s3.amazonaws.com", "", "backups.s3.us-east-1.amazonaws.com", "us-east-1"},
		{"s3.invalid", "garage", "s3.invalid", "garage"},
		{"s3.xx-new-1.amazonaws.com", "", "", ""},
		{"s3.amazonaws.com", "xx-new-1", "", ""},
	} {
		requests, err := putThrough(t, S3Config{Endpoint: "https://" + c.endpoint, Region: c.variable, AccessKey: "a", SecretKey: "s"})
		host, signature := "", "//s3/"
		if len(requests) > 0 {
			host, signature = requests[0].URL.Host, requests[0].Header.Get("Authorization")
		}
		if host != c.host || (err == nil) != (c.host != "") || !strings.Contains(signature, "/"+c.signedFor+"/s3/") {
			t.Errorf("%+v: it calls %q with %.70q, and gives %v", c, host, signature, err)
		}
	}
}
