#!/usr/bin/env python3
"""Shows, for each phase of a drill, when the machines finished it and where their time went until 90% had.

    scripts/machines/phases.py --servers db*/ --clients client*/ --story day.story --tunnel PROGRAM [--stretch NAME=FROM-TO...]

Each folder has a machine's meter.jsonl, and a server's watch.jsonl or a client's story. A stretch is in Unix seconds.
"""

import argparse
import collections
import math
import statistics
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from summary import read_meter

Line = dict[str, Any]

# A phase begins at the first story with one line, and a client has finished it at another.
PHASES = {
    "load": ("Using the given cluster", "finished loading"),
    "history": ("Writing a history", "finished writing history"),
    "reading records": ("Work stops", "finished reading records"),
    "reading history": ("finished reading records", "finished reading history"),
    "check": ("Checking every answer", "finished checking"),
}
# The nodes count no items in the other phases.
OF_ITEMS = ("load", "history", "reading records")
WAITS_SHOWN = 8
# Where goroutines wait for work, as some do for each connection. They hold nothing up.
AT_REST = ("rawio.", "workers.", "cpu.", "peer.", "grpcserve.", "grpcapi.(*api).serveStream", "route.(*brief", "route.(*Router).serveBrief", "wait.Sleep")


@dataclass
class Machine:
    name: str
    meter: list[Line]
    watch: list[Line]
    story: list[tuple[int, str]]

    def said(self, text: str) -> int | None:
        return max((at for at, line in self.story if text in line), default=None)

    def mean(self, count: str, begin: float, end: float) -> float:
        return statistics.fmean([line.get(count, 0) for line in within(self.meter, begin, end)] or [0])

    def last_served(self, begin: float, end: float) -> float:
        """Returns when a server had served all but a thousandth of what it read and wrote in that time."""
        served = [(line["at"], total(line, "items_total")) for line in within(self.watch, begin, end) if "metrics" in line]
        return next((at for at, n in served if served[-1][1] - n <= (served[-1][1] - served[0][1]) / 1000), end)


def load(folder: Path, story: str) -> Machine:
    lines = (folder / story).read_text().splitlines() if (folder / story).exists() else []
    watch = read_meter(folder / "watch.jsonl") if (folder / "watch.jsonl").exists() else []
    return Machine(folder.name, read_meter(folder / "meter.jsonl"), watch, [(int(line.split()[0]), line) for line in lines])


def within(lines: Iterable[Line], begin: float, end: float) -> list[Line]:
    return [line for line in lines if begin < line["at"] <= end]


def total(line: Line, metric: str) -> float:
    return sum(value for name, value in line["metrics"].items() if name.startswith(metric))


def quantile(values: Iterable[float], part: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(part * len(ordered)) - 1]


def half_most_last(values: Sequence[float], digits: int = 0) -> str:
    return "; ".join(f"{quantile(values, part):.{digits}f}" for part in (0.5, 0.9, 1))


def describe_time(machines: list[Machine], tunnel: str, begin: float, end: float) -> str:
    def of(*counts: str) -> float:
        return sum(m.mean(count, begin, end) for m in machines for count in counts)

    sending = of("interrupts", tunnel)
    parts = {"computing": of("cores") - sending, "sending": sending, "disk": of("disk_wait"), "withheld": of("withheld"), "idle": of("idle")}
    shares = ", ".join(f"{name} {cores / (sum(parts.values()) or 1):.0%}" for name, cores in parts.items())
    counts = ", ".join(f"{name} {of(name) / len(machines):.1f}" for name in ("sent_mb", "received_mb", "written_mb", "read_mb", "reads", "read_wait"))
    trips = [trip for m in machines for line in within(m.meter, begin, end) for trip in line["trips_ms"]] or [0]
    return f"{shares}; {of('cores') * (end - begin):,.0f} core-seconds; {counts}; round trip {quantile(trips, 0.5)} ms, p99 {quantile(trips, 0.99)}"


def describe_highest(machines: list[Machine], figure: Callable[[Machine], float]) -> str:
    figures = sorted(((figure(m), m.name) for m in machines), reverse=True)
    return f"median {figures[len(figures) // 2][0]:.2f}; " + ", ".join(f"{name} {value:.2f}" for value, name in figures[:4])


def waiting(server: Machine, begin: float, end: float) -> collections.Counter[str]:
    """Returns the mean number of goroutines at each place, beyond those that were there nine times in ten."""
    samples = [line for line in server.watch if "goroutines" in line]
    places = {place for line in samples for place in line["goroutines"]}
    resting = collections.Counter({place: quantile([line["goroutines"].get(place, 0) for line in samples], 0.1) for place in places})
    during = [collections.Counter(line["goroutines"]) - resting for line in within(samples, begin, end)]
    return collections.Counter({place: n / len(during) for place, n in sum(during, collections.Counter()).items()})


def show(servers: list[Machine], clients: list[Machine], tunnel: str, begin: float, end: float) -> None:
    print(f"  servers: {describe_time(servers, tunnel, begin, end)}")
    print(f"  clients: {describe_time(clients, tunnel, begin, end)}")
    for count in ("cores", "withheld", "stalled_disk"):
        print(f"  a server's {count}: {describe_highest(servers, lambda m, count=count: m.mean(count, begin, end))}")
    waits = {m.name: waiting(m, begin, end) for m in servers}
    everywhere = sum(waits.values(), collections.Counter())
    for place, n in [(place, n) for place, n in everywhere.most_common() if not place.startswith(AT_REST)][:WAITS_SHOWN]:
        print(f"  {n:8.0f} goroutines in {place}: {describe_highest(servers, lambda m, place=place: waits[m.name][place])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", nargs="+", type=Path, required=True)
    parser.add_argument("--clients", nargs="+", type=Path, required=True)
    parser.add_argument("--story", default="", help="the name of the stories; without it there are only stretches")
    parser.add_argument("--tunnel", default="", help="one of the meter's PROGRAMS, whose time counts as sending")
    parser.add_argument("--stretch", nargs="+", default=[], metavar="NAME=FROM-TO")
    args = parser.parse_args()
    servers, clients = ([load(folder, args.story or "none") for folder in folders] for folders in (args.servers, args.clients))
    for name, (begins, ends) in PHASES.items():
        finished = {m.name: at for m in clients if (at := m.said(ends))}
        if len(finished) < len(clients):
            continue
        begin, end = min(at for m in clients if (at := m.said(begins))), max(finished.values())
        print(f"{name}, from {begin}: half, 90% and all of the clients had finished after {half_most_last([at - begin for at in finished.values()])} s")
        if name in OF_ITEMS:
            print(f"  the servers after {half_most_last([m.last_served(begin, end + 2) - begin for m in servers])} s")
        last = sorted(clients, key=lambda m: finished[m.name])
        print("  the clients in that order, with cores withheld:", ", ".join(f"{m.mean('withheld', begin, finished[m.name]):.1f}" for m in last))
        show(servers, clients, args.tunnel, begin, quantile(finished.values(), 0.9))
    for stretch in args.stretch:
        name, _, seconds = stretch.partition("=")
        print(f"{name}:")
        show(servers, clients, args.tunnel, *map(float, seconds.split("-")))


if __name__ == "__main__":
    main()
