#!/usr/bin/env bash
# Runs a node in the foreground. If DIR does not exist, it begins as a copy of IDENTITY, the node's folder from init.sh.
# The options go to "recant node".
#
#   scripts/machines/node.sh RECANT IDENTITY DIR [OPTION...]
#
# MEMORY, such as 1331M, limits the node and its page cache, in a version 1 cgroup beneath this script's own.
set -euo pipefail
if [ $# -lt 3 ]; then
	echo "usage: $0 RECANT IDENTITY DIR [OPTION...]" >&2
	exit 2
fi
recant=$1 identity=$2 dir=$3
shift 3
if [ ! -e "$dir" ]; then
	cp -rp "$identity" "$dir"
	sync --file-system "$dir"
fi
if [ -n "${MEMORY:-}" ]; then
	own=$(awk -F: '$2 == "memory" { print "/sys/fs/cgroup/memory" $3 }' /proc/self/cgroup)
	group=${own:?MEMORY needs the memory controller of cgroup v1}/recant-node
	mkdir -p "$group"
	echo "$MEMORY" >"$group/memory.limit_in_bytes"
	echo $$ >"$group/cgroup.procs"
fi
exec "$recant" node --dir "$dir" "$@"
