#!/usr/bin/env python3
"""Time the Python client on the cluster of `recant local up --dir DIR`, and check its answers.

    PYTHONPATH=python scripts/time_python.py DIR [SECTIONS]

A record has 10 sections of 200 bytes, unless given. TimeJava.java does the same work.
"""

import json
import pathlib
import random
import sys
import time
import uuid
from decimal import Decimal

import recant

SECTIONS = int(sys.argv[2]) if sys.argv[2:] else 10
RECORDS = 50_000 // SECTIONS
BATCH, SINGLES = RECORDS // 10, min(RECORDS, 1000)


def policy() -> dict:
    """Return nested fields."""
    return {f"section{s}": {"note": uuid.uuid4().hex * 3, "limit": random.randrange(10**6), "rate": Decimal(random.randrange(10**4)) / 100,
                            "active": True, "codes": [f"C{random.randrange(999)}" for _ in range(4)]} for s in range(SECTIONS)}


def main() -> None:
    cluster = json.loads((pathlib.Path(sys.argv[1]) / "cluster.json").read_text())
    client = recant.Client([node["http"] for node in cluster["nodes"]], cluster["token"])
    values = {f"timed/{uuid.uuid4().hex[:12]}": policy() for _ in range(RECORDS)}
    keys, versions = sorted(values), {}
    batches = [keys[first:first + BATCH] for first in range(0, RECORDS, BATCH)]

    def put(batch):
        versions.update(zip(batch, client.write({"op": "put", "key": key, "value": values[key]} for key in batch)))

    def patch(batch):
        for key in batch:
            values[key]["edit"] = random.randrange(10**6)
        versions.update(zip(batch, client.write(
            {"op": "patch", "key": key, "patch": {"edit": values[key]["edit"]}, "if_version": versions[key]} for key in batch)))

    def read(batch):
        found = client.read(batch) if len(batch) > 1 else [client.get(batch[0])]
        assert [(record.version, record.value) for record in found] == [(versions[key], values[key]) for key in batch]

    def servers_cpu():
        return sum(node["cpu_s"] for node in client.call("GET", "/v1/status")["nodes"])

    singles = [[key] for key in random.choices(keys, k=SINGLES)]
    for call, work in (put, batches), (patch, batches), (read, batches), (patch, singles), (read, singles):
        servers, own, began = servers_cpu(), time.process_time(), time.monotonic()
        for batch in work:
            call(batch)
        took, own, servers, count = time.monotonic() - began, time.process_time() - own, servers_cpu() - servers, sum(map(len, work))
        print(f"{call.__name__:5} {len(work[0]):3} at a time: {count / took:6.0f} records a second; "
              f"µs a record: client {1e6 * own / count:4.0f}, servers {10**6 * servers / count:4.0f}")


if __name__ == "__main__":
    main()
