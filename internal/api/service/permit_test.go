package service_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/api/service/servicetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestAPermitOpensOneMomentToOneCallerForAnHour(t *testing.T) {
	b := servicetest.New(func(_ context.Context, req proto.Message) (proto.Message, error) {
		if _, scans := req.(*pb.ScanRequest); scans {
			return &pb.ScanResponse{AsOf: present, Cursor: "next"}, nil
		}
		return nil, nil
	})
	caller := func(subject string, role auth.Role, prefixes ...string) service.Caller {
		token, _, err := b.Signer.Issue(auth.Grant{Subject: subject, Roles: []auth.Role{role}, Prefixes: prefixes, TTL: 3 * time.Hour})
		return must[service.Caller](t)(authenticate(b, must[string](t)(token, err)))
	}
	ann := caller("ann", auth.Reader, "a/", "b/")
	first := must[*pb.ScanResponse](t)(b.Service.Scan(t.Context(), ann, &pb.ScanRequest{Prefix: "a/"}))
	receipt := must[*pb.GetResponse](t)(b.Service.Get(t.Context(), ann, &pb.GetRequest{Keys: []string{"a/1"}, Grouping: pb.Grouping_GROUPING_PART})).Receipt

	for what, c := range map[string]struct {
		by             service.Caller
		prefix, permit string
		asOf           uint64
		elapsed        time.Duration
		want           pb.Code
	}{
		"its holder":              {ann, "b/", first.Permit, present, 59 * time.Minute, ok},
		"a renewed token":         {caller("ann", auth.Writer, "b/", "a/"), "b/", first.Permit, present, 0, ok},
		"an auditor":              {caller("bob", auth.Auditor), "b/", first.Permit, present, 2 * time.Hour, ok},
		"no permit":               {ann, "b/", "", present, 0, forbidden},
		"no moment":               {ann, "b/", first.Permit, 0, 0, invalid},
		"an earlier moment":       {ann, "b/", first.Permit, present - 1, 0, forbidden},
		"another prefix":          {ann, "c/", first.Permit, present, 0, forbidden},
		"another subject":         {caller("bob", auth.Reader, "a/", "b/"), "b/", first.Permit, present, 0, forbidden},
		"a wider token":           {caller("ann", auth.Reader), "c/", first.Permit, present, 0, forbidden},
		"a token that can't read": {caller("ann", auth.Resolver, "a/", "b/"), "b/", first.Permit, present, 0, forbidden},
		"too late":                {ann, "b/", first.Permit, present, 61 * time.Minute, forbidden},
		"a cursor":                {ann, "b/", first.Cursor, present, 0, forbidden},
		"a receipt":               {ann, "b/", receipt, present, 0, forbidden},
		"a huge one":              {ann, "b/", strings.Repeat("A", 1<<20), present, 0, forbidden},
	} {
		b.Elapsed.Store(int64(c.elapsed))
		page, err := b.Service.Scan(t.Context(), c.by, &pb.ScanRequest{Prefix: c.prefix, AsOf: c.asOf, Permit: c.permit})
		if pb.CodeOf(err) != c.want || page.GetPermit() != "" {
			t.Errorf("a scan with %s: %v, %v, want %v and no new permit", what, page, err, c.want)
		}
		if _, err := b.Service.Read(t.Context(), c.by, &pb.ReadRequest{Keys: []string{c.prefix + "1"}, AsOf: c.asOf, Permit: c.permit}); pb.CodeOf(err) != c.want {
			t.Errorf("a read with %s: %v, want %v", what, err, c.want)
		}
	}

	b.Elapsed.Store(int64(2 * time.Hour))
	for _, req := range []*pb.ScanRequest{{Prefix: "a/", Cursor: first.Cursor}, {Prefix: "a/", Cursor: first.Cursor, AsOf: present, Permit: first.Permit}} {
		if page, err := b.Service.Scan(t.Context(), ann, req); err != nil || page.Permit != "" {
			t.Errorf("a later page: %v, %v, want no new permit", page, err)
		}
	}
}
