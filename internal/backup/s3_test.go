package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbor-mutual/recant/internal/backup"
	"github.com/harbor-mutual/recant/internal/backup/shelf"
	"github.com/harbor-mutual/recant/internal/local"
)

const seaweedIdentities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "test-access", "secretKey": "test-secret"}]}]}`

// startSeaweed runs SeaweedFS on loopback, with one empty bucket named backups.
func startSeaweed(t *testing.T) shelf.S3Config {
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS's program, weed, is not on the PATH")
	}
	dir, port := t.TempDir(), must(local.FreePorts(8))
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(seaweedIdentities), 0o600); err != nil {
		t.Fatal(err)
	}
	args := strings.Fields(`server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64
		-master.electionTimeout=1s -volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock
		-s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock`)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	server, log := exec.CommandContext(t.Context(), program, args...), must(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	server.Dir, server.Env, server.Stdout, server.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log, log
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // it has been killed

	address := fmt.Sprint("127.0.0.1:", port)
	config := shelf.S3Config{Endpoint: "http://" + address, AccessKey: "test-access", SecretKey: "test-secret"}
	admin := must(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(config.AccessKey, config.SecretKey, ""), Region: "us-east-1", MaxRetries: 1}))
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := admin.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
		if err == nil {
			return config
		}
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("SeaweedFS did not start: %v\n%s", err, must(os.ReadFile(log.Name())))
		}
	}
}

func TestBackupsInS3(t *testing.T) {
	config := startSeaweed(t)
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
