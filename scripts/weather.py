#!/usr/bin/env python3
"""Run the drill against nine local nodes in three zones while something goes wrong, and print what callers saw.

    scripts/weather.py ./recant zone-kill --away 60 --duration 90 [-- DRILL_OPTION...]

Each node has one core, and the drill has the others that this process may use. So it wants twelve cores, and Linux.
docs/drill.md lists the conditions and the figures. The status is 1 after a wrong answer, and 2 if the run failed.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NODES, ZONES = 9, 3
ONE_NODE, ONE_ZONE, ONE_WEAK = [4], [1, 4, 7], [3]
# A node's ports follow its first, which is for HTTP.
GRPC, PEER, PPROF, ECHO, PORTS_PER_NODE = 1, 2, 3, 4, 10
SHORTEST_FREEZE_S, LONGEST_FREEZE_S = 0.010, 0.050
COUNTERS = ("elections_won_total", "mark_lookups_total", "batch_wait_seconds_total", "batch_held_seconds_total")
ECHO_PROGRAM = """
import socket, sys
with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
    port.bind(("127.0.0.1", int(sys.argv[1])))
    while True:
        data, sender = port.recvfrom(32)
        port.sendto(data, sender)
"""
# Beside a node's two busy threads, they get half of its core or more.
THIEVES, THIEF_PROGRAM = 2, "while True: pass"

Json = dict[str, Any]


class RunFailed(Exception):
    """The run gave no figures."""


class Cluster:
    """The nodes, and beside each an echo that shares its core and its freezes, and so shows the least that any reply could take."""

    def __init__(self, args: argparse.Namespace, folder: Path, cleanup: contextlib.ExitStack) -> None:
        self.args, self.folder, self.cleanup = args, folder, cleanup
        self.nodes: dict[int, subprocess.Popen[str]] = {}
        self.founders = range(ZONES if args.condition == "grow" else NODES)
        places = [f"--node=n{i}={self.address(i)}@z{i % ZONES}/m{i}" for i in self.founders]
        groups = ["--groups", str(args.groups)] if args.groups else []
        subprocess.run([args.recant, "init", "--dir", folder / "cluster", *groups, *places], check=True, capture_output=True)
        self.token = (folder / "cluster" / "admin.token").read_text().strip()
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("RECANT_")}
        self.env |= {"RECANT_TOKEN": self.token, "RECANT_ADDR": ",".join(self.address(i, GRPC) for i in self.founders)}
        self.echoes = [self.spawn([args.cores[i]], [sys.executable, "-c", ECHO_PROGRAM, self.port(i, ECHO)]) for i in range(NODES)]
        for i in self.founders:
            self.start(i)

    def port(self, node: int, offset: int = 0) -> int:
        return int(self.args.base_port) + PORTS_PER_NODE * node + offset

    def address(self, node: int, offset: int = 0) -> str:
        return f"127.0.0.1:{self.port(node, offset)}"

    def spawn(self, cores: Iterable[int], command: list[Any], **streams: Any) -> subprocess.Popen[str]:
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
        process = subprocess.Popen(pinned, env=self.env, text=True, **streams)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def start(self, node: int, *options: str) -> None:
        command = [self.args.recant, "node", "--dir", self.folder / "cluster" / f"n{node}", "--mark-dir", self.folder]
        command += ["--cache", self.args.cache, "--pprof", self.address(node, PPROF), *options]
        with (self.folder / f"n{node}.log").open("a") as log:
            self.nodes[node] = self.spawn([self.args.cores[node]], command, stderr=log)

    def join(self, nodes: Iterable[int]) -> None:
        token = subprocess.check_output([self.args.recant, "cluster", "join-token"], env=self.env, text=True, stderr=subprocess.DEVNULL).strip()
        for i in nodes:
            place = ["--name", f"n{i}", "--host", self.address(i), "--zone", f"z{i % ZONES}", "--machine", f"m{i}"]
            self.start(i, "--join", self.address(0, PEER), "--token", token, *place)

    def send(self, nodes: Iterable[int], number: signal.Signals, echoes_too: bool = False) -> None:
        for i in nodes:
            self.nodes[i].send_signal(number)
            if echoes_too:
                self.echoes[i].send_signal(number)

    def metrics(self, node: int) -> dict[str, float]:
        """Return none for a node that does not answer."""
        request = urllib.request.Request(f"http://{self.address(node)}/metrics", headers={"Authorization": f"Bearer {self.token}"})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=0.3) as reply:
                rows = [row.rpartition(" ") for row in reply.read().decode().splitlines() if row.startswith("recant_")]
        except OSError:
            return {}
        return {name: float(value) for name, _, value in rows}

    def cpu_seconds(self, node: int) -> float | None:
        try:
            after_name = Path(f"/proc/{self.nodes[node].pid}/stat").read_text().rpartition(")")[2].split()
        except (KeyError, OSError):
            return None
        return (int(after_name[11]) + int(after_name[12])) / os.sysconf("SC_CLK_TCK")

    def await_even_leaders(self) -> None:
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            led = [self.metrics(i).get("recant_shards_led", 0) for i in self.founders]
            if min(led) > 0.8 * max(led):
                return
            time.sleep(0.2)
        raise RunFailed("the nodes did not come to lead their shares")


@dataclass
class Sample:
    second: float
    shards_led: list[int]
    # These have each node's count, or None if it did not answer.
    counts: dict[str, list[float | None]]


class Weather:
    """Brings a condition about, and watches the nodes, from the start of the drill's measured time until stop."""

    def __init__(self, args: argparse.Namespace, cluster: Cluster, begins_in: float) -> None:
        self.args, self.cluster, self.zero = args, cluster, time.monotonic() + begins_in
        self.stopped = threading.Event()
        self.samples: list[Sample] = []
        self.echo_ms: list[float] = []
        self.errors: list[Exception] = []
        tasks = [self.sample, self.time_echoes, *CONDITIONS[args.condition](self)]
        self.threads = [threading.Thread(target=self.guard, args=[task], daemon=True) for task in tasks]
        for thread in self.threads:
            thread.start()

    def guard(self, task: Callable[[], None]) -> None:
        try:
            task()
        except Exception as error:  # a run in which the fault never came must not pass for one that withstood it
            self.errors.append(error)

    def stop(self) -> None:
        self.stopped.set()
        for thread in self.threads:
            thread.join()

    def second(self) -> float:
        return time.monotonic() - self.zero

    def reach(self, second: float) -> bool:
        """Wait for a second of the measured time, and report whether the run still goes on."""
        return not self.stopped.wait(max(0, second - self.second()))

    def freeze(self, nodes: list[int], seconds: float) -> None:
        self.cluster.send(nodes, signal.SIGSTOP, echoes_too=True)
        time.sleep(seconds)
        self.cluster.send(nodes, signal.SIGCONT, echoes_too=True)

    def noise(self, frozen_part: float) -> list[Callable[[], None]]:
        mean_gap = (SHORTEST_FREEZE_S + LONGEST_FREEZE_S) / 2 * (1 / frozen_part - 1)

        def stutter(node: int) -> None:
            chance = random.Random(f"{self.args.seed}/{node}")
            while self.reach(max(0, self.second()) + chance.expovariate(1 / mean_gap)):
                self.freeze([node], chance.uniform(SHORTEST_FREEZE_S, LONGEST_FREEZE_S))

        return [lambda node=node: stutter(node) for node in range(NODES)]

    def slow(self) -> None:
        self.reach(self.args.at)
        while self.second() < self.args.at + self.args.away and self.reach(self.second() + 0.002):
            self.freeze(ONE_NODE, 0.004)

    def weaken(self, nodes: list[int]) -> None:
        self.reach(self.args.at)
        thieves = [self.cluster.spawn([self.args.cores[i]], [sys.executable, "-c", THIEF_PROGRAM]) for i in nodes * THIEVES]
        self.reach(self.args.at + self.args.away)
        for thief in thieves:
            thief.kill()

    def kill(self, nodes: list[int]) -> None:
        self.reach(self.args.at)
        self.cluster.send(nodes, signal.SIGKILL)
        self.reach(self.args.at + self.args.away)
        for i in nodes:
            self.cluster.nodes[i].wait()
            self.cluster.start(i)

    def freeze_zone(self) -> None:
        self.reach(self.args.at)
        self.cluster.send(ONE_ZONE, signal.SIGSTOP)
        self.reach(self.args.at + self.args.away)
        self.cluster.send(ONE_ZONE, signal.SIGCONT)

    def grow(self) -> None:
        self.reach(self.args.at)
        self.cluster.join(range(ZONES, NODES))

    def sample(self) -> None:
        while self.reach(2 * len(self.samples)):
            second, cpu = self.second(), [self.cluster.cpu_seconds(i) for i in range(NODES)]
            metrics = [self.cluster.metrics(i) for i in range(NODES)]
            counts = {name: [m.get(f"recant_{name}") for m in metrics] for name in COUNTERS}
            self.samples.append(Sample(second, [int(m.get("recant_shards_led", 0)) for m in metrics], counts | {"cpu_seconds": cpu}))

    def time_echoes(self) -> None:
        """Send at random moments, whatever has been answered, so that a freeze counts for as long as it lasts."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
            port.bind(("127.0.0.1", 0))
            next_send = 0.0
            while not self.stopped.is_set():
                if (wait := next_send - self.second()) <= 0:
                    port.sendto(repr(self.second()).encode(), ("127.0.0.1", self.cluster.port(random.randrange(NODES), ECHO)))
                    next_send += random.expovariate(300)
                    continue
                port.settimeout(wait)
                with contextlib.suppress(TimeoutError):
                    sent = float(port.recv(32))
                    self.echo_ms.append(1000 * (self.second() - sent))


CONDITIONS: dict[str, Callable[[Weather], list[Callable[[], None]]]] = {
    "healthy": lambda w: [],
    "noisy2": lambda w: w.noise(0.02),
    "noisy10": lambda w: w.noise(0.10),
    "slow": lambda w: [w.slow],
    "weak": lambda w: [lambda: w.weaken(ONE_WEAK)],
    "weak-zone-kill": lambda w: [lambda: w.weaken(ONE_WEAK), lambda: w.kill(ONE_ZONE)],
    "kill": lambda w: [lambda: w.kill(ONE_NODE)],
    "zone-kill": lambda w: [lambda: w.kill(ONE_ZONE)],
    "zone-freeze": lambda w: [w.freeze_zone],
    "grow": lambda w: [w.grow],
}


def growth(samples: list[Sample], name: str) -> list[float]:
    """Return how much a counter rose on each node. One that falls has begun again from zero."""
    counts = ([count for s in samples if (count := s.counts[name][node]) is not None] for node in range(NODES))
    return [sum(b - a if b >= a else b for a, b in itertools.pairwise(own)) for own in counts]


def stretch(series: list[Json], samples: list[Sample], begin: float, end: float) -> Json:
    """Sum up some seconds. The waits are the staff's p99s, in ms."""
    seconds, seen = series[int(begin) : int(end)], [s for s in samples if begin <= s.second < end]
    if not seconds or len(seen) < 2:
        return {}

    def percent(name: str) -> list[int]:
        return [round(100 * taken / (seen[-1].second - seen[0].second)) for taken in growth(seen, name)]

    return {
        "changes_per_s": round(statistics.mean(s["changes"] for s in seconds)),
        "dropped": sum(s["dropped"] for s in seconds),
        "saves_median_second": round(statistics.median(s["staff_p99_ms"] for s in seconds)),
        "saves_worst_second": round(max(s["staff_p99_ms"] for s in seconds)),
        "reads_worst_second": round(max(s["staff_read_p99_ms"] for s in seconds)),
        "shards_led": seen[-1].shards_led,
        "busy_percent": percent("cpu_seconds"),
        "batches_waited_percent": percent("batch_wait_seconds_total"),
        "batches_held_percent": percent("batch_held_seconds_total"),
    }


