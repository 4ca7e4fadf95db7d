package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// TestEveryStateMeetsItsDeclaredFate reads the nodes' own stores before and after each event. A new state fails it until
// useEverything gives it rows. A lock lasts only while its transaction is held up, so it is found by the write that it holds.
func TestEveryStateMeetsItsDeclaredFate(t *testing.T) {
	slow.Test(t)
	t.Run("a split", func(t *testing.T) { crossWithEverything(t, checkSplit) })
	t.Run("a backup and a restore", func(t *testing.T) { crossWithEverything(t, checkBackupAndRestore) })
	t.Run("a recovery", func(t *testing.T) { crossWithEverything(t, checkRecovery) })
	t.Run("a recovery that sets a group back", func(t *testing.T) { runRevival(t, checkRepairs) })
}

// useEverything gives rows to every state but the locks and the last repair.
func (s *scenario) useEverything() {
	via := s.machines[0]
	vault := s.useArchive(time.Second)
	answer(s, api.CreateIndex, &recantpb.CreateIndexRequest{Name: "premiums", Prefix: "claim/", Field: "premium"})
	s.must(declare(via, "customer/"))
	answer(s, api.SetGuard, &recantpb.SetGuardRequest{Guard: &recantpb.Guard{
		Name: "premium", Prefix: new("claim/"), Rule: "has(after.premium)", MaxChangesPerRun: new(uint64(1e6)), Mode: recantpb.GuardMode_GUARD_MODE_SUSPEND,
	}})
	put(via, &recantpb.Write{Key: "claim/bad", Value: []byte("{}"), Actor: "careless"})
	batch := &recantpb.WriteRequest{}
	for i := range 600 {
		key := fmt.Sprint("claim/", i)
		batch.Writes = append(batch.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key), Run: fmt.Sprint("run", i%20), IdempotencyKey: []byte(key)})
	}
	answer(s, api.Write, batch)
	answer(s, api.Transact, settingAll("1", s.keyInGroup("pair/", 0), s.keyInGroup("pair/", 1)))
	s.awaitRollback(answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "run0", AllTime: true}}).Id)
	answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
	for _, on := range []bool{true, false} {
		_, err := callService(via, recantpb.NewBackupsClient, recantpb.BackupsClient.SetReadOnly, &recantpb.SetReadOnlyRequest{ReadOnly: on})
		s.must(err)
	}
	askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{})
	_, err := callService(via, recantpb.NewBackupsClient, recantpb.BackupsClient.FinishBackup, &recantpb.FinishBackupRequest{Cut: uint64(time.Now().UnixNano())})
	s.must(err)
	s.await(func() error {
		if len(vault.Bundles()) == 0 {
			return errors.New("the archive is empty")
		}
		return nil
	})
	time.Sleep(12 * time.Second) // finished tasks leave the agenda
}

func crossWithEverything(t *testing.T, check func(x *crossing, before holdings)) {
	cross(t, func(x *crossing) {
		x.recover(x.machines[0])
		x.awaitHealth()
		x.useEverything()
		before := x.holdings(x.machines...)
		for _, state := range store.States() {
			if len(before.of(state)) == 0 && state != store.LocksState {
				t.Fatalf("useEverything leaves no row of %s", state.Name)
			}
		}
		x.awaitRest()
		x.locker, _ = x.roles()
		x.coordinator = x.except(x.locker)[0]
		time.Sleep(10 * time.Second) // holdAt takes any slow write for a locked one, so the nodes must be over their start
		mustCall(x.coordinator, api.Transact, settingAll("0", x.anchor, x.locked))
		check(x, before)
		x.await(func() error { _, err := get(x.locker, x.locked); return err })
		x.requireValue(x.locker, x.locked, valueAfter(decided))
	})
}

