package rollback_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestListsAreNewestFirstAcrossPages(t *testing.T) {
	t.Parallel()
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

// storedRows are those of one group's that a backup has.
type storedRows map[string][]byte

func (r storedRows) Row(_ store.Table, key string) ([]byte, error) { return r[key], nil }

// agenda returns the records that the groups' next leaders would look at.
func (h *harness) agenda() (keys []string, err error) {
	backups := recantpb.NewBackupsClient(h.Conn(h.t, 0))
	cut, err := backups.BeginBackup(h.ctx, &recantpb.BeginBackupRequest{})
	for _, cursor := range cut.GetRowCursors() {
		rows := storedRows{}
		for cursor != "" {
			page, err := backups.ReadBackupRows(h.ctx, &recantpb.ReadBackupRowsRequest{Cursor: cursor})
			err = cmp.Or(err, store.EachRow(page.GetData(), func(_ store.Table, row store.Row) error {
				rows[row.Key] = row.Value
				return nil
			}))
			if cursor = page.GetCursor(); err != nil {
				return nil, err
			}
		}
		some, _, err := term.Roster("tasks").Read(rows)
		if keys = append(keys, some...); err != nil {
			return nil, err
		}
	}
	return keys, err
}

func TestAPlanLeavesTheAgendaUntilItIsStarted(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t)
	followed := h.create(h.badDay("other", 10).request())
	d := h.badDay("job", 100)
	req := d.request()
	req.DryRun = true
	id := h.create(req)
	h.eventually("only the complete rollback is on the agenda", func() bool {
		time.Sleep(time.Second)
		keys, err := h.agenda()
		if err != nil && !passing(err) {
			t.Fatal(err)
		}
		return err == nil && slices.Equal(keys, []string{"_rollback/" + followed})
	})
	h.Kill(h.driverOf(id))
	h.control(id, start)
	h.check(d, id)
}
