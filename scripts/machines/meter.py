#!/usr/bin/env python3
"""Prints a JSON line each second about this machine, for summary.py and phases.py.

    PROGRAMS="recant tunnel" scripts/machines/meter.py HOST:PORT [PEER_HOST:PORT...] >meter.jsonl

A line has what Linux counted in that second, and the bare UDP round trips to the meters of the peers.
It also has the cores that each of PROGRAMS used, by the start of its name.
"""

import contextlib
import itertools
import json
import os
import select
import socket
import struct
import sys
import time
from pathlib import Path

PING = struct.Struct("?d")  # whether it is the reply, and when the request was sent
PING_EVERY = 0.047  # no multiple of a node's beat
SECTOR_MB = 512e-6
TICK = 1 / os.sysconf("SC_CLK_TCK")
PROGRAMS = os.environ.get("PROGRAMS", "").split()


def table(path):
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def program_seconds() -> dict[str, float]:
    seconds = dict.fromkeys(PROGRAMS, 0.0)
    for path in Path("/proc").glob("[0-9]*/stat") if PROGRAMS else ():
        with contextlib.suppress(OSError):  # the process may have ended
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            for program in filter(name.startswith, PROGRAMS):
                seconds[program] += sum(map(int, rest.split()[11:13])) * TICK
    return seconds


def stalled_seconds(resource: str) -> float:
    """Returns for how long some thread has waited for the resource, or zero if Linux does not count that."""
    path = Path("/proc/pressure", resource)
    return int(table(path)[0][-1].removeprefix("total=")) / 1e6 if path.exists() else 0


def counters() -> dict[str, float]:
    user, nice, system, idle, disk_wait, irq, softirq, steal = (int(n) * TICK for n in table("/proc/stat")[0][1:9])
    disks = [row for row in table("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()]
    # A tunnel's traffic shows on two devices, so only the one that receives most counts.
    link = max((row for row in table("/proc/net/dev")[2:] if row[0] != "lo"), key=lambda row: int(row[1]), default=[0] * 11)
    return {
        "cores": user + nice + system + irq + softirq,
        "interrupts": irq + softirq,
        **program_seconds(),
        "withheld": steal,
        "idle": idle,
        "disk_wait": disk_wait,
        "stalled_cpu": stalled_seconds("cpu"),
        "stalled_disk": stalled_seconds("io"),
        "reads": sum(int(row[3]) for row in disks),
        "read_wait": sum(int(row[6]) for row in disks) / 1000,
        "read_mb": sum(int(row[5]) for row in disks) * SECTOR_MB,
        "written_mb": sum(int(row[9]) for row in disks) * SECTOR_MB,
        "received_mb": int(link[1]) / 1e6,
        "sent_mb": int(link[9]) / 1e6,
        "packets": int(link[10]),
    }


def address(text):
    host, port = text.rsplit(":", 1)
    return socket.gethostbyname(host), int(port)


def listen(sock, until):
    """Answers the peers' pings, and yields the round trips of this meter's own, in ms."""
    while (left := until - time.monotonic()) > 0 and select.select([sock], [], [], left)[0]:
        packet, sender = sock.recvfrom(PING.size)
        if len(packet) == PING.size:
            is_reply, sent = PING.unpack(packet)
            if is_reply:
                yield round((time.monotonic() - sent) * 1000, 1)
            else:
                send(sock, PING.pack(True, sent), sender)


def send(sock, packet, to):
    try:
        sock.sendto(packet, to)
    except OSError as error:  # the peer may be cut off on purpose
        print(f"{to}: {error}", file=sys.stderr)


def main():
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    own, *peers = map(address, sys.argv[1:])
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.bind(own)
    before, due, trips = counters(), time.monotonic() + 1, []
    for peer in itertools.cycle(peers or [own]):
        send(sock, PING.pack(False, time.monotonic()), peer)
        trips += listen(sock, min(due, time.monotonic() + PING_EVERY))
        if time.monotonic() >= due:
            now = counters()
            line = {name: round(max(now[name] - before[name], 0), 2) for name in now}
            print(json.dumps({"at": int(time.time()), **line, "trips_ms": trips}, separators=(",", ":")), flush=True)
            before, due, trips = now, due + 1, []


if __name__ == "__main__":
    main()
