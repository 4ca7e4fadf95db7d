//go:build unix

package archiver_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/shelf/shelftest"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// keepEditing edits a record, and so keeps segments on their way to the archive. It returns the versions that were acknowledged.
func (s *site) keepEditing(key string) (stop func() []client.Version) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var versions []client.Version
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			version, err := s.Put(context.WithoutCancel(ctx), client.Write{Key: key, Value: []byte(value(len(versions), 0)), Overwrite: true})
			if err != nil {
				s.t.Errorf("edit %d: %v", len(versions), err)
				return
			}
			versions = append(versions, version)
		}
	})
	s.t.Cleanup(running.Wait)
	return func() []client.Version { cancel(); running.Wait(); return versions }
}

// requireOnlyThePastFails needs empty caches.
func (s *site) requireOnlyThePastFails(archive string) {
	hasty := *s
	hasty.Client = must(client.Dial(s.t.Context(), client.Config{Token: s.Token, Addrs: []string{s.Layout.Nodes[0].GRPC}, RetryFor: time.Second}))
	defer hasty.Close()
	s.await("an audit to name the archive", func() bool {
		err := hasty.audit(0)
		if client.CodeOf(err) != client.CodeUnavailable {
			s.t.Fatalf("an audit of archived history: %v", err)
		}
		return strings.Contains(err.Error(), archive)
	})
	for i := range policies {
		if got := string(must(s.Get(s.t.Context(), fmt.Sprint("policy/", i))).Value); got != value(i, rounds-1) {
			s.t.Fatalf("policy %d is %s", i, got)
		}
	}
}

// requireActorsOnKeys asks what is found one way in the archive, and another on the disk.
func (s *site) requireActorsOnKeys() {
	for from := range s.versions {
		for _, to := range []client.Version{s.versions[min(from+3, rounds-1)] + 1, 0} {
			req := &recantpb.AuditRequest{Keys: []string{"policy/3", "policy/7", "none"}, From: uint64(s.versions[from]) + 1, To: uint64(to)}
			want := 0
			for round := 0; round < rounds; round += 2 {
				if req.Actors = append(req.Actors, fmt.Sprint("job-", round)); round > from && (to == 0 || round <= from+3) {
					want += 2
				}
			}
			if to != 0 && req.From >= req.To {
				continue
			}
			if page := must(s.Service().Audit(s.t.Context(), req)); len(page.Changes) != want {
				s.t.Fatalf("%v found %d changes, and not %d", req, len(page.Changes), want)
			}
		}
	}
}

func TestARealS3ServerHangsDiesAndLies(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a server to start twice")
	}
	t.Parallel()
	const bucket, archive = "history", "s3://history/harbor"
	s3 := shelftest.NewSeaweed(t, bucket)
	s := start(t, 2, node.Init, func(o *node.Options) {
		o.Store.BlockBytes, o.Store.SegmentBytes, o.Store.RecentSegments = 1<<10, 2<<10, 2
		o.OpenShelf = func(location string) (shelf.Shelf, error) { return shelf.Open(location, s3.Config) }
	})
	s.fill()
	checkpoint := s.checkpoint()
	s.archiveTo(archive, "[md][ea]ta-00000[0-4]-*.seg")
	s.restart()

	stop := s.keepEditing("busy")
	s3.Signal(syscall.SIGSTOP)
	s.requireOnlyThePastFails(archive)
	s3.Signal(os.Kill)
	s.requireOnlyThePastFails(archive)
	s3.Start()
	s.await("the archive to answer", func() bool { return s.audit(0) == nil })
	edits := stop()

	sound := map[string][]byte{}
	put := func(name string, data []byte) {
		must(s3.Admin.PutObject(t.Context(), bucket, name, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{}))
	}
	for object := range s3.Admin.ListObjects(t.Context(), bucket, minio.ListObjectsOptions{Prefix: "harbor/bundles/", Recursive: true}) {
		data := must(io.ReadAll(must(s3.Admin.GetObject(t.Context(), bucket, must(object.Key, object.Err), minio.GetObjectOptions{}))))
		sound[object.Key] = bytes.Clone(data)
		data[len(data)/2]++
		put(object.Key, data[:len(data)-len(sound)%2*len(data)/2]) // every other one is cut short
	}
	alerted := func() bool { return strings.Contains(strings.Join(s.status().Advice, ""), "missing or altered") }
	s.await("the alert", alerted)
	s.restart()
	s.requireOnlyThePastFails(archive)
	for name, data := range sound {
		put(name, data)
	}

	s.requireAllHistory(checkpoint)
	s.requireActorsOnKeys()
	for i, version := range edits {
		past := must(s.Service().Read(t.Context(), &recantpb.ReadRequest{Keys: []string{"busy"}, AsOf: uint64(version)}))
		if got := string(past.Records[0].Value); got != value(i, 0) {
			t.Fatalf("edit %d was %s", i, got)
		}
	}
}
