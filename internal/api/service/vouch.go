package service

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/recovery/drive"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	vouchKeyPrefix = recantpb.SystemPrefix + "vouch/"

	vouchRisk = "If a disk that was vouched for is an older copy, then any write that only the missing nodes hold is now lost, " +
		"although it was acknowledged. Those nodes are fenced, and one that returns with such a write says so."
)

// Vouch plans a recovery and applies it at once, if some shards wait for one and it has no gap.
func (s *Service) Vouch(ctx context.Context, c Caller, req *recantpb.VouchRequest) (*recantpb.VouchResponse, error) {
	return serve(ctx, s, c, rule{name: "vouch", anyOf: operators, changes: true, cutOff: anOperator, recovers: true}, func() (*recantpb.VouchResponse, error) {
		if err := cmp.Or(c.void, c.checkUnlimited("vouching for a node"), checkReason(req.Reason), s.checkVouch(req)); err != nil {
			return nil, err
		}
		request := c.author().Request("vouch", req.Node).ID()
		if request != 0 && slices.ContainsFunc(s.deps.Router.Layout().Recoveries, func(r cluster.Recovery) bool { return r.Request == request }) {
			return s.repeatVouch(ctx, c, request)
		}
		// Each of the two may wait out a silent node.
		driver := s.driver(c, recovery.Order{Reason: req.Reason, Request: request}, false)
		var draft drive.Draft
		var refusal error
		var planning sync.WaitGroup
		planning.Go(func() { draft, refusal = s.planRecovery(ctx, driver, nil) })
		status, err := s.deps.Cluster.Status(ctx)
		planning.Wait()
		if err != nil {
			return nil, err
		}
		resp := waitingIn(status, req.Node)
		fenced := slices.ContainsFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return n.Fenced != "" })
		switch {
		case refusal != nil && status.ShardsAvailable < status.Shards && fenced:
			return nil, refusal
		case len(resp.Nodes) == 0 && req.All:
			return resp, nil
		case len(resp.Nodes) == 0:
			return s.recordVouch(ctx, c, req, resp, status, nil, func() error { return nil })
		case refusal != nil:
			return nil, refusal
		case draft.Loses():
			return nil, recantpb.Invalidf("%s, so nothing was done. To read the plan, run: recant cluster recover", recantpb.VouchWouldLose)
		}
		if resp.Risk = vouchRisk; describePlan(draft).Finalizes {
			resp.Risk += " The upgrade is now finalized, so the last release cannot be put back."
		}
		return s.recordVouch(ctx, c, req, resp, status, s.peersIn(draft), func() error {
			if _, err := driver.Apply(ctx, draft); err != nil {
				return err
			}
			_, err := s.awaitService(ctx, c)
			return err
		})
	})
}

// peersIn returns the nodes of a plan that this one can connect to as peers: those that run in its epoch.
// If there are none, the plan itself has to do as the record, and it names the operator and the nodes.
func (s *Service) peersIn(draft drive.Draft) (peers []cluster.NodeID) {
	if s.deps.Recoveries.Fenced() != nil {
		return nil
	}
	for _, r := range draft.Reports {
		if string(r.Epoch) == s.deps.Router.Layout().Epoch && r.FencedBy == "" && !r.Contradicted && !r.Frozen() {
			peers = append(peers, r.Node)
		}
	}
	return peers
}

func (s *Service) checkVouch(req *recantpb.VouchRequest) error {
	switch {
	case !req.All:
		return s.checkNode(req.Node)
	case req.Node != "":
		return recantpb.Invalidf("a vouch is for one node or for all, not both")
	}
	return nil
}

// repeatVouch never recovers again, as the operator has not seen whatever has happened since the first attempt.
func (s *Service) repeatVouch(ctx context.Context, c Caller, request uint64) (*recantpb.VouchResponse, error) {
	resp := &recantpb.VouchResponse{Risk: vouchRisk}
	if last := s.deps.Recoveries.Last(); last != nil && last.Order.Request == request {
		resp.Nodes = namesOf(last.Layout, last.Trusted())
		for _, g := range last.Groups {
			if len(g.Trusted) > 0 {
				resp.Shards += last.Layout.ShardCount(g.Range.Group)
			}
		}
	}
	_, err := s.awaitService(ctx, c)
	return resp, err
}

// recordVouch puts the operator's word for each node on record, beside the recovery's own.
func (s *Service) recordVouch(ctx context.Context, c Caller, req *recantpb.VouchRequest, resp *recantpb.VouchResponse, status *recantpb.StatusResponse, among []cluster.NodeID, act func() error) (*recantpb.VouchResponse, error) {
	if !req.All {
		resp.Nodes = append(resp.Nodes, req.Node)
	}
	resp.Nodes = distinct(resp.Nodes)
	var writes []*recantpb.Write
	for _, node := range resp.Nodes {
		w, _ := c.systemWrite(vouchKeyPrefix+node, map[string]string{"node": node}, req.Reason) // a node's name is valid text
		writes = append(writes, w)
	}
	limit := recordBeforeFor
	if status.ShardsAvailable == 0 { // the first try can only find a refusal, and prolongs the outage
		limit = recordRetryGap
	}
	return recordedWithin(ctx, s, c, limit, writes, "the vouch for "+strings.Join(resp.Nodes, ", "), among, func() (*recantpb.VouchResponse, error) { return resp, act() })
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// waitingIn finds the nodes that wait for an operator, and counts their shards. A fenced node counts only if it is named.
func waitingIn(status *recantpb.StatusResponse, named string) *recantpb.VouchResponse {
	waiting, up := &recantpb.VouchResponse{}, map[string]bool{}
	for _, n := range status.Nodes {
		if up[n.Name] = n.Up; n.Frozen || n.Fenced != "" && n.Name == named {
			waiting.Nodes = append(waiting.Nodes, n.Name)
		}
	}
	for _, g := range append(slices.Clone(status.Groups), status.Control) {
		waits := false
		for _, r := range g.GetReplicas() {
			if g.Leader == "" && (r.NeedsVouch || len(r.WaitingFor) > 0 && !slices.ContainsFunc(r.WaitingFor, func(name string) bool { return up[name] })) {
				waits, waiting.Nodes = true, append(waiting.Nodes, r.Node)
			}
		}
		if waits && g != status.Control {
			waiting.Shards += g.LastShard - g.FirstShard + 1
		}
	}
	return waiting
}
