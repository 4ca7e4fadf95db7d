#!/usr/bin/env python3
"""Sets a drill's waits beside what its machines' meters saw, for the whole run or for stretches of it.

    scripts/machines/summary.py report.json --servers db*/meter.jsonl --clients client*/meter.jsonl --seconds 0-80 85-300
"""

import argparse
import json
import statistics
from datetime import datetime
from pathlib import Path

WINDOW = 10  # the gates take the staff's p99 over this many seconds
HEADLINE = """changes_per_s dropped violations undo_s staff_p50_ms staff_p99_ms staff_own_p99_ms staff_read_p99_ms
    drill_lag_p99_ms audit_p99_ms export_rows_per_s bytes_per_change server_cpu_us_per_change client_cpu_us_per_change""".split()


def describe_waits(series):
    windows = [second["next_10_s"] for second in series[: max(1, len(series) - WINDOW + 1)]]
    saves, reads = ([window[name] for window in windows] for name in ("staff_p99_ms", "staff_read_p99_ms"))
    changes, dropped, slow, audits = (sum(second[name] for second in series) for name in ("changes", "dropped", "slow_audits", "audits"))
    return (
        f"{changes / len(series):,.0f} changes/s, {dropped} dropped; p99 of the median and worst 10 s: "
        f"saves {statistics.median(saves):.0f}, {max(saves):.0f} ms, reads {statistics.median(reads):.0f}, {max(reads):.0f} ms; "
        f"{slow} of {audits} audits slow"
    )


def describe_machines(meters, begin, end):
    """Gives each count for a second as the mean machine's, and in brackets the highest machine's."""
    machines = [lines for meter in meters if (lines := [line for line in meter if begin < line["at"] <= end])]
    trips = sorted(trip for lines in machines for line in lines for trip in line["trips_ms"])
    if not trips:
        return "not metered"
    parts = [f"round trip {statistics.median(trips):.1f} ms, p99 {trips[len(trips) * 99 // 100]:.1f}"]
    for name in machines[0][0]:
        if name not in ("at", "trips_ms"):
            means = [statistics.mean(line[name] for line in lines) for lines in machines]
            digits = 2 if max(means) < 10 else 0
            parts.append(f"{name} {statistics.mean(means):.{digits}f} ({max(means):.{digits}f})")
    return ", ".join(parts)


def read_meter(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines() if line.endswith("}")]


def stretch(text):
    begin, end = text.split("-")
    return int(begin), int(end)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("report", type=Path)
    parser.add_argument("--servers", nargs="+", type=read_meter, default=[])
    parser.add_argument("--clients", nargs="+", type=read_meter, default=[])
    parser.add_argument("--seconds", nargs="+", type=stretch, metavar="FROM-TO")
    args = parser.parse_args()
    report = json.loads(args.report.read_text())
    start = datetime.fromisoformat(report["start"]).timestamp()
    print(", ".join(f"{name} {round(report[name], 1)}" for name in HEADLINE))
    for begin, end in args.seconds or [(0, len(report["series"]))]:
        if not report["series"][begin:end]:
            parser.error(f"the run has no seconds {begin}-{end}")
        print(f"{begin}-{end} s: {describe_waits(report['series'][begin:end])}")
        print(f"  servers: {describe_machines(args.servers, start + begin, start + end)}")
        print(f"  clients: {describe_machines(args.clients, start + begin, start + end)}")


if __name__ == "__main__":
    main()
