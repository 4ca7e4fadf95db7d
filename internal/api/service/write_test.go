package service_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func put(key string) *pb.Write { return &pb.Write{Op: pb.Op_OP_PUT, Key: key, Value: []byte("1")} }

func batchOf(writes ...*pb.Write) *pb.WriteRequest { return &pb.WriteRequest{Writes: writes} }

func jsonString(size int) []byte { return []byte(`"` + strings.Repeat("a", size-2) + `"`) }

func TestEachWriteIsJudgedAlone(t *testing.T) {
	patch, del := pb.Op_OP_PATCH, pb.Op_OP_DELETE
	reads := func(n int) []*pb.Ref { return slices.Repeat([]*pb.Ref{{Key: "p/r", Version: present}}, n) }
	nested := func(n int) []byte { return []byte(strings.Repeat("[", n) + strings.Repeat("]", n)) }
	for name, c := range map[string]struct {
		alter func(w *pb.Write)
		want  pb.Code
	}{
		"null":                      {func(w *pb.Write) { w.Value = []byte("null") }, ok},
		"longest key":               {func(w *pb.Write) { w.Key = "p/" + strings.Repeat("k", pb.MaxKeyBytes-2) }, ok},
		"key too long":              {func(w *pb.Write) { w.Key = "p/" + strings.Repeat("k", pb.MaxKeyBytes-1) }, invalid},
		"no key":                    {func(w *pb.Write) { w.Key = "" }, invalid},
		"key not UTF-8":             {func(w *pb.Write) { w.Key = "p/\xff" }, invalid},
		"system key":                {func(w *pb.Write) { w.Key = "_token/x" }, invalid},
		"key outside":               {func(w *pb.Write) { w.Key = "q/1" }, forbidden},
		"largest value":             {func(w *pb.Write) { w.Value = jsonString(pb.MaxValueBytes) }, ok},
		"value too large":           {func(w *pb.Write) { w.Value = jsonString(pb.MaxValueBytes + 1) }, tooLarge},
		"deepest value":             {func(w *pb.Write) { w.Value = nested(pb.MaxValueDepth) }, ok},
		"value too deep":            {func(w *pb.Write) { w.Value = nested(pb.MaxValueDepth + 1) }, invalid},
		"not JSON":                  {func(w *pb.Write) { w.Value = []byte("{") }, invalid},
		"no value":                  {func(w *pb.Write) { w.Value = nil }, invalid},
		"no op":                     {func(w *pb.Write) { w.Op = 0 }, invalid},
		"revert":                    {func(w *pb.Write) { w.Op = pb.Op_OP_REVERT }, invalid},
		"put, both conditions":      {func(w *pb.Write) { w.IfVersion, w.Overwrite = 1, true }, invalid},
		"put, unconditional":        {func(w *pb.Write) { w.Unconditional = true }, invalid},
		"patch, if_version":         {func(w *pb.Write) { w.Op, w.IfVersion = patch, 1 }, ok},
		"patch, unconditional":      {func(w *pb.Write) { w.Op, w.Unconditional = patch, true }, ok},
		"patch, no condition":       {func(w *pb.Write) { w.Op = patch }, invalid},
		"patch, both conditions":    {func(w *pb.Write) { w.Op, w.IfVersion, w.Unconditional = patch, 1, true }, invalid},
		"patch, overwrite":          {func(w *pb.Write) { w.Op, w.Overwrite, w.Unconditional = patch, true, true }, invalid},
		"delete, if_version":        {func(w *pb.Write) { w.Op, w.Value, w.IfVersion = del, nil, 1 }, ok},
		"delete, overwrite":         {func(w *pb.Write) { w.Op, w.Value, w.Overwrite = del, nil, true }, ok},
		"delete, no condition":      {func(w *pb.Write) { w.Op, w.Value = del, nil }, invalid},
		"delete with a value":       {func(w *pb.Write) { w.Op, w.Overwrite = del, true }, invalid},
		"most reads":                {func(w *pb.Write) { w.Reads = reads(pb.MaxReads) }, ok},
		"too many reads":            {func(w *pb.Write) { w.Reads = reads(pb.MaxReads + 1) }, tooLarge},
		"read from the future":      {func(w *pb.Write) { w.Reads = append(reads(1), &pb.Ref{Key: "p/r", Version: present + 1}) }, invalid},
		"read without a version":    {func(w *pb.Write) { w.Reads = []*pb.Ref{{Key: "p/r"}} }, invalid},
		"read outside":              {func(w *pb.Write) { w.Reads = []*pb.Ref{{Key: "q/r", Version: 1}} }, forbidden},
		"run too long":              {func(w *pb.Write) { w.Run = strings.Repeat("r", pb.MaxNameBytes+1) }, invalid},
		"reason too long":           {func(w *pb.Write) { w.Reason = strings.Repeat("r", pb.MaxReasonBytes+1) }, invalid},
		"reason not UTF-8":          {func(w *pb.Write) { w.Reason = "\xff" }, invalid},
		"idempotency key too long":  {func(w *pb.Write) { w.IdempotencyKey = make([]byte, pb.MaxNameBytes+1) }, invalid},
		"actor, but not a delegate": {func(w *pb.Write) { w.Actor = "bob" }, forbidden},
	} {
		t.Run(name, func(t *testing.T) {
			b := servicetest.New(nil)
			caller := must[service.Caller](t)(authenticate(b, b.Token(t, []auth.Role{auth.Writer}, "p/")))
			before, w, after := put("p/before"), put("p/k"), put("p/after")
			before.Reads = reads(1)
			c.alter(w)
			results := must[*pb.WriteResponse](t)(b.Service.Write(t.Context(), caller, batchOf(before, w, after))).Results
			wantEqual(t, []pb.Code{results[0].Error.GetCode(), results[1].Error.GetCode(), results[2].Error.GetCode()}, []pb.Code{ok, c.want, ok})
			passed := b.Calls()[0].Req.(*pb.WriteRequest).Writes
			wantEqual(t, slices.Contains(passed, w), c.want == ok)
		})
	}
}

