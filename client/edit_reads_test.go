package client_test

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// undoRun rolls a run back, and returns the key that each conflict is because of.
func undoRun(t *testing.T, c *client.Client, run string) map[string]string {
	t.Helper()
	r, err := c.CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}})
	wantCode(t, err, 0)
	_, err = c.WaitRollback(t.Context(), r.Id, nil)
	wantCode(t, err, 0)
	causes := map[string]string{}
	for _, conflict := range collect(t, c.Conflicts(t.Context(), &recantpb.ListConflictsRequest{Id: r.Id})) {
		causes[conflict.Key] = conflict.Because.GetKey()
	}
	return causes
}

func TestEveryKindOfReadIsFollowed(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	const claims, gone = 2500, "claim/2499"
	var writes []client.Write
	for i := range claims {
		writes = append(writes, overwrite(fmt.Sprintf("claim/%04d", i), "1"))
	}
	for _, result := range c.Write(t.Context(), writes) {
		wantCode(t, result.Err, 0)
	}
	good := c.After()
	bad, err := c.Delete(t.Context(), client.Write{Key: gone, Overwrite: true, Run: "bad"})
	wantCode(t, err, 0)

	all := client.ScanQuery{Prefix: "claim/"}
	absent, err := c.Get(t.Context(), gone)
	wantCode(t, err, client.CodeNotFound)
	snapshot, err := c.Read(t.Context(), []string{"claim/0000", gone}, 0)
	wantCode(t, err, 0)
	nothing, err := c.ScanPage(t.Context(), client.ScanQuery{Prefix: gone})
	wantCode(t, err, 0)
	firstPage, err := c.ScanPage(t.Context(), all)
	wantCode(t, err, 0)

	want := map[string]string{}
	for key, edit := range map[string]struct {
		flagged bool
		read    func(*client.Editor)
	}{
		"scan":       {true, func(e *client.Editor) { collect(t, e.Scan(all)) }},
		"empty scan": {true, func(e *client.Editor) { collect(t, e.Scan(client.ScanQuery{Prefix: gone})) }},
		"first record": {false, func(e *client.Editor) {
			for _, err := range e.Scan(client.ScanQuery{Prefix: "claim/249"}) {
				wantCode(t, err, 0)
				break
			}
		}},
		"pages": {true, func(e *client.Editor) {
			for q, more := all, true; more; more = q.Cursor != "" {
				page, err := e.ScanPage(q)
				wantCode(t, err, 0)
				q.Cursor = page.Cursor
			}
		}},
		"scan of the good past": {false, func(e *client.Editor) { collect(t, e.Scan(client.ScanQuery{Prefix: "claim/", AsOf: good})) }},
		"scan of the bad past":  {true, func(e *client.Editor) { collect(t, e.Scan(client.ScanQuery{Prefix: "claim/", AsOf: bad})) }},
		"get of the good past":  {false, func(e *client.Editor) { _, _ = e.GetAsOf(gone, good) }},
		"get of the bad past":   {true, func(e *client.Editor) { _, _ = e.GetAsOf(gone, bad) }},
		"snapshot":              {true, func(e *client.Editor) { _, _ = e.Read([]string{gone}, 0) }},
		"set of a 404":          {true, func(e *client.Editor) { e.Declare(client.ReadSetOf(absent)) }},
		"set of a snapshot":     {true, func(e *client.Editor) { e.Declare(snapshot.ReadSet()) }},
		"set of an empty page":  {true, func(e *client.Editor) { e.Declare(nothing.ReadSet()) }},
		"set of another page":   {false, func(e *client.Editor) { e.Declare(firstPage.ReadSet()) }},
	} {
		wantCode(t, c.Edit(t.Context(), func(e *client.Editor) error {
			edit.read(e)
			_, err := e.Put(key, []byte("1"))
			return err
		}), 0)
		if edit.flagged {
			want[key] = gone
		}
	}
	_, err = c.Update(t.Context(), client.Write{Key: "update", ReadSets: []client.ReadSet{nothing.ReadSet()}}, func([]byte) ([]byte, error) { return []byte("1"), nil })
	wantCode(t, err, 0)
	want["update"] = gone

	for _, key := range []string{"scan", "pages"} {
		change := history(t, c, key)[0]
		if scans := change.Scans; len(change.Reads) != 0 || len(scans) != 1 || scans[0].After+scans[0].Through != "" || scans[0].AsOf < uint64(bad) {
			t.Errorf("%s declared %v and %v, want one scan of the whole prefix", key, change.Reads, scans)
		}
	}
	if diff := cmp.Diff(want, undoRun(t, c, "bad")); diff != "" {
		t.Error(diff)
	}
}

func TestASaveIsConditionalOnAScanAndNotOnThePast(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	old, runs := mustPut(t, c, "n/a", "{}"), 0
	wantCode(t, c.Edit(t.Context(), func(e *client.Editor) error {
		_, err := e.GetAsOf("n/a", old)
		wantCode(t, err, 0)
		_, err = e.Patch("n/a", []byte("{}"))
		wantCode(t, err, client.CodeInvalid)
		collect(t, e.Scan(client.ScanQuery{Prefix: "n/"}))
		if runs++; runs < 3 { // first a key that the scan found absent, and then one that it yielded
			mustPut(t, c, "n/b", "1")
		}
		_, err = e.Put("n/b", []byte("2"))
		return err
	}), 0)
	if runs != 3 {
		t.Errorf("the edit ran %d times, want 3", runs)
	}
}

func TestAnEditRunsAgainIfAnAbsentRecordAppearsBetweenItsReads(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	reads := map[string]func(e *client.Editor, key string){
		"get":  func(e *client.Editor, key string) { _, _ = e.Get(key) },
		"scan": func(e *client.Editor, key string) { collect(t, e.Scan(client.ScanQuery{Prefix: key})) },
	}
	saves := map[string]func(*client.Editor, string, []byte) (client.Version, error){
		"put": (*client.Editor).Put, "patch": (*client.Editor).Patch, "put after a deletion": (*client.Editor).Put,
	}
	for readName, read := range reads {
		for saveName, save := range saves {
			key, runs := readName+"/"+saveName, 0
			err := c.Edit(t.Context(), func(e *client.Editor) error {
				read(e, key)
				if runs++; runs == 1 {
					mustPut(t, c, key, "{}")
				}
				_, _ = e.Get(key)
				if runs == 1 && saveName == "put after a deletion" {
					var err error
					meanwhile(func() { _, err = c.Delete(t.Context(), client.Write{Key: key, Overwrite: true}) })
					wantCode(t, err, 0)
				}
				_, err := save(e, key, []byte(`{"n":1}`))
				if leaderMoved(err) {
					runs--
				}
				return err
			})
			if err != nil || runs != 2 {
				t.Errorf("%s: %d runs: %v", key, runs, err)
			}
		}
	}
}
