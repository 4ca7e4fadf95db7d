#!/usr/bin/env bash
# Plants each bug of scripts/planted in a scratch copy, and requires the simulation to catch it: by the
# test on the patch's "Scenario:" line, or with none, by a seed that breaks a promise on its "Breaks:" line.
# A "Package:" line says that the test is elsewhere.
#
#   scripts/planted.sh [NAME...]      SEEDS=n leaves all of them to the first n seeds
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
[ $# -gt 0 ] || set -- $(basename -s .patch scripts/planted/*.patch)

missed=0
for name; do
	bug=scripts/planted/$name.patch
	rm -rf "$scratch/tree" && mkdir "$scratch/tree"
	git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents -t "$scratch/tree"
	patch -s -p1 -d "$scratch/tree" <"$bug"
	promises=$(sed -n 's/^Breaks: //p' "$bug" | tr ' ' '|')
	scenario=$(sed -n 's/^Scenario: //p' "$bug")
	package=$(sed -n 's/^Package: //p' "$bug")
	# The tests are meant to fail, so only grep's output says anything.
	if [ -n "$scenario" ] && [ -z "${SEEDS:-}" ]; then
		caught=$(RECANT_SLOW=1 CGO_ENABLED=0 go test -C "$scratch/tree" -trimpath -vet=off -run "^$scenario\$" "./${package:-internal/verify/sim}" 2>"$scratch/errors" | grep -m1 -A2 '^--- FAIL' || true)
	else
		caught=$("$scratch/tree/internal/verify/sim/run.sh" 1 "${SEEDS:-500}" 2>"$scratch/errors" | grep -m1 -E "^FAIL.* ($promises):" || true)
	fi
	if [ -n "$caught" ]; then
		echo "caught $name: $caught"
	else
		echo "MISSED $name"
		cat "$scratch/errors"
		missed=1
	fi
done
exit $missed
