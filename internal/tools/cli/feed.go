package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// feedWaitMs is short, since a node that is stopping waits for its calls.
	feedWaitMs = 2000
	// feedPause comes after a call that failed for want of a leader.
	feedPause = time.Second
	// feedStartPatience outlasts an election. A feed from now that began any later would skip too much.
	feedStartPatience = 5 * time.Second
)

// feedOptions holds the flags of audit --follow.
type feedOptions struct {
	fromNow    bool
	cursorFile string
	saved      string
	part       feedPart
}

// feedPart is the value of --part.
type feedPart struct{ part, parts uint32 }

func (p *feedPart) Type() string { return "part" }

func (p *feedPart) String() string {
	if p.parts == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.part, p.parts)
}

func (p *feedPart) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &p.part, &p.parts); err != nil || p.String() != text || p.part == 0 || p.part > p.parts {
		return errors.New("give a part and the number of parts, such as 2/8")
	}
	return nil
}

// feedSource is a client.
type feedSource interface {
	FeedPage(context.Context, *recantpb.FeedRequest) (*recantpb.AuditResponse, error)
}

// followChanges prints the change feed until it is interrupted or reaches the limit. A cursor is
// saved only once every row before it is out, so a restart can repeat rows but never miss one.
func (a *app) followChanges(ctx context.Context, c feedSource, query *recantpb.AuditRequest, l list[*recantpb.Change], o *listOptions, f *feedOptions) error {
	if o.format == formatJSON {
		return recantpb.Invalidf("a feed has no end, so it cannot be one JSON document; use --format jsonl")
	} else if a.json {
		o.format = cmp.Or(o.format, formatJSONL)
	}
	if err := f.load(); err != nil {
		return err
	}
	headed, err := a.resumeOutput(o.format, l.columns)
	if err != nil {
		return err
	}
	l.headed = headed
	if f.saved != "" && o.cursor != "" && o.cursor != f.saved {
		a.notef("Going on from %s. To start from --cursor instead, remove that file.", f.cursorFile)
	}
	o.cursor = cmp.Or(f.saved, o.cursor)
	req, printedTo := &recantpb.FeedRequest{Audit: query, FromNow: f.fromNow, Part: f.part.part, Parts: f.part.parts}, ""
	l.fetch = func(cursor string, limit uint32) (page[*recantpb.Change], error) {
		query.Cursor, query.Limit = cursor, limit
		if f.fromNow && cursor == "" {
			return a.startFeed(ctx, c, req)
		}
		reply, err := c.FeedPage(ctx, req)
		if ctx.Err() == nil && isOutage(err) {
			wait.Sleep(ctx, feedPause)
			return page[*recantpb.Change]{cursor: cursor, outage: err}, nil
		}
		req.WaitMs = feedWaitMs
		return page[*recantpb.Change]{rows: reply.GetChanges(), cursor: reply.GetCursor()}, err
	}
	l.done = func(cursor string) error {
		printedTo = cursor
		return f.save(a, cursor)
	}
	err = printList(a, o, l)
	if err == nil {
		return nil
	}
	if printedTo != "" && f.cursorFile == "" {
		a.notef("To go on from here, add: --cursor %s", shell.Word(printedTo))
	}
	if ctx.Err() != nil {
		err = nil // an interrupt is how a feed is meant to end
	}
	return err
}

// startFeed gets the first cursor of a feed from now. It does not wait out an outage, during which other shards take changes.
func (a *app) startFeed(ctx context.Context, c feedSource, req *recantpb.FeedRequest) (page[*recantpb.Change], error) {
	ctx, cancel := context.WithTimeout(ctx, feedStartPatience)
	defer cancel()
	reply, err := c.FeedPage(ctx, req)
	if err == nil {
		a.notef("Following the changes after %s.", timeText(reply.GetAsOf()))
	} else if isOutage(err) {
		err = recantpb.Errorf(recantpb.CodeOf(err), "the feed has not started, as not every shard could say when now is; try again, or give --from: %v", err)
	}
	return page[*recantpb.Change]{cursor: reply.GetCursor()}, err
}

// resumeOutput looks at what an earlier run left in the output file. It keeps the first row off an
// unfinished line, and reports whether CSV rows with these columns have their header already.
func (a *app) resumeOutput(chosen format, columns []string) (headed bool, _ error) {
	file, err := os.Open(a.stdoutPath)
	if err != nil {
		return false, nil // the output is no file, or one that may only be written
	}
	defer file.Close()
	if chosen == formatCSV {
		header, err := lastCSVHeader(file)
		return header == strings.Join(columns, ","), err
	}
	last := []byte{'\n'}
	if info, err := file.Stat(); err == nil {
		_, _ = file.ReadAt(last, info.Size()-1) // an empty file has no last byte
	}
	if last[0] == '\n' {
		return false, nil
	}
	return false, a.stdout.WriteByte('\n')
}

// lastCSVHeader returns the header that a file's last rows are under. It refuses half a row, which if it were
// ended could pass for a whole one. Only a count from the start tells whether a line ends inside quotes.
func lastCSVHeader(file io.Reader) (header string, _ error) {
	lines := bufio.NewReaderSize(file, 1<<20)
	for first, quotes := true, 0; ; first = false {
		line, err := lines.ReadString('\n')
		switch inCell := quotes%2 == 1; {
		case errors.Is(err, io.EOF) && (inCell || line != ""):
			return "", recantpb.Invalidf("the output file ends in the middle of a row; remove that row, which will be printed again")
		case errors.Is(err, io.EOF):
			return header, nil
		case err != nil:
			return "", err
		case first || !inCell && strings.HasPrefix(line, readable.ByteOrderMark):
			header = strings.Trim(line, readable.ByteOrderMark+"\r\n")
		}
		quotes += strings.Count(line, `"`)
	}
}

func (f *feedOptions) load() error {
	if f.cursorFile == "" {
		return nil
	}
	text, err := os.ReadFile(f.cursorFile)
	if f.saved = strings.TrimSpace(string(text)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && f.saved == "" {
		return recantpb.Invalidf("%s holds no cursor; remove it to start afresh", f.cursorFile)
	}
	return err
}

// save makes the rows durable before the cursor that is past them.
func (f *feedOptions) save(a *app, cursor string) error {
	if f.cursorFile == "" {
		return nil
	}
	if a.stdoutFile != nil {
		if err := a.stdoutFile.Sync(); err != nil {
			return err
		}
	}
	return durable.Replace(vfs.Default, f.cursorFile, []byte(cursor+"\n"))
}
