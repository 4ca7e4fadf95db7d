#!/usr/bin/env bash
# The commands behind runs-release.md. Each prints a few short lines. Its load goes to loopback only.
#
#   runs-release.sh large RECANT [OPTION...]    scripts/drill_cold.sh, with 1,331 MiB a node
#   runs-release.sh drill RECANT [OPTION...]    the drill on its own cluster
#   runs-release.sh postgres PEERS DRIVER DATA  a new PostgreSQL cluster, from the peers' scripts, at 25,000 and 30,000
set -uo pipefail
here=$(cd "$(dirname "$0")" && pwd)
tmp=$(mktemp -d)
trap 'rm -rf "$tmp"' EXIT

steal() { awk '/^cpu[0-5] / { s += $9 } END { print s }' /proc/stat; }

# story notes when each stage began, and what the host withheld from cores 0 to 5 while the work ran.
story() {
	local line before=0 group
	while IFS= read -r line; do
		echo "$line" >>"$tmp/story"
		case $line in
		*"start work"*) before=$(steal) && echo -n "work@$SECONDS " ;;
		*"Work stops"*)
			echo -n "stop@$SECONDS steal=$(($(steal) - before))0ms "
			# Only the reading back is left, so cold nodes may have memory.
			for group in $(awk -F: '$2 == "memory" { print "/sys/fs/cgroup/memory" $3 }' /proc/self/cgroup)/recant-"${cold:-none}"-?; do
				[ -d "$group" ] && echo 24G >"$group/memory.limit_in_bytes"
			done
			;;
		esac
	done
}

summary() {
	echo "end@$SECONDS exit=$1"
	[ "$1" = 0 ] || tail -n 4 "$tmp/story" | cut -c1-200
	jq -r 'def r: if . == null then "-" else . * 10 | round / 10 end;
		"\(.profile) offered=\(.rate) seed=\(.seed) s=\(.seconds|r) rate=\(.changes_per_s|round) dropped=\(.dropped) backlog=\(.backlog)",
		" saves=\(.staff_p99_ms|r) reads=\(.staff_read_p99_ms|r) audit=\(.audit_p99_ms|r) export=\(.export_rows_per_s|round) undos=\([.rollbacks[].seconds|r])",
		" bytes=\(.bytes_per_change|r) cpu=\(.server_cpu_us_per_change|r) drill=\(.client_cpu_us_per_change|r) wrong=\(.violations) checked=\(.checked.changes) missed=\([.gates[]|select(.held|not).name])",
		" 10s: \([.series | range(0; length - 9; 10) as $i | .[$i:$i+10] | "\(map(.changes) | add / 10000 | round)k/\(.[0].next_10_s.staff_p99_ms // 0 | round)"] | join(" "))"' "$tmp/report"
}

postgres() {
	local peers=$1 driver=$2 data=$3 status
	shift 3
	local run=("$driver" -peer postgres -cores 6-15 -data "$data" -port "${PG_PORT:-25432}" -job-sessions 4 -duration 20s -rates "25000,30000" "$@")
	"$peers/postgres.sh" start --cores "${PG_CORES:-0-5}" --data "$data" --wal-gb "${WAL_GB:-4}" --port "${PG_PORT:-25432}" >/dev/null &&
		"${run[@]}" mix load >/dev/null && "${run[@]}" mix run | cut -c1-210
	status=$?
	"$peers/postgres.sh" clean --data "$data"
	echo "postgres end@$SECONDS exit=$status"
	exit $status
}

[ "$1" = postgres ] && postgres "${@:2}"
verb=$1 recant=$2
shift 2
mkfifo "$tmp/pipe"
case $verb in
large) "$here/../scripts/drill_cold.sh" "$recant" 1331M --json "$@" >"$tmp/report" 2>"$tmp/pipe" & ;;
drill) "$recant" drill --json "$@" >"$tmp/report" 2>"$tmp/pipe" & ;;
esac
cold=$!
story <"$tmp/pipe"
wait "$cold"
status=$?
summary $status
exit $status
