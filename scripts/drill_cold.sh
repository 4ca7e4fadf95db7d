#!/usr/bin/env bash
# Runs the drill's profile large on three local nodes, each with two cores and a limit on its memory, page cache included.
# It needs Linux and the right to make memory cgroups beneath its own. The options after MEMORY go to the drill.
#
#   scripts/drill_cold.sh RECANT MEMORY [OPTION...]
#   scripts/drill_cold.sh ./recant 1331M --records 3700000 --age 4 --rate 30000 --job-sessions 32 --json
#
# The nodes take six cores from FIRST_CORE (0) and nine ports from BASE_PORT (7400). CACHE sets their --cache.
set -euo pipefail
if [ $# -lt 2 ]; then
	echo "usage: $0 RECANT MEMORY [OPTION...]" >&2
	exit 2
fi
recant=$1 memory=$2 core=${FIRST_CORE:-0} port=${BASE_PORT:-7400}
shift 2
own=$(awk -F: '$2 == "memory" { print "/sys/fs/cgroup/memory" $3 }' /proc/self/cgroup)
if [ -z "$own" ]; then
	echo "$0: this needs the memory controller of cgroup v1" >&2
	exit 1
fi

dir=$(mktemp -d) pids=()
stop() {
	kill -KILL "${pids[@]}" 2>/dev/null || true
	wait 2>/dev/null
	rmdir "$own/recant-$$-"? 2>/dev/null || true
	rm -rf "$dir"
}
trap stop EXIT
"$recant" local up --dir "$dir" --groups 24 --base-port "$port" >/dev/null
"$recant" local down --dir "$dir" >/dev/null
for n in 1 2 3; do
	group=$own/recant-$$-$n
	mkdir "$group"
	echo "$memory" >"$group/memory.limit_in_bytes"
	(
		echo $BASHPID >"$group/cgroup.procs"
		exec taskset -c $core,$((core + 1)) "$recant" node --dir "$dir/n$n" ${CACHE:+--cache "$CACHE"}
	) >&2 &
	pids+=($!) core=$((core + 2))
done
for n in 0 3 6; do
	curl --silent --show-error --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null "http://127.0.0.1:$((port + n))/readyz" 2>/dev/null
done

RECANT_ADDR=127.0.0.1:$((port + 1)),127.0.0.1:$((port + 4)),127.0.0.1:$((port + 7)) \
	RECANT_TOKEN=$(sed -n 's/.*"token": *"\([^"]*\)".*/\1/p' "$dir/cluster.json") \
	taskset -c $core-$(($(nproc --all) - 1)) "$recant" drill --profile large "$@"
