package service_test

import (
	"strings"
	"time"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// resolveAccess is the access table's rows for reviewing and resolving. None of them writes a record.
func (l live) resolveAccess(id string) []access {
	const follow, keep = "auditor operator resolver", pb.ResolveAction_RESOLVE_ACTION_KEEP
	const dryRun = `{"filter":{"prefix":"p/"},"action":"keep","dry_run":true}`
	rollback, inside := "/v1/rollbacks/"+id, &pb.ConflictFilter{Prefix: "p/"}
	job := l.mustHTTP(l.Token, "POST %s/resolutions %s", rollback, dryRun).ID
	for began := time.Now(); l.mustHTTP(l.Token, "GET %s/resolutions/%s", rollback, job).State != "planned"; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			l.t.Fatal("the dry run is not done after a minute")
		}
	}
	return []access{
		{follow, "", "GET " + rollback + "/preview", &pb.PreviewRollbackRequest{Id: id}},
		{follow, "", "GET " + rollback + "/groups?by=actors", &pb.GroupConflictsRequest{Id: id}},
		{follow, "p/", "GET " + rollback + "/groups?by=actors&prefix=p/", &pb.GroupConflictsRequest{Id: id, Filter: inside}},
		{follow, "", "GET " + rollback + "/conflicts?actor=admin", nil},
		{follow, "p/", "GET " + rollback + "/conflicts?actor=admin&prefix=p/", nil},
		{follow, "p/", "GET " + rollback + "/path/p/1", &pb.GetConflictPathRequest{Id: id, Key: "p/1"}},
		{"resolver", "p/", "POST " + rollback + `/resolve {"key":"p/1","action":"keep","if_version":"0000000000000001"}`,
			&pb.ResolveRequest{Id: id, Key: "p/1", Action: keep, IfVersion: 1}},
		{"resolver", "p/", "POST " + rollback + "/resolutions " + dryRun, &pb.CreateResolutionRequest{Id: id, Filter: inside, Action: keep, DryRun: true}},
		{"resolver", "", "POST " + rollback + `/resolutions {"action":"keep","dry_run":true}`, nil},
		{follow, "any", "GET " + rollback + "/resolutions", &pb.ListResolutionsRequest{Id: id}},
		{follow, "p/", "GET " + rollback + "/resolutions/" + job, &pb.GetResolutionRequest{Id: id, Job: job}},
		{follow, "any", "GET " + rollback + "/resolutions/" + job + "/skipped", &pb.ListSkipsRequest{Id: id, Job: job}},
		{"operator resolver", "p/", "POST " + rollback + "/resolutions/" + job + "/cancel", &pb.CancelResolutionRequest{Id: id, Job: job}},
		{follow, "any", "GET /v1/settings/second_operator", &pb.GetSecondOperatorRequest{}},
		{"operator", "", `PUT /v1/settings/second_operator {"required":false}`, &pb.SetSecondOperatorRequest{}},
	}
}

// onceAdmitted returns the error of a call that could succeed only once, and so is made to fail
// after the caller has been let in.
func (a access) onceAdmitted() string {
	switch {
	case strings.HasSuffix(a.http, "/indexes/none"), strings.HasSuffix(a.http, "/guards/none"):
		return "not_found"
	case strings.Contains(a.http, "/resolve "):
		return "version_mismatch"
	case strings.Contains(a.http, "/resolutions/") && strings.HasSuffix(a.http, "/cancel"), strings.Contains(a.http, "/recovery "):
		return "invalid"
	}
	return ""
}
