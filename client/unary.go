package client

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	afterHeader       = "recant-after"
	actorHeader       = "recant-actor"
	idempotencyHeader = "idempotency-key"
)

// mutating lists the methods whose lost reply leaves an unknown outcome.
var mutating = map[string]bool{
	recantpb.Recant_Write_FullMethodName:            true,
	recantpb.Recant_Transact_FullMethodName:         true,
	recantpb.Recant_CreateRollback_FullMethodName:   true,
	recantpb.Recant_ControlRollback_FullMethodName:  true,
	recantpb.Recant_SetSuspension_FullMethodName:    true,
	recantpb.Recant_SetGuard_FullMethodName:         true,
	recantpb.Recant_DeleteGuard_FullMethodName:      true,
	recantpb.Recant_DeclarePartition_FullMethodName: true,
	recantpb.Recant_CreateIndex_FullMethodName:      true,
	recantpb.Recant_DeleteIndex_FullMethodName:      true,
	recantpb.Recant_IssueToken_FullMethodName:       true,
	recantpb.Recant_Revoke_FullMethodName:           true,
	recantpb.Recant_RotateKeys_FullMethodName:       true,
	recantpb.Recant_RetireKeys_FullMethodName:       true,
	recantpb.Recant_SetProvider_FullMethodName:      true,
	recantpb.Recant_Recover_FullMethodName:          true,
	recantpb.Recant_Vouch_FullMethodName:            true,
	recantpb.Recant_CreateJoinToken_FullMethodName:  true,
	recantpb.Recant_ChangeNode_FullMethodName:       true,
	recantpb.Recant_Configure_FullMethodName:        true,
	recantpb.Recant_Finalize_FullMethodName:         true,
	recantpb.Backups_SetReadOnly_FullMethodName:     true,

	recantpb.Recant_Replay_FullMethodName:            true,
	recantpb.Recant_Resolve_FullMethodName:           true,
	recantpb.Recant_CreateResolution_FullMethodName:  true,
	recantpb.Recant_CancelResolution_FullMethodName:  true,
	recantpb.Recant_SetSecondOperator_FullMethodName: true,
}

// anyNode is a gRPC connection to the cluster as a whole.
type anyNode struct{ client *Client }

func (a anyNode) Invoke(ctx context.Context, method string, req, reply any, opts ...grpc.CallOption) error {
	c := a.client
	if size := proto.Size(req.(proto.Message)); size > recantpb.MaxMessageBytes {
		return recantpb.Errorf(CodeTooLarge, "the request has %d bytes; the most is %d", size, recantpb.MaxMessageBytes)
	}
	if err := checkLists(req); err != nil {
		return err
	}
	if grants := recantpb.GrantsOfAllKeys(req); grants > 0 { // their lists are nil, and not empty
		ctx = withText(ctx, recantpb.AllKeysHeader, strconv.Itoa(grants))
	}
	if open := recantpb.OpenLists(req); len(open) > 0 {
		ctx = withText(ctx, recantpb.AnyHeader, strings.Join(open, ","))
	}
	if mutating[method] {
		if c.runs.inside() {
			return errChangeInRun
		}
		key := contextKey(ctx)
		if key == "" {
			key = rand.Text()
		}
		ctx = withText(withActorHeader(ctx), idempotencyHeader, key)
	}
	retry, unsure := c.newRetrier(), false
	written, isWrite := reply.(*recantpb.WriteResponse)
	var attempts writeAttempts
	for n := c.nextNodeFor(req, nil); ; n = c.nextNodeFor(req, n) {
		// An attempt can fail after its reply was decoded, and the codec merges into what is there.
		proto.Reset(reply.(proto.Message))
		e := n.invoke(ctx, retry.finalFrom(), method, req, reply, opts)
		if isWrite {
			attempts.note(written, e)
		}
		unsure = unsure || e.GetCode() == CodeOutcomeUnknown
		failures := []*Error{e}
		if e == nil {
			failures = transientItems(reply)
		}
		if slices.ContainsFunc(failures, unanswered) && ctx.Err() == nil && !n.down.Load() {
			c.avoid(c.routes.Load().all, n)
		}
		for _, failure := range failures {
			retry.note(failure)
		}
		switch {
		case slices.ContainsFunc(failures, transient) && retry.wait(ctx):
		case attempts.results != nil:
			written.Results = attempts.final(req.(*recantpb.WriteRequest).GetWrites(), unsure)
			return nil
		case e == nil:
			noteGaps(ctx, reply)
			return nil
		case !mutating[method]:
			return readError(ctx, e)
		// A whole batch is too large by its own size, so no earlier attempt was applied either.
		case isWrite && e.Code == CodeTooLarge:
			return e
		// A resolve that was applied gets its first result, and a wrong if_version stays wrong.
		case unsure && (method != recantpb.Recant_Resolve_FullMethodName || e.Code != CodeVersionMismatch):
			return callError(ctx, stillUnknown(e))
		default:
			return callError(ctx, e)
		}
	}
}

