package spec

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func testGRPC(c caller) {
	c.runAll(map[string]func(caller){
		"agrees with HTTP": testGRPCAgrees,
		"bad items":        testGRPCBadItems,
		"stream":           testGRPCStream,
	})
}

// dial returns a stub for one node, and a context that carries the caller's headers.
func (c caller) dial(node int) (context.Context, pb.RecantClient) {
	ctx := c.Context()
	for name := range c.header {
		ctx = metadata.AppendToOutgoingContext(ctx, name, c.header.Get(name))
	}
	return ctx, pb.NewRecantClient(c.site.cluster.Conn(c.T, node))
}

func asText(version uint64) string { return fmt.Sprintf("%016x", version) }

func testGRPCAgrees(c caller) {
	x, y, value := c.name("x"), c.name("y"), `{`+awkward+`}`
	request := &pb.WriteRequest{Writes: []*pb.Write{{Op: pb.Op_OP_PUT, Key: x, Value: []byte(" " + value + "\n"), Overwrite: true}}}
	var versions []string
	for node := range c.site.nodes {
		ctx, stub := c.actingFor("job").once("try").dial(node)
		var header metadata.MD
		written, err := stub.Write(ctx, request, grpc.Header(&header))
		must(c.T, err)
		versions = append(versions, asText(written.Results[0].Version))
		if after := header.Get("recant-after"); len(after) != 1 || after[0] < versions[0] {
			c.Errorf("the token %v does not cover %s", after, versions[0])
		}
	}
	bad := c.wantValue(x, value)
	same(c.T, "the results of a retried write", versions, []string{bad.Version, bad.Version, bad.Version})
	c.put(y, object{"value": 1, "reads": []ref{bad.ref()}}).ok()

	ctx, stub := c.dial(1)
	created, err := stub.CreateRollback(metadata.AppendToOutgoingContext(ctx, pb.AnyHeader, "keys"),
		&pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{c.name("job")}, AllTime: true}, Reason: "a test"})
	must(c.T, err)
	c.await(created.Id, "complete")
	list, err := stub.ListConflicts(ctx, &pb.ListConflictsRequest{Id: created.Id})
	must(c.T, err)
	same(c.T, "the conflicts", each(list.Conflicts, func(c *pb.Conflict) string { return c.Key + c.Because.GetKey() + asText(c.Because.GetVersion()) }),
		[]string{y + x + bad.Version})
	audit, err := stub.Audit(ctx, &pb.AuditRequest{Prefix: c.space})
	must(c.T, err)
	same(c.T, "the history", each(audit.Changes, func(c *pb.Change) string { return asText(c.Version) + c.Key + c.Actor + string(c.Value) }),
		each(c.history().all(), func(c change) string { return c.Version + c.Key + c.Actor + string(c.Value) }))
	got, err := stub.Get(ctx, &pb.GetRequest{Keys: []string{y, x, c.name("never")}})
	must(c.T, err)
	same(c.T, "the records", each(got.Records, func(r *pb.Record) string { return asText(r.Version) + string(r.Value) }),
		[]string{c.get(y).Version + "1", c.get(x).Version, asText(0)})
}

// These cannot be spelled in HTTP, whose decoder refuses them first.
func testGRPCBadItems(c caller) {
	key := c.name("k")
	ctx, stub := c.dial(0)
	put := func(value string) *pb.Write { return &pb.Write{Op: pb.Op_OP_PUT, Key: key, Value: []byte(value)} }
	written, err := stub.Write(ctx, &pb.WriteRequest{Writes: []*pb.Write{
		{}, put(``), put(`{"a":`), put(`1 2`), put("\"\xff\""), put(`{"a":1,"a":1}`),
		{Op: pb.Op_OP_REVERT, Key: key, Value: []byte("1"), Overwrite: true},
		{Op: pb.Op_OP_RESOLVE, Key: key, Value: []byte("1"), Overwrite: true},
		{Op: 99, Key: key, Value: []byte("1"), Overwrite: true},
		{Op: pb.Op_OP_PUT, Key: key, Value: []byte("1"), Reads: []*pb.Ref{{Key: key}}},
		{Op: pb.Op_OP_PUT, Key: key, Value: []byte("1"), Reads: []*pb.Ref{{Key: key, Version: 1<<64 - 1}}},
	}})
	must(c.T, err)
	for i, result := range written.Results {
		same(c.T, fmt.Sprint("the code of item ", i), result.GetError().GetCode(), pb.Code_CODE_INVALID)
	}
	same(c.T, "the history", c.history(), history{})

	_, err = stub.Read(ctx, &pb.ReadRequest{Keys: []string{key}, AsOf: 1<<64 - 1})
	same(c.T, "a future as_of", pb.CodeOf(err), pb.Code_CODE_INVALID)
	_, err = stub.CreateRollback(ctx, &pb.CreateRollbackRequest{})
	same(c.T, "no selector", pb.CodeOf(err), pb.Code_CODE_INVALID)
	_, err = stub.Get(c.Context(), &pb.GetRequest{Keys: []string{key}})
	same(c.T, "no token", pb.CodeOf(err), pb.Code_CODE_UNAUTHENTICATED)
}

func testGRPCStream(c caller) {
	keys := c.numbered("k", 50)
	ctx, stub := c.dial(2)
	versions := make([]string, len(keys))
	must(c.T, nodetest.Repeat(c.T, func() error {
		stream, err := stub.Stream(ctx)
		must(c.T, err)
		for i, key := range keys {
			write := &pb.WriteRequest{Writes: []*pb.Write{{Op: pb.Op_OP_PUT, Key: key, Value: []byte("1"), IdempotencyKey: []byte(key)}}}
			must(c.T, stream.Send(&pb.StreamRequest{Id: uint64(i), Call: &pb.StreamRequest_Write{Write: write}}))
		}
		must(c.T, stream.CloseSend())
		for range keys {
			r, err := stream.Recv()
			must(c.T, err)
			results := r.GetWrite().GetResults()
			if len(results) != 1 || r.After < results[0].Version {
				c.Fatalf("got %v", r)
			}
			if results[0].Error != nil {
				return results[0].Error
			}
			versions[r.Id] = asText(results[0].Version)
		}
		return nil
	}))
	same(c.T, "the versions", versions, each(c.read(object{"keys": keys}).Records, versionOf))
}
