package client

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// Projection reads less than whole values. A record that exists comes as [Record.Partial]. Its version, and so what it
// declares, is the whole record's. Save a change to it with a patch: a put would drop the other fields.
//
// Any number of goroutines may use one, and their small calls then share requests.
type Projection struct {
	client   *Client
	fields   []string
	noValues bool
}

// Fields returns reads whose values hold only those of the named fields that the record has, nested as they
// are there. A name is a path with dots, such as "address.city".
func (c *Client) Fields(name string, more ...string) *Projection {
	return &Projection{client: c, fields: slices.Concat([]string{name}, more)}
}

// Versions returns reads that give no values. [Record.Exists] tells which records are there.
func (c *Client) Versions() *Projection { return &Projection{client: c, noValues: true} }

// Get is [Client.Get].
func (p *Projection) Get(ctx context.Context, key string) (Record, error) {
	return first(p.GetMany(ctx, []string{key}))
}

// GetMany is [Client.GetMany].
func (p *Projection) GetMany(ctx context.Context, keys []string) ([]Record, error) {
	return p.client.getMany(ctx, keys, p)
}

// GetAsOf is [Client.GetAsOf].
func (p *Projection) GetAsOf(ctx context.Context, key string, asOf Version) (Record, error) {
	return p.client.getAsOf(ctx, &recantpb.GetRequest{Keys: []string{key}, AsOf: uint64(asOf), Fields: p.fields, NoValues: p.noValues})
}

// Read is [Client.Read].
func (p *Projection) Read(ctx context.Context, keys []string, asOf Version) (Snapshot, error) {
	return p.client.read(ctx, &recantpb.ReadRequest{Keys: keys, AsOf: uint64(asOf), Fields: p.fields, NoValues: p.noValues})
}

// GetFields is GetMany for [Client.Fields]. The edit may patch or delete such a record. To put it, it must also read it whole.
func (e *Editor) GetFields(keys []string, name string, more ...string) ([]Record, error) {
	return e.getProjected(e.client.Fields(name, more...), keys)
}

// GetVersions is [Editor.GetFields] for [Client.Versions].
func (e *Editor) GetVersions(keys []string) ([]Record, error) {
	return e.getProjected(e.client.Versions(), keys)
}

func (e *Editor) getProjected(p *Projection, keys []string) ([]Record, error) {
	if err := e.proveOffer(); err != nil {
		return nil, err
	}
	records, err := p.GetMany(e.ctx, keys)
	e.read.addRecords(records, true)
	return records, err
}
