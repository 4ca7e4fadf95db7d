#!/usr/bin/env python3
"""Time how soon a node of a local cluster votes, and is whole, after its disk is emptied or its process is killed.

It deletes that node's data, so give it only a cluster that was made for the purpose:

    recant local up --dir /tmp/aged --base-port 0
    recant drill --dir /tmp/aged --profile standard --records 100000 --bad-changes 1000 --age 99 --duration 2s --rate 2000
    scripts/time_healing.py /tmp/aged
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

WHOLE = {"leader", "follower"}
VOTING = WHOLE | {"healing"}
PATIENCE_S = 3600


def await_states(cluster, node, wanted):
    """Return the status once all of a node's replicas are in one of some states, as another node sees them."""
    request = urllib.request.Request(cluster["nodes"][0]["http"] + "/v1/status", headers={"Authorization": "Bearer " + cluster["token"]})
    for _ in range(PATIENCE_S * 50):
        with urllib.request.urlopen(request) as reply:
            status = json.load(reply)
        if all(r["state"] in wanted for g in status["groups"] for r in g["replicas"] if r["node"] == node["name"]):
            return status
        time.sleep(0.02)
    raise TimeoutError(status)


def time_once(args):
    cluster = json.loads((args.dir / "cluster.json").read_text())
    node = cluster["nodes"][-1]
    await_states(cluster, node, WHOLE)
    os.kill(node["pid"], signal.SIGKILL)
    await_states(cluster, node, {"down"})
    subprocess.run([args.recant, "local", "stop", node["name"], "--dir", args.dir], check=True, capture_output=True)
    if not args.keep_disk:
        shutil.rmtree(node["data"])
    began = time.monotonic()
    subprocess.run([args.recant, "local", "start", node["name"], "--dir", args.dir], check=True, capture_output=True)
    await_states(cluster, node, VOTING)
    votes = time.monotonic() - began
    status = await_states(cluster, node, WHOLE)
    stored = int(status["nodes"][-1]["stored_bytes"])
    print(f"votes after {votes:.2f} s, whole after {time.monotonic() - began:.2f} s, with {stored / 1e6:,.0f} MB", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path, help="the running cluster's folder")
    parser.add_argument("--recant", default="recant", help="the program")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--pause", type=float, default=4, help="seconds before each run")
    parser.add_argument("--keep-disk", action="store_true", help="only kill and restart the node")
    args = parser.parse_args()
    for _ in range(args.runs):
        time.sleep(args.pause)
        time_once(args)


if __name__ == "__main__":
    main()