func (a anyNode) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	l, err := a.client.anyNode().channel(bulk)
	if err != nil {
		return nil, err
	}
	return l.conn.NewStream(withActorHeader(a.client.withHeaders(ctx, a.client.After())), desc, method, opts...)
}

func (c *Client) withHeaders(ctx context.Context, after Version) context.Context {
	ctx = c.authorized(ctx)
	if after != 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, afterHeader, after.String())
	}
	return ctx
}

func withActorHeader(ctx context.Context) context.Context {
	if actor := actorOf(ctx); actor != "" {
		return withText(ctx, actorHeader, actor)
	}
	return ctx
}

// withText adds a header. Only one whose name ends in "-bin" can hold more than printable ASCII.
func withText(ctx context.Context, header, text string) context.Context {
	if strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		header += "-bin"
	}
	return metadata.AppendToOutgoingContext(ctx, header, text)
}

// invoke makes one attempt. Pages can be megabytes, so these calls use the bulk lane.
func (n *node) invoke(ctx context.Context, finalFrom time.Time, method string, req, reply any, opts []grpc.CallOption) *Error {
	l, e := n.channel(bulk)
	if e != nil {
		return e
	}
	ctx, done := l.enrol(ctx, finalFrom)
	defer done()
	var header, trailer metadata.MD
	if !l.expect() {
		return l.failure(false)
	}
	token := n.client.After()
	ctx, delivery := trackDelivery(n.client.withHeaders(ctx, token))
	err := l.conn.Invoke(ctx, method, req, reply, append([]grpc.CallOption{grpc.Header(&header), grpc.Trailer(&trailer)}, opts...)...)
	l.owed.Add(-1)
	refusal := recantpb.AsError(err, CodeUnavailable)
	n.client.after.dropIfRefused(uint64(token), refusal)
	for _, text := range append(header.Get(afterHeader), trailer.Get(afterHeader)...) {
		if after, err := ParseVersion(text); err == nil {
			n.client.after.heard(uint64(after))
		}
	}
	sent, failure := delivery.possible(), status.Convert(err)
	switch {
	case isReply(err):
		l.heard()
		return refusal
	case l.ctx.Err() != nil:
		return l.failure(sent)
	// gRPC's own limit on a message's size, or a proxy's. It may be the reply that was too large.
	case failure.Code() == codes.ResourceExhausted && (!sent || !mutating[method]):
		return recantpb.Errorf(CodeTooLarge, "%s", failure.Message())
	case failure.Code() == codes.Internal && !sent: // gRPC refused to send it, as with a token that is not ASCII
		return recantpb.Invalidf("%s", failure.Message())
	case failure.Code() == codes.Unavailable:
		l.retire(err)
	}
	return recantpb.Errorf(lostCode(sent), "%s: %s", n.addr, failure.Message())
}
