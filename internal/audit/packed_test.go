package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestTheGoClientShowsTheRowsThatAStockCallerGets(t *testing.T) {
	c := nodetest.Start(t, 3).Dial()
	var writes []client.Write
	for i := range 60 {
		key := fmt.Sprint("policy/", i)
		writes = append(writes, put(key, fmt.Sprintf(`{"n":0,"text":%q}`, strings.Repeat("cover ", 10*i))))
		for n := range i % 8 {
			writes = append(writes, client.Write{Op: client.OpPatch, Key: key, Value: fmt.Appendf(nil, `{"n":%d}`, n*n*n), Unconditional: true})
		}
		if i%10 == 0 {
			writes = append(writes, client.Write{Op: client.OpDelete, Key: key, Overwrite: true})
		}
	}
	write(t, c, writes...)
	for _, query := range []*pb.AuditRequest{{}, {Before: true}, {Fields: true}} {
		query.Limit = 1000
		plain, err := c.Service().Audit(t.Context(), query)
		check(t, err)
		query.Packed = true
		packed, err := c.Service().Audit(t.Context(), query)
		check(t, err)
		if !query.Fields && packed.SizeVT() > plain.SizeVT()*2/3 {
			t.Errorf("{%v} takes %d bytes, and %d unpacked", query, packed.SizeVT(), plain.SizeVT())
		}
		query.Limit, query.Packed = 25, false
		if rows := audit(t, c, query); len(rows) != len(writes) || !slices.EqualFunc(rows, plain.Changes, func(a, b *pb.Change) bool { return proto.Equal(a, b) }) {
			t.Errorf("{%v}: the client's %d rows are not the stock caller's %d", query, len(rows), len(plain.Changes))
		}
	}
}
