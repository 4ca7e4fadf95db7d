// Package guardpb has the messages that nodes exchange and store for guards.
package guardpb

//go:generate ../../../scripts/protoc.sh
