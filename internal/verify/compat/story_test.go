package compat_test

import (
	"cmp"
	"crypto/sha512"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// notes is what an archive says of itself. Old archives are read with it, so it may only gain fields.
type notes struct {
	Time time.Time
	// Format is 0 in archives before format 4.
	Format cluster.Format
	// The stores hold all of the bad day, up to TailAfter. From TailFrom on, changes are only in the logs.
	TailAfter, TailFrom uint64

	AdminToken, GoodToken, RevokedToken string
	// Checkpoint was signed by Key.
	Checkpoint []byte
	Key        string

	// Undone is the complete rollback of rate-fix-7, and Plan a dry run against tax-fix-2.
	Undone, Plan string
	// Fees is a complete rollback of transactions. Archives before format 3 have none.
	Fees string
	// Marked is a plan that marks its damage, and Replayed a rollback that is half replayed. Archives before format 5 have neither.
	Marked, Replayed string
	// Tainted is a version that rate-fix-7 wrote.
	Tainted client.Ref
	// Repeatable has the results of the writes in repeatable.
	Repeatable []client.Version

	Answers []answer
}

const policies = 60

func policy(i int) string { return fmt.Sprintf("policy/%02d", i) }

func put(actor, key, value string, reads ...client.Ref) client.Write {
	return client.Write{Op: client.OpPut, Actor: actor, Key: key, Value: []byte(value), Overwrite: true, Reads: reads}
}

func patch(actor, key, fields string) client.Write {
	return client.Write{Op: client.OpPatch, Actor: actor, Run: actor + "/1", Reason: "as asked", Key: key, Value: []byte(fields), Unconditional: true}
}

func remove(actor, key string) client.Write {
	return client.Write{Op: client.OpDelete, Actor: actor, Key: key, Overwrite: true}
}

// repeatable has a write that is recognized by its change, and one that needs a row.
var repeatable = []client.Write{
	{Op: client.OpPut, Key: "once/created", Value: []byte(`1`), IdempotencyKey: "first"},
	{Op: client.OpPut, Key: "once/overwritten", Value: []byte(`2`), Overwrite: true, IdempotencyKey: "second"},
}

func (s *site) write(writes ...client.Write) (versions []client.Version) {
	for _, result := range s.Write(s.t.Context(), writes) {
		versions = append(versions, must(result.Version, result.Err))
	}
	return versions
}

// each writes to the policies from first up to end.
func (s *site) each(first, end int, write func(key string) client.Write) []client.Version {
	var writes []client.Write
	for i := first; i < end; i++ {
		writes = append(writes, write(policy(i)))
	}
	return s.write(writes...)
}

func (s *site) undo(actor string, dryRun bool) string {
	req := &pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{actor}, AllTime: true}, Reason: "a bad day", DryRun: dryRun, SuspendActor: !dryRun}
	return must(s.CreateRollback(s.t.Context(), req)).Id
}

func (s *site) wantCounts(rollback string, want *pb.RollbackCounts) {
	s.t.Helper()
	must(s.WaitRollback(s.t.Context(), rollback, nil))
	got := must(s.Rollback(s.t.Context(), rollback)).Counts
	if want = proto.CloneOf(want); got.Deleted == nil { // the pass began before format 3
		want.Deleted = nil
	} else {
		want.Deleted = new(want.GetDeleted())
	}
	if !proto.Equal(got, want) {
		s.t.Errorf("the rollback's counts are {%v}, want {%v}", got, want)
	}
}

func (s *site) resolve(rollback, key string, action pb.ResolveAction, value []byte) {
	version := must(s.Get(s.t.Context(), key)).Version
	must(s.Resolve(s.t.Context(), &pb.ResolveRequest{Id: rollback, Key: key, Action: action, IfVersion: uint64(version), Value: value, Reason: "reviewed"}))
}

