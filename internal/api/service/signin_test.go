package service_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func (l live) await(what string, happened func() bool) {
	l.t.Helper()
	began := time.Now()
	for ; !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			l.t.Fatalf("not after a minute: %s", what)
		}
	}
	l.t.Logf("after %v: %s", time.Since(began).Round(time.Millisecond), what)
}

func (l live) wantCode(token, request, code string) {
	l.t.Helper()
	if reply := l.http(token, request); reply.Error.Code != code {
		l.t.Errorf("%s: want %q, got %s", request, code, reply.text)
	}
}

// revoked returns a token with every role that both transports' nodes know to be revoked.
func (l live) revoked(by string) string {
	issued := l.mustHTTP(l.Token, `POST /v1/tokens {"subject":"gone-%s","roles":["reader","writer","auditor","resolver","operator","delegate"]}`, by)
	refusal := func() error { return l.grpc(issued.Token, &pb.StatusRequest{})["gRPC"] }
	if err := refusal(); err != nil {
		l.t.Fatal(err)
	}
	l.mustHTTP(l.Token, `POST /v1/revocations {%q:%q}`, by, map[string]string{"id": issued.ID, "subject": "gone-subject"}[by])
	l.await("another node knows of the revocation", func() bool { return refusal() != nil })
	return issued.Token
}

// streamOf opens a stream, and returns a func that writes on it.
func (l live) streamOf(token string) func() pb.Code {
	stream := must[pb.Recant_StreamClient](l.t)(pb.NewRecantClient(l.conn).Stream(withToken(l.t.Context(), token)))
	return func() pb.Code {
		batch := keyed(batchOf(&pb.Write{Op: pb.Op_OP_PUT, Key: "p/1", Value: []byte("1"), Overwrite: true}))
		return pb.CodeOf(nodetest.Repeat(l.t, func() error {
			_ = stream.Send(&pb.StreamRequest{Call: &pb.StreamRequest_Write{Write: batch}}) // Recv reports a failure
			return errorOf(must[*pb.StreamResponse](l.t)(stream.Recv()), nil)
		}))
	}
}

func providerFor(idp *authtest.Provider, role string) string {
	return fmt.Sprintf(`PUT /v1/signin/provider {"issuer":%q,"audience":%q,"rules":[{"claim":"groups","value":"staff","roles":[%q]}]}`,
		idp.Issuer, authtest.Audience, role)
}

func TestAnOpenStreamFollowsThePolicy(t *testing.T) {
	l, idp := startLive(t), authtest.Start(t)
	l.wantCode(l.Token, providerFor(idp, "writer"), "")
	token := idp.Token(map[string]any{"groups": []string{"staff"}})
	l.await("another node knows of the provider", func() bool { return l.grpc(token, &pb.StatusRequest{})["gRPC"] == nil })
	ann, job := l.streamOf(token), l.streamOf(l.token("job", `["writer"]`, "null"))
	wantEqual(t, []pb.Code{job(), ann()}, []pb.Code{ok, ok})
	wantEqual(t, l.mustHTTP(l.Token, `POST /v1/audit {"keys":["p/1"]}`).Changes[1].Actor, "oidc:ann")

	l.wantCode(l.Token, providerFor(idp, "reader"), "")
	l.await("the stream has lost its role", func() bool { return ann() == pb.Code_CODE_FORBIDDEN })
	l.mustHTTP(l.Token, `POST /v1/revocations {"subject":"job"}`)
	l.await("the stream's token is void", func() bool { return job() == pb.Code_CODE_UNAUTHENTICATED })
	wantEqual(t, l.streamOf(l.token("job", `["writer"]`, "null"))(), ok)
}

func TestBadChangesToSignInChangeNothing(t *testing.T) {
	l, idp := startLive(t), authtest.Start(t)
	l.wantCode(l.Token, `POST /v1/revocations {"id":"TYPO"}`, "not_found")
	for _, request := range []string{
		`POST /v1/revocations {}`, `POST /v1/revocations {"id":"A","subject":"b"}`, `POST /v1/revocations {"subject":"admin"}`,
		"POST /v1/signin/retire", `PUT /v1/signin/provider {}`, providerFor(idp, "king"),
		strings.Replace(providerFor(idp, "reader"), idp.Issuer, idp.Issuer+"/other", 1),
		`PUT /v1/records/_signin {"value":{},"overwrite":true}`, `POST /v1/rollbacks {"select":{"keys":["_signin"],"actor":"admin","all_time":true}}`,
	} {
		l.wantCode(l.Token, request, "invalid")
	}
	l.wantCode(l.Token, "GET /v1/records/_signin", "not_found")
}

