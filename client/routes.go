package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// shunFor is how long calls go round a node that could not reach their shards. By then the
	// routes, fetched from another node, name the new leader.
	shunFor = 3 * time.Second
	// refreshGap bounds how often the routes are fetched.
	refreshGap = 25 * time.Millisecond
	// maxAsked nodes take turns at a client's audits and the like. Each opens connections to answer
	// them, which a few nodes can keep warm and a thousand cannot.
	maxAsked = 8
)

// routes is one answer to "who leads what". It can be wrong: any node forwards to the leader.
type routes struct {
	all         *ring   // every known node
	groups      []*ring // each group's replicas
	byShard     []*ring
	partitions  recantpb.Partitions
	packsValues bool
	takesHedges bool
	// standby has the other region's nodes, which are not among all.
	standby []*node
	epoch   uint64
}

// ring is a list of nodes that can take a call, the best first.
type ring struct {
	nodes   []*node
	shunned atomic.Pointer[shun]
	// leaderless says that no replica of the group has named a working leader since the last was lost.
	leaderless bool
}

type shun struct {
	node  *node
	until time.Time
}

// shunning returns the node that calls now go round, if any.
func (r *ring) shunning() *node {
	s := r.shunned.Load()
	if s == nil {
		return nil
	}
	if time.Now().After(s.until) {
		r.shunned.CompareAndSwap(s, nil)
		return nil
	}
	return s.node
}

// live returns the first node from start on that is not down. While a node is shunned the search
// begins after it, so that repeated failures try every node in turn.
func (r *ring) live(start int) *node {
	if shunned := r.shunning(); shunned != nil {
		start = slices.Index(r.nodes, shunned) + 1
	}
	for i := range r.nodes {
		if n := r.nodes[(start+i)%len(r.nodes)]; !n.down.Load() {
			return n
		}
	}
	return nil
}

// anyNode returns a live node, or if there is none, one to try regardless.
func (c *Client) anyNode() *node { return c.nodeInTurn(c.calls.Add(1)) }

// firstNodeFor keeps the pages of a conflict list to one node, which reads ahead for them.
func (c *Client) firstNodeFor(req any) *node {
	if list, ok := req.(*recantpb.ListConflictsRequest); ok && (list.GetCursor() != "" || list.GetLimit() > recantpb.DefaultPageRows) {
		return c.nodeInTurn(uint32(c.firstAsked))
	}
	return c.anyNode()
}

func (c *Client) nodeInTurn(turn uint32) *node {
	all := c.routes.Load().all
	start := int(turn % uint32(min(len(all.nodes), maxAsked)))
	if len(all.nodes) > maxAsked {
		start = (start + c.firstAsked) % len(all.nodes)
	}
	if n := all.live(start); n != nil {
		return n
	}
	return all.nodes[start]
}

func (r *routes) groupOf(key string) *ring {
	return r.byShard[r.partitions.ShardOf(key, uint32(len(r.byShard)))]
}

// spansGroups reports whether a transaction needs several groups. The node that gets it may then be sound, and still have to wait.
func (r *routes) spansGroups(t *recantpb.TransactRequest) bool {
	return r.otherGroupOf(t, func(*ring) bool { return true }) != nil
}

// otherGroupOf returns a wanted group that a transaction needs, besides the one that it is sent to, or nil.
func (r *routes) otherGroupOf(t *recantpb.TransactRequest, wanted func(*ring) bool) *ring {
	home := r.groupOf(t.LeastKey())
	for key := range t.Keys() {
		if group := r.groupOf(key); group != home && wanted(group) {
			return group
		}
	}
	return nil
}

// destination is where a key's calls go now.
type destination struct {
	node *node
	// detour is set if the node is not known to be a working leader of the key's group. Such a call
	// may wait for an election, so it shares its request with no other group's.
	detour *ring
	// awaited is another group that a transaction needs, if that has no leader.
	awaited *ring
}

func (c *Client) destinationOf(group *ring) destination {
	n := group.live(0)
	if n == group.nodes[0] && !group.leaderless && group.shunning() == nil {
		return destination{node: n}
	}
	if n == nil {
		n = c.anyNode()
	}
	return destination{node: n, detour: group}
}

// avoid sends r's calls round n for a while, because n could not serve one.
func (c *Client) avoid(r *ring, n *node) {
	if c.troubled.Store(true); r.shunning() == n {
		return
	}
	r.shunned.Store(&shun{node: n, until: time.Now().Add(shunFor)})
	if other := r.live(0); other != nil {
		c.askForRoutes(other)
	}
}

func (c *Client) askForRoutes(n *node) {
	select {
	case c.stale <- n:
	default: // A refresh is due already. If n knows better still, its next reply asks again.
	}
}