// writeStory fills dir with a cluster that has stored one of everything, and its backups.
func writeStory(t *testing.T, dir string) *notes {
	_, token, err := node.Init(vfs.Default, node.InitOptions{Dir: filepath.Join(dir, clusterDir), Nodes: members(), Groups: 2})
	check(err)
	// These sizes make the stores seal segments and compress fragments.
	s := start(t, filepath.Join(dir, clusterDir), token, store.Options{BlockBytes: 512, SegmentBytes: 2 << 10, MemoryBytes: 1})
	ctx, n := t.Context(), &notes{AdminToken: token, Format: cluster.Supported.Newest}

	s.writeRecords()
	s.keepBooks(n)
	s.haveBadDay(n)
	s.setGuards()
	s.markDamage(n)
	s.replayHalf(n)
	n.TailAfter = uint64(s.After())
	s.administer(n)
	first := must(backup.Take(ctx, s.Backups(), backups(dir), false, new(backup.Progress)))
	must(backup.TakeImages(ctx, s.Backups(), first, true, new(backup.Progress)))
	s.write(put("ann", "note/last", `"checkpointed"`))
	time.Sleep(31 * time.Second) // the stores checkpoint

	n.TailFrom = uint64(client.VersionAt(time.Now()))
	s.each(40, 50, func(key string) client.Write { return patch("typo-fix", key, `{"holder":"?"}`) })
	s.write(patch("bob", policy(40), `{"holder":"Bob"}`), remove("ann", "note/last"))
	typos := s.undo("typo-fix", false)
	s.wantCounts(typos, &pb.RollbackCounts{Targets: 10, Keys: 10, Reverted: 9, Conflict: 1, Open: 1})
	s.resolve(n.Undone, policy(4), pb.ResolveAction_RESOLVE_ACTION_KEEP, nil)
	s.payInterest()
	for i := range 4 { // a fragment of this size is compressed whole, unless it fills a block
		s.write(client.Write{Op: client.OpPut, Key: fmt.Sprint("note/wordy", i), Value: []byte(`1`), Reason: strings.Repeat("again ", 125)})
	}
	n.Repeatable = s.write(repeatable...)

	n.Checkpoint = must(s.Evidence().CreateCheckpoint(ctx, &pb.CreateCheckpointRequest{})).Document
	n.Key = must(s.Evidence().GetSigningKey(ctx, &pb.GetSigningKeyRequest{})).Key
	n.Answers = s.interview()
	if images, newer := must(backup.Take(ctx, s.Backups(), backups(dir), false, new(backup.Progress))).Imaged(); images == 0 || newer == 0 {
		t.Errorf("the last backup has %d bytes of images, and %d of history after them", images, newer)
	}
	s.crash()
	n.Time = time.Now()
	return n
}

func (s *site) writeRecords() {
	s.each(0, policies, func(key string) client.Write {
		terms := fmt.Sprintf("%0*x", 128+500*int(key[len(key)-1]%2), sha512.Sum512([]byte(key))) // small and large values are stored apart
		return put("import", key, fmt.Sprintf(`{"holder":"Zoë 保険","premium":1200,"tax":0,"cover":[{"kind":"fire","limit":1e6}],"terms":%q}`, terms))
	})
	for i := range 80 { // enough deltas for a whole value to be stored again
		s.write(patch("meter", policy(policies-1), fmt.Sprintf(`{"reading":%d}`, i)))
	}
	s.write(put("ann", "note/large", fmt.Sprintf(`"%020000d"`, 7)), put("ann", "note/gone", `true`), put("ann", "note/back", `[]`))
	s.write(remove("ann", "note/gone"), remove("ann", "note/back"))
	s.write(put("bob", "note/back", `[1.50,null]`))
}

// haveBadDay leaves every outcome, both kinds of conflict both open and resolved, and every way to resolve one.
func (s *site) haveBadDay(n *notes) {
	ctx := s.t.Context()
	bad := s.each(0, 30, func(key string) client.Write { return patch("rate-fix-7", key, `{"premium":9999}`) })
	s.write(put("rate-fix-7", "policy/bogus", `{}`), remove("rate-fix-7", policy(30)))
	n.Tainted = client.Ref{Key: policy(20), Version: bad[20]}
	s.each(0, 16, func(key string) client.Write {
		return patch("ann", key, cmp.Or(map[string]string{policy(15): `{"premium":9000}`}[key], `{"tax":7}`))
	})
	scanned := put("billing", "invoice/2", `{"due":9999}`)
	scanned.Scans = []client.ScanRange{{Prefix: "policy/", After: policy(19), Through: policy(20), AsOf: bad[20]}}
	invoice := s.write(put("billing", "invoice/1", `{"due":9999}`, n.Tainted), scanned)[0]
	s.write(put("mailer", "letter/1", `"please pay"`, client.Ref{Key: "invoice/1", Version: invoice}))

	one := &pb.Selector{Changes: []*pb.Ref{{Key: policy(29), Version: uint64(bad[29])}}}
	s.wantCounts(must(s.CreateRollback(ctx, &pb.CreateRollbackRequest{Select: one})).Id, &pb.RollbackCounts{Targets: 1, Keys: 1, Reverted: 1})
	n.Undone = s.undo("rate-fix-7", false)
	s.wantCounts(n.Undone, &pb.RollbackCounts{Targets: 32, Keys: 32, Reverted: 15, Conflict: 16, AlreadyUndone: 1, Derived: 3, Open: 19, Deleted: new(uint64(1))})

	s.resolve(n.Undone, policy(0), pb.ResolveAction_RESOLVE_ACTION_KEEP, nil)
	s.resolve(n.Undone, policy(1), pb.ResolveAction_RESOLVE_ACTION_RESTORE, nil)
	s.resolve(n.Undone, policy(2), pb.ResolveAction_RESOLVE_ACTION_MERGE, nil)
	s.resolve(n.Undone, "invoice/2", pb.ResolveAction_RESOLVE_ACTION_SET, []byte(`{"due":1200}`))
	for _, dryRun := range []bool{true, false} {
		job := must(s.CreateResolution(ctx, &pb.CreateResolutionRequest{
			Id: n.Undone, Filter: &pb.ConflictFilter{Prefix: "policy/1"}, Action: pb.ResolveAction_RESOLVE_ACTION_MERGE, DryRun: dryRun,
		}))
		if got := must(s.WaitResolution(ctx, n.Undone, job.Id, nil)).Counts; got.Resolved != 5 || got.NotMergeable != 1 {
			s.t.Errorf("the bulk merge gave {%v}", got)
		}
	}

	s.each(50, 55, func(key string) client.Write { return patch("tax-fix-2", key, `{"tax":-1}`) })
	s.write(patch("bob", policy(50), `{"holder":"Bob"}`))
	n.Plan = s.undo("tax-fix-2", true)
	s.wantCounts(n.Plan, planCounts)
	dropped := s.undo("meter", true)
	must(s.WaitRollback(ctx, dropped, nil))
	must(s.ControlRollback(ctx, dropped, pb.RollbackAction_ROLLBACK_ACTION_CANCEL))
}

