// Package repairpb holds the messages with which a repair reads and writes the groups.
package repairpb

//go:generate ../../../../scripts/protoc.sh
