#!/usr/bin/env bash
# Takes COUNT profiles of a node's CPU from its --pprof, one after another. Each is named by the Unix time of its start.
#
#   scripts/machines/profiles.sh 127.0.0.1:6060 FOLDER SECONDS COUNT
set -euo pipefail
if [ $# -ne 4 ]; then
	echo "usage: $0 HOST:PORT FOLDER SECONDS COUNT" >&2
	exit 2
fi
mkdir -p "$2"
for _ in $(seq "$4"); do
	curl -fsS -o "$2/$(date +%s).prof" "http://$1/debug/pprof/profile?seconds=$3"
done
