package drill

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// grpcConn calls the generated stubs, with gRPC's own codec and settings.
type grpcConn struct {
	*grpc.ClientConn
	stub   recantpb.RecantClient
	bearer string
}

func newGRPCConn(addr string, config client.Config) (*grpcConn, error) {
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(security))
	if err != nil {
		return nil, fmt.Errorf("connecting to %s: %w", addr, err)
	}
	return &grpcConn{conn, recantpb.NewRecantClient(conn), "Bearer " + config.Token}, nil
}

func (c *grpcConn) withHeaders(ctx context.Context, after client.Version) context.Context {
	headers := []string{"authorization", c.bearer}
	if after != 0 {
		headers = append(headers, "recant-after", after.String())
	}
	return metadata.AppendToOutgoingContext(ctx, headers...)
}

func (c *grpcConn) get(ctx context.Context, key string, after client.Version) (client.Record, error) {
	reply, err := c.stub.Get(c.withHeaders(ctx, after), &recantpb.GetRequest{Keys: []string{key}})
	record, err := onlyItem(reply.GetRecords(), err)
	return client.Record{Key: key, Version: client.Version(record.GetVersion()), Value: record.GetValue()}, err
}

func (c *grpcConn) patch(ctx context.Context, w client.Write, after client.Version) (client.Version, error) {
	write := &recantpb.Write{
		Op: client.OpPatch, Key: w.Key, Value: w.Value, IfVersion: uint64(w.IfVersion), Run: w.Run, Actor: w.Actor, IdempotencyKey: []byte(w.IdempotencyKey),
	}
	for _, read := range w.Reads {
		write.Reads = append(write.Reads, &recantpb.Ref{Key: read.Key, Version: uint64(read.Version)})
	}
	reply, err := c.stub.Write(c.withHeaders(ctx, after), &recantpb.WriteRequest{Writes: []*recantpb.Write{write}})
	result, err := onlyItem(reply.GetResults(), err)
	return client.Version(result.GetVersion()), err
}

// onlyItem returns the item of a reply to a call for one record, or the call's or the item's error.
func onlyItem[Item interface{ GetError() *recantpb.Error }](items []Item, err error) (none Item, _ error) {
	switch {
	case err != nil:
		return none, err
	case len(items) != 1:
		return none, recantpb.Invalidf("wrong answer: %d items in the reply to a call for one", len(items))
	case items[0].GetError() != nil:
		return none, items[0].GetError()
	}
	return items[0], nil
}
