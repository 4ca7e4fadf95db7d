#!/usr/bin/env bash
# Runs simulation seeds, each in a process of its own, on a Go runtime that schedules repeatably.
#
#   internal/verify/sim/run.sh 42          replays one seed, and prints its faults and the nodes' logs
#   internal/verify/sim/run.sh 1 10000     runs a range on all cores (JOBS=n for fewer), and prints a line a seed
#
# With MOVING=1, nodes also join and are drained and removed. With ARCHIVE=1, history moves to an archive.
# With HEALING=1, the disks are replaced in turn.
# With SPLITTING=1, groups are split. With RECOVERING=1, disasters strike and an operator recovers from them.
# With ACROSS=1, the work is transactions across groups. With GAP=1, majorities are lost amid transactions, lookups and rollbacks.
# With REGION=1, a standby follows through faults in both regions, and takes over or is switched to.
set -euo pipefail
first=${1:?usage: run.sh SEED [LAST_SEED]}
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

runtime=$(go env GOROOT)/src/runtime
replace=
for file in $(sed -n 's|^+++ b/||p' runtime.patch); do
	cat "$runtime/$file" >"$work/$file"
	replace+="${replace:+,}\"$runtime/$file\":\"$work/$file\""
done
patch -s -p1 -d "$work" <runtime.patch
echo "{\"Replace\":{$replace}}" >"$work/overlay.json"
CGO_ENABLED=0 go test -c -trimpath -vet=off -overlay "$work/overlay.json" -o "$work/sim.test" .

# A collection would reorder goroutines. The limit only guards the machine against a runaway seed.
# Any other variable would move addresses, and with them the schedule.
export work settings='RECANT_SLOW=1 GOMAXPROCS=1 GOGC=off GOMEMLIMIT=2GiB GODEBUG=asyncpreemptoff=1'
# With no preemption, only a signal can stop a goroutine that spins. It prints all stacks.
run() { timeout -s QUIT 20 env -i $settings "$work/sim.test" -test.run "^Test${MOVING:+Moving}${ARCHIVE:+Archive}${HEALING:+Healing}${SPLITTING:+Splitting}${RECOVERING:+Recovering}${ACROSS:+Across}${GAP:+Gap}${REGION:+Region}Seeds\$" -test.v -sim.log -sim.seeds 1 -sim.seed "$1" 2>&1; }
if [ $# -eq 1 ]; then
	run "$first"
	exit
fi

report() {
	if output=$(run "$1"); then
		echo "ok $1: $(sed -n 's/.*_test.go:[0-9]*: \(.*fingerprint\)/\1/p' <<<"$output")"
	else
		why=$(grep -oE '[a-z-]+: [0-9]+ violations' <<<"$output" || grep -m1 -E '_test.go:[0-9]+: |^panic|^fatal|^SIGQUIT' <<<"$output")
		echo "FAIL $1: ${why//$'\n'/, }; replay with ${MOVING:+MOVING=1 }${ARCHIVE:+ARCHIVE=1 }${HEALING:+HEALING=1 }${SPLITTING:+SPLITTING=1 }${RECOVERING:+RECOVERING=1 }${ACROSS:+ACROSS=1 }${GAP:+GAP=1 }${REGION:+REGION=1 }internal/verify/sim/run.sh $1"
		return 1
	fi
}
export -f run report
seq "$first" "$2" | xargs -P "${JOBS:-$(nproc)}" -n1 bash -c 'report "$0"'
