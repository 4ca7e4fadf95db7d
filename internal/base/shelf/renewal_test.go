package shelf

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

func TestKeysOutlastAFailureOfTheirSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures, issued := 2, 0
		keys := credentials.New(&renewal{fetch: func(*credentials.CredContext) (credentials.Value, error) {
			if failures--; failures >= 0 {
				return credentials.Value{}, errors.New("503")
			}
			issued++
			return credentials.Value{AccessKeyID: fmt.Sprint(issued), Expiration: time.Now().Add(time.Hour)}, nil
		}})
		for _, step := range []struct {
			after    time.Duration
			failures int
			want     string
		}{{0, 2, "1"}, {50 * time.Minute, 99, "1"}, {2 * time.Minute, 0, "2"}, {time.Hour, 99, "getting its keys: 503"}, {0, 0, "3"}} {
			time.Sleep(step.after)
			failures = step.failures
			got, err := keys.GetWithContext(nil)
			if err != nil {
				got.AccessKeyID = err.Error()
			}
			if got.AccessKeyID != step.want {
				t.Errorf("%+v gives %q", step, got.AccessKeyID)
			}
		}
	})
}

func TestACredentialProcessIsRunByTheShell(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the lines are for a POSIX shell")
	}
	dir := filepath.Join(t.TempDir(), "a folder")
	helper, profiles := filepath.Join(dir, "helper"), filepath.Join(dir, "profiles")
	script := "#!/bin/sh\necho '{\"Version\":1,\"AccessKeyId\":\"KEY\",\"SecretAccessKey\":\"s\"}'\n"
	if err := errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(helper, []byte(script), 0o700)); err != nil { //nolint:gosec // it is run
		t.Fatal(err)
	}
	for line, want := range map[string]string{
		`"` + helper + `"`:                "KEY",
		"echo sign in first >&2 && false": "sign in first",
		"echo a secret":                   "printed no keys",
		"sleep 600 && true":               "had not ended",
	} {
		if err := os.WriteFile(profiles, []byte("[default]\ncredential_process = "+line), 0o600); err != nil {
			t.Fatal(err)
		}
		source := &renewal{fetch: profile{profiles, "default", time.Minute}.fetch}
		if strings.HasPrefix(line, "sleep") {
			source.fetch = profile{profiles, "default", time.Millisecond}.fetch
		}
		keys, err := source.Retrieve()
		if got := fmt.Sprint(keys.AccessKeyID, err); !strings.Contains(got, want) || strings.Contains(got, "a secret") || err == nil && source.IsExpired() {
			t.Errorf("%s gives %s, and is due again: %v", line, got, source.IsExpired())
		}
	}
}

func TestOnlyTheBucketsOwn404SaysThatAnObjectIsMissing(t *testing.T) {
	for body, missing := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "": false, "404 page not found": false, "<html>Not Found</html>": false} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, http.StatusNotFound) }))
		s, err := Open("s3://backups", S3Config{Endpoint: gateway.URL, AccessKey: "a", SecretKey: "s"})
		if err == nil {
			_, err = s.Get(t.Context(), "piece", 1)
		}
		if gateway.Close(); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
			t.Errorf("%q gives %v", body, err)
		}
	}
}
