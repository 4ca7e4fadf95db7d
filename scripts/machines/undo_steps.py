#!/usr/bin/env python3
"""Shows the steps of the undos in some nodes' logs, and beside them why leaders changed and processes stood still.

    scripts/machines/undo_steps.py db*/node.log [--between FROM TO]

The logs are the nodes' own, in text. FROM and TO are Unix seconds, and times are printed since FROM.
"""

import argparse
import collections
import itertools
import shlex
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

EVERY = 10  # seconds in which events of one kind are counted together
NODES_SHOWN = 4


@dataclass
class Line:
    at: float
    node: str
    message: str
    fields: dict[str, str]

    @property
    def kind(self) -> str:
        return ": ".join(filter(None, (self.message, self.fields.get("why"))))


def read(path: Path) -> list[Line]:
    lines = []
    for text in path.read_text().splitlines():
        if text.startswith("time="):
            fields = dict(pair.split("=", 1) for pair in shlex.split(text))
            del fields["level"]
            lines.append(Line(datetime.fromisoformat(fields.pop("time")).timestamp(), fields.pop("node", ""), fields.pop("msg"), fields))
    return lines


def describe_events(lines: list[Line]) -> list[str]:
    nodes: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for line in lines:
        nodes[line.kind][line.node] += 1
    return [f"{of.total()} times {kind} ({', '.join(node for node, _ in of.most_common(NODES_SHOWN))})" for kind, of in nodes.items()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("logs", nargs="+", type=Path)
    parser.add_argument("--between", nargs=2, type=float, default=(0, float("inf")), metavar=("FROM", "TO"))
    args = parser.parse_args()
    begin, end = args.between
    lines = sorted((line for path in args.logs for line in read(path) if begin <= line.at <= end), key=lambda line: line.at)
    for stretch, group in itertools.groupby(lines, lambda line: (line.at - begin) // EVERY):
        events = []
        for line in group:
            if "rollback" in line.fields:
                print(f"{line.at - begin:7.1f} {line.node} {line.message}:", *(f"{name}={value}" for name, value in line.fields.items()))
            else:
                events.append(line)
        for text in describe_events(events):
            print(f"        from {stretch * EVERY:.0f}: {text}")


if __name__ == "__main__":
    main()
