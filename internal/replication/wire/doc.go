// Package wire holds the generated messages that nodes send each other and keep in their logs.
// Timestamps are fixed64, and groups and nodes are named by their IDs.
package wire

//go:generate ../../../scripts/protoc.sh
