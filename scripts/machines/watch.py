#!/usr/bin/env python3
"""Prints a JSON line every two seconds about what this machine's node has done and waits for, for phases.py.

    scripts/machines/watch.py https://HOST:7400 CA.pem 127.0.0.1:6060 >watch.jsonl

A line has some of the node's metrics. Every third also counts its goroutines by where they are, from the node's --pprof.
"""

import collections
import itertools
import json
import re
import ssl
import sys
import time
import urllib.request

EVERY = 2
STACKS_EVERY = 3
METRICS = re.compile(
    r"^(?:recant_)?((?:items|refusals|elections_won|leaders_missed|handovers|changes_hashed)_total|shards_led|stored_bytes|apply_lag_seconds"
    r"|batch_\w+|(?:log_sync|request)_seconds_(?:sum|count)|background\w+|process_resident_memory_bytes)(\{.*\})? (\S+)$",
    re.MULTILINE,
)
OWN_FRAME = re.compile(r"\t\S*/recant/(?:\S*/)?(\S+)\+0x")
FRAMES = 3  # of the project's own, which tell a wait from others like it


def fetch(url: str, tls: ssl.SSLContext | None = None) -> str:
    with urllib.request.urlopen(url, timeout=EVERY, context=tls) as reply:
        return reply.read().decode()


def places(profile: str) -> dict[str, int]:
    counts: collections.Counter[str] = collections.Counter()
    for stack in profile.partition("\n")[2].split("\n\n"):
        if frames := OWN_FRAME.findall(stack):
            counts[" < ".join(frames[:FRAMES])] += int(stack.split()[0])
    return counts


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    node, tls, pprof = sys.argv[1], ssl.create_default_context(cafile=sys.argv[2]), sys.argv[3]
    for turn in itertools.count():
        time.sleep(EVERY - time.time() % EVERY)
        line: dict[str, object] = {"at": round(time.time(), 1)}
        try:
            line["metrics"] = {name + labels: float(value) for name, labels, value in METRICS.findall(fetch(f"{node}/metrics", tls))}
            if turn % STACKS_EVERY == 0:
                line["goroutines"] = places(fetch(f"http://{pprof}/debug/pprof/goroutine?debug=1"))
        except OSError as error:  # the node may be down on purpose
            line["error"] = str(error)
        print(json.dumps(line, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
