package backup_test

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/shelf/shelftest"
	"github.com/harbor-mutual/recant/internal/tools/backup"
)

func TestBackupsInS3(t *testing.T) {
	config := shelftest.StartSeaweed(t, "backups")
	checkSeries(t, must(shelf.Open("s3://backups/harbor/main/", config)))

	if ids, err := backup.List(t.Context(), must(shelf.Open("s3://backups/harbor", config))); err != nil || len(ids) > 0 {
		t.Errorf("another prefix: %v, %v", ids, err)
	}
	if _, err := backup.List(t.Context(), must(shelf.Open("s3://absent/harbor", config))); err == nil {
		t.Error("a missing bucket passes for an empty one")
	}
	config.SecretKey = "wrong"
	if _, err := backup.Open(t.Context(), must(shelf.Open("s3://backups/harbor/main", config)), 0, ""); err == nil || strings.Contains(err.Error(), "no backup") {
		t.Errorf("with a wrong secret: %v", err)
	}
}

// Opening a shelf makes no connection.
func TestAPlaceNeedsAnExplicitSafeEndpointAndKeys(t *testing.T) {
	keyed := func(endpoint string) shelf.S3Config {
		return shelf.S3Config{Endpoint: endpoint, AccessKey: "a", SecretKey: "s"}
	}
	for _, c := range []struct {
		location string
		config   shelf.S3Config
		want     string
	}{
		{"s3://backups", keyed(""), "needs an endpoint"},
		{"s3://backups", keyed("https://127.0.0.1:1/backups"), "needs an endpoint"},
		{"s3://backups", keyed("http://s3.invalid"), "in the clear"},
		{"s3://backups", shelf.S3Config{Endpoint: "http://127.0.0.1:1"}, "AWS_ACCESS_KEY_ID"},
		{"gs://backups", keyed(""), "neither"},
		{"", keyed(""), "neither"},
	} {
		if _, err := shelf.Open(c.location, c.config); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q at %q: %v", c.location, c.config.Endpoint, err)
		}
	}
}