var planCounts = &pb.RollbackCounts{Targets: 5, Keys: 5, Reverted: 4, Conflict: 1, Open: 1}

// administer writes the system's own records.
func (s *site) administer(n *notes) {
	ctx, api := s.t.Context(), s.Service()
	must(api.RotateKeys(ctx, &pb.RotateKeysRequest{}))
	issue := &pb.IssueTokenRequest{Subject: "clerk", Roles: []string{"reader"}, Prefixes: []string{"policy/"}}
	good, revoked := must(api.IssueToken(ctx, issue)), must(api.IssueToken(ctx, issue))
	n.GoodToken, n.RevokedToken = good.Token, revoked.Token
	must(api.Revoke(ctx, &pb.RevokeRequest{Id: revoked.Id}))
	must(api.Configure(ctx, &pb.ConfigureRequest{ReplaceAfterS: 3600}))
	for _, on := range []bool{true, false} {
		must(api.SetSecondOperator(ctx, &pb.SetSecondOperatorRequest{Required: on}))
		must(api.SetSuspension(ctx, &pb.SetSuspensionRequest{Actor: "bob", Suspended: on}))
	}
}

// carryOn has new work build on each kind of stored state. It must suit every archive's story.
func (s *site) carryOn(n *notes) {
	t, ctx := s.t, s.t.Context()
	if _, err := s.Put(ctx, put("rate-fix-7", "policy/new", `{}`)); client.CodeOf(err) != client.CodeActorSuspended {
		t.Errorf("a suspended actor's write gave %v", err)
	}

	// The old trace follows a new reader of a bad version, and an old conflict can be merged.
	s.write(put("billing", "invoice/3", `{"due":9999}`, n.Tainted))
	s.resolve(n.Undone, policy(5), pb.ResolveAction_RESOLVE_ACTION_MERGE, nil)
	s.wantCounts(n.Undone, &pb.RollbackCounts{Targets: 32, Keys: 32, Reverted: 15, Conflict: 16, AlreadyUndone: 1, Derived: 4, Open: 9, Resolved: 11, Deleted: new(uint64(1))})
	s.wantFields(policy(5), `"premium":1200,"tax":7`)

	must(s.ControlRollback(ctx, n.Plan, pb.RollbackAction_ROLLBACK_ACTION_START))
	s.wantCounts(n.Plan, planCounts)
	s.wantFields(policy(51), `"premium":1200,"tax":0`)

	// A new rollback, of an actor with both old and new changes.
	s.each(55, policies, func(key string) client.Write { return patch("meter", key, `{"tax":1}`) })
	s.wantFields(policy(policies-1), `"reading":79`)
	s.wantCounts(s.undo("meter", false), &pb.RollbackCounts{Targets: 85, Keys: 5, Reverted: 5})
	s.wantFields(policy(policies-1), `"premium":1200,"tax":0`)
	if n.Fees != "" {
		s.carryOnWithBooks(n)
	}
	if n.Marked != "" {
		s.carryOnWithSafeguards(n)
	}
	s.wantIntact(n)
}
