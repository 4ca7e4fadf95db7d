#!/usr/bin/env bash
# Builds a recant whose servers and client are an earlier commit's, and whose drill is this tree's, so that
# old and new meet the same load. EARLIER is a commit, or a folder with that commit's source, which is only read.
#
#   scripts/drill_against.sh EARLIER OUTPUT
#   scripts/drill_against.sh 2c32cb6 /tmp/recant-0.1.0 && /tmp/recant-0.1.0 drill --profile desk
set -euo pipefail
if [ $# -ne 2 ]; then
	echo "usage: $0 COMMIT_OR_FOLDER OUTPUT" >&2
	exit 2
fi
today=$(cd "$(dirname "$0")/.." && pwd)
output=$(cd "$(dirname "$2")" && pwd)/$(basename "$2")
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
if [ -d "$1" ]; then
	tar -C "$1" --exclude=./.git -cf - .
else
	git -C "$today" archive "$1"
fi | tar -C "$old" -xf -
chmod -R u+w "$old"

# folder TREE NAME prints where a tree keeps the internal package of that name. Packages move, but keep their names.
folder() {
	local found
	found=$(cd "$1" && find internal -type d -name "$2" -not -path '*/testdata/*' -exec sh -c 'ls "$1"/*.go >/dev/null 2>&1' _ {} \; -print)
	if [ "$(wc -w <<<"$found")" -ne 1 ]; then
		echo "$0: wanted one package named $2, and found: ${found:-none}" >&2
		return 1
	fi
	echo "$found"
}

from=$(folder "$today" drill)
to=$(folder "$old" drill)
from_cli=$(folder "$today" cli)
to_cli=$(folder "$old" cli)
rm -r "${old:?}/$to"
cp -R "$today/$from" "$old/$to"
cp "$today/$from_cli/drill.go" "$old/$to_cli/"
chmod -R u+w "$old"
find "$old/$to" -name '*_test.go' -delete

cd "$old"
module=$(go list -m)
for file in $(find "$to" -name '*.go') "$to_cli/drill.go"; do
	for path in $(sed -n "s|.*\"$module/\(internal/[^\"]*\)\"\$|\1|p" "$file"); do
		case $path in
		"$from" | "$from"/*) moved=$to${path#"$from"} ;;
		*)
			# A helper that the earlier commit lacks comes along. It must import no other.
			name=${path##*/}
			[ -n "$(find internal -type d -name "$name")" ] || cp -R "$today/$path" "internal/$name"
			moved=$(folder . "$name")
			;;
		esac
		sed "s|\"$module/$path\"|\"$module/$moved\"|" "$file" >"$file.new"
		mv "$file.new" "$file"
	done
done
go build -buildvcs=false -o "$output" ./cmd/recant
