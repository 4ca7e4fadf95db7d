#!/usr/bin/env bash
# Makes the identity of a cluster to measure, with the hosts dealt among three zones. The nodes are n1, n2 and so on.
# Copy FOLDER, which holds secret keys, to every server and client. The options go to "recant init".
#
#   scripts/machines/init.sh RECANT FOLDER "HOST..." [OPTION...]
set -euo pipefail
if [ $# -lt 3 ]; then
	echo "usage: $0 RECANT FOLDER \"HOST...\" [OPTION...]" >&2
	exit 2
fi
recant=$1 folder=$2 members=()
read -ra hosts <<<"$3"
shift 3
for i in "${!hosts[@]}"; do
	members+=("--node=n$((i + 1))=${hosts[i]}@zone$((i % 3))")
done
"$recant" init --dir "$folder" "${members[@]}" "$@" >/dev/null
printf '%s:7401\n' "${hosts[@]}" >"$folder/addresses"
