#!/usr/bin/env python3
"""Counts what one change costs the nodes of a local cluster under the drill: CPU time, and bytes of disk and network.

    scripts/count_change.py ./recant --cores 0,1:2,3:4,5 --drill-cores 6-9 --groups 72 --cold -- --records 500000 --age 2 --rate 40000

There is a node for each list of cores. The options after -- go to the drill, which then goes on to check its answers.
It needs Linux. All traffic on loopback is counted, so run nothing else there.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

CHANGES = re.compile(r'^recant_items_total\{call="write",code="ok"\} (\S+)$', re.MULTILINE)


def fetch(url: str, token: str) -> str:
    """Returns a page, once its node serves it."""
    deadline = time.monotonic() + 60
    while True:
        try:
            with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": "Bearer " + token})) as reply:
                return str(reply.read().decode())
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def counters(nodes: dict[str, subprocess.Popen[bytes]], token: str) -> Counter[str]:
    """Returns the nodes' totals so far."""
    total: Counter[str] = Counter()
    for url, node in nodes.items():
        ticks = Path(f"/proc/{node.pid}/stat").read_text().split()[13:15]
        total["cpu_us"] += sum(map(int, ticks)) * 1_000_000 // os.sysconf("SC_CLK_TCK")
        io = dict(line.split(": ") for line in Path(f"/proc/{node.pid}/io").read_text().splitlines())
        total.update({name: int(io[name]) for name in ("read_bytes", "write_bytes")})
        total["changes"] += sum(int(float(n)) for n in CHANGES.findall(fetch(url + "/metrics", token)))
    total["network_bytes"] = int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
    return total


def count(args: argparse.Namespace, folder: str) -> int:
    """Runs the cluster and the drill, and returns the drill's status."""
    cores = args.cores.split(":")
    shape = ["--nodes", str(len(cores)), "--zones", "3", "--groups", str(args.groups), "--base-port", str(args.port)]
    for command in (["up", *shape], ["down"]):
        subprocess.run([args.recant, "local", *command, "--dir", folder], stdout=subprocess.DEVNULL, check=True)
    token = json.loads(Path(folder, "cluster.json").read_text())["token"]
    memory = ["--store-memory=1", "--cache=96MiB"] if args.cold else []
    nodes = {
        f"http://127.0.0.1:{args.port + 3 * n}": subprocess.Popen(
            ["taskset", "-c", own, args.recant, "node", "--dir", f"{folder}/n{n + 1}", *memory], stderr=subprocess.DEVNULL
        )
        for n, own in enumerate(cores)
    }
    try:
        for url in nodes:
            fetch(url + "/readyz", token)
        with subprocess.Popen(
            ["taskset", "-c", args.drill_cores, args.recant, "drill", "--profile=large", "--json", f"--duration={args.warm + args.seconds}s", *args.drill],
            env={**os.environ, "RECANT_TOKEN": token, "RECANT_ADDR": f"127.0.0.1:{args.port + 1}"},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as drill:
            assert drill.stderr
            story = ""
            while "start work" not in story and (line := drill.stderr.readline()):
                story += line
            time.sleep(args.warm)
            before = counters(nodes, token)
            time.sleep(args.seconds)
            used = counters(nodes, token) - before
            report, rest = drill.communicate()
    finally:
        for node in nodes.values():
            node.kill()
            node.wait()
    if drill.returncode != 0:
        print(story + rest, file=sys.stderr)
        return drill.returncode
    changes, figures = used.pop("changes"), json.loads(report)
    figures = {name: figures[name] for name in ("staff_p99_ms", "bytes_per_change", "violations")}
    print(json.dumps({"changes_per_s": changes // args.seconds, **{name: n // changes for name, n in used.items()}, **figures}))
    return 0


def main() -> int:
    """Reads the options."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("recant")
    parser.add_argument("--cores", required=True, help="each node's cores, with colons between the nodes")
    parser.add_argument("--drill-cores", required=True)
    parser.add_argument("--groups", type=int, required=True)
    parser.add_argument("--cold", action="store_true", help="give the nodes small caches, and have them read past the system's")
    parser.add_argument("--port", type=int, default=7400, help="the first of three for each node")
    parser.add_argument("--warm", type=int, default=8, help="the seconds of work before it counts")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("drill", nargs="+")
    with tempfile.TemporaryDirectory() as folder:
        return count(parser.parse_args(), folder)


if __name__ == "__main__":
    sys.exit(main())
