package spec

import (
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// TestRestarts carries stories through restarts of the whole cluster. Afterwards history, retries,
// suspensions and traces all come from disk, and must give the same answers as from memory.
func TestRestarts(t *testing.T) {
	slow.Test(t)
	c := start(t)
	cluster := c.site.cluster
	var stories []*story
	for seed, space := range c.numbered("story", 4) {
		sub := c
		sub.space = space + "/"
		stories = append(stories, newStory(sub, rand.New(rand.NewPCG(uint64(seed), 1))))
	}

	var retries []func()
	for kind, send := range writeKinds {
		key, version := c.name(kind), ""
		if kind != "create" {
			version = c.set(key, 0).Version
		}
		first := send(c.once(kind), key, version).ok()
		c.set(key, "later")
		retries = append(retries, func() { same(t, "a retry of "+kind, send(c.once(kind), key, version).record, first.record) })
	}
	c.createRollback(object{"select": c.everythingBy("stopped"), "suspend_actor": true})

	for _, stop := range []func(node int){cluster.Stop, cluster.Kill, cluster.Stop} {
		together(len(stories), func(i int) bool { stories[i].play(25); return true })
		c.site.client.CloseIdleConnections()
		for _, step := range []func(node int){stop, cluster.Restart, cluster.AwaitReady} {
			for node := range c.site.nodes {
				step(node)
			}
		}
		together(len(stories), func(i int) bool { stories[i].checkAll(); return true })
		for _, retry := range retries {
			retry()
		}
		for _, r := range c.actingFor("stopped").batch(each(c.numbered("k", 100), func(key string) object {
			return object{"op": "put", "key": key, "value": 1}
		})...) {
			same(t, "a suspended actor's write", r.Error.Code, "actor_suspended")
		}
	}
}
