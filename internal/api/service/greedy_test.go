package service_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func startAlone(t *testing.T) live {
	l := live{t: t, Cluster: nodetest.Start(t, 1)}
	l.conn = l.dial()
	return l
}

// dial gives a connection whose small windows leave unread replies with the node.
func (l live) dial() *grpc.ClientConn {
	conn := must[*grpc.ClientConn](l.t)(grpc.NewClient(l.Layout.Nodes[0].GRPC,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10)))
	l.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (l live) metric(name string) float64 {
	resp, err := http.Get(l.Layout.Nodes[0].URL() + "/metrics")
	if err != nil {
		l.t.Fatal(err)
	}
	defer resp.Body.Close()
	found := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (.*)$`).FindSubmatch(must[[]byte](l.t)(io.ReadAll(resp.Body)))
	if found == nil {
		return 0
	}
	return must[float64](l.t)(strconv.ParseFloat(string(found[1]), 64))
}

// begin sends the start of an HTTP request, and leaves the connection as it is.
func (l live) begin(token, line, rest string) net.Conn {
	conn := must[net.Conn](l.t)(net.Dial("tcp", l.Layout.Nodes[0].HTTP))
	l.t.Cleanup(func() { _ = conn.Close() })
	_, _ = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: recant\r\nAuthorization: Bearer %s\r\n%s", line, token, rest) // the node may refuse it midway
	return conn
}

func (l live) othersAreServed() {
	l.t.Helper()
	l.mustHTTP(l.Token, `PUT /v1/records/staff {"value":%q,"overwrite":true}`, strings.Repeat("x", 500_000))
	for how, err := range l.grpc(l.Token, &pb.GetRequest{Keys: []string{"staff"}}) {
		if err != nil {
			l.t.Errorf("by %s: %v", how, err)
		}
	}
}

func TestOneCallersStreamsShareOneLimit(t *testing.T) {
	l := startAlone(t)
	job := l.token("job", `["writer"]`, "null")
	var streams []pb.Recant_StreamClient
	for range 8 {
		client := pb.NewRecantClient(l.dial())
		for range 512 {
			stream := must[pb.Recant_StreamClient](t)(client.Stream(withToken(t.Context(), job)))
			_, _ = stream.Header() // the stream is counted by now
			streams = append(streams, stream)
		}
	}
	l.wantCode(job, "GET /v1/status", "overloaded")
	for how, err := range l.grpc(job, &pb.GetRequest{Keys: []string{"k"}}) {
		if pb.CodeOf(err) != pb.Code_CODE_OVERLOADED {
			t.Errorf("by %s: %v", how, err)
		}
	}
	_ = streams[0].Send(&pb.StreamRequest{Id: 7, Call: &pb.StreamRequest_Write{Write: batchOf(put("k"))}}) // Recv reports a failure
	if resp, err := streams[0].Recv(); resp.GetId() != 7 || resp.GetError().GetCode() != pb.Code_CODE_OVERLOADED {
		t.Errorf("on an open stream: %v, %v", resp, err)
	}
	l.othersAreServed()
	_ = streams[0].CloseSend()
	l.await("the job may call again", func() bool { return l.http(job, "GET /v1/records/k").Error.Code == "not_found" })
}

func TestStalledUploadsUseOnlyTheirCallersShare(t *testing.T) {
	l := startAlone(t)
	job, part := l.token("job", `["writer"]`, "null"), "Content-Length: 60000000\r\n\r\n"+strings.Repeat(" ", 50<<20)
	for range 6 {
		l.begin(job, "POST /v1/write", part)
	}
	l.await("an upload is refused", func() bool { return l.metric(`recant_refusals_total{code="overloaded"}`) > 0 })
	l.othersAreServed()

	// A declared length past the limit is refused before any of it is sent.
	resp, err := http.ReadResponse(bufio.NewReader(l.begin(l.Token, "POST /v1/write", "Content-Length: 70000000\r\n\r\n")), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	wantEqual(t, resp.StatusCode, http.StatusRequestEntityTooLarge)
}

func TestACallerThatSendsAllBeforeItReadsHearsItsRefusal(t *testing.T) {
	l := startAlone(t)
	conn := l.begin("expired", "POST /v1/transact", "Content-Length: 60000000\r\n\r\n")
	must[int](t)(conn.Write(make([]byte, 60_000_000)))
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	wantEqual(t, resp.StatusCode, http.StatusUnauthorized)
}

func TestARefusedBodyThatStallsEndsItsConnection(t *testing.T) {
	conn := startAlone(t).begin("expired", "POST /v1/write", "Content-Length: 1000000\r\n\r\n{")
	if err := conn.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
		t.Fatal(err)
	}
	if reply, err := io.ReadAll(conn); err != nil || !strings.Contains(string(reply), "unauthenticated") {
		t.Errorf("%s, and then %v", reply, err)
	}
}

func TestUnreadRepliesCostTheirCallerItsConnection(t *testing.T) {
	slow.Test(t)
	if testing.Short() {
		t.Skip("it fills a gibibyte")
	}
	l := startAlone(t)
	job, keys := l.token("job", `["reader"]`, "null"), make([]string, 30)
	for i := range keys {
		keys[i] = fmt.Sprint(i)
		l.mustHTTP(l.Token, `PUT /v1/records/%d {"value":%q}`, i, strings.Repeat("x", 1<<20-2))
	}
	conn := l.dial()
	for sent := 0; l.metric("recant_connections_shed_total") == 0; sent++ {
		if sent > 36 {
			t.Fatalf("the node holds %d replies of 30 MiB", sent)
		}
		if sent > 0 && sent%8 == 0 { // The connection has its caller's share, so more takes another.
			var reply pb.GetResponse
			err := conn.Invoke(withToken(t.Context(), job), pb.Recant_Get_FullMethodName, &pb.GetRequest{Keys: keys}, &reply)
			if err != nil || reply.Records[0].Error.GetCode() != pb.Code_CODE_OVERLOADED {
				t.Fatalf("after 8 unread replies: %v, and %d bytes", err, reply.SizeVT())
			}
			conn = l.dial()
		}
		call := must[grpc.ClientStream](t)(conn.NewStream(withToken(t.Context(), job), &grpc.StreamDesc{}, pb.Recant_Get_FullMethodName))
		_ = call.SendMsg(&pb.GetRequest{Keys: keys}) // the connection is expected to fail
		_, _ = call.Header()
	}
	l.othersAreServed()
	wantEqual(t, l.metric("recant_connections_shed_total"), 1.0)
}

func heapMiB() int {
	runtime.GC()
	runtime.GC() // the first only ages what is in pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

func TestAStreamsDroppedRepliesKeepNoMemory(t *testing.T) {
	t.Run("fields, which are copied", func(t *testing.T) { leaveRepliesUnread(t, []string{"text"}, 100) })
	t.Run("whole values, which the cache lends", func(t *testing.T) { leaveRepliesUnread(t, nil, 0) })
}

func leaveRepliesUnread(t *testing.T, fields []string, leastHeldMiB int) {
	l := startAlone(t)
	keys, writes := make([]string, 512), make([]*pb.Write, 512)
	for i := range keys {
		keys[i] = fmt.Sprint(i)
		writes[i] = &pb.Write{Op: pb.Op_OP_PUT, Key: keys[i], Value: fmt.Appendf(nil, `{"text":%s}`, jsonString(15<<10))}
	}
	ctx, client := withToken(t.Context(), l.Token), pb.NewRecantClient(l.conn)
	must[*pb.WriteResponse](t)(client.Write(ctx, batchOf(writes...)))
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	before, stream := heapMiB(), must[pb.Recant_StreamClient](t)(client.Stream(ctx))
	for sent := range 40 { // 300 MiB, of which 128 may wait to be sent
		if err := stream.Send(&pb.StreamRequest{Call: &pb.StreamRequest_Get{Get: &pb.GetRequest{Keys: keys, Fields: fields}}}); err != nil {
			t.Fatal(err)
		}
		l.await("a get is served", func() bool { return l.metric(`recant_request_seconds_count{call="get"}`) > float64(sent) })
	}
	held := heapMiB()
	hangUp()
	l.await("the unread replies are freed", func() bool { return heapMiB() <= held-leastHeldMiB })
	// An earlier test's uploads may not yet have been freed when this one began.
	if grown := held - min(before, heapMiB()); grown > 200 {
		t.Errorf("the unread replies took %d MiB", grown)
	}
}

func TestAPeerNeedsTheClustersCertificate(t *testing.T) {
	l, other := startAlone(t), startAlone(t)
	configOf := func(l live) *tls.Config {
		return must[*tls.Config](t)(must[*cluster.Identity](t)(node.ReadIdentity(vfs.Default, l.NodeDir(0))).TLS())
	}
	own := configOf(l)
	for who, shown := range map[string]*tls.Certificate{"member": &own.Certificates[0], "none": {}, "another cluster's": &configOf(other).Certificates[0]} {
		conn := must[*tls.Conn](t)(tls.Dial("tcp", l.Layout.Nodes[0].Peer, &tls.Config{
			RootCAs: own.RootCAs, ServerName: l.Layout.Nodes[0].TLSName(), NextProtos: []string{fmt.Sprint("recant-call/", format.Newest)},
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return shown, nil },
		}))
		// In TLS 1.3 the verdict comes with the first read. A member is sent gRPC's greeting.
		if _, err := conn.Read(make([]byte, 1)); (err == nil) != (who == "member") {
			t.Errorf("%s: %v", who, err)
		}
		_ = conn.Close()
	}
}

func TestALargeReadNeedsRoomInItsCallersShare(t *testing.T) {
	slow.Test(t)
	l := startAlone(t)
	job, sizes := l.token("job", `["writer","auditor"]`, "null"), []int{3, 1 << 20, 20_000, 3, 1 << 20, 1 << 20, 40_000, 3}
	var keys []string
	for i, size := range sizes {
		keys = append(keys, fmt.Sprint(i))
		l.mustHTTP(job, `PUT /v1/records/%d {"value":%q}`, i, strings.Repeat("x", size-2))
	}
	read := fmt.Sprintf(`POST /v1/read {"keys":["%s"]}`, strings.Join(keys, `","`))
	var got []int
	for _, record := range l.mustHTTP(job, "%s", read).Records {
		got = append(got, len(record.Value))
	}
	wantEqual(t, got, sizes)
	selected := make([]string, 1000)
	for i := range selected {
		selected[i] = fmt.Sprintf("%0900d", i)
	}
	l.mustHTTP(l.Token, `POST /v1/rollbacks {"dry_run":true,"select":{"run":"bad","keys":["%s"]}}`, strings.Join(selected, `","`))
	l.mustHTTP(job, "GET /v1/rollbacks")

	for range 5 {
		l.begin(job, "POST /v1/write", "Content-Length: 60000000\r\n\r\n"+strings.Repeat(" ", 51<<20))
	}
	l.await("the uploads have arrived", func() bool { return l.metric("recant_request_bytes_in_flight") > 254<<20 })
	l.wantCode(job, read, "overloaded")
	l.wantCode(job, "GET /v1/rollbacks", "overloaded")
	l.mustHTTP(job, `POST /v1/read {"keys":["0","3"]}`)
	l.mustHTTP(l.Token, "%s", read)
}
