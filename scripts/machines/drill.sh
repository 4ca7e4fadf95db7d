#!/usr/bin/env bash
# Runs this machine's part of a drill against the cluster that init.sh made in FOLDER. LEAD is the host of part 1.
# It writes the report to RESULT.json, and the story, with Unix times, to RESULT.story. The options go to the drill.
#
#   scripts/machines/drill.sh RECANT FOLDER PART/PARTS LEAD:PORT RESULT [OPTION...]
set -euo pipefail
if [ $# -lt 5 ]; then
	echo "usage: $0 RECANT FOLDER PART/PARTS LEAD:PORT RESULT [OPTION...]" >&2
	exit 2
fi
recant=$1 folder=$2 part=$3 lead=$4 result=$5
shift 5
RECANT_ADDR=$(shuf -n 8 "$folder/addresses" | paste -sd,) RECANT_TOKEN=$(<"$folder/admin.token") RECANT_CA=$folder/ca.pem
export RECANT_ADDR RECANT_TOKEN RECANT_CA
{
	status=0
	"$recant" drill --profile large --json --part "$part" --lead "$lead" "$@" 2>&1 >"$result.json" || status=$?
	echo "The drill ended with status $status"
	exit "$status"
} | while IFS= read -r line; do printf '%(%s)T %s\n' -1 "$line"; done >"$result.story"
