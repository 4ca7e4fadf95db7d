// Package evidencepb has the messages that nodes exchange about their histories.
package evidencepb

//go:generate ../../../scripts/protoc.sh
