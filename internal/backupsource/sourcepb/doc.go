// Package sourcepb has the messages that nodes exchange for a backup.
package sourcepb

//go:generate ../../../scripts/protoc.sh
