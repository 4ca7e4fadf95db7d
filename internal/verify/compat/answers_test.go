package compat_test

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/testing/protocmp"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// answer is one call of the public service, and its reply.
type answer struct {
	Method         string
	Request, Reply jsontext.Value
}

var service = pb.File_recantpb_recant_proto.Services().ByName("Recant")

func fullName(method string) string { return "/" + string(service.FullName()) + "/" + method }

// settle brings every trace and index up to date. Until then, the list of rollbacks and a record's open conflicts may lag.
func (s *site) settle() {
	for r, err := range s.Rollbacks(s.t.Context()) {
		must(s.Rollback(s.t.Context(), must(r, err).Id))
	}
	for _, index := range must(s.Indexes(s.t.Context())) {
		must(s.WaitIndex(s.t.Context(), index.Name))
	}
	time.Sleep(5 * time.Second)
}

// interview asks about every record, version, change, rollback, conflict and resolution.
func (s *site) interview() (answers []answer) {
	const all = pb.MaxPageRows
	s.settle()
	ask := func(method string, req, reply proto.Message) {
		check(s.conns[0].Invoke(s.as(s.token), fullName(method), req, reply))
		answers = append(answers, answer{method, must(protojson.Marshal(req)), must(protojson.Marshal(reply))})
	}
	var history pb.AuditResponse
	ask("Audit", &pb.AuditRequest{Before: true, Fields: true, Limit: all}, &history)
	for _, req := range []*pb.AuditRequest{
		{Prefix: pb.SystemPrefix, To: history.AsOf + 1}, // a restore adds a record of its own
		{Actors: []string{"ann", "bob"}}, {Via: "admin", Prefix: "invoice/"}, {Run: "typo-fix/1"}, {Keys: []string{policy(2), "note/back"}},
	} {
		req.Limit = all
		ask("Audit", req, new(pb.AuditResponse))
	}
	ask("Summarize", &pb.SummarizeRequest{Audit: &pb.AuditRequest{}, By: []string{"actor"}}, new(pb.Summary))
	ask("Scan", &pb.ScanRequest{Limit: all}, new(pb.ScanResponse))
	present := &pb.GetRequest{}
	for _, c := range history.Changes {
		ask("Get", &pb.GetRequest{Keys: []string{c.Key}, AsOf: c.Version}, new(pb.GetResponse))
		if c.Prev == 0 {
			present.Keys = append(present.Keys, c.Key)
		}
	}
	ask("Get", present, new(pb.GetResponse))
	ask("ListSuspensions", &pb.ListSuspensionsRequest{}, new(pb.ListSuspensionsResponse))
	ask("GetSecondOperator", &pb.GetSecondOperatorRequest{}, new(pb.SecondOperator))
	ask("ListGuards", &pb.ListGuardsRequest{}, new(pb.GuardList))
	ask("ListPartitions", &pb.ListPartitionsRequest{}, new(pb.PartitionList))
	ask("Query", &pb.QueryRequest{Index: "balances", From: []byte(`0`), Limit: all}, new(pb.ScanResponse))

	var rollbacks pb.ListRollbacksResponse
	ask("ListRollbacks", &pb.ListRollbacksRequest{}, &rollbacks)
	for _, r := range rollbacks.Rollbacks {
		var conflicts pb.ListConflictsResponse
		var jobs pb.ListResolutionsResponse
		ask("GetRollback", &pb.GetRollbackRequest{Id: r.Id}, new(pb.Rollback))
		ask("Audit", &pb.AuditRequest{Rollback: r.Id, Limit: all}, new(pb.AuditResponse))
		ask("ListRollbackKeys", &pb.ListRollbackKeysRequest{Id: r.Id, Limit: all}, new(pb.ListRollbackKeysResponse))
		ask("GroupConflicts", &pb.GroupConflictsRequest{Id: r.Id, By: []pb.Facet{pb.Facet_FACET_ACTORS, pb.Facet_FACET_FIELDS}}, new(pb.GroupConflictsResponse))
		ask("ListConflicts", &pb.ListConflictsRequest{Id: r.Id, Limit: all}, &conflicts)
		for _, c := range conflicts.Conflicts {
			ask("GetConflict", &pb.GetConflictRequest{Id: r.Id, Key: c.Key}, new(pb.ConflictDetail))
			ask("GetConflictPath", &pb.GetConflictPathRequest{Id: r.Id, Key: c.Key}, new(pb.ConflictPath))
		}
		ask("ListResolutions", &pb.ListResolutionsRequest{Id: r.Id}, &jobs)
		for _, job := range jobs.Resolutions {
			ask("ListSkips", &pb.ListSkipsRequest{Id: r.Id, Job: job.Id}, new(pb.ListSkipsResponse))
		}
	}
	return answers
}

// unstored names the fields that say when a question was answered.
var unstored = []string{
	"Rollback.traced_to", "AuditResponse.as_of", "Summary.as_of", "ScanResponse.as_of", "ScanResponse.read_set", "ScanResponse.permit",
	"GroupConflictsResponse.as_of", "ListConflictsResponse.as_of", "ConflictDetail.as_of", "ConflictPath.as_of",
}

