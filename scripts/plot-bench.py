#!/usr/bin/env python3
"""Draws SVG plots from the files of `sablewire bench --json`. Needs python3-matplotlib."""

import argparse
import json
from operator import itemgetter
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib import ticker


def plot_load(axes: Any, reports: list[Any]) -> None:
    """Plots one point for each report, so repeated rates show their spread."""
    results = sorted((report["results"] for report in reports), key=itemgetter("saved_per_s"))
    rates = [result["saved_per_s"] for result in results]
    for percentile in ("p99", "p50"):
        # float() also parses "Infinity", which matplotlib leaves out.
        latencies = [float(result[percentile + "_ms"]) for result in results]
        axes.plot(rates, latencies, marker="o", label=percentile)
    axes.set(xlabel="saved changes/s", ylabel="latency, ms")


def plot_timeline(axes: Any, reports: list[Any]) -> None:
    """Plots each stream's p99 for each second, and marks the events."""
    for report in reports:
        for stream, seconds in report["timelines"].items():
            if not stream.startswith("burst"):
                axes.plot([float(second["p99_ms"]) for second in seconds], lw=1, label=stream)
        label_height = axes.get_xaxis_transform()
        for index, (event, second) in enumerate(report["events"].items()):
            axes.axvline(second, color="gray", lw=0.7, linestyle="--")
            axes.text(second, 1.02 + 0.06 * (index % 3), event, size=8, transform=label_height)
    axes.set(xlabel="scheduled send time, s", ylabel="p99 of one second, ms")


def main() -> None:
    plotters = {"load": plot_load, "timeline": plot_timeline}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=plotters)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("report_files", type=Path, nargs="+")
    arguments = parser.parse_args()
    reports = [json.loads(file.read_text()) for file in arguments.report_files]
    for file, report in zip(arguments.report_files, reports):
        if not report["valid"]:
            parser.error(f"{file} is from a run with no result")

    # Text stays text and ids are fixed, so the file is small and reproducible.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "sablewire"})
    figure, axes = plt.subplots(figsize=(8, 3.4))
    plotters[arguments.kind](axes, reports)
    axes.set_yscale("log")
    axes.yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
    axes.minorticks_off()
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter("{x:,.0f}")
    axes.grid(color="#e4e4e4")
    axes.legend(fontsize=8, loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    figure.savefig(arguments.output_file, bbox_inches="tight", metadata={"Date": None})


if __name__ == "__main__":
    main()
