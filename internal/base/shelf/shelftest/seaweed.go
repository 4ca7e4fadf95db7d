// Package shelftest starts a real S3 server for tests.
package shelftest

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

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/tools/local"
)

const seaweedIdentities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "test-access", "secretKey": "test-secret"}]}]}`

// Seaweed is SeaweedFS on loopback.
type Seaweed struct {
	Config shelf.S3Config
	// Admin may do anything.
	Admin *minio.Client

	t       testing.TB
	dir     string
	command []string
	server  *exec.Cmd
}

// StartSeaweed runs a server with one empty bucket.
func StartSeaweed(t testing.TB, bucket string) shelf.S3Config { return NewSeaweed(t, bucket).Config }

// NewSeaweed is StartSeaweed for a test that harms the server.
func NewSeaweed(t testing.TB, bucket string) *Seaweed {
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
	address := fmt.Sprint("127.0.0.1:", port)
	config := shelf.S3Config{Endpoint: "http://" + address, AccessKey: "test-access", SecretKey: "test-secret"}
	admin := must(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(config.AccessKey, config.SecretKey, ""), Region: "us-east-1", MaxRetries: 1}))
	s := &Seaweed{Config: config, Admin: admin, t: t, dir: dir, command: append([]string{program}, args...)}
	s.Start()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := admin.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{})
		if err == nil {
			return s
		}
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("SeaweedFS did not start: %v\n%s", err, must(os.ReadFile(filepath.Join(dir, "log"))))
		}
	}
}

// Start starts the process, and does not wait for it to serve.
func (s *Seaweed) Start() {
	server, log := exec.CommandContext(s.t.Context(), s.command[0], s.command[1:]...), must(os.Create(filepath.Join(s.dir, "log")))
	defer log.Close()
	server.Dir, server.Env, server.Stdout, server.Stderr = s.dir, []string{"HOME=" + s.dir, "TMPDIR=" + s.dir}, log, log
	if err := server.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.server = server
	s.t.Cleanup(func() { _ = server.Wait() }) // it has been killed
}

// Signal sends the process a signal. After os.Kill it waits for its end.
func (s *Seaweed) Signal(signal os.Signal) {
	if err := s.server.Process.Signal(signal); err != nil {
		s.t.Fatal(err)
	}
	if signal == os.Kill {
		_ = s.server.Wait() // it has been killed
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
