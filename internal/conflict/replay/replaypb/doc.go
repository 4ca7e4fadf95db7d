// Package replaypb has the messages that nodes exchange and store for a replay.
package replaypb

//go:generate ../../../../scripts/protoc.sh
