#!/usr/bin/env python3
"""Time the plans of an undo on a local cluster, each under one kind of fault, and then perhaps its start. All must list the same conflicts.

It pauses and kills that cluster's nodes, so give it only one that was made for the purpose, with three zones:

    recant local up --dir /tmp/undo --base-port 0 --nodes 72 --groups 144 --zones 3 --node-arg=--cache=128MiB
    scripts/time_undo.py /tmp/undo --history 2500000 --chain 1000 --plans none stutter kill driver zone --start zone
"""

import argparse
import hashlib
import http.client
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ACTOR = "rate-fix-7"  # the drill's bad job
PATIENCE_S = 200
Json = dict[str, Any]


class Cluster:
    def __init__(self, folder: Path, program: str) -> None:
        self.folder, self.program = folder, program
        described = json.loads((folder / "cluster.json").read_text())
        self.token: str = described["token"]
        self.addresses = {node["name"]: urllib.parse.urlsplit(node["http"]).netloc for node in described["nodes"]}
        self.names = list(self.addresses)

    def run(self, *args: object) -> None:
        subprocess.run([self.program, *map(str, args), "--dir", self.folder], check=False, stdout=subprocess.DEVNULL)

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        """Ask the first node, or the fourth while that is away."""
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": "application/json", "Idempotency-Key": os.urandom(8).hex()}
        for name in itertools.islice(itertools.cycle(self.names[:4:3]), 600):
            link = http.client.HTTPConnection(self.addresses[name], timeout=70)
            try:
                link.request(method, path, body and json.dumps(body), headers)
                reply = link.getresponse()
                if reply.status < 300:
                    return json.load(reply)
                if reply.status < 429:
                    raise RuntimeError(f"{method} {path}: {reply.read()!r}")
            except (OSError, http.client.HTTPException):
                pass
            finally:
                link.close()
            time.sleep(0.02)
        raise RuntimeError(f"{method} {path}: no answer")

    def pid(self, name: str) -> int:
        return int((self.folder / name / "pid").read_text().split()[0])

    def pause(self, names: list[str], until: Callable[[], object]) -> None:
        pids = [self.pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        until()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def kill(self, name: str) -> None:
        os.kill(self.pid(name), signal.SIGKILL)
        time.sleep(2)
        self.run("local", "start", name)

    def logged(self, rollback: str) -> list[tuple[str, str]]:
        """Return the lines about a rollback, oldest first, each with its node."""
        logs = ((name, (self.folder / name / "node.log").read_text(errors="replace")) for name in self.names)
        return sorted((line, name) for name, log in logs if rollback in log for line in log.splitlines() if rollback in line)


def stutter(c: Cluster, _: str, over: threading.Event) -> None:
    """One node in eight is paused at any moment, for 20 to 200 ms."""

    def one(name: str) -> None:
        while not over.wait(random.expovariate(1 / 0.77)):
            c.pause([name], lambda: time.sleep(random.uniform(0.02, 0.2)))

    with ThreadPoolExecutor(len(c.names)) as pool:
        list(pool.map(one, c.names[1:]))


def kill(c: Cluster, _: str, over: threading.Event) -> None:
    """A node is killed after half a second, and another every 5 s."""
    due = time.monotonic() + 0.5
    while not over.wait(due - time.monotonic()):
        c.kill(random.choice(c.names[1::3]))
        due += 5


def driver(c: Cluster, rollback: str, over: threading.Event) -> None:
    """The driver is killed after a second."""
    if not over.wait(1):
        c.kill([name for line, name in c.logged(rollback) if "a trace" in line][-1])


def zone(c: Cluster, _: str, over: threading.Event) -> None:
    """A zone is paused for 10 s, after half a second."""
    if not over.wait(0.5):
        c.pause(c.names[1::3], lambda: time.sleep(10))


def cut(c: Cluster, _: str, over: threading.Event) -> None:
    """One node of a zone is killed after 0.3 s. From 0.3 s later the others are paused, until the list has been read."""
    if over.wait(0.3):
        return
    lost, *others = c.names[1::3]
    os.kill(c.pid(lost), signal.SIGKILL)
    over.wait(0.3)
    c.pause(others, over.wait)
    c.run("local", "start", lost)


def split(c: Cluster, _: str, __: threading.Event) -> None:
    """The groups are split."""
    c.run("cluster", "set", "--least-groups", len(c.call("GET", "/v1/routes")["groups"]) + 4)


FAULTS: dict[str, Callable[[Cluster, str, threading.Event], None]] = {f.__name__: f for f in (stutter, kill, driver, zone, cut, split)}
FAULTS["none"] = lambda *_: None


def write_history(c: Cluster, changes: int) -> None:
    sizes = f"--records {changes * 2 // 5} --history {changes} --bad-changes {changes // 25} --seed 1 --rate 1000 --job-sessions 24".split()
    with subprocess.Popen([c.program, "drill", "--dir", c.folder, "--profile", "long", *sizes], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as drill:
        written = drill.stdout is not None and any("Wrote it" in line for line in drill.stdout)
        drill.kill()
    if not written:
        raise RuntimeError("the drill did not write its history")


def write_chain(c: Cluster, hops: int) -> None:
    """Build each of so many records on the one before, and the first on a bad change."""
    last = c.call("POST", "/v1/audit", {"actor": ACTOR, "limit": 1})["changes"][0]
    for hop in range(hops):
        write = {"op": "put", "key": f"chain/{hop}", "value": hop, "reads": [{"key": last["key"], "version": last["version"]}]}
        last = write | c.call("POST", "/v1/write", {"writes": [write]})["results"][0]


def listed(c: Cluster, rollback: str) -> str:
    rows, digest, query = 0, hashlib.sha256(), "limit=10000"
    while True:
        page = c.call("GET", f"/v1/rollbacks/{rollback}/conflicts?{query}")
        for conflict in page.get("conflicts") or []:
            rows += 1
            digest.update(repr([conflict.get(field) for field in ("key", "kind", "state", "because")]).encode())
        if not page.get("cursor"):
            return f"{rows}:{digest.hexdigest()[:8]}"
        query = "limit=10000&cursor=" + urllib.parse.quote(page["cursor"])


def timed(c: Cluster, fault: str, end: str, path: str, body: Json | None = None) -> tuple[str, str]:
    """Make a request, wait under a fault for its rollback to reach a state, and print the time. Return its ID and its list."""
    began, over = time.monotonic(), threading.Event()
    status = c.call("POST", path, body)
    rollback = status["id"]
    with ThreadPoolExecutor(1) as pool:
        faults = pool.submit(FAULTS[fault], c, rollback, over)
        try:
            while status["state"] != end and time.monotonic() < began + PATIENCE_S:
                time.sleep(0.05)
                status = c.call("GET", "/v1/rollbacks/" + rollback)
            took = time.monotonic() - began
            if status["state"] != end:
                raise RuntimeError(f"{rollback} is still {status['state']}")
            conflicts = listed(c, rollback)
            listing = time.monotonic() - began - took
        finally:
            over.set()
        faults.result()
    lines = [line for line, _ in c.logged(rollback) if f"plan={str(end == 'planned').lower()}" in line]
    steps = [" ".join(re.findall(r"\b(?:took|sent|turns|rejoined|lacked|ended_by)=\S+", line)) for line in lines if "way=search took" in line]
    print(f"{end} {fault} {took:.2f} s, {conflicts} in {listing:.2f} s, {sum('way=window took' in line for line in lines)} windows, {steps}", flush=True)
    return rollback, conflicts


def settle(c: Cluster) -> None:
    """Wait for every replica to be back, and for leaders to return."""
    for _ in range(PATIENCE_S):
        if all(r["state"] in ("leader", "follower") for g in c.call("GET", "/v1/status")["groups"] for r in g["replicas"]):
            break
        time.sleep(1)
    time.sleep(3)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", default="recant")
    parser.add_argument("--history", type=int, default=0, help="first have the drill write so many changes, of which 4%% are bad")
    parser.add_argument("--chain", type=int, default=0, help="first write a chain of so many hops")
    parser.add_argument("--plans", nargs="*", choices=FAULTS, default=[])
    parser.add_argument("--later", type=int, default=0, help="write so many changes before the start")
    parser.add_argument("--start", choices=FAULTS, help="start the last plan")
    options = parser.parse_args()
    c, lists, rollback = Cluster(options.folder, options.program), set(), ""
    if options.history:
        write_history(c, options.history)
    if options.chain:
        write_chain(c, options.chain)
    for fault in options.plans:
        settle(c)
        request = {"select": {"actor": [ACTOR], "all_time": True}, "reason": "timing", "dry_run": True}
        rollback, conflicts = timed(c, fault, "planned", "/v1/rollbacks", request)
        lists.add(conflicts)
    for _ in range(options.later // 5000):
        c.call("POST", "/v1/write", {"writes": [{"op": "put", "key": "later/" + os.urandom(8).hex(), "value": 1} for _ in range(5000)]})
    if options.start:
        settle(c)
        lists.add(timed(c, options.start, "complete", f"/v1/rollbacks/{rollback}/start")[1])
    return int(len(lists) > 1)


if __name__ == "__main__":
    sys.exit(main())
