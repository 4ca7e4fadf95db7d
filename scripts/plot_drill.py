#!/usr/bin/env python3
"""Draw the staff's waits across the bad day, from the report of `recant drill --json`.

Needs matplotlib:  scripts/plot_drill.py report.json staff-waits.svg
"""

import argparse
import json

import matplotlib.pyplot as plt
from matplotlib.ticker import StrMethodFormatter

STAFF_LIMIT_MS = 25
LINES = [
    ("staff_p99_ms", "saves, p99", "#0072b2"),
    ("staff_read_p99_ms", "reads, p99", "#d55e00"),
    ("staff_p50_ms", "saves, median", "#56b4e9"),
]


def shade(axes, spans, label, color):
    """Shade each (start, end) in seconds, with one entry in the legend."""
    for i, (start, end) in enumerate(spans):
        axes.axvspan(start, end, color=color, linewidth=0, label=None if i else label)


def span(job):
    return job["at_s"], job["at_s"] + job["seconds"]


def draw(report):
    series = report["series"]
    middles = [second["second"] + 0.5 for second in series]
    figure, (waits, rate) = plt.subplots(2, sharex=True, height_ratios=[3, 1], figsize=(9, 5), layout="constrained")
    for axes in (rate, waits):
        shade(axes, map(span, report["rollbacks"]), "rollback", "#e0e0e0")
        shade(axes, [span(report["merge"])] if "merge" in report else [], "bulk merge", "#cdebdc")
        shade(axes, [(fault["at_s"], fault["back_s"]) for fault in report["faults"]], "node down", "#f3d1e3")
        axes.spines[["top", "right"]].set_visible(False)

    for field, label, color in LINES:
        # A second in which no work was due has a zero, which is a gap and not a short wait.
        waits.plot(middles, [second[field] or float("nan") for second in series], label=label, color=color)
    waits.axhline(STAFF_LIMIT_MS, color="black", linestyle=":", label=f"limit over 10 s: {STAFF_LIMIT_MS} ms")
    waits.set(ylabel="wait in each second, ms", ylim=(0, None), title=f"Staff waits at {report['changes_per_s']:,.0f} changes a second")
    rate.plot(middles, [second["changes"] for second in series], color="#555555")
    rate.set(xlabel="seconds", ylabel="changes/s", xlim=(0, report["seconds"]), ylim=(0, None))
    rate.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    figure.legend(*waits.get_legend_handles_labels(), loc="outside lower center", ncols=4, frameon=False)
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("report", type=argparse.FileType(), help="the JSON report, or - for standard input")
    parser.add_argument("picture", help="the file to write; its ending picks the format")
    args = parser.parse_args()
    plt.rcParams["svg.fonttype"] = "none"  # text stays text, and the file small
    try:
        figure = draw(json.load(args.report))
    except (json.JSONDecodeError, KeyError, TypeError) as error:
        parser.error(f"{args.report.name} is not a report from recant drill --json: {error!r}")
    figure.savefig(args.picture)


if __name__ == "__main__":
    main()
