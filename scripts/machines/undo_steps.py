#!/usr/bin/env python3
"""Shows each step of the undos in some nodes' logs: how long it took, when its groups finished, and which nodes were last.

    scripts/machines/undo_steps.py db*/node.log

The nodes must be built with journal/where-time-goes.patch, and run with RECANT_TRACE_LOG=1. A log's folder names its node.
"""

import collections
import itertools
import shlex
import sys
from dataclasses import dataclass
from pathlib import Path

from phases import half_most_last, quantile

PAUSE = 5  # seconds with no query, which end a list


@dataclass
class Note:
    node: str
    what: str
    at: float
    took: float
    fields: dict[str, str]

    @property
    def end(self) -> float:
        return self.at + self.took


def read(path: Path) -> list[Note]:
    notes = []
    for line in path.read_text().splitlines():
        if line.startswith("measure "):
            _, what, *pairs = shlex.split(line)
            fields = dict(pair.split("=", 1) for pair in pairs)
            notes.append(Note(path.parent.name, what, float(fields.pop("at")), float(fields.pop("s")), fields))
    return notes


def by_group(notes: list[Note]) -> dict[tuple[str, str], float]:
    """Adds up how long each group worked. It takes no times of day from different nodes, whose clocks differ by more than a round."""
    seconds: dict[tuple[str, str], float] = collections.defaultdict(float)
    for note in notes:
        seconds[note.node, note.fields["group"]] += note.took
    return seconds


def describe_groups(seconds: dict[tuple[str, str], float]) -> str:
    last = sorted(seconds, key=seconds.__getitem__, reverse=True)[:3]
    return f"{len(seconds)} groups took {half_most_last(list(seconds.values()), 3)} s, the last on {', '.join(node for node, _ in last)}"


def describe_turns(calls: list[Note], parts: dict[tuple[str, str], list[Note]]) -> list[str]:
    """Gives a line for each kind of turn, with the sums of its turns' times, and the nodes that the others waited for longest."""
    lines = []
    for kind in dict.fromkeys(call.fields["do"] for call in calls):
        own = [call for call in calls if call.fields["do"] == kind]
        turns = [by_group(parts[turn]) for turn in {(call.fields["step"], call.fields["turn"]) for call in own} if turn in parts]
        sums = "; ".join(f"{sum(quantile(turn.values(), part) for turn in turns):.2f}" for part in (0.5, 0.9, 1))
        tails: collections.Counter[str] = collections.Counter()
        for turn in turns:
            tails[max(turn, key=turn.__getitem__)[0]] += max(turn.values()) - quantile(turn.values(), 0.9)
        last = ", ".join(f"{node} {seconds:.2f}" for node, seconds in tails.most_common(4))
        lines.append(f"    {len(turns)} turns of {kind}: {sum(call.took for call in own):.2f} s in calls; half, 90% and the last group {sums}; tails: {last}")
    return lines


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    notes = sorted((note for path in sys.argv[1:] for note in read(Path(path))), key=lambda note: note.at)
    of: dict[str, list[Note]] = collections.defaultdict(list)
    parts: dict[tuple[str, str], list[Note]] = collections.defaultdict(list)
    for note in notes:
        of[note.what].append(note)
        if note.what == "part":
            parts[note.fields["step"], note.fields["turn"]].append(note)

    def during(what: str, begin: float, end: float) -> list[Note]:
        return [note for note in of[what] if begin <= note.at <= end]

    steps = [note for note in notes if note.what not in ("part", "call", "open", "deciding", "query")]
    for (what, *_), run in itertools.groupby(steps, lambda note: (note.what, note.fields.get("dry"), note.what == "search" and note.at)):
        first, *_ = same = list(run)
        end = same[-1].end
        print(f"{first.at:.2f} {end - first.at:8.2f} s: {len(same)} {what} on {first.node}, in {sum(note.took for note in same):.2f} s; the first has {first.fields}")
        if what == "decide" and (groups := by_group(during("deciding", first.at - 1, end))):
            print(f"    {describe_groups(groups)}")
        elif what in ("search", "window"):
            print(*describe_turns([call for call in during("call", first.at, end) if call.node == first.node], parts), sep="\n")
    queries = of["query"]
    starts = [i for i, query in enumerate(queries) if i == 0 or query.at - queries[i - 1].at > PAUSE]
    for begin, end in itertools.pairwise([*starts, len(queries)]):
        first, last = queries[begin], queries[end - 1]
        print(f"{first.at:.2f} {last.end - first.at:8.2f} s: a list of {end - begin} queries; {describe_groups(by_group(queries[begin:end]))}")


if __name__ == "__main__":
    main()
