package grpcserve_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/internal/base/cork"
	"github.com/harbor-mutual/recant/internal/base/grpcserve"
	"github.com/harbor-mutual/recant/internal/base/vtcodec"
)

// The socket takes vectors, which must not be written past TLS.
func TestWithCredentialsOnlyTLSIsServed(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // for its certificate
	defer lender.Close()
	config := lender.TLS.Clone()
	config.NextProtos = nil
	s := grpcserve.New(grpcserve.Config{Codec: vtcodec.Codec{}, MaxMessageBytes: maxMessageBytes, Credentials: cork.Credentials(config)})
	defer s.Stop()
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Methods: []grpc.MethodDesc{{
		MethodName: "Unary", Handler: func(_ any, _ context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			p := new(payload)
			return p, receive(p)
		},
	}}}, nil)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go func() { _ = s.Serve(counting(l)) }()

	trust := credentials.NewTLS(lender.Client().Transport.(*http.Transport).TLSClientConfig)
	secure, err := grpc.NewClient("passthrough:///"+l.Addr().String(), grpc.WithTransportCredentials(trust))
	check(t, err)
	defer secure.Close()
	for _, size := range []int{0, 2000, 1 << 20} {
		sent, got := &payload{Value: bytes.Repeat([]byte{7}, size)}, new(payload)
		if err := secure.Invoke(t.Context(), unaryPath, sent, got); err != nil || !bytes.Equal(got.Value, sent.Value) {
			t.Errorf("%d bytes came back as %d (%v)", size, len(got.Value), err)
		}
	}
	if err := dial(t, l).Invoke(t.Context(), unaryPath, new(payload), new(payload)); status.Code(err) != codes.Unavailable {
		t.Errorf("a plain connection gave %v", err)
	}
}
