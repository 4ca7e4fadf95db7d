#!/usr/bin/env bash
# Runs this machine's share of a SeaweedFS store for a measured cluster's archive, with S3 over TLS on port 8333.
# FIRST is the host that also runs the master and the filer, and makes the bucket "archive". The other ports ask for no
# keys, so use a network of your own. KEYS is a folder with s3.json, and cert.pem and key.pem for all the hosts.
#
#   scripts/machines/archive.sh WEED KEYS DIR HOST FIRST
#
# Give each node AWS_ENDPOINT_URL=https://HOST:8333, SSL_CERT_FILE=KEYS/cert.pem and the keys in s3.json.
set -euo pipefail
if [ $# -ne 5 ]; then
	echo "usage: $0 WEED KEYS DIR HOST FIRST" >&2
	exit 2
fi
weed=$1 keys=$2 dir=$3 host=$4 first=$5
mkdir -p "$dir"
cd "$dir"
trap 'kill $(jobs -p)' EXIT
master=$first:8100.8101 filer=$first:8200.8201
if [ "$host" = "$first" ]; then
	"$weed" master -ip="$host" -port=8100 -port.grpc=8101 -mdir=. -telemetry=false -volumeSizeLimitMB=1000 &
	"$weed" filer -ip="$host" -port=8200 -port.grpc=8201 -master="$master" &
	until echo "s3.bucket.create -name archive" | "$weed" shell -master="$master" -filer="$filer"; do sleep 1; done
fi
"$weed" volume -ip="$host" -port=8300 -port.grpc=8301 -master="$master" -dir=. -max=0 &
"$weed" s3 -ip.bind="$host" -port=8333 -port.grpc=8334 -port.iceberg=0 -filer="$filer" \
	-config="$keys/s3.json" -cert.file="$keys/cert.pem" -key.file="$keys/key.pem" &
wait
