package upgrade_test

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/client"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// Each function here has the first release do something, and returns what must hold after the upgrade.

const keep = pb.ResolveAction_RESOLVE_ACTION_KEEP

func (s site) undo(c *client.Client, selector *pb.Selector) string {
	ctx := s.t.Context()
	return must(c.WaitRollback(ctx, must(c.CreateRollback(ctx, &pb.CreateRollbackRequest{Select: selector})).Id, nil)).Id
}

func (s site) keepRequest(c *client.Client, id, key string) *pb.ResolveRequest {
	return &pb.ResolveRequest{Id: id, Key: key, Action: keep, IfVersion: uint64(must(c.Get(s.t.Context(), key)).Version)}
}

// keepTwice undoes a keep on a record that was edited since, and keeps that conflict too. The first then stays resolved.
func keepTwice(s site, c *client.Client) (afterwards func()) {
	const key = "kept"
	ctx := s.t.Context()
	write := func(op client.Op, actor, value string) {
		check(c.Write(ctx, []client.Write{{Op: op, Key: key, Value: []byte(value), Actor: actor, Run: actor, Unconditional: op == client.OpPatch}})[0].Err)
	}
	write(client.OpPut, "loader", `{"premium":1}`)
	write(client.OpPatch, "keeper", `{"premium":9}`)
	write(client.OpPatch, "ann", `{"phone":1}`)
	first := s.undo(c, &pb.Selector{Run: "keeper"})
	kept := must(c.Resolve(ctx, s.keepRequest(c, first, key)))
	write(client.OpPatch, "ann", `{"phone":2}`)
	second := s.undo(c, &pb.Selector{Changes: []*pb.Ref{{Key: key, Version: uint64(kept)}}})
	must(c.Resolve(ctx, s.keepRequest(c, second, key)))
	return func() {
		for _, id := range []string{second, first} {
			if status := must(c.WaitRollback(ctx, id, nil)); status.Counts.Open != 1 {
				s.t.Fatalf("an undone keep should leave a conflict open: %v", status)
			}
			must(c.Resolve(ctx, s.keepRequest(c, id, key)))
		}
		for _, id := range []string{second, first} {
			if status := must(c.WaitRollback(ctx, id, nil)); status.Counts.Open != 0 {
				s.t.Errorf("after both were settled again: %v", status)
			}
		}
	}
}

// post returns the ID in a reply, or the code of its error.
func (s site) post(idempotencyKey, path, body string) string {
	req := must(http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.Nodes[0].HTTP+path, strings.NewReader(body)))
	req.Header = http.Header{"Authorization": {"Bearer " + s.Token}, "Idempotency-Key": {idempotencyKey}, "Content-Type": {"application/json"}}
	req.Close = true
	var reply struct {
		ID    string `json:"id"`
		Error struct {
			Code string `json:"code"`
		} `json:"error"`
	}
	s.eventually("a node answers "+body, func() bool {
		req.Body = must(req.GetBody())
		resp, err := http.DefaultClient.Do(req)
		check(err)
		defer resp.Body.Close()
		reply.Error.Code = ""
		check(json.UnmarshalRead(resp.Body, &reply))
		return resp.StatusCode != http.StatusServiceUnavailable
	})
	return reply.ID + reply.Error.Code
}

// askLoosely makes requests that are now invalid. Their repeats must still be told that they were granted.
func askLoosely(s site, c *client.Client) (afterwards func()) {
	const rollbacks = "/v1/rollbacks"
	requests := [][2]string{
		{rollbacks, `{"select":{"keys":["nothing"]}}`},
		{rollbacks, `{"select":{"run":"nothing","prefix":""}}`},
		{rollbacks, `{"select":{"run":"nothing","actor":null}}`},
		{rollbacks + "/" + s.undo(c, &pb.Selector{Run: "nothing"}) + "/resolutions", `{"action":"keep","filter":{"kind":null}}`},
	}
	var ids []string
	for i, r := range requests {
		if ids = append(ids, s.post(fmt.Sprint(i), r[0], r[1])); !strings.Contains(ids[i], "-") {
			s.t.Fatalf("the first release answered %s with %s", r[1], ids[i])
		}
	}
	return func() {
		for i, r := range requests {
			if repeat, other := s.post(fmt.Sprint(i), r[0], r[1]), s.post(fmt.Sprint("new ", i), r[0], r[1]); repeat != ids[i] || other != "invalid" {
				s.t.Errorf("%s made %s. Its repeat got %s, and with a new key %s", r[1], ids[i], repeat, other)
			}
		}
	}
}

// keepWhilePaused must be checked before the rollback is resumed.
func keepWhilePaused(s site, c *client.Client, id, key string) (afterwards func()) {
	ctx, req := client.WithIdempotencyKey(s.t.Context(), "paused"), s.keepRequest(c, id, key)
	first := must(c.Resolve(ctx, req))
	return func() {
		if repeat, err := c.Resolve(ctx, req); repeat != first {
			s.t.Errorf("a resolve made %v, and its repeat got %v, %v", first, repeat, err)
		}
	}
}

// runReviewed starts the job of reviewBills, which the release is given no time to finish.
func runReviewed(s site, c *client.Client, reviewed *pb.CreateResolutionRequest) (afterwards func()) {
	ctx := s.t.Context()
	job := must(c.CreateResolution(ctx, reviewed)).Id
	return func() {
		if ended := must(c.WaitResolution(ctx, reviewed.Id, job, nil)); ended.Counts.Resolved > 0 {
			s.t.Errorf("a job that ran across the upgrade restored a key that its dry run had not counted: %v", ended)
		}
		if job, err := c.CreateResolution(ctx, reviewed); pb.CodeOf(err) != pb.Code_CODE_INVALID {
			s.t.Fatalf("the as_of of a dry run from before the upgrade got %v, %v", job, err)
		}
		reviewed.AsOf = must(c.Service().GroupConflicts(ctx, &pb.GroupConflictsRequest{Id: reviewed.Id})).AsOf
		if ended := must(c.WaitResolution(ctx, reviewed.Id, must(c.CreateResolution(ctx, reviewed)).Id, nil)); ended.Counts.Resolved != 1 {
			s.t.Errorf("after a new review: %v", ended)
		}
	}
}