func TestBatchLimits(t *testing.T) {
	b := servicetest.New(nil)
	large := &pb.Write{Op: pb.Op_OP_PUT, Key: "k", Value: jsonString(pb.MaxValueBytes)}
	for _, full := range [][]*pb.Write{
		slices.Repeat([]*pb.Write{put("k")}, pb.MaxBatchItems),
		slices.Repeat([]*pb.Write{large}, pb.MaxBatchBytes/pb.MaxValueBytes),
	} {
		wantEqual(t, codeOf(b.Service.Write(t.Context(), admin(t, b), batchOf(append(full, put("k"))...))), tooLarge)
		wantEqual(t, len(b.Calls()), 0)
		wantEqual(t, codeOf(b.Service.Write(t.Context(), admin(t, b), batchOf(full...))), ok)
		wantEqual(t, len(b.Calls()), 1)
	}
}

func TestNoItemOvertakesOneOfItsRecordThatWillBeSentAgain(t *testing.T) {
	for read, want := range map[hlc.Timestamp][]pb.Code{
		servicetest.Doubtful:                        {ok, pb.Code_CODE_UNAVAILABLE, ok, pb.Code_CODE_UNAVAILABLE},
		hlc.Timestamp(present).Add(3 * time.Second): {ok, invalid, ok, invalid},
		hlc.Timestamp(present).Add(24 * time.Hour):  {ok, invalid, ok, ok},
	} {
		b, held := servicetest.New(nil), put("k")
		held.Reads = []*pb.Ref{{Key: "rate", Version: uint64(read)}}
		var codes []pb.Code
		for _, result := range must[*pb.WriteResponse](t)(b.Service.Write(t.Context(), admin(t, b), batchOf(put("k"), held, put("other"), put("k")))).Results {
			codes = append(codes, result.Error.GetCode())
		}
		wantEqual(t, codes, want)
	}
}

