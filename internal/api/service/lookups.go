package service

import (
	"cmp"
	"context"
	"math"
	"regexp"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Query returns a page of the records that an index finds.
func (s *Service) Query(ctx context.Context, c Caller, req *recantpb.QueryRequest) (*recantpb.ScanResponse, error) {
	return serve(ctx, s, c, permitRule("query", req), func() (*recantpb.ScanResponse, error) {
		if err := cmp.Or(s.checkPermit(c, req, req.Cursor != ""), checkIndexName(req.Index), checkFields(req.Fields, false), s.openPage(&req.Limit, &req.Cursor)); err != nil {
			return nil, err
		}
		if err := s.holdFields(c, req.Fields, math.MaxInt); err != nil {
			return nil, err
		}
		resp, err := s.deps.Indexes.Query(ctx, c.author(), req, c.checkIndexReach)
		if err != nil {
			return nil, err
		}
		return s.finishPage(c, resp, req.AsOf == 0 && req.Cursor == ""), nil
	})
}

// CreateIndex declares an index.
func (s *Service) CreateIndex(ctx context.Context, c Caller, req *recantpb.CreateIndexRequest) (*recantpb.Index, error) {
	return serve(ctx, s, c, rule{name: "create_index", anyOf: operators, changes: true}, func() (*recantpb.Index, error) {
		if err := cmp.Or(
			checkIndexName(req.Name), recantpb.CheckRequired("the prefix", req.Prefix, recantpb.MaxKeyBytes), c.checkReach(req.Prefix),
			require(!recantpb.IsSystemKey(req.Prefix), "the system's records cannot be indexed"),
			checkFieldName(req.Field), checkReason(req.Reason),
		); err != nil {
			return nil, err
		}
		return s.deps.Indexes.Create(ctx, c.author(), req)
	})
}

// GetIndex returns an index, with its state.
func (s *Service) GetIndex(ctx context.Context, c Caller, req *recantpb.GetIndexRequest) (*recantpb.Index, error) {
	return serve(ctx, s, c, rule{name: "get_index"}, func() (*recantpb.Index, error) {
		if err := checkIndexName(req.Name); err != nil {
			return nil, err
		}
		return s.deps.Indexes.Get(ctx, c.author(), req, c.checkIndexReach)
	})
}

// ListIndexes returns those within the caller's prefixes.
func (s *Service) ListIndexes(ctx context.Context, c Caller, _ *recantpb.ListIndexesRequest) (*recantpb.IndexList, error) {
	return serve(ctx, s, c, rule{name: "list_indexes"}, func() (*recantpb.IndexList, error) { return s.deps.Indexes.List(ctx, c.checkIndexReach) })
}

// DeleteIndex drops an index.
func (s *Service) DeleteIndex(ctx context.Context, c Caller, req *recantpb.DeleteIndexRequest) (*recantpb.DeleteIndexResponse, error) {
	return serve(ctx, s, c, rule{name: "delete_index", anyOf: operators, changes: true}, func() (*recantpb.DeleteIndexResponse, error) {
		if err := cmp.Or(checkIndexName(req.Name), checkReason(req.Reason)); err != nil {
			return nil, err
		}
		return &recantpb.DeleteIndexResponse{}, s.deps.Indexes.Delete(ctx, c.author(), req, c.checkIndexReach)
	})
}

func (c Caller) checkIndexReach(prefix string) error {
	if !c.claims.Covers(prefix) {
		return forbiddenf("the index reaches outside the token's prefixes, %s", c.somePrefixes())
	}
	return nil
}

var indexName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]*$`)

func checkIndexName(name string) error {
	if len(name) > recantpb.MaxNameBytes || !indexName.MatchString(name) {
		return recantpb.Invalidf("%.100q is not an index's name: that is a letter or a digit, and then up to %d of those, _, . and -", name, recantpb.MaxNameBytes-1)
	}
	return nil
}

func checkFieldName(name string) error {
	_, err := jsondoc.ParseName(name)
	return err
}

// checkLookup checks a declared lookup, and gives its values their usual spelling.
func (c Caller) checkLookup(scan *recantpb.ScanRange) error {
	return cmp.Or(
		c.checkRange(scan.Prefix, scan.After, ""), checkBound("through", scan.Through, scan.Prefix),
		checkFieldName(scan.Field), fieldrange.Normalize(scan, false),
	)
}
