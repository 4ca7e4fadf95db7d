package control

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func oneNode(t testing.TB) *cluster.Identity {
	l, err := cluster.NewLayout([]cluster.Node{{Name: "n1", HTTP: "a:1", GRPC: "a:2", Peer: "a:3"}}, 0, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	identities, err := cluster.NewIdentities(l)
	if err != nil {
		t.Fatal(err)
	}
	return identities[0]
}

func FuzzJoinToken(f *testing.F) {
	id, now := oneNode(f), time.Now()
	good := newJoinToken(id, [10]byte{1}, now.Add(time.Hour))
	f.Add(good.text())
	f.Add(newJoinToken(id, [10]byte{2}, now).text())
	f.Add(newJoinToken(oneNode(f), [10]byte{3}, now.Add(time.Hour)).text())
	f.Add(good.text()[:40])
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := parseJoinToken(text); (err == nil && token.check(id, now) == nil) != (token == good) {
			t.Errorf("%q is misjudged", text)
		}
	})
}

func FuzzChanges(f *testing.F) {
	l := oneNode(f).Layout
	f.Add(`{"from":1,"version":2,"nodes":[{"id":2,"name":"n2"}],"wanted":{"0":[2]},"moves":{"0":{"since":2,"leaving":[1]}}}`)
	f.Add(`{"from":1,"version":2,"wanted":{"9":[1]},"moves":{"4096":{"leaving":[7]}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		var changes cluster.Changes
		if json.Unmarshal([]byte(text), &changes) != nil {
			return
		}
		next, err := l.With(&changes)
		if err != nil {
			return
		}
		for _, g := range next.WithControl() {
			if next.Crowding(next.Holders(g)); len(next.Wanted(g)) == 0 {
				t.Errorf("group %d is nowhere", g)
			}
		}
	})
}

func TestALeakedIdentityMakesNoTokenForANewAuthority(t *testing.T) {
	leaked := oneNode(t)
	next, err := cluster.NewAuthority("next")
	if err != nil {
		t.Fatal(err)
	}
	member := *leaked
	member.Authority, member.AuthorityKey, leaked.Authority = next.Certificate, next.Key, next.Certificate
	if newJoinToken(leaked, [10]byte{1}, time.Now().Add(time.Hour)).check(&member, time.Now()) == nil {
		t.Error("its token is accepted")
	}
}

func TestAJoinThatIsRepeatedElsewhereIsRefused(t *testing.T) {
	layout := oneNode(t).Layout
	ask := func(host, zone string) error {
		text, _ := json.Marshal(cluster.Node{Name: "n2", Key: "its own", Zone: zone, HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"})
		next, err := layout.Amend(func(draft *cluster.Layout) error { return join(draft, text) })
		if err == nil {
			layout = next
		}
		return err
	}
	if first, again := ask("b", ""), ask("b", ""); first != nil || again != nil {
		t.Fatal(first, again)
	}
	if host, zone := ask("c", ""), ask("b", "east"); host == nil || zone == nil {
		t.Errorf("another host gave %v, and another zone %v", host, zone)
	}
}