func TestKeysRotateUnderLoad(t *testing.T) {
	l := startLive(t)
	var stop atomic.Bool
	var callers sync.WaitGroup
	var operator atomic.Pointer[string]
	operator.Store(&l.Token)
	for i := range 4 {
		// Each token is issued on one node, and used on another at once.
		callers.Go(func() {
			for !stop.Load() {
				issued := l.http(*operator.Load(), `POST /v1/tokens {"subject":"job","roles":["writer"]}`)
				w := &pb.Write{Op: pb.Op_OP_PUT, Key: fmt.Sprint(i), Value: []byte("1"), Overwrite: true}
				if err := l.grpc(issued.Token, batchOf(w))["a stream"]; err != nil {
					t.Errorf("%v, with %s", err, issued.text)
					return
				}
			}
		})
	}
	for range 3 {
		time.Sleep(100 * time.Millisecond)
		l.mustHTTP(l.Token, "POST /v1/signin/rotate")
	}
	l.wantCode(l.Token, "POST /v1/signin/retire", "invalid")
	fresh := l.token("admin", `["operator","auditor","reader"]`, "null")
	operator.Store(&fresh)
	time.Sleep(200 * time.Millisecond)
	stop.Store(true)
	callers.Wait()

	l.mustHTTP(fresh, "POST /v1/signin/retire")
	l.wantCode(l.Token, "GET /v1/status", "unauthenticated")
	l.Restart(0)
	l.AwaitReady(0)
	l.wantCode(l.Token, "GET /v1/status", "unauthenticated")
	l.mustHTTP(l.mustHTTP(fresh, `POST /v1/tokens {"subject":"job","roles":["reader"]}`).Token, "GET /v1/status")

	history := l.mustHTTP(fresh, `POST /v1/audit {"prefix":"_","limit":10000}`).text
	seed := must[*cluster.Identity](t)(node.ReadIdentity(vfs.Default, l.NodeDir(0))).TokenKey.Seed()[:30]
	for _, secret := range []string{base64.StdEncoding.EncodeToString(seed), base64.RawURLEncoding.EncodeToString(seed), strings.Split(fresh, ".")[2]} {
		if strings.Contains(history, secret) {
			t.Errorf("history holds %s", secret)
		}
	}
}

func listens(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestSignInOutlivesItsShard(t *testing.T) { outliveTheShard(t, func() {}) }

// The whole test process gets no CPU for longer than a starting node asks, so this test cannot be parallel.
func TestAStallAtTheStartLetsInNoRevokedToken(t *testing.T) {
	slow.Test(t)
	outliveTheShard(t, func() {
		if err := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 2; kill -CONT $PPID").Run(); err != nil {
			t.Error(err)
		}
	})
}

// outliveTheShard calls beforeAsking as the node that missed a revocation starts, before it can reach a peer.
func outliveTheShard(t *testing.T, beforeAsking func()) {
	var returning atomic.Bool
	c := nodetest.StartWith(t, 5, node.Init, func(o *node.Options) {
		if returning.Swap(false) {
			first := sync.OnceFunc(beforeAsking)
			o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				first()
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
		}
	})
	home := c.Layout.Groups[c.Layout.GroupOf(auth.PolicyKey)]
	// The node that the test calls holds no replica of the policy.
	away := slices.IndexFunc(c.Layout.Nodes, func(n cluster.Node) bool { return !slices.Contains(home, n.ID) })
	at := func(i int) live {
		view := *c
		view.Layout = &cluster.Layout{Nodes: c.Layout.Nodes[i:]}
		return live{t: t, Cluster: &view}
	}
	l, survivor := at(away), at(int(home[2]-1))
	good, bad := l.token("good", `["writer"]`, "null"), l.token("bad", `["writer"]`, "null")
	key := 0
	for ; ; key++ {
		if g := c.Layout.Groups[c.Layout.GroupOf(fmt.Sprint(key))]; !slices.Contains(g, home[0]) || !slices.Contains(g, home[1]) {
			break
		}
	}
	write := fmt.Sprintf(`PUT /v1/records/%d {"value":1,"overwrite":true}`, key)

	c.Stop(away)
	survivor.mustHTTP(c.Token, `POST /v1/revocations {"subject":"bad"}`)
	c.Kill(int(home[0] - 1))
	c.Kill(int(home[1] - 1))
	returning.Store(true)
	c.Restart(away)
	l.await("the node listens", func() bool { return listens(c.Layout.Nodes[away].HTTP) })
	l.wantCode(bad, "GET /v1/routes", "unauthenticated")
	l.await("the node has saved what it heard", func() bool {
		_, err := os.Stat(filepath.Join(c.NodeDir(away), "signin"))
		return err == nil
	})
	l.await("a healthy shard takes writes", func() bool { return l.http(good, write).Error.Code == "" })
	l.wantCode(bad, write, "unauthenticated")

	for i := range c.Layout.Nodes {
		c.Kill(i)
	}
	c.Restart(away)
	l.await("the node is back, alone", func() bool { return listens(c.Layout.Nodes[away].HTTP) })
	l.wantCode(bad, "GET /v1/routes", "unauthenticated")
	l.wantCode(good, "GET /v1/routes", "")
}
