package shelf

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// onlyVariables leaves the process with no other AWS_ variable, so that a test calls nothing but its own servers.
func onlyVariables(t *testing.T, variables map[string]string) {
	for _, pair := range os.Environ() {
		if name, _, _ := strings.Cut(pair, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range variables {
		t.Setenv(name, value)
	}
}

func TestKeysThatExpireAreRenewed(t *testing.T) {
	var generation, issued atomic.Int32
	var life atomic.Int64
	key := func() string { return fmt.Sprint("KEY", generation.Load()) }
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if !strings.Contains(r.Header.Get("Authorization"), "Credential="+key()+"/") || r.Header.Get("X-Amz-Security-Token") != "session" {
			http.Error(w, "<Error><Code>InvalidAccessKeyId</Code></Error>", http.StatusForbidden)
		}
	}))
	defer s3.Close()
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		expiry := time.Now().Add(time.Duration(life.Load())).Format(time.RFC3339Nano)
		switch {
		case r.URL.Path == "/latest/api/token":
			fmt.Fprint(w, "proof")
		case r.URL.Path == "/latest/meta-data/iam/security-credentials/":
			fmt.Fprint(w, "recant")
		case r.FormValue("WebIdentityToken") == "proof":
			issued.Add(1)
			fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>
				<AccessKeyId>%s</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>session</SessionToken><Expiration>%s</Expiration>
				</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, key(), expiry)
		case r.Header.Get("Authorization") == "proof" || r.Header.Get("X-Aws-Ec2-Metadata-Token") == "proof":
			issued.Add(1)
			fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":%q,"SecretAccessKey":"s","Token":"session","Expiration":%q}`, key(), expiry)
		default:
			http.Error(w, "who are you?", http.StatusUnauthorized)
		}
	}))
	defer issuer.Close()
	write := func(path, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	proof, profiles := filepath.Join(t.TempDir(), "proof"), filepath.Join(t.TempDir(), "credentials")
	write(proof, "proof")

	for name, variables := range map[string]map[string]string{
		"file":         {"AWS_SHARED_CREDENTIALS_FILE": profiles, "AWS_PROFILE": "harbor"},
		"web identity": {"AWS_WEB_IDENTITY_TOKEN_FILE": proof, "AWS_ENDPOINT_URL_STS": issuer.URL},
		"container":    {"AWS_CONTAINER_CREDENTIALS_FULL_URI": issuer.URL + "/keys", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": proof},
		"instance":     {"AWS_EC2_METADATA_SERVICE_ENDPOINT": issuer.URL},
	} {
		t.Run(name, func(t *testing.T) {
			variables["AWS_ENDPOINT_URL"] = s3.URL
			onlyVariables(t, variables)
			s, err := Open("s3://backups", S3FromEnvironment())
			if err != nil {
				t.Fatal(err)
			}
			put := func() {
				if err := s.Put(t.Context(), "piece", []byte("data")); err != nil {
					t.Fatalf("with %s: %v", key(), err)
				}
			}
			const brief = 20 * time.Millisecond
			for _, lasts := range []time.Duration{brief, brief, time.Hour} {
				time.Sleep(2 * brief)
				generation.Add(1)
				life.Store(int64(lasts))
				write(profiles, "[harbor]\naws_access_key_id = "+key()+"\naws_secret_access_key = s\naws_session_token = session\n")
				put()
			}
			before := issued.Load()
			if put(); issued.Load() != before {
				t.Error("keys with an hour left were renewed")
			}
		})
	}
}

// Opening calls nothing, so these cases reach no address.
func TestNoSourceOfKeysIsAssumed(t *testing.T) {
	for want, variables := range map[string]map[string]string{
		"needs AWS_ACCESS_KEY_ID":      {},
		"or a source of keys":          {"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "/keys", "AWS_PROFILE": "harbor"},
		"needs AWS_ENDPOINT_URL_STS":   {"AWS_WEB_IDENTITY_TOKEN_FILE": "proof"},
		"use https":                    {"AWS_WEB_IDENTITY_TOKEN_FILE": "proof", "AWS_ENDPOINT_URL_STS": "http://sts.invalid"},
		"must be an http or https URL": {"AWS_EC2_METADATA_SERVICE_ENDPOINT": "yes"},
	} {
		variables["AWS_ENDPOINT_URL"] = "https://s3.invalid"
		onlyVariables(t, variables)
		if _, err := Open("s3://backups", S3FromEnvironment()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %v, the error is %v; want %q", variables, err, want)
		}
	}
}
