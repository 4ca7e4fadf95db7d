package rollback_test

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestListsAreNewestFirstAcrossPages(t *testing.T) {
	const count, limit = 7, 3
	h := newHarness(t)
	d := h.tangle("job", 1)
	rollbacks, jobs := []string{d.id}, []string{}
	asOf := call(h, api.ListConflicts, &recantpb.ListConflictsRequest{Id: d.id}).GetAsOf()
	for range count {
		h.write(1, func(int) *recantpb.Write { return put("ann", "other", "1") }) // so that no two cuts are equal
		rollbacks = append(rollbacks, h.create(d.request()))
		jobs = append(jobs, call(h, api.CreateResolution, &recantpb.CreateResolutionRequest{Id: d.id, Action: merge, AsOf: asOf, DryRun: true}).GetId())
	}
	slices.Reverse(rollbacks)
	slices.Reverse(jobs)

	var got []string
	for req, more := (&recantpb.ListRollbacksRequest{Limit: limit}), true; more; more = req.Cursor != "" {
		page := call(h, api.ListRollbacks, req)
		for _, r := range page.GetRollbacks() {
			got = append(got, r.GetId())
		}
		req.Cursor = page.GetCursor()
		h.create(d.request()) // later pages keep the first one's moment
	}
	if !slices.Equal(got, rollbacks) {
		t.Errorf("the rollbacks are %v, want %v", got, rollbacks)
	}
	got = nil
	for req, more := (&recantpb.ListResolutionsRequest{Id: d.id, Limit: limit}), true; more; more = req.Cursor != "" {
		page := call(h, api.ListResolutions, req)
		for _, j := range page.GetResolutions() {
			got = append(got, j.GetId())
		}
		req.Cursor = page.GetCursor()
	}
	if !slices.Equal(got, jobs) {
		t.Errorf("the resolutions are %v, want %v", got, jobs)
	}
}
