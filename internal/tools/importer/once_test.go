package importer_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// tap is a client's stream, whose writes pass a hook before they are sent.
type tap struct {
	grpc.ClientStream
	hook func(*recantpb.WriteRequest) (lose bool)
	cut  context.CancelFunc
}

func (s tap) SendMsg(m any) error {
	encoded, _ := reflect.TypeAssert[mem.BufferSlice](reflect.ValueOf(m).Convert(reflect.TypeFor[mem.BufferSlice]())) // as the client sends it
	request := new(recantpb.StreamRequest)
	if err := request.UnmarshalVT(encoded.Materialize()); err != nil {
		return err
	}
	if write := request.GetWrite(); write != nil && s.hook(write) {
		s.cut()
		return status.Error(codes.Unavailable, "the connection broke")
	}
	return s.ClientStream.SendMsg(m)
}

// dialTapped returns a client whose first write goes to a hook first, which may break the connection in place of sending it.
func dialTapped(t *testing.T, cluster *nodetest.Cluster, retryFor time.Duration, hook func(*recantpb.WriteRequest) (lose bool)) *client.Client {
	var once sync.Once
	first := func(write *recantpb.WriteRequest) (lose bool) {
		once.Do(func() { lose = hook(write) })
		return lose
	}
	intercept := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		ctx, cut := context.WithCancel(ctx)
		t.Cleanup(cut)
		stream, err := open(ctx, desc, conn, method, opts...)
		return tap{stream, first, cut}, err
	}
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{cluster.Layout.Nodes[0].GRPC}, Token: cluster.Token,
		RetryFor: retryFor, DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(intercept)}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// deliver gives a node the writes of a request that was held up.
func deliver(t *testing.T, c *client.Client, held *recantpb.WriteRequest) {
	for _, w := range held.Writes {
		_, err := c.Put(t.Context(), client.Write{Key: w.Key, Value: w.Value, Overwrite: w.Overwrite, IfNew: w.IfNew, IfChanged: w.IfChanged, IdempotencyKey: string(w.IdempotencyKey)})
		if err != nil && client.CodeOf(err) != client.CodeUnchanged {
			t.Error(err)
		}
	}
}

// load imports a file, and returns each row's outcome in a word.
func load(t *testing.T, c *client.Client, file string, form intake.Options, how importer.Options) (string, error) {
	var words []string
	err := importer.Run(t.Context(), c, intake.NewFile(strings.NewReader(file), form), how, func(batch []importer.Outcome) {
		for _, row := range batch {
			switch {
			case row.Deleted:
				words = append(words, "deleted")
			case row.Err != nil:
				words = append(words, client.CodeOf(row.Err).Name())
			case row.Unchanged:
				words = append(words, "unchanged")
			default:
				words = append(words, "written")
			}
		}
	})
	return strings.Join(words, " "), err
}

func wantLoad(t *testing.T, c *client.Client, file string, form intake.Options, how importer.Options, want string) {
	t.Helper()
	if got, err := load(t, c, file, form, how); got != want || err != nil {
		t.Fatalf("with %+v: got %q (%v), want %q", how, got, err, want)
	}
}

func change(t *testing.T, c *client.Client, op client.Op, key, value string) {
	t.Helper()
	if err := c.Write(t.Context(), []client.Write{{Op: op, Key: key, Value: []byte(value), Overwrite: true, Run: "clerk"}})[0].Err; err != nil {
		t.Error(err)
	}
}

func wantValueOfA(t *testing.T, c *client.Client, want string) {
	t.Helper()
	if records, err := c.GetMany(t.Context(), []string{"a"}); err != nil || string(records[0].Value) != want {
		t.Errorf("got %+v (%v), want the value %q", records, err, want)
	}
}

const rowA = `{"key":"a","value":1}` + "\n"

var overwriting = intake.Options{Defaults: client.Write{Overwrite: true}}

func TestARowWhoseReplyIsLostForGoodIsNotWrittenAgain(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	clerk := cluster.Dial()
	change(t, clerk, client.OpPut, "a", "0")
	c := dialTapped(t, cluster, -1, func(write *recantpb.WriteRequest) bool {
		deliver(t, clerk, write)
		change(t, clerk, client.OpPut, "a", `"edited"`)
		return true
	})
	if got, err := load(t, c, rowA, overwriting, importer.Options{}); client.CodeOf(err) != client.CodeOutcomeUnknown {
		t.Errorf("got %q (%v), want an unknown outcome", got, err)
	}
	wantValueOfA(t, clerk, `"edited"`)
}

func TestARowReportedUnchangedIsNotWrittenByALateAttempt(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	clerk := cluster.Dial()
	change(t, clerk, client.OpPut, "a", "1")
	held := make(chan *recantpb.WriteRequest, 1)
	c := dialTapped(t, cluster, time.Minute, func(write *recantpb.WriteRequest) bool {
		held <- write
		return true
	})
	wantLoad(t, c, rowA, overwriting, importer.Options{}, "unchanged")
	change(t, clerk, client.OpPut, "a", `"edited"`)
	deliver(t, clerk, <-held)
	wantValueOfA(t, clerk, `"edited"`)
}

