package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// feedFunc gives the page after a cursor, which is the number of pages so far.
type feedFunc func(pages int) error

func (f feedFunc) FeedPage(_ context.Context, req *recantpb.FeedRequest) (*recantpb.AuditResponse, error) {
	pages := len(req.Audit.Cursor)
	if err := f(pages); err != nil {
		return nil, err
	}
	return &recantpb.AuditResponse{Changes: []*recantpb.Change{{Key: fmt.Sprint("page", pages)}}, Cursor: req.Audit.Cursor + "x"}, nil
}

// slowFile takes a second over each write, and keeps only what was synced.
type slowFile struct {
	written, synced bytes.Buffer
	room, writing   atomic.Int32
	overlapped      atomic.Bool
}

func (f *slowFile) Write(p []byte) (int, error) {
	if f.writing.Add(1) > 1 {
		f.overlapped.Store(true)
	}
	defer f.writing.Add(-1)
	if time.Sleep(time.Second); f.room.Add(-1) < 0 {
		return 0, errors.New("the disk is full")
	}
	return f.written.Write(p)
}

func (f *slowFile) Sync() error {
	_, err := f.written.WriteTo(&f.synced)
	return err
}

// followInto follows a feed until a file with room for three pages is full, and returns the saved cursor.
func followInto(t *testing.T, file *slowFile, source feedFunc) string {
	file.room.Store(3)
	a := &app{stdout: bufio.NewWriter(file), stdoutFile: file, stderr: io.Discard}
	f := &feedOptions{cursorFile: filepath.Join(t.TempDir(), "cursor")}
	if err := a.followChanges(t.Context(), source, &recantpb.AuditRequest{}, list[*recantpb.Change]{}, &listOptions{format: formatJSONL}, f); err == nil {
		t.Fatal("a full disk did not end the feed")
	}
	cursor, err := os.ReadFile(f.cursorFile)
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(cursor))
}

func TestAFeedsCursorIsSavedOnlyOnceItsRowsAreDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var file slowFile
		cursor := followInto(t, &file, func(int) error { return nil })
		if rows := strings.Count(file.synced.String(), "\n"); len(cursor) != 3 || rows != 3 {
			t.Errorf("the cursor is past %d pages, and %d are on the disk; want 3 and 3", len(cursor), rows)
		}
	})
}

func TestAnOutageDoesNotDisturbAFeedsOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var file slowFile
		outages := 0
		followInto(t, &file, func(pages int) error {
			if time.Sleep(time.Millisecond); pages == 1 && outages < 3 {
				outages++
				return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "no leader")
			}
			return nil
		})
		out := file.synced.String()
		if file.overlapped.Load() || strings.Count(out, "\n") != 3 || strings.Count(out, "page0") != 1 || strings.Count(out, "page1") != 1 {
			t.Errorf("two writes at once: %v; the output is:\n%s", file.overlapped.Load(), out)
		}
	})
}

func TestAFeedFromNowDoesNotStartLaterInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		source := feedFunc(func(int) error {
			if time.Since(began) < time.Minute {
				return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "no leader")
			}
			return nil
		})
		a := &app{stdout: bufio.NewWriter(io.Discard), stderr: io.Discard}
		err := a.followChanges(t.Context(), source, &recantpb.AuditRequest{}, list[*recantpb.Change]{}, &listOptions{format: formatJSONL, limit: 1}, &feedOptions{fromNow: true})
		if recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("the command ended with %v, after %v", err, time.Since(began))
		}
	})
}

func TestAFeedDoesNotResumeOnATornLine(t *testing.T) {
	resume := func(before string, chosen format) (string, error) {
		path := filepath.Join(t.TempDir(), "feed")
		if err := os.WriteFile(path, []byte(before), 0o600); err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		a := &app{stdout: bufio.NewWriter(&out), stdoutPath: path, stderr: io.Discard}
		err := a.followChanges(t.Context(), feedFunc(func(int) error { return nil }), &recantpb.AuditRequest{},
			list[*recantpb.Change]{cells: func(*recantpb.Change) []string { return nil }}, &listOptions{format: chosen, limit: 1}, &feedOptions{})
		return out.String(), err
	}
	for before, want := range map[string]string{"": "{", "{}\n": "{", "{}\n{\"ke": "\n{"} {
		if out, err := resume(before, formatJSONL); err != nil || !strings.HasPrefix(out, want) {
			t.Errorf("after %q the feed wrote %q (%v); want it to begin with %q", before, out, err, want)
		}
	}
	if out, err := resume("key,value\na,\"{", formatCSV); err == nil || out != "" {
		t.Errorf("after a torn CSV row the feed wrote %q (%v); want a refusal", out, err)
	}
}

func TestACSVFeedResumesItsFile(t *testing.T) {
	const header, row, refused = "\uFEFFkey,value\n", "page0,1\n", ""
	for before, want := range map[string]string{
		"":                               header + row,
		header:                           row,
		header + "a,\"x\n\"\"y\"\"\"\n":  row,
		"key,value\r\na,1\r\n":           row,
		header + "a,\"\n\uFEFFkey\n\"\n": row,
		header + "\uFEFFkey\na\n":        header + row,
		"\uFEFFkey\na\n" + header:        row,
		header + "a,\"x\n":               refused,
		header + "a,\"x\n\"\"y\"\"\n":    refused,
	} {
		path := filepath.Join(t.TempDir(), "feed")
		if err := os.WriteFile(path, []byte(before), 0o600); err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		a := &app{stdout: bufio.NewWriter(&out), stdoutPath: path, stderr: io.Discard}
		changes := list[*recantpb.Change]{columns: []string{"key", "value"}, cells: func(c *recantpb.Change) []string { return []string{c.Key, "1"} }}
		err := a.followChanges(t.Context(), feedFunc(func(int) error { return nil }), &recantpb.AuditRequest{}, changes, &listOptions{format: formatCSV, limit: 1}, &feedOptions{})
		if out.String() != want || (err != nil) != (want == refused) {
			t.Errorf("after %q the feed wrote %q (%v); want %q", before, out.String(), err, want)
		}
	}
}

func TestAFeedsCursorFileBeatsTheCursorThatSeededIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	for _, want := range []string{"page2", "page3"} {
		var out strings.Builder
		a := &app{stdout: bufio.NewWriter(&out), stderr: io.Discard}
		err := a.followChanges(t.Context(), feedFunc(func(int) error { return nil }), &recantpb.AuditRequest{},
			list[*recantpb.Change]{}, &listOptions{format: formatJSONL, limit: 1, cursor: "xx"}, &feedOptions{cursorFile: path})
		if err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("the feed wrote %q (%v); want %s", out.String(), err, want)
		}
	}
}
