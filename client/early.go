package client

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/recantpb"
)

// takingEarlyRefusals is for a stream. Nodes of older releases ignore the header.
func takingEarlyRefusals(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, recantpb.EarlyRefusalsHeader, "1")
}

// refuseEarly answers a part whose only write has been refused.
func (s *stream) refuseEarly(reply *recantpb.StreamResponse) {
	s.channel.node.client.after.heard(reply.After)
	s.mu.Lock()
	defer s.mu.Unlock()
	refusal, parts, first := reply.GetEarlyRefusal(), s.pending[reply.Id].parts, 0
	for i, p := range parts {
		if first == int(refusal.Item) && len(p.writes) == 1 && refusal.Error != nil {
			parts[i] = p.standIn()
			p.done <- answer{part: p, reply: reply, results: []*recantpb.WriteResult{{Error: refusal.Error}}, current: s.current}
			return
		}
		first += len(p.writes)
	}
}