func checkSplit(x *crossing, before holdings) {
	end := x.strand(decided)
	_, _ = call(x.locker, api.Configure, &recantpb.ConfigureRequest{LeastGroups: 20}) // it takes effect, but its record may be for the group that is down
	x.await(func() error {
		routes := answer(x.scenario, api.Routes, &recantpb.RoutesRequest{})
		if len(routes.Groups) <= x.groups {
			return fmt.Errorf("there are %d groups", len(routes.Groups))
		}
		return nil
	})
	end()
	x.awaitGroups(20)
	after := x.holdings(x.machines...)
	var layout cluster.Layout
	x.must(strict.JSON([]byte(after[cluster.ControlGroup][rowName{store.Control, "layout"}]), &layout))
	for _, state := range store.States() {
		for parent := range before {
			rows := before.of(state, parent)
			switch {
			case parent == cluster.ControlGroup || state.Split == store.NeverSplit:
				if len(rows) > 0 && (parent != cluster.ControlGroup || state.Split != store.NeverSplit) {
					x.t.Errorf("%s has rows of %s", layout.Describe(parent), state.Name)
				}
			case !layout.Ended(parent):
				x.t.Fatalf("%s was not split", layout.Describe(parent))
			case state.Split == store.ToEveryChild:
				for _, child := range layout.HeirsOf(parent).Groups() {
					x.requireRows(state, "a child", after.of(state, child), rows)
				}
			default:
				x.requireRows(state, "the children", after.of(state, layout.HeirsOf(parent).Groups()...), rows)
			}
		}
	}
}

// rowTap notes the rows that a backup is given.
type rowTap struct {
	recantpb.BackupsClient
	mu   sync.Mutex
	rows map[rowName]string
}

func (c *rowTap) ReadBackupRows(ctx context.Context, req *recantpb.ReadBackupRowsRequest, _ ...grpc.CallOption) (*recantpb.BackupRows, error) {
	page, err := c.BackupsClient.ReadBackupRows(ctx, req)
	c.mu.Lock()
	defer c.mu.Unlock()
	return page, errors.Join(err, store.EachRow(page.GetData(), func(t store.Table, row store.Row) error {
		c.rows[rowName{t, row.Key}] = string(row.Value)
		return nil
	}))
}

func checkBackupAndRestore(x *crossing, before holdings) {
	place, err := shelf.Open(x.t.TempDir(), shelf.S3Config{})
	x.must(err)
	tap := &rowTap{rows: map[rowName]string{}}
	x.holdAt(decided, 500*time.Millisecond)
	taken, err := callService(x.locker, recantpb.NewBackupsClient, func(c recantpb.BackupsClient, ctx context.Context, full bool, _ ...grpc.CallOption) (*backup.Backup, error) {
		tap.BackupsClient = c
		return backup.Take(ctx, tap, place, full, &backup.Progress{})
	}, false)
	x.must(err)
	<-x.answered

	options := node.InitOptions{Dir: x.t.TempDir(), Replicas: 1, Groups: 2 * x.groups, Nodes: []cluster.Node{{Name: "n1", HTTP: "127.0.0.1:1", GRPC: "127.0.0.1:2", Peer: "127.0.0.1:3"}}}
	_, _, err = taken.Restore(x.t.Context(), options, &backup.Progress{})
	x.must(err)
	backedUp, loaded := holdings{0: tap.rows}, holdings{}
	x.must(loaded.add(vfs.Default, node.StoreDir(filepath.Join(options.Dir, "n1"))))
	x.restoreAll(taken, 2*x.groups)
	x.await(func() error {
		_, err := call(x.locker, api.Query, &recantpb.QueryRequest{Index: "premiums", Equals: []byte("1200")})
		return err
	})
	running := x.holdings(x.machines...)

	for _, state := range store.States() {
		if kept := len(backedUp.of(state)) > 0; kept != (state.Backup == store.Kept) {
			x.t.Errorf("that the backup has rows of %s is %v", state.Name, kept)
		} else if kept {
			x.requireRows(state, "the backup", backedUp.of(state), before.of(state))
		}
		switch state.Restore {
		case store.Loaded:
			x.requireRows(state, "the restored cluster", loaded.of(state), backedUp.of(state))
		case store.MadeAnew:
			for g := range running {
				if g != cluster.ControlGroup && len(running.of(state, g)) == 0 {
					x.t.Errorf("the restored group %d has no rows of %s", g, state.Name)
				}
			}
		case store.Empty:
			if rows := loaded.of(state); len(rows) > 0 {
				x.t.Errorf("the restored cluster has the rows %q of %s", rows, state.Name)
			}
		}
	}
}