def summary(args: argparse.Namespace, report: Json, weather: Weather) -> Json:
    series, samples = report["series"], weather.samples
    whole = {name: round(report[name]) for name in ("changes_per_s", "dropped", "staff_p99_ms", "staff_read_p99_ms", "job_chunk_p99_ms", "audit_p99_ms")}
    whole |= {"undo_s": round(report["undo_s"], 1), "violations": report["violations"], "missed_gates": sum(not gate["held"] for gate in report["gates"])}
    whole |= {name: round(sum(growth(samples, f"{name}_total"))) for name in ("elections_won", "mark_lookups")}
    whole |= {"echo_p99_ms": round(statistics.quantiles(weather.echo_ms, n=100)[-1]), "drill_lag_p99_ms": round(report["drill_lag_p99_ms"])}
    if args.condition in ("healthy", "noisy2", "noisy10"):
        return {"whole": whole, "throughout": stretch(series, samples, 0, len(series))}
    back = args.at + args.away
    # The drill's seconds and these differ by a little, so the fault's first second is one of two.
    bounds = {"before": (0, args.at - 1), "during": (args.at + 1, back - 1), "after": (back - 1, len(series))}
    return {"whole": whole} | {name: stretch(series, samples, *span) for name, span in bounds.items()}


def run(args: argparse.Namespace, drill_options: list[str], folder: Path) -> Json:
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(args, folder, cleanup)
        cluster.await_even_leaders()
        command = [args.recant, "drill", "--profile", "standard", "--json", "--seed", args.seed, "--duration", f"{args.duration}s"]
        command += ["--records", args.records, "--bad-changes", args.records * 3 // 10, *(["--rate", args.rate] if args.rate else ["--peak"])]
        weather = None
        with (folder / "report.json").open("w") as report, (folder / "story.log").open("w", buffering=1) as story:
            drill = cluster.spawn(args.cores[NODES:], command + drill_options, stdout=report, stderr=subprocess.PIPE)
            for line in drill.stderr or ():
                story.write(line)
                if "start work" in line:
                    weather = Weather(args, cluster, begins_in=min(5, args.duration / 10))  # the drill's warm-up
                    cleanup.callback(weather.stop)
                elif "Work stops" in line and weather:
                    weather.stop()
            drill.wait()
    result = json.loads((folder / "report.json").read_text() or "{}")
    if not weather or "series" not in result or result.get("unchecked"):
        raise RunFailed("the drill did not finish:\n" + (folder / "story.log").read_text()[-1000:])
    if weather.errors:
        raise RunFailed(f"the condition was not brought about: {weather.errors}")
    (folder / "samples.json").write_text(json.dumps([vars(sample) for sample in weather.samples]))
    return summary(args, result, weather)


def terminate(*_: object) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # a second would cut short the stopping of the nodes
    sys.exit(2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("recant", type=lambda name: shutil.which(name) or parser.error(f"{name} is not a program"))
    parser.add_argument("condition", choices=CONDITIONS)
    parser.add_argument("--rate", type=int, default=40_000, help="changes offered each second, or 0 for as many as are taken (%(default)s)")
    parser.add_argument("--records", type=int, default=200_000, help="(%(default)s)")
    parser.add_argument("--duration", type=int, default=30, help="seconds that are measured (%(default)s)")
    parser.add_argument("--at", type=int, default=5, help="the second at which the fault begins (%(default)s)")
    parser.add_argument("--away", type=int, default=15, help="for how many seconds it lasts (%(default)s)")
    parser.add_argument("--groups", type=int, help="(two for each node)")
    parser.add_argument("--cache", default="768MiB", help="each node's (%(default)s)")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 2**30), help="of the data and the freezes (a new one)")
    parser.add_argument("--base-port", type=int, default=25000, help="the first of ninety (%(default)s)")
    parser.add_argument("--dir", type=Path, help="where the nodes' data lies during the run (the temporary folder)")
    parser.add_argument("--keep", type=Path, help="a folder in which to keep the logs, the drill's report and the samples")
    own = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args = parser.parse_args(sys.argv[1:own])
    args.cores = sorted(os.sched_getaffinity(0))
    if len(args.cores) <= NODES:
        parser.error(f"the nodes need {NODES} cores and the drill more, and there are {len(args.cores)}")
    os.sched_setaffinity(0, args.cores[NODES:])
    sys.setswitchinterval(0.0005)  # a freeze must end on time while another thread computes
    signal.signal(signal.SIGTERM, terminate)

    with tempfile.TemporaryDirectory(prefix="weather-", dir=args.dir) as name:
        folder = Path(name).resolve()
        try:
            figures = run(args, sys.argv[own + 1 :], folder)
        except (RunFailed, OSError, subprocess.CalledProcessError) as error:
            print(f"{args.condition}: {error}", getattr(error, "stderr", None) or "", file=sys.stderr)
            return 2
        finally:
            if args.keep:
                shutil.copytree(folder, args.keep, ignore=lambda _, names: [n for n in names if not n.endswith((".log", ".json"))], dirs_exist_ok=True)
    for part, values in figures.items():
        print(json.dumps({"condition": args.condition, "part": part} | values, separators=(",", ":")))
    return 1 if figures["whole"]["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