// refreshRoutes does not wait for a node that is late. It may be lost, and only another's routes can say so.
func (c *Client) refreshRoutes() {
	var adopting sync.Mutex
	for {
		select {
		case <-c.ctx.Done():
			return
		case n := <-c.stale:
			if n.givingRoutes.Swap(true) {
				continue
			}
			unanswered, answered := context.WithCancel(c.ctx)
			c.spawn(func() {
				defer answered()
				defer n.givingRoutes.Store(false)
				c.refreshFrom(n, &adopting)
			})
			c.sleep(unanswered, lateAfter)
			c.sleep(c.ctx, refreshGap)
		}
	}
}

// refreshFrom leaves the old routes on any failure. The node's next reply then asks again.
func (c *Client) refreshFrom(n *node, adopting *sync.Mutex) {
	l, e := n.channel(interactive)
	if e != nil {
		return
	}
	reply, err := c.fetchRoutes(c.ctx, l.conn, &recantpb.RoutesRequest{}, probeTimeout)
	adopting.Lock()
	defer adopting.Unlock()
	if err == nil && c.adopt(reply, n) == nil {
		n.epoch.Store(reply.RoutesEpoch)
	}
}

// weigh settles a difference with the old ring over who leads. A node that holds no replica guesses wrong
// for seconds while replicas move, and so does one that has just returned. So against a guess a working
// leader stays first: it will say so itself when it stops leading. A newly named leader is asked after its
// next reply, as it knows best.
func (r *ring) weigh(old *ring, guessed bool) {
	leader := old.nodes[0]
	switch at := slices.Index(r.nodes, leader); {
	case at >= 0 && guessed && old.live(0) == leader:
		r.nodes, r.leaderless = slices.Insert(slices.Delete(r.nodes, at, at+1), 0, leader), old.leaderless
	case at != 0:
		r.nodes[0].epoch.Store(0)
		r.leaderless = r.leaderless || guessed
	case guessed:
		r.leaderless = r.leaderless || old.leaderless
	}
}

// witnessOf returns a live node that shares a group with n, and so has a link to it, or nil.
func (r *routes) witnessOf(n *node, attempt int) *node {
	var witnesses []*node
	for _, group := range r.groups {
		for _, other := range group.nodes {
			if other != n && !other.down.Load() && slices.Contains(group.nodes, n) && !slices.Contains(witnesses, other) {
				witnesses = append(witnesses, other)
			}
		}
	}
	if len(witnesses) == 0 {
		return nil
	}
	return witnesses[attempt%len(witnesses)]
}

// adopt replaces the routes with those from source, which may be nil. One goroutine at a time calls it.
func (c *Client) adopt(reply *recantpb.RoutesResponse, source *node) error {
	malformed := recantpb.Errorf(CodeUnavailable, "the node sent malformed routes")
	if reply.Shards == 0 || len(reply.Groups) == 0 || reply.Groups[0].FirstShard != 0 {
		return malformed
	}
	if c.routes.Load().outranks(reply, source) {
		return nil
	}
	addrs := make([]string, len(reply.Nodes))
	for i, n := range reply.Nodes {
		addrs[i] = n.Grpc
	}
	// The configured addresses stay in use, since the ones that nodes advertise may be out of reach.
	for _, addr := range c.config.Addrs {
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	standby, addrs := c.adoptStandby(reply, addrs)
	old, next := c.routes.Load(), &routes{all: &ring{nodes: c.nodesAt(addrs)}, byShard: make([]*ring, reply.Shards), partitions: reply.Partitions, packsValues: reply.PacksValues, takesHedges: reply.TakesHedges}
	next.standby, next.epoch = standby, reply.Epoch
	next.all.shunned.Store(old.all.shunned.Load())
	identified := slices.Contains(next.all.nodes[:len(reply.Nodes)], source) // a load balancer is not
	for i, route := range reply.Groups {
		end := reply.Shards
		if i+1 < len(reply.Groups) {
			end = reply.Groups[i+1].FirstShard
		}
		if end > reply.Shards || len(route.Replicas) == 0 || int(slices.Max(route.Replicas)) >= len(reply.Nodes) {
			return malformed
		}
		group := &ring{leaderless: route.Leaderless}
		for _, replica := range route.Replicas {
			group.nodes = append(group.nodes, next.all.nodes[replica])
		}
		if i < len(old.groups) {
			group.weigh(old.groups[i], identified && (!slices.Contains(group.nodes, source) || route.Leaderless && source != old.groups[i].nodes[0]))
		}
		if i < len(old.groups) && old.groups[i].nodes[0] == group.nodes[0] { // a new leader starts afresh
			group.shunned.Store(old.groups[i].shunned.Load())
		}
		next.groups = append(next.groups, group)
		for shard := route.FirstShard; shard < end; shard++ {
			next.byShard[shard] = group
		}
	}
	c.routes.Store(next)
	for i, n := range reply.Nodes {
		if n.Silent {
			next.all.nodes[i].calledSilent.Add(1)
		}
	}
	return nil
}
