package main

import (
	"context"
	"errors"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// pageRows is what the Go client and the command line ask for, unless told otherwise.
const pageRows = 1000

// row is a record or a change, as far as the checks need it.
type row struct {
	Key     string         `json:"key"`
	Version client.Version `json:"version"`
	Value   jsontext.Value `json:"value"`
}

// filter selects an actor's changes or a key's, from a time on.
type filter struct {
	actors, keys []string
	from         client.Version
}

func (f filter) proto() *recantpb.AuditRequest {
	return &recantpb.AuditRequest{Actors: f.actors, Keys: f.keys, From: uint64(f.from), Limit: pageRows}
}

// door is one interface, used as its documentation suggests. A row's value is valid only during visit.
type door interface {
	get(ctx context.Context, key string, asOf client.Version, visit func(row)) error
	write(ctx context.Context, writes []client.Write) error
	// read takes one snapshot.
	read(ctx context.Context, keys []string, visit func(row)) error
	scan(ctx context.Context, prefix string, visit func(row)) error
	audit(ctx context.Context, f filter, visit func(row)) error
	Close() error
}

var doors = []struct {
	name string
	open func(context.Context, *cluster) (door, error)
}{{"http", openHTTP}, {"grpc", openGRPC}, {"go", openGo}, {"cli", openCLI}}

// goDoor is the Go client.
type goDoor struct{ *client.Client }

func openGo(ctx context.Context, c *cluster) (door, error) {
	dialed, err := c.dial(ctx)
	return goDoor{dialed}, err
}

func (d goDoor) get(ctx context.Context, key string, asOf client.Version, visit func(row)) (err error) {
	var r client.Record
	if asOf == 0 {
		r, err = d.Get(ctx, key)
	} else {
		r, err = d.GetAsOf(ctx, key, asOf)
	}
	visit(row{r.Key, r.Version, r.Value})
	return err
}

func (d goDoor) write(ctx context.Context, writes []client.Write) error {
	for _, result := range d.Write(ctx, writes) {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

func (d goDoor) read(ctx context.Context, keys []string, visit func(row)) error {
	snapshot, err := d.Read(ctx, keys, 0)
	for _, r := range snapshot.Records {
		visit(row{r.Key, r.Version, r.Value})
	}
	return err
}

func (d goDoor) scan(ctx context.Context, prefix string, visit func(row)) error {
	for r, err := range d.Scan(ctx, client.ScanQuery{Prefix: prefix}) {
		if err != nil {
			return err
		}
		visit(row{r.Key, r.Version, r.Value})
	}
	return nil
}

func (d goDoor) audit(ctx context.Context, f filter, visit func(row)) error {
	for c, err := range d.Audit(ctx, f.proto()) {
		if err != nil {
			return err
		}
		visit(row{c.Key, client.Version(c.Version), c.Value})
	}
	return nil
}

// grpcDoor makes unary calls with the generated stub and the stock codec, to each node in turn.
type grpcDoor struct {
	token string
	conns []*grpc.ClientConn
	turn  turns
}

func openGRPC(_ context.Context, c *cluster) (door, error) {
	d := &grpcDoor{token: c.Token}
	for _, addr := range c.Addrs() {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(recantpb.MaxMessageBytes)))
		if err != nil {
			return nil, errors.Join(err, d.Close())
		}
		d.conns = append(d.conns, conn)
	}
	return d, nil
}

func (d *grpcDoor) Close() (err error) {
	for _, conn := range d.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

func (d *grpcDoor) stub() recantpb.RecantClient {
	return recantpb.NewRecantClient(d.conns[d.turn.among(len(d.conns))])
}

func (d *grpcDoor) signed(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+d.token)
}

func visitRecords(records []*recantpb.Record, visit func(row)) error {
	for _, r := range records {
		if r.Error != nil {
			return r.Error
		}
		visit(row{r.Key, client.Version(r.Version), r.Value})
	}
	return nil
}

func (d *grpcDoor) get(ctx context.Context, key string, asOf client.Version, visit func(row)) error {
	reply, err := d.stub().Get(d.signed(ctx), &recantpb.GetRequest{Keys: []string{key}, AsOf: uint64(asOf)})
	return errors.Join(err, visitRecords(reply.GetRecords(), visit))
}

func (d *grpcDoor) write(ctx context.Context, writes []client.Write) error {
	req := &recantpb.WriteRequest{}
	for _, w := range writes {
		m := &recantpb.Write{Op: w.Op, Key: w.Key, Value: w.Value, Overwrite: w.Overwrite, Unconditional: w.Unconditional, Run: w.Run}
		m.IfVersion, m.IdempotencyKey = uint64(w.IfVersion), []byte(w.IdempotencyKey)
		for _, read := range w.Reads {
			m.Reads = append(m.Reads, &recantpb.Ref{Key: read.Key, Version: uint64(read.Version)})
		}
		req.Writes = append(req.Writes, m)
	}
	reply, err := d.stub().Write(d.signed(ctx), req)
	for _, result := range reply.GetResults() {
		if result.Error != nil {
			return result.Error
		}
	}
	return err
}

func (d *grpcDoor) read(ctx context.Context, keys []string, visit func(row)) error {
	reply, err := d.stub().Read(d.signed(ctx), &recantpb.ReadRequest{Keys: keys})
	return errors.Join(err, visitRecords(reply.GetRecords(), visit))
}

func (d *grpcDoor) scan(ctx context.Context, prefix string, visit func(row)) error {
	return eachPage(func(cursor string) (string, error) {
		page, err := d.stub().Scan(d.signed(ctx), &recantpb.ScanRequest{Prefix: prefix, Limit: pageRows, Cursor: cursor})
		return page.GetCursor(), errors.Join(err, visitRecords(page.GetRecords(), visit))
	})
}

func (d *grpcDoor) audit(ctx context.Context, f filter, visit func(row)) error {
	return eachPage(func(cursor string) (string, error) {
		req := f.proto()
		req.Cursor = cursor
		page, err := d.stub().Audit(d.signed(ctx), req)
		for _, c := range page.GetChanges() {
			visit(row{c.Key, client.Version(c.Version), c.Value})
		}
		return page.GetCursor(), err
	})
}

func eachPage(fetch func(cursor string) (next string, _ error)) error {
	cursor, err := fetch("")
	for cursor != "" && err == nil {
		cursor, err = fetch(cursor)
	}
	return err
}
