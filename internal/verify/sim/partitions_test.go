package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/recantpb"
)

func declare(via *machine, prefix string) error {
	_, err := call(via, api.DeclarePartition, &recantpb.DeclarePartitionRequest{Prefix: prefix})
	return err
}

// createBraced makes one attempt at eight records of one customer, and remembers those that are acknowledged.
func (s *scenario) createBraced(via *machine, prefix, customer string) (keys []string) {
	req := &recantpb.WriteRequest{}
	for i := range 8 {
		key := fmt.Sprintf("%s{%s}/%d", prefix, customer, i)
		req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key)})
	}
	reply, _ := call(via, api.Write, req) // a failure has no results
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, result := range reply.GetResults() {
		if result.Error == nil {
			keys, s.acked = append(keys, req.Writes[i].Key), append(s.acked, &recantpb.Ref{Key: req.Writes[i].Key, Version: result.Version})
		}
	}
	return keys
}

func (s *scenario) mustCreateBraced(via *machine, prefix, customer string) []string {
	s.t.Helper()
	keys := s.createBraced(via, prefix, customer)
	if len(keys) != 8 {
		s.t.Fatalf("of 8 records under %s, %s created %v", prefix, via, keys)
	}
	return keys
}

func TestWritesThatRaceADeclarationAreKeptWhicheverWins(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 4), func(s *scenario) {
		outcomes := map[recantpb.Code]int{}
		for n := range 30 {
			prefix := fmt.Sprint("race", n, "/")
			var racing sync.WaitGroup
			racing.Go(func() {
				time.Sleep(time.Duration(n) * 4 * time.Millisecond)
				if keys := s.createBraced(s.machines[n%5], prefix, "c1"); len(keys) != 8 {
					t.Errorf("beside the declaration of %s, only %v were created", prefix, keys)
				}
			})
			outcomes[recantpb.CodeOf(declare(s.machines[(n+2)%5], prefix))]++
			racing.Wait()
			s.mustCreateBraced(s.machines[(n+1)%5], prefix, "c2")
		}
		if len(outcomes) != 2 || outcomes[recantpb.Code_CODE_UNSPECIFIED] == 0 || outcomes[recantpb.Code_CODE_EXISTS] == 0 {
			t.Errorf("each side should sometimes win, and the declarations gave %v", outcomes)
		}
	})
}

func TestADeclarationOutlivesANodeAtAnyStep(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		for n := range 12 {
			status, err := s.machines[0].status()
			s.must(err)
			leader := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == status.Control.Leader })]
			prefix, via := fmt.Sprint("kill", n, "/"), s.except(leader)[0]
			var racing sync.WaitGroup
			racing.Go(func() {
				time.Sleep(time.Duration(20+8*n) * time.Millisecond)
				leader.kill()
				s.createBraced(via, prefix, "c1")
			})
			first := declare(via, prefix)
			racing.Wait()
			leader.start()
			s.awaitRest()
			if again := declare(leader, prefix); recantpb.CodeOf(again) != recantpb.CodeOf(first) {
				t.Errorf("%s gave %v, and then %v", prefix, first, again)
			}
			s.mustCreateBraced(leader, prefix, "c2")
		}
	})
}

func TestAFinalBackupHasExactlyThePartitionsThatRacingDeclarationsMake(t *testing.T) {
	slow.Test(t)
	runScenario(t, twoTrios(), func(s *scenario) {
		operator, outcomes := s.machines[0], map[bool]int{}
		setReadOnly := func(on bool) {
			_, err := callService(operator, recantpb.NewBackupsClient, recantpb.BackupsClient.SetReadOnly, &recantpb.SetReadOnlyRequest{ReadOnly: on})
			s.must(err)
		}
		for n := range 16 {
			status, err := operator.status()
			s.must(err)
			driver := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == status.Control.Leader })]
			prefix, via := fmt.Sprint("final", n, "/"), s.except(driver)[0]
			operator = s.except(driver)[1]
			var racing sync.WaitGroup
			var declared error
			racing.Go(func() { declared = declare(via, prefix) })
			time.Sleep(time.Duration(n) * 5 * time.Millisecond)
			heal := s.cut(set(driver), s.machines[3:]) // which holds the declaration at that step
			setReadOnly(true)
			begun, err := callService(operator, recantpb.NewBackupsClient, recantpb.BackupsClient.BeginBackup, &recantpb.BeginBackupRequest{SignRows: true})
			s.must(err)
			final, err := evidence.OpenCheckpoint(begun.Checkpoint, evidence.SignerOf(begun.Checkpoint))
			s.must(err)
			heal()
			racing.Wait()
			s.awaitRest()
			made := mustCall(via, api.ListPartitions, &recantpb.ListPartitionsRequest{}).Prefixes
			if !final.Backup.Final || !slices.Equal(made, []string(final.Partitions)) || declared == nil && !slices.Contains(made, prefix) {
				t.Errorf("declaring %s gave %v; the cluster has %v, and its backup (%+v) has %v", prefix, declared, made, final.Backup, final.Partitions)
			}
			outcomes[slices.Contains(made, prefix)]++
			setReadOnly(false)
			s.mustCreateBraced(via, prefix, "c1")
		}
		if len(outcomes) != 2 {
			t.Errorf("each side should sometimes win, and the partitions were made: %v", outcomes)
		}
	})
}

