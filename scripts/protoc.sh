#!/usr/bin/env bash
# Regenerates the Go code for the .proto files in the current folder. Run it through `go generate`.
# It needs protoc on the PATH; the plugins are tools in go.mod.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
folder=${PWD#"$root"/}
cd "$root"
protoc \
  --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
  --plugin=protoc-gen-go-grpc="$(go tool -n protoc-gen-go-grpc)" \
  --plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
  --go_out=paths=source_relative:. \
  --go-grpc_out=paths=source_relative:. \
  --go-vtproto_out=paths=source_relative,features=marshal+unmarshal+size:. \
  "$folder"/*.proto
