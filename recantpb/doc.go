// Package recantpb is Recant's gRPC contract: the generated messages and service, and the few
// rules that clients and nodes must agree on (limits, text, errors and the hash from key to shard).
package recantpb

//go:generate ../scripts/protoc.sh
