// Package archiverpb has the messages that replicas exchange about the archive.
package archiverpb

//go:generate ../../../scripts/protoc.sh
