#!/usr/bin/env python3
"""Prints the states of one node's replicas, with the Unix time, whenever they change. It runs until it is ended.

    scripts/machines/healing.py RECANT NODE

It finds the cluster as RECANT does. A replica votes once it is healing, and is whole once it leads or follows.
"""

import collections
import json
import subprocess
import sys
import time


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    recant, node = sys.argv[1:]
    before = None
    while True:
        status = json.loads(subprocess.run([recant, "cluster", "status", "--json"], stdout=subprocess.PIPE, check=False).stdout or "{}")
        states = collections.Counter(r["state"] for g in status.get("groups", []) for r in g["replicas"] if r["node"] == node)
        if states != before:
            print(f"{time.time():.1f}", dict(states), flush=True)
        before = states
        time.sleep(1)


if __name__ == "__main__":
    main()