func undo(t *testing.T, c *client.Client, run string) (id string) {
	t.Helper()
	rollback, err := c.CreateRollback(t.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}})
	if err == nil {
		_, err = c.WaitRollback(t.Context(), rollback.Id, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return rollback.Id
}

func TestARerunLeavesDeletedRecordsDeleted(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	const file = rowA + `{"key":"b","value":2}` + "\n" + `{"op":"put","key":"c","value":3}`
	inRun := func(n int) intake.Options {
		return intake.Options{Skipping: true, Defaults: client.Write{Run: fmt.Sprint("load-", n)}}
	}
	// An import that was undone can be loaded again, any number of times.
	for n := range 2 {
		wantLoad(t, c, file, inRun(n), importer.Options{}, "written written written")
		undo(t, c, inRun(n).Defaults.Run)
	}
	wantLoad(t, c, file, inRun(2), importer.Options{}, "written written written")
	change(t, c, client.OpDelete, "a", "")
	change(t, c, client.OpDelete, "c", "")
	for _, how := range []importer.Options{{DryRun: true}, {}} {
		wantLoad(t, c, file, inRun(3), how, "deleted unchanged deleted")
	}
	wantValueOfA(t, c, "")

	// A rollback that returns to a deletion does not excuse it.
	wantLoad(t, c, file, inRun(4), importer.Options{Recreate: true}, "written unchanged written")
	undo(t, c, "load-4")
	wantLoad(t, c, file, inRun(5), importer.Options{}, "deleted unchanged deleted")
	wantLoad(t, c, rowA, overwriting, importer.Options{Recreate: true}, "written")
}

func TestARecordDeletedDuringARerunStaysDeleted(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	clerk := cluster.Dial()
	change(t, clerk, client.OpPut, "a", "1")
	c := dialTapped(t, cluster, time.Minute, func(*recantpb.WriteRequest) bool {
		change(t, clerk, client.OpDelete, "a", "")
		return false
	})
	wantLoad(t, c, rowA+`{"key":"b","value":2}`, intake.Options{}, importer.Options{}, "unchanged written")
	wantValueOfA(t, clerk, "")
}

func TestARecordThatComesAndGoesDuringAnImportStaysDeleted(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	clerk := cluster.Dial()
	c := dialTapped(t, cluster, time.Minute, func(*recantpb.WriteRequest) bool {
		change(t, clerk, client.OpPut, "a", "1")
		change(t, clerk, client.OpDelete, "a", "")
		return false
	})
	wantLoad(t, c, rowA+`{"key":"b","value":2}`, intake.Options{}, importer.Options{}, "deleted written")
	wantValueOfA(t, clerk, "")
}

func TestADryRunJudgesRowsAsTheImportDoes(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	for _, key := range []string{"same", "other", "stale"} {
		change(t, c, client.OpPut, key, `{"n":1}`)
	}
	var file, want []string
	for _, row := range [][2]string{
		{`{"key":"new","value":{ "n": 1 }}`, "written"},
		{`{"key":"same","value":{ "n": 1 }}`, "unchanged"},
		{`{"key":"other","value":2}`, "exists"},
		{`{"key":"_x","value":1}`, "invalid"},
		{`{"key":"","value":1}`, "invalid"},
		{`{"key":"no value"}`, "invalid"},
		{`{"op":"patch","key":"a","patch":{"x":1}}`, "invalid"},
		{`{"op":"delete","key":"b"}`, "invalid"},
		{`{"op":"put","key":"c","value":1,"run":"` + strings.Repeat("r", 300) + `"}`, "invalid"},
		{`{"op":"put","key":"d","value":1,"reason":"` + strings.Repeat("r", 5000) + `"}`, "invalid"},
		{`{"op":"put","key":"e","value":1,"read_sets":["nonsense"]}`, "invalid"},
		{`{"op":"patch","key":"f","patch":{"x":1},"unconditional":true}`, "not_found"},
		{`{"op":"put","key":"stale","value":2,"if_version":"18fae27693b40000"}`, "version_mismatch"},
	} {
		file, want = append(file, row[0]), append(want, row[1])
	}
	wantLoad(t, c, strings.Join(file, "\n"), intake.Options{}, importer.Options{DryRun: true}, strings.Join(want, " "))
	if n := versions(t, c); n != 3 {
		t.Errorf("after a dry run, history has %d versions, want 3", n)
	}
	got, err := load(t, c, strings.Join(file, "\n"), intake.Options{}, importer.Options{})
	if n := versions(t, c); got != strings.Join(want[2:], " ") || !errors.Is(err, importer.ErrRefused) || n != 3 {
		t.Errorf("the import reported %q (%v), and left %d versions", got, err, n)
	}
	wantLoad(t, c, strings.Join(file, "\n"), intake.Options{Skipping: true}, importer.Options{}, strings.Join(want, " "))
}

func TestNothingIsWrittenIfTheLastRowFails(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	var table, lines strings.Builder
	for n := range 6000 { // several batches
		fmt.Fprintf(&table, "k/%d,94110\n", n)
		fmt.Fprintf(&lines, `{"key":"k/%d","value":1}`+"\n", n)
	}
	for name, test := range map[string]struct {
		file string
		form intake.Options
		how  importer.Options
	}{
		"a short row":           {file: "key,zip\n" + table.String() + "k/x 01234"},
		"a repeated key":        {file: "key,zip\n" + table.String() + "k/0,1"},
		"a replay":              {file: lines.String() + `{"key":"_x","value":1}`, how: importer.Options{Replay: true}},
		"no end, when skipping": {file: lines.String() + "{\"key\":\n{}", form: intake.Options{Skipping: true}},
	} {
		if got, err := load(t, c, test.file, test.form, test.how); err == nil || versions(t, c) != 0 {
			t.Fatalf("%s: got %.40q (%v), and %d versions", name, got, err, versions(t, c))
		}
	}
}