func checkRecovery(x *crossing, before holdings) {
	x.strand(decided)
	x.destroy(x.deciders[1:]...)
	x.standIn(x.decider, x.deciders[1:]...)
	x.recoverWithLoss(x.locker)
	x.awaitRest()
	after := x.holdings(x.machines...)
	for _, state := range store.States() {
		for g := range before {
			rows := before.of(state, g)
			if state.Recovery != store.BegunAnew {
				x.requireRows(state, "a recovered group", after.of(state, g), rows)
			}
			for _, name := range rows {
				if state.Recovery == store.BegunAnew && after[g][name] == before[g][name] {
					x.t.Errorf("the row %q of %s has outlasted a recovery", name.key, state.Name)
				}
			}
		}
	}
}

// checkRepairs has one group miss everything. It must get back the settings that the others have.
func checkRepairs(r *lossAhead) {
	r.whileAway(r.useEverything)
	time.Sleep(5 * time.Second)
	after := r.holdings(r.machines...)
	for _, state := range store.States() {
		if state.Recovery != store.Repaired || state.Split != store.ToEveryChild {
			continue
		}
		if len(after.of(state)) == 0 {
			r.t.Errorf("no group has rows of %s", state.Name)
		}
		r.requireRows(state, "the group that was set back", after.of(state, 0), after.of(state))
	}
}

type rowName struct {
	table store.Table
	key   string
}

// holdings are the rows of each group.
type holdings map[cluster.GroupID]map[rowName]string

// holdings stops some machines to read their stores, and starts them again.
func (s *scenario) holdings(machines ...*machine) holdings {
	for _, m := range machines {
		m.stop()
	}
	all := holdings{}
	for _, m := range machines {
		disk, _ := m.disk.Mount()
		s.must(all.add(disk, node.StoreDir("/")))
	}
	startAll(machines...)
	s.awaitHealth()
	return all
}

func (h holdings) add(fs vfs.FS, dir string) (err error) {
	st, err := store.Open(fs, dir, nil, store.Options{CacheBytes: 1 << 20, Unpaced: true, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, st.Close()) }()
	for _, g := range st.Groups() {
		h[g.ID()] = map[rowName]string{}
		for t := range 256 {
			for row, err := range g.Rows(store.Table(t), "", "") {
				if err != nil || store.StateOf(store.Table(t), row.Key) == nil {
					return errors.Join(err, fmt.Errorf("the row %q of table %d is unreadable or not declared", row.Key, t))
				}
				h[g.ID()][rowName{store.Table(t), row.Key}] = string(row.Value)
			}
		}
	}
	return nil
}

// of names a state's rows in some groups or, given none, in all.
func (h holdings) of(state *store.State, groups ...cluster.GroupID) (names []rowName) {
	if groups == nil {
		groups = slices.Collect(maps.Keys(h))
	}
	for _, g := range groups {
		for name := range h[g] {
			if store.StateOf(name.table, name.key) == state {
				names = append(names, name)
			}
		}
	}
	return names
}

// requireRows passes over the rows that only save a leader some reading, which each child makes for itself.
func (s *scenario) requireRows(state *store.State, holder string, got, want []rowName) {
	s.t.Helper()
	for _, name := range want {
		own := name.table == store.Rollbacks && (strings.HasPrefix(name.key, term.RosterRows) || strings.HasPrefix(name.key, system.DatedRows))
		if !own && !slices.Contains(got, name) {
			s.t.Errorf("the row %q of %s is not in %s", name.key, state.Name, holder)
			return
		}
	}
}
