package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// site is a real cluster, and a client with every role.
type site struct {
	t *testing.T
	*nodetest.Cluster
	*client.Client
}

func start(t *testing.T, nodes int) *site { return startWith(t, nodes, node.Init) }

func startWith(t *testing.T, nodes int, create node.InitFunc, tune ...func(*node.Options)) *site {
	c := nodetest.StartWith(t, nodes, create, tune...)
	return &site{t, c, c.Dial()}
}

func restore(t *testing.T, b *backup.Backup, nodes int) *site { return regroup(t, b, nodes, 0) }

func regroup(t *testing.T, b *backup.Backup, nodes, groups int) *site {
	return startWith(t, nodes, func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = groups
		return b.Restore(t.Context(), o, &backup.Progress{})
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func all[T any](seq iter.Seq2[T, error]) (items []T) {
	for item, err := range seq {
		items = append(items, must(item, err))
	}
	return items
}

func folderShelf(dir string) shelf.Shelf { return must(shelf.Open(dir, shelf.S3Config{})) }

func (s *site) take(to shelf.Shelf) (*backup.Backup, *backup.Progress) {
	sent := &backup.Progress{}
	return must(backup.Take(s.t.Context(), s.Backups(), to, false, sent)), sent
}

func policy(i int) string { return fmt.Sprint("policy/", i) }

// put overwrites the policies below end, in the name of an actor.
func (s *site) put(actor string, end int) {
	for first := 0; first < end; first += 5000 {
		var writes []client.Write
		for i := first; i < min(end, first+5000); i++ {
			value := fmt.Appendf(nil, `{"premium":%d,"by":%q}`, i, actor)
			ownKey := fmt.Sprint(rand.Uint64()) // so that the write leaves a row
			writes = append(writes, client.Write{Op: client.OpPut, Key: policy(i), Value: value, Overwrite: true, Actor: actor, IdempotencyKey: ownKey})
		}
		for _, result := range s.Write(s.t.Context(), writes) {
			must(result.Version, result.Err)
		}
	}
}

// putNoise gives the first group so many records of 0.9 MiB that do not compress.
func (s *site) putNoise(records int) {
	noise, dice := make([]byte, 700<<10), rand.NewChaCha8([32]byte{})
	for i := 0; records > 0; i++ {
		if s.Layout.GroupOf(policy(i)) == 0 {
			must(dice.Read(noise))
			must(s.Put(s.t.Context(), client.Write{Key: policy(i), Value: must(json.Marshal(noise)), Overwrite: true}))
			records--
		}
	}
}

// interposed is a shelf that calls a function before each read.
type interposed struct {
	shelf.Shelf
	beforeGet func()
}

func (s *interposed) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	s.beforeGet()
	return s.Shelf.Get(ctx, name, limit)
}

// history returns the changes to records up to a cut, or with none, all of them.
func (s *site) history(prefix string, cut uint64) []*recantpb.Change {
	req := &recantpb.AuditRequest{Prefix: prefix, Limit: recantpb.MaxPageRows}
	if cut != 0 {
		req.To = cut + 1
	}
	return all(s.Audit(s.t.Context(), req))
}

// wantCopyOf checks that the site has exactly the original's history up to a backup's cut, on every replica.
func (s *site) wantCopyOf(original *site, b *backup.Backup) {
	s.t.Helper()
	for _, prefix := range []string{"", recantpb.SystemPrefix} {
		got, want := s.history(prefix, uint64(b.Cut())), original.history(prefix, uint64(b.Cut()))
		if !proto.Equal(&recantpb.AuditResponse{Changes: got}, &recantpb.AuditResponse{Changes: want}) {
			s.t.Errorf("the restored history under %q differs: %d changes, and the original has %d", prefix, len(got), len(want))
		}
	}
	changes, _ := b.Size()
	if v := must(s.Evidence().Verify(s.t.Context(), &recantpb.VerifyRequest{Checkpoint: b.Signed, Key: b.Key()})); !v.Intact || v.Changes != changes {
		s.t.Errorf("verifying %d changes: %v", changes, v)
	}
}
