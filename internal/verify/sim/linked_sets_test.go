package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/internal/tools/settler"
	"github.com/harbor-mutual/recant/recantpb"
)

// withDerivedPairs gives a test a rollback whose conflicts are n transactions of two keys.
func withDerivedPairs(t *testing.T, n int, test func(f *firm, id string, pairs [][]client.Ref)) {
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		f := s.openFirm(0)
		defer f.client.Close()
		rate, pairs := f.create(client.Write{Key: "rate", Value: []byte("9"), Run: "bad"}), make([][]client.Ref, n)
		for i := range pairs {
			pair := []client.Ref{{Key: fmt.Sprint("cash/", i)}, {Key: fmt.Sprint("savings/", i)}}
			made, err := f.client.Commit(s.t.Context(), client.Transaction{Writes: putsOver(pair...), Reads: []client.Ref{rate}})
			s.must(err)
			pair[0].Version, pair[1].Version, pairs[i] = made.Versions[0], made.Versions[1], pair
		}
		test(f, f.rollBack("bad"), pairs)
	})
}

func TestAValueIsNotSetBesideConflictsThatCannotMerge(t *testing.T) {
	withDerivedPairs(t, 1, func(f *firm, id string, pairs [][]client.Ref) {
		_, err := f.client.Resolve(f.t.Context(), &recantpb.ResolveRequest{
			Id: id, Key: pairs[0][0].Key, IfVersion: uint64(pairs[0][0].Version), Value: []byte("1"),
			Action: recantpb.ResolveAction_RESOLVE_ACTION_SET, Others: recantpb.ResolveAction_RESOLVE_ACTION_MERGE,
		})
		if open := f.openKeys(id); client.CodeOf(err) != client.CodeInvalid || len(open) != 2 {
			f.t.Errorf("got %v, and %q are open", err, open)
		}
	})
}

func TestAResolveIsRefusedIfItsPartnerWasSettledSinceTheReview(t *testing.T) {
	withDerivedPairs(t, 1, func(f *firm, id string, pairs [][]client.Ref) {
		own, partner := pairs[0][0], pairs[0][1]
		review := func() uint64 {
			return answer(f.scenario, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: own.Key}).AsOf
		}
		stale := review()
		answer(f.scenario, api.Resolve, &recantpb.ResolveRequest{Id: id, Key: partner.Key, IfVersion: uint64(partner.Version), Action: client.Restore, Alone: true})
		for _, req := range []*recantpb.ResolveRequest{
			{Action: client.Keep}, {Action: client.Restore}, {Action: recantpb.ResolveAction_RESOLVE_ACTION_SET, Value: []byte("1")},
			{Action: recantpb.ResolveAction_RESOLVE_ACTION_SET, Value: []byte("1"), Others: client.Keep},
		} {
			req.Id, req.Key, req.IfVersion, req.AsOf = id, own.Key, uint64(own.Version), stale
			if _, err := f.client.Resolve(f.t.Context(), req); client.CodeOf(err) != client.CodeVersionMismatch {
				f.t.Fatalf("%v got %v", req, err)
			}
		}
		f.must(f.client.Write(f.t.Context(), []client.Write{{Op: client.OpPut, Key: partner.Key, Value: []byte("2"), Overwrite: true}})[0].Err)
		fresh := review() // the partner is no longer linked, and may change
		f.must(f.client.Write(f.t.Context(), []client.Write{{Op: client.OpPut, Key: partner.Key, Value: []byte("3"), Overwrite: true}})[0].Err)
		answer(f.scenario, api.Resolve, &recantpb.ResolveRequest{Id: id, Key: own.Key, IfVersion: uint64(own.Version), Action: client.Keep, AsOf: fresh})
	})
}

func TestADryRunGivesLinkedConflictsOneFate(t *testing.T) {
	withDerivedPairs(t, 150, func(f *firm, id string, pairs [][]client.Ref) {
		ctx := f.t.Context()
		reviewed, err := f.client.ConflictsPage(ctx, &recantpb.ListConflictsRequest{Id: id})
		f.must(err)
		edit := func(pair []client.Ref) { f.must(f.client.Write(ctx, putsOver(pair[0]))[0].Err) }
		edit(pairs[0])
		job, err := f.client.CreateResolution(ctx, &recantpb.CreateResolutionRequest{Id: id, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, AsOf: reviewed.AsOf, DryRun: true})
		f.must(err)
		for _, pair := range pairs[1:] {
			edit(pair)
		}
		_, err = f.client.WaitResolution(ctx, id, job.Id, nil)
		f.must(err)
		if skipped := answer(f.scenario, api.ListSkips, &recantpb.ListSkipsRequest{Id: id, Job: job.Id}).Skipped; len(skipped) != 2 || skipped[0].Key != "cash/0" || skipped[1].Key != "savings/0" {
			f.t.Errorf("it skips %v", skipped)
		}
	})
}

func (f *firm) settleFile(c *client.Client, id, text string) error {
	file := intake.NewFile(strings.NewReader(text), intake.Options{Conflicts: true, Defaults: client.Write{Resolves: id}})
	defer file.Close()
	return (&settler.Settler{Client: c, Rollback: id, Alone: true, OnFailure: func(intake.Row, error) {}}).Run(f.t.Context(), file.Rows)
}

func TestAFileThatCannotBeSettledWholeDividesNoSet(t *testing.T) {
	withDerivedPairs(t, 2, func(f *firm, id string, pairs [][]client.Ref) {
		outage := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if asked, _ := req.(*recantpb.GetConflictRequest); asked.GetKey() == pairs[0][0].Key {
				return recantpb.Errorf(client.CodeUnavailable, "an outage")
			}
			return invoke(ctx, method, req, reply, conn, opts...)
		}
		unlucky, err := client.Dial(f.t.Context(), client.Config{
			Addrs: []string{f.machines[0].address()}, Token: f.token, RetryFor: -1,
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(f.callers.Dial), grpc.WithChainUnaryInterceptor(outage)},
		})
		f.must(err)
		defer unlucky.Close()
		row := func(ref client.Ref, more string) string {
			return fmt.Sprintf(`{"key":%q,"if_version":"%s","value":{}%s}`+"\n", ref.Key, ref.Version, more)
		}
		rows := row(pairs[0][0], "") + row(pairs[0][1], "")
		if err := f.settleFile(unlucky, id, rows); client.CodeOf(err) != client.CodeUnavailable || len(f.openKeys(id)) != 4 {
			f.t.Errorf("in an outage it got %v, and left %q open", err, f.openKeys(id))
		}
		if err := f.settleFile(f.client, id, rows+row(pairs[1][0], `,"op":"put","read_sets":["AAAA"]`)); !errors.Is(err, settler.ErrRefused) {
			f.t.Errorf("with a damaged read set it got %v, and left %q open", err, f.openKeys(id))
		}
		if err := f.settleFile(f.client, id, rows); err != nil || len(f.openKeys(id)) != 2 {
			f.t.Errorf("it got %v, and left %q open", err, f.openKeys(id))
		}
	})
}
