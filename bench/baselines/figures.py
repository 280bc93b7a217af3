"""The table and the plots, drawn from saved results and nothing else."""

from pathlib import Path
from statistics import median, median_high

from matplotlib.figure import Figure

from . import limits
from .rows import ROWS, limit_s
from .setup import MIB

SYSTEMS = {
    "campaign": "saltpan",
    "losses": "saltpan, two nodes killed",
    "baseline": "saltpan's baseline commit",
    "mmap": "MPI over mmap",
    "dask": "Dask + Zarr",
    "dask_lz4": "Dask + Zarr with LZ4",
    "icechunk": "Dask + Icechunk",
}
PEERS = {name: SYSTEMS[name] for name in ["mmap", "dask", "dask_lz4", "icechunk"]}
PEERS["mmap_scratch"] = "MPI over mmap, on scratch files"
PHASES = {"stencil": "#1f6f8b", "analyses": "#e0a458"}


def _taken(results: dict, name: str) -> list[dict]:
    return [run[name] for run in results["runs"] if name in run]


def table(results: dict) -> str:
    lines = ["| Measure | Median | Each run | Target | |", "|---|--:|---|---|---|"]
    for row in ROWS:
        if values := row.values(results):
            each = ", ".join(f"{value:.3g}" for value in values)
            verdict = {None: "", True: "met", False: "**missed**"}[row.is_met(median(values))]
            lines.append(
                f"| {row.title} | {median(values):.3g} | {each} | {row.target} | {verdict} |"
            )
    setup = results["setup"]
    lines += ["", f"{setup['nodes']} nodes of {setup['memory_bytes'] // MIB} MiB;"]
    lines[-1] += f" a field of {setup['field_bytes'] // MIB} MiB; {setup['sweeps']} sweeps."
    if campaigns := _taken(results, "campaign"):
        lines.append(f"The pool saves as {limits.layout(campaigns[0])}, and survives two losses.")
    for name, title in PEERS.items():
        if given := [peer["memory_bytes"] // MIB for peer in _taken(results, name)]:
            lines.append(f"{title} keeps one copy, and ran in {max(given)} MiB a node.")
    for number, run in enumerate(results["runs"], 1):
        lines += [f"Run {number}: {name} FAILED: {why}" for name, why in run["failed"].items()]
    return "\n".join(lines) + "\n"


def _times(results: dict) -> Figure | None:
    bars = {}
    runs = [run for run in results["runs"] if {"campaign", "disk", "mix", "plain"} <= run.keys()]
    if runs:
        setup = results["setup"]
        bars["the hardware's limit"] = [
            limit_s(setup, r["campaign"], r["disk"], r["mix"], r["plain"]) for r in runs
        ]
    for name, title in SYSTEMS.items():
        if taken := _taken(results, name):
            note = (
                f"\n1 copy, {taken[-1]['memory_bytes'] // MIB} MiB a node" if name in PEERS else ""
            )
            bars[title + note] = [report["phases_s"] for report in taken]
    if not bars:
        return None
    figure = Figure(figsize=(9, 1.4 + 0.55 * len(bars)), layout="constrained")
    axes, ends = figure.subplots(), [0.0] * len(bars)
    totals = [[sum(run[phase] for phase in PHASES) for run in runs] for runs in bars.values()]
    typical = [
        runs[times.index(median_high(times))]
        for runs, times in zip(bars.values(), totals, strict=True)
    ]
    for phase, colour in PHASES.items():
        widths = [run[phase] for run in typical]
        axes.barh(list(bars), widths, left=ends, color=colour, label=phase)
        ends = [end + width for end, width in zip(ends, widths, strict=True)]
    for place, times in enumerate(totals):
        axes.plot(times, [place] * len(times), "k|")
        label = f"{ends[place]:.1f} s"
        axes.annotate(label, (max(times), place), (6, 0), textcoords="offset points", va="center")
    axes.set(
        title="The campaign's wall time", xlabel="seconds (bars: the median run; ticks: each run)"
    )
    axes.margins(x=0.12)
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside upper right", ncols=2, frameon=False)
    return figure


def _targets(results: dict) -> Figure | None:
    rows = [(row, row.values(results)) for row in ROWS if row.at_most or row.at_least]
    rows = [(row, values) for row, values in rows if values]
    if not rows:
        return None
    figure = Figure(figsize=(10, 1.2 + 0.35 * len(rows)), layout="constrained")
    axes = figure.subplots()
    for place, (row, values) in enumerate(rows):
        # A figure of zero is drawn at the edge.
        room = [
            min(row.at_most / max(v, 1e-9), 100) if row.at_most else v / row.at_least
            for v in values
        ]
        colour = "#2a9d55" if row.is_met(median(values)) else "#c8402f"
        axes.plot(room, [place] * len(room), "o", color=colour, alpha=0.7)
    axes.set_yticks(range(len(rows)), [f"{r.title}: {median(v):.3g} ({r.target})" for r, v in rows])
    axes.axvline(1, color="black", linewidth=1)
    axes.set(xscale="log", xlabel="times better than the target")
    axes.invert_yaxis()
    axes.grid(axis="y", alpha=0.3)
    return figure


def _sweeps(results: dict) -> Figure | None:
    fields = {"field_06x": 0.6, "field_12x": 1.2, "campaign": 2, "field_4x": 4}
    taken = {times: runs for name, times in fields.items() if (runs := _taken(results, name))}
    if not taken:
        return None
    figure = Figure(figsize=(9, 3.5), layout="constrained")
    for axes, job in zip(figure.subplots(1, 2), ["stencil", "clustering"], strict=True):
        for colour, (times, runs) in enumerate(taken.items()):
            for number, run in enumerate(runs):
                points = [
                    [sweep[key] for sweep in run[f"{job}_sweeps"]] for key in ("sweep", "seconds")
                ]
                label = f"{times} times memory" if number == 0 and job == "clustering" else None
                axes.plot(*points, color=f"C{colour}", linewidth=1, label=label)
        axes.set(title=job, xlabel="sweep", ylabel="seconds", ylim=(0, None))
    figure.legend(loc="outside lower center", ncols=4, frameon=False)
    return figure


def draw(results: dict, into: Path) -> None:
    (into / "table.md").write_text(table(results))
    for name, plot in {"times": _times, "targets": _targets, "sweeps": _sweeps}.items():
        if figure := plot(results):
            figure.savefig(into / f"{name}.png", dpi=120)
