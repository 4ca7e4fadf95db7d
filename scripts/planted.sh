#!/usr/bin/env bash
# Plants each bug of scripts/planted in a scratch copy, and requires the simulation's seeds to catch it.
# A seed counts only if the checker names a promise that the patch's "Breaks:" line lists.
#
#   scripts/planted.sh [NAME...]      SEEDS=n tries more or fewer than 500 seeds for each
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
	# grep ends the run at the first catch, so the pipeline's status says nothing.
	caught=$("$scratch/tree/internal/sim/run.sh" 1 "${SEEDS:-500}" 2>"$scratch/errors" | grep -m1 -E "^FAIL.* ($promises):" || true)
	if [ -n "$caught" ]; then
		echo "caught $name: seed ${caught#FAIL }"
	else
		echo "MISSED $name"
		cat "$scratch/errors"
		missed=1
	fi
done
exit $missed