func TestTheLargestChangeFitsAStockGRPCClient(t *testing.T) {
	l := startAlone(t)
	c, ctx := pb.NewRecantClient(l.dial()), withToken(t.Context(), l.Token)
	write := func(w *pb.Write) *pb.WriteResult {
		return must[*pb.WriteResponse](t)(c.Write(ctx, batchOf(w))).Results[0]
	}
	w := &pb.Write{Op: pb.Op_OP_PUT, Key: "k", Value: jsonString(pb.MaxValueBytes), Overwrite: true}
	first := write(w).Version
	for i := range pb.MaxReads {
		prefix := fmt.Sprintf("%01020d", i)
		w.Scans = append(w.Scans, &pb.ScanRange{Prefix: prefix, After: prefix + "a", Through: prefix + "b", AsOf: first})
	}
	all := w.Scans
	w.Scans = all[:508]
	wantEqual(t, write(w).Error.GetCode(), ok)
	w.Scans = all
	refusal := write(w).Error
	for req, more := (&pb.AuditRequest{Keys: []string{"k"}, Before: true, Fields: true}), true; more; more = req.Cursor != "" {
		page := must[*pb.AuditResponse](t)(c.Audit(ctx, req))
		if req.Cursor = page.Cursor; page.SizeVT() > 4<<20 {
			t.Errorf("a page has %d bytes", page.SizeVT())
		}
	}
	wantEqual(t, refusal.GetCode(), tooLarge)
}

func TestWhatADelegatesWriteCarries(t *testing.T) {
	b := servicetest.New(nil)
	c := must[service.Caller](t)(authenticate(b, b.Token(t, auth.AllRoles),
		"Recant-Actor", "bob", "Recant-After", "0000000000000009", "Idempotency-Key", "once"))
	must[*pb.WriteResponse](t)(b.Service.Write(t.Context(), c, batchOf(
		&pb.Write{Op: pb.Op_OP_PUT, Key: "a", Value: []byte(`{ "n": 1.50 }`)},
		&pb.Write{Op: pb.Op_OP_PUT, Key: "b", Value: []byte("1"), Actor: "cy"})))
	wantEqual(t, b.Calls(), []servicetest.Call{{
		By: records.Author{Subject: "ann", Actor: "bob", After: 9, IdempotencyKey: "once"},
		Req: batchOf(
			&pb.Write{Op: pb.Op_OP_PUT, Key: "a", Value: []byte(`{"n":1.50}`), Actor: "bob"},
			&pb.Write{Op: pb.Op_OP_PUT, Key: "b", Value: []byte("1"), Actor: "cy"}),
	}})
}

func BenchmarkWrite500Patches(b *testing.B) {
	backend := servicetest.New(func(context.Context, proto.Message) (proto.Message, error) { return nil, nil })
	c, req := admin(b, backend), batchOf()
	for i := range 500 {
		req.Writes = append(req.Writes, &pb.Write{
			Op: pb.Op_OP_PATCH, Key: fmt.Sprintf("policy/%08d", i), IfVersion: 1, Run: "run-1",
			Value: fmt.Appendf(nil, `{"premium":{"base":1204.5},"note":"%s"}`, bytes.Repeat([]byte("n"), 130)),
		})
	}
	for b.Loop() {
		must[*pb.WriteResponse](b)(backend.Service.Write(b.Context(), c, req))
	}
}

func TestABacklogRefusesOnlyItsOwnLaneAndBeforeAnyWork(t *testing.T) {
	for _, reads := range []bool{false, true} {
		b := servicetest.New(nil)
		b.Backlogged = budget.Lane{Caller: "ann", Reads: reads}
		c, codes := admin(t, b), map[bool]pb.Code{true: pb.Code_CODE_OVERLOADED}
		wantEqual(t, codeOf(b.Service.Get(t.Context(), c, &pb.GetRequest{Keys: []string{"k"}})), codes[reads])
		wantEqual(t, codeOf(b.Service.Read(t.Context(), c, &pb.ReadRequest{Keys: []string{"k"}})), codes[reads])
		wantEqual(t, codeOf(b.Service.Write(t.Context(), c, batchOf(put("k")))), codes[!reads])
		wantEqual(t, len(b.Calls()), map[bool]int{true: 1, false: 2}[reads])

		ticket := b.Service.Ticket(c, nil)
		wantEqual(t, pb.CodeOf(ticket.MayDecode(64<<10)), ok)
		wantEqual(t, pb.CodeOf(ticket.MayDecode(65<<10)), codes[!reads])
	}
}
