#!/usr/bin/env python3
"""Time how soon clusters that are restored from some backups serve, in turn, and count what each process reads. It needs Linux.

    recant local up --dir /tmp/aged --base-port 0
    recant drill --dir /tmp/aged --profile standard --records 100000 --bad-changes 1000 --age 99 --duration 2s --rate 2000
    RECANT_DIR=/tmp/aged recant backup create /tmp/place --images now
    scripts/time_restore.py /tmp/place -- --direct
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path


def bytes_read(pid: int) -> int:
    """Return what a process has read from files and sockets."""
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def time_once(recant: str, place: str, nodes: int, options: list[str]) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "cluster")

        def run(*words: str) -> None:
            subprocess.run([recant, *words, "--dir", folder], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        try:
            began = time.monotonic()
            run("restore", place, "--any-signer", "--local", str(nodes), "--base-port", "0", *options)
            run("put", "timed/restore", "1")
            took = time.monotonic() - began
            members = json.loads((folder / "cluster.json").read_text())["nodes"]
            read = sorted(bytes_read(node["pid"]) // 10**6 for node in members)
            stored = sorted(sum(f.stat().st_size for f in Path(node["data"], "store", "history").rglob("*.seg")) // 10**6 for node in members)
            print(f"{place}: serves after {took:.2f} s; the nodes read {read} MB, and hold {stored} MB", flush=True)
        finally:
            run("local", "down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("words", nargs="+", help="the places, and after -- any options of recant restore")
    parser.add_argument("--recant", default="recant", help="the program")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    first_option = next((i for i, word in enumerate(args.words) if word.startswith("-")), len(args.words))
    for _ in range(args.runs):
        for place in args.words[:first_option]:
            time_once(args.recant, place, args.nodes, args.words[first_option:])


if __name__ == "__main__":
    main()
