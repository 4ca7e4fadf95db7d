package archiver_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/shelf/shelftest"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

const policies, rounds = 100, 20

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// site is a real cluster.
type site struct {
	t testing.TB
	*nodetest.Cluster
	*client.Client
	// versions has each round's last.
	versions []client.Version
}

func start(t testing.TB, groups int, create node.InitFunc, tune ...func(*node.Options)) *site {
	t.Helper()
	c := nodetest.StartWith(t, 3, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = groups
		return create(fs, o)
	}, tune...)
	return &site{t: t, Cluster: c, Client: c.Dial()}
}

func value(policy, round int) string {
	return fmt.Sprintf(`{"premium":%d,"terms":%q}`, round, strings.Repeat(fmt.Sprint("clause ", policy), 80))
}

func (s *site) fill() {
	for round := range rounds {
		var writes []client.Write
		for i := range policies {
			writes = append(writes, client.Write{Op: client.OpPut, Key: fmt.Sprint("policy/", i), Value: []byte(value(i, round)), Actor: fmt.Sprint("job-", round), Overwrite: true})
		}
		var last client.Version
		for _, result := range s.Write(s.t.Context(), writes) {
			last = max(last, must(result.Version, result.Err))
		}
		s.versions = append(s.versions, last)
	}
}

func (s *site) await(what string, done func() bool) {
	s.t.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			s.t.Fatalf("still waiting for %s: %v", what, s.status().Advice)
		}
	}
}

func (s *site) status() *recantpb.StatusResponse {
	return must(s.Service().Status(s.t.Context(), &recantpb.StatusRequest{}))
}

// archiveTo returns when the nodes, which must have some files of a name, have none.
func (s *site) archiveTo(location, name string) {
	left := func() int {
		return len(must(filepath.Glob(filepath.Join(s.Dir, "*", "data", "store", "history", "*", name))))
	}
	s.await("the segments to be written", func() bool { return left() > 0 })
	must(s.Service().Configure(s.t.Context(), &recantpb.ConfigureRequest{Archive: location, KeepLocalS: 1}))
	s.await("the segments to leave", func() bool { return left() == 0 })
}

// restart empties the caches.
func (s *site) restart() {
	for i := range 3 {
		s.Stop(i)
		s.Restart(i)
		s.AwaitReady(i)
	}
}

func (s *site) audit(round int) error {
	page, err := s.Service().Audit(s.t.Context(), &recantpb.AuditRequest{Actors: []string{fmt.Sprint("job-", round)}, Limit: 1000, Before: true})
	if err != nil {
		return err
	}
	for _, c := range page.Changes {
		var i int
		if must(fmt.Sscanf(c.Key, "policy/%d", &i)); string(c.Value) != value(i, round) || round > 0 && string(c.Before) != value(i, round-1) {
			s.t.Fatalf("round %d has %v", round, c)
		}
	}
	if len(page.Changes) != policies {
		s.t.Fatalf("round %d has %d changes", round, len(page.Changes))
	}
	return nil
}

// requireAllHistory reads it in each of the ways that a user can.
func (s *site) requireAllHistory(checkpoint []byte) {
	for round, version := range s.versions {
		if err := s.audit(round); err != nil {
			s.t.Fatal(err)
		}
		past := must(s.Service().Read(s.t.Context(), &recantpb.ReadRequest{Keys: []string{"policy/7"}, AsOf: uint64(version)}))
		if got := string(past.Records[0].Value); got != value(7, round) {
			s.t.Fatalf("after round %d the policy was %s", round, got)
		}
	}
	if v := must(s.Evidence().Verify(s.t.Context(), &recantpb.VerifyRequest{Checkpoint: checkpoint})); !v.Intact || v.Changes < policies*rounds {
		s.t.Fatal(v)
	}
}

func (s *site) checkpoint() []byte {
	return must(s.Evidence().CreateCheckpoint(s.t.Context(), &recantpb.CreateCheckpointRequest{})).Document
}

