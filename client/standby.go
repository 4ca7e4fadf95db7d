package client

import (
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A standby's nodes get no ordinary call. But while calls fail, the client asks them for the routes, and goes over to them
// once they have begun a later epoch. So it follows a takeover or a switch with no new settings.

const standbyLookEvery = 200 * time.Millisecond

func (c *Client) watchStandby() {
	for turn := c.firstAsked; c.sleep(c.ctx, standbyLookEvery); turn++ {
		if r := c.routes.Load(); len(r.standby) > 0 && (c.troubled.Swap(false) || r.all.live(0) == nil) {
			c.askForRoutes(r.standby[turn%len(r.standby)])
		}
	}
}

// outranks reports whether routes are to be kept in spite of a node's. A region that has been taken over may not know that,
// and its nodes may have been removed since. It names a standby, as a cluster that is restored at the same addresses does not.
func (r *routes) outranks(reply *recantpb.RoutesResponse, source *node) bool {
	return slices.Contains(r.standby, source) && reply.Epoch <= r.epoch || len(reply.StandbyNodes) > 0 && reply.Epoch < r.epoch
}

// adoptStandby returns the standby's nodes, and takes them out of some addresses.
func (c *Client) adoptStandby(reply *recantpb.RoutesResponse, addrs []string) ([]*node, []string) {
	var far []string
	for _, n := range reply.StandbyNodes {
		far = append(far, n.Grpc)
	}
	if len(far) > 0 && !c.watchesStandby.Swap(true) {
		c.spawn(c.watchStandby)
	}
	named := len(reply.Nodes)
	return c.nodesAt(far), append(addrs[:named], slices.DeleteFunc(addrs[named:], func(addr string) bool { return slices.Contains(far, addr) })...)
}

// nextNodeFor returns where to send a request after last, which is nil at first. A takeover goes to the standby's nodes, and then
// to the others, in case it is a repeat.
func (c *Client) nextNodeFor(req any, last *node) *node {
	r := c.routes.Load()
	if shift, ok := req.(interface{ GetShift() string }); ok && shift.GetShift() == recantpb.ShiftTakeover {
		nodes := slices.Concat(r.standby, r.all.nodes)
		return nodes[(slices.Index(nodes, last)+1)%len(nodes)]
	}
	if _, asksStatus := req.(*recantpb.StatusRequest); asksStatus && len(r.standby) > 0 && last != nil && !slices.Contains(r.standby, last) {
		return r.standby[int(c.calls.Add(1))%len(r.standby)]
	}
	if last == nil {
		return c.firstNodeFor(req)
	}
	return c.anyNode()
}