func (m *machine) hasSavedLayoutWith(text string) bool {
	return bytes.Contains(m.disk.Read("/layout"), []byte(text))
}

func TestANodeThatHasNotHeardOfAPartitionMissesNoRecord(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 4), func(s *scenario) {
		late := s.machines[4]
		s.change(drain, late) // so that no declaration waits for it
		s.awaitRest()
		for n := range 4 {
			heal, prefix := s.cutOneWay(s.except(late), set(late)), fmt.Sprint("late", n, "/")
			s.must(declare(s.machines[0], prefix))
			keys, found := s.mustCreateBraced(s.machines[0], prefix, "c1"), 0
			if late.hasSavedLayoutWith(prefix) || n > 0 && !late.hasSavedLayoutWith(fmt.Sprint("late", n-1, "/")) {
				t.Fatalf("%s should have heard of each partition but %s", late, prefix)
			}
			time.AfterFunc(50*time.Millisecond, heal) // by when it has planned the call
			count := func(records []*recantpb.Record) {
				found = len(slices.DeleteFunc(records, func(r *recantpb.Record) bool { return r.Version == 0 }))
			}
			switch n {
			case 0:
				count(mustCall(late, api.Get, &recantpb.GetRequest{Keys: keys}).Records)
			case 1:
				count(mustCall(late, api.Read, &recantpb.ReadRequest{Keys: keys, AsOf: s.acked[len(s.acked)-1].Version}).Records)
			case 2:
				found = len(mustCall(late, api.Audit, &recantpb.AuditRequest{Keys: keys}).Changes)
			case 3:
				found = len(s.createBraced(late, prefix, "c2"))
			}
			if found != len(keys) {
				t.Errorf("call %d has %d of %d records", n, found, len(keys))
			}
			s.awaitRest()
		}
	})
}

func TestPartitionsStayWholeThroughSplits(t *testing.T) {
	runScenario(t, withGroups(oneGroup(1), 1, 2), func(s *scenario) {
		via := s.machines[0]
		for i := range 8 { // these leave their outcomes in groups that are about to lose their keys
			mustCall(via, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{
				{Op: recantpb.Op_OP_DELETE, Key: fmt.Sprint("account/{gone}/", i), Overwrite: true, IdempotencyKey: []byte("k")},
			}})
		}
		s.must(declare(via, "account/"))
		for customer := range 10 {
			s.mustCreateBraced(via, "account/", fmt.Sprint(customer))
		}
		before := askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{}).Document
		s.splitInto(8)
		s.awaitGroups(8)
		if changes := mustCall(via, api.Audit, &recantpb.AuditRequest{Limit: 1000}).Changes; len(changes) != len(s.acked) {
			t.Errorf("of %d writes, an audit has %d", len(s.acked), len(changes))
		}
		if v := askEvidence(s, recantpb.EvidenceClient.Verify, &recantpb.VerifyRequest{Checkpoint: before}); !v.Intact {
			t.Errorf("verify finds %v", v)
		}
	})
}

func TestARecoveryKeepsAPartitionThatAGroupOrTheLayoutHasLost(t *testing.T) {
	slow.Test(t)
	for trio, name := range []string{"the layout", "a group"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, twoTrios(), func(s *scenario) {
				left, lost, others := s.machines[3*trio+2], slices.Clone(s.machines[3*trio:][:2]), s.except(s.machines[3*trio:][:3]...)
				s.awaitRest()
				left.stop()
				time.Sleep(3 * time.Second)
				s.must(declare(others[0], "account/"))
				before := len(s.acked)
				for customer := range 6 {
					s.mustCreateBraced(others[0], "account/", fmt.Sprint(customer))
				}
				kept := slices.DeleteFunc(s.acked[before:], func(ref *recantpb.Ref) bool {
					return s.layout.Ranges[trio].Span().Has(recantpb.Partitions{"account/"}.ShardOf(ref.Key, s.layout.Shards))
				})
				if s.acked = s.acked[:before+len(kept)]; len(kept) == 0 {
					t.Fatal("the other group has no record")
				}
				s.destroy(lost...)
				if trio == 0 {
					for _, m := range others {
						m.lose("/layout")
					}
					startAll(others...)
				}
				left.start()
				s.standIn(left, lost...)
				s.recoverWithLoss(left)
				for customer := range 6 {
					s.mustCreateBraced(left, "account/", fmt.Sprint("new", customer))
				}
				s.awaitRest()
			})
		})
	}
}
