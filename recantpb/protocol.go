package recantpb

// A stream's header has Protocol under the name ProtocolHeader. Nodes of release 0.1.0 send none. They refuse a
// field that they do not know, so a client asks them for no grouping, confirmation or length of turn.
const (
	ProtocolHeader = "recant-protocol"
	Protocol       = "2"
)

// EarlyRefusalsHeader says, with any value, that a stream's client takes an EarlyRefusal before a request's reply.
const EarlyRefusalsHeader = "recant-early-refusals"
