// Package txnpb has the messages that nodes exchange for transactions across groups.
package txnpb

//go:generate ../../../scripts/protoc.sh