// since gives the format that brought a field, which earlier archives lack.
var since = map[string]cluster.Format{"KeyOutcome.deleted": 4, "PathStep.txn": 5, "Record.commit": 5}

func (s *site) clearUnstored(reply protoreflect.Message, written cluster.Format) {
	check(protorange.Range(reply, func(path protopath.Values) error {
		last := path.Index(-1)
		if m, ok := last.Value.Interface().(protoreflect.Message); ok && s.regrouped && m.Descriptor().Name() == "Rollback" {
			joinGroups(m)
		} else if ok && m.Descriptor().Name() == "Record" && reply.Descriptor().Name() != "GetResponse" { // before format 3, only that had marks
			m.Clear(m.Descriptor().Fields().ByName("open_conflicts"))
		}
		if last.Step.Kind() == protopath.FieldAccessStep {
			field := last.Step.FieldDescriptor()
			if name := strings.TrimPrefix(string(field.FullName()), "recant.v1."); slices.Contains(unstored, name) || written < since[name] {
				path.Index(-2).Value.Message().Clear(field)
			}
		}
		return nil
	}))
}

// joinGroups adds up the progress of a rollback's neighbouring groups, which dividing them must not change.
func joinGroups(status protoreflect.Message) {
	var apart, joined pb.Rollback
	proto.Merge(&apart, status.Interface())
	for _, g := range apart.Groups {
		if n := len(joined.Groups); n > 0 && joined.Groups[n-1].LastShard+1 == g.FirstShard && joined.Groups[n-1].Done == g.Done {
			run := joined.Groups[n-1]
			run.LastShard, run.Targets, run.Keys = g.LastShard, run.Targets+g.Targets, run.Keys+g.Keys
		} else {
			joined.Groups = append(joined.Groups, g)
		}
	}
	status.Clear(status.Descriptor().Fields().ByName("groups"))
	proto.Merge(status.Interface(), &joined)
}

// wantAsWritten puts the archive's questions to every node, so that each reads its own history.
func (s *site) wantAsWritten(n *notes) {
	s.settle()
	for asked, a := range n.Answers {
		method := service.Methods().ByName(protoreflect.Name(a.Method))
		req, want := dynamicpb.NewMessage(method.Input()), dynamicpb.NewMessage(method.Output())
		check(protojson.Unmarshal(a.Request, req))
		check(protojson.Unmarshal(a.Reply, want))
		s.clearSeam(want)
		s.clearUnstored(want, n.Format)
		for i, conn := range s.conns {
			got := dynamicpb.NewMessage(method.Output())
			if err := conn.Invoke(s.as(s.token), fullName(a.Method), req, got); err != nil {
				s.t.Fatalf("n%d, %s %s: %v", i+1, a.Method, a.Request, err)
			}
			if named := s.clearSeam(got); asked == 0 && named != (s.seam.Epoch != 0) { // that is the audit of everything
				s.t.Errorf("n%d names the gap of its restore: %v", i+1, named)
			}
			if s.clearUnstored(got, n.Format); !proto.Equal(want, got) {
				s.t.Fatalf("n%d, %s %s (-written +now):\n%s", i+1, a.Method, a.Request, cmp.Diff(want, got, protocmp.Transform()))
			}
		}
	}
	s.wantIntact(n)
}

func (s *site) wantIntact(n *notes) {
	v := must(s.Evidence().Verify(s.t.Context(), &pb.VerifyRequest{Checkpoint: n.Checkpoint, Key: n.Key}))
	if !v.Intact || len(v.Unchecked) > 0 || v.Changes == 0 {
		s.t.Errorf("verifying the checkpoint: %v", v)
	}
}

func (s *site) wantTokens(n *notes) {
	// Only those of release 0.1.0 name no issuer.
	untraced := !bytes.Contains(must(base64.RawURLEncoding.DecodeString(strings.Split(n.GoodToken, ".")[1])), []byte("issued_by"))
	for _, conn := range s.conns {
		req := &pb.GetRequest{Keys: []string{policy(0)}}
		_, good := pb.NewRecantClient(conn).Get(s.as(n.GoodToken), req)
		_, revoked := pb.NewRecantClient(conn).Get(s.as(n.RevokedToken), req)
		if (good != nil) != untraced || untraced && !strings.Contains(good.Error(), "0.1.0") || pb.CodeOf(revoked) != pb.Code_CODE_UNAUTHENTICATED {
			s.t.Errorf("the good token gave %v, and the revoked one %v", good, revoked)
		}
	}
}

func (s *site) wantRepeatsRecognized(n *notes) {
	if diff := cmp.Diff(n.Repeatable, s.write(repeatable...)); diff != "" {
		s.t.Errorf("repeated writes were applied again:\n%s", diff)
	}
}

func (s *site) wantFields(key, fields string) {
	s.t.Helper()
	if value := must(s.Get(s.t.Context(), key)).Value; !strings.Contains(string(value), fields) {
		s.t.Errorf("%s is %s, want it to have %s", key, value, fields)
	}
}