func TestHistoryInS3(t *testing.T) {
	t.Parallel()
	s3 := shelftest.StartSeaweed(t, "history")
	s := start(t, 2, node.Init, func(o *node.Options) {
		o.Store.BlockBytes, o.Store.SegmentBytes, o.Store.RecentSegments = 1<<10, 2<<10, 2
		o.OpenShelf = func(location string) (shelf.Shelf, error) { return shelf.Open(location, s3) }
	})
	for _, location := range []string{"s3://", "s3://no_such*bucket/harbor", "relative/folder"} {
		if _, err := s.Service().Configure(t.Context(), &recantpb.ConfigureRequest{Archive: location}); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("an archive at %q: %v", location, err)
		}
	}
	s.fill()
	checkpoint := s.checkpoint()
	s.archiveTo("s3://history/harbor", "[md][ea]ta-00000[0-4]-*.seg")
	s.requireAllHistory(checkpoint)
}

// A restore cuts segments at the default size, so this has one of those.
func TestALostBundleIsPutBackFromABackup(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s, vault, backups := start(t, 1, node.Init), t.TempDir(), must(shelf.Open(t.TempDir(), shelf.S3Config{}))
	s.fill()
	noise, random := make([]byte, 700<<10), rand.NewChaCha8([32]byte{})
	for range 40 {
		must(random.Read(noise))
		result := s.Write(t.Context(), []client.Write{{Op: client.OpPut, Key: "scan", Value: must(json.Marshal(noise)), Overwrite: true}})[0]
		must(result.Version, result.Err)
	}
	for i := range 300 { // so that the last block of change records is a later one
		result := s.Write(t.Context(), []client.Write{{Op: client.OpPut, Key: fmt.Sprint("a/later/record/with/a/long/key/", i), Value: []byte("1")}})[0]
		must(result.Version, result.Err)
	}
	checkpoint := s.checkpoint()
	const first = "copy-000000-*.seg"
	s.archiveTo(vault, first)
	taken := must(backup.Take(t.Context(), s.Backups(), backups, false, &backup.Progress{}))

	if err := os.RemoveAll(filepath.Join(vault, "bundles")); err != nil {
		t.Fatal(err)
	}
	lost := func() bool { return strings.Contains(strings.Join(s.status().Advice, ""), "missing or altered") }
	s.await("the alert", lost)
	s.restart()
	hasty := *s
	hasty.Client = must(client.Dial(t.Context(), client.Config{Token: s.Token, Addrs: []string{s.Layout.Nodes[0].GRPC}, RetryFor: 5 * time.Second}))
	defer hasty.Close()
	if err := hasty.audit(0); client.CodeOf(err) != client.CodeUnavailable || !strings.Contains(err.Error(), vault) {
		t.Fatalf("an audit of lost history: %v", err)
	}

	spare := start(t, 0, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		return taken.Restore(t.Context(), o, &backup.Progress{})
	})
	spare.archiveTo(vault, first)
	s.await("the alert to end", func() bool { return !lost() })
	s.requireAllHistory(checkpoint)
}

// full is a shelf that takes no bundles while refusing is set.
type full struct {
	shelf.Shelf
	refusing *atomic.Bool
}

func (s full) Put(ctx context.Context, name string, data []byte) error {
	if s.refusing.Load() && strings.HasPrefix(name, "bundles/") {
		return errors.New("the quota is used up")
	}
	return s.Shelf.Put(ctx, name, data)
}

func TestHistoryThatCannotLeaveIsOverdue(t *testing.T) {
	t.Parallel()
	var refusing atomic.Bool
	refusing.Store(true)
	s := start(t, 1, node.Init, func(o *node.Options) {
		o.Store.BlockBytes, o.Store.SegmentBytes = 1<<10, 8<<10
		o.OpenShelf = func(location string) (shelf.Shelf, error) {
			opened, err := shelf.Open(location, shelf.S3Config{})
			return full{opened, &refusing}, err
		}
	})
	overdue := func() (some bool) {
		for _, n := range s.Layout.Nodes {
			reply, err := http.Get(n.URL() + "/metrics")
			if err != nil {
				t.Fatal(err)
			}
			some = some || !strings.Contains(string(must(io.ReadAll(reply.Body))), "\nrecant_archive_overdue_seconds 0\n")
			reply.Body.Close()
		}
		return some
	}
	if s.fill(); overdue() {
		t.Error("history is overdue with no archive")
	}
	must(s.Service().Configure(t.Context(), &recantpb.ConfigureRequest{Archive: t.TempDir(), KeepLocalS: 1}))
	s.await("history to be overdue", overdue)
	refusing.Store(false)
	s.await("the archive to catch up", func() bool { return !overdue() })
}
