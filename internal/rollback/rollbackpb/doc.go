// Package rollbackpb holds the messages that nodes exchange about rollbacks, and the rows that
// groups keep about them.
package rollbackpb

//go:generate ../../../scripts/protoc.sh
