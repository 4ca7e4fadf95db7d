package service_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// services are all that a node serves to callers.
var services = []grpc.ServiceDesc{pb.Recant_ServiceDesc, pb.Evidence_ServiceDesc, pb.Backups_ServiceDesc}

func allMethods() (methods []grpc.MethodDesc) {
	for _, s := range services {
		methods = append(methods, s.Methods...)
	}
	return methods
}

func fullMethod(name string) string {
	i := slices.IndexFunc(services, func(s grpc.ServiceDesc) bool {
		return slices.ContainsFunc(s.Methods, func(m grpc.MethodDesc) bool { return m.MethodName == name })
	})
	return "/" + services[i].ServiceName + "/" + name
}

// evidenceAccess is the part of the access table for checkpoints, exports and backups.
func (l live) evidenceAccess() []access {
	checkpoint := l.mustHTTP(l.Token, "POST /v1/checkpoints {}").text
	var cut struct {
		RowCursors []string `json:"row_cursors"`
	}
	if err := json.Unmarshal([]byte(l.mustHTTP(l.Token, "POST /v1/backups").text), &cut); err != nil {
		l.t.Fatal(err)
	}
	return []access{
		{"auditor", "", `POST /v1/backups/rows {"cursor":"` + cut.RowCursors[0] + `"}`, &pb.ReadBackupRowsRequest{Cursor: cut.RowCursors[0]}},
		{"auditor", "", `POST /v1/backups/history {"up_to":"0000000000000001"}`, &pb.ReadBackupHistoryRequest{UpTo: 1}},
		{"auditor", "", `POST /v1/backups/image {}`, &pb.ReadBackupImageRequest{}},
		{"auditor", "", `POST /v1/backups/finish {"cut":"0000000000000001"}`, &pb.FinishBackupRequest{Cut: 1}},
		{"operator", "", `PUT /v1/backups/read-only {"read_only":false}`, &pb.SetReadOnlyRequest{}},
		{"auditor", "", "POST /v1/backups", &pb.BeginBackupRequest{}},
		{"reader writer auditor resolver operator delegate", "any", "GET /v1/signing-key", &pb.GetSigningKeyRequest{}},
		{"auditor operator", "", `POST /v1/checkpoints {"previous":` + checkpoint + "}", &pb.CreateCheckpointRequest{}},
		{"auditor operator", "", `POST /v1/verify {"checkpoint":` + checkpoint + "}", &pb.VerifyRequest{Checkpoint: []byte(checkpoint)}},
		{"auditor", "p/", `POST /v1/export {"keys":["p/1"]}`, &pb.ExportRequest{Keys: []string{"p/1"}}},
		{"auditor", "", `POST /v1/export {"actor":"job"}`, &pb.ExportRequest{Actors: []string{"job"}}},
	}
}

func TestACheckpointOfTheMostGroupsCanBeVerifiedAndExtended(t *testing.T) {
	const groupBytes = 12 << 10 // the most that one group's spans take
	evidence := nodetest.Start(t, 1).Dial().Evidence()
	signed := must[*pb.SignedCheckpoint](t)(evidence.CreateCheckpoint(t.Context(), &pb.CreateCheckpointRequest{}))
	largest := slices.Concat(signed.Document, bytes.Repeat([]byte(" "), cluster.MaxShards*groupBytes))
	if v, err := evidence.Verify(t.Context(), &pb.VerifyRequest{Checkpoint: largest}); err != nil || !v.Intact {
		t.Errorf("verifying: %v, %v", v, err)
	}
	if _, err := evidence.CreateCheckpoint(t.Context(), &pb.CreateCheckpointRequest{Previous: largest}); err != nil {
		t.Errorf("extending: %v", err)
	}
}
