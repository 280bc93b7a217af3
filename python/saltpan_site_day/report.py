"""The summary as text."""

from typing import Any

from saltpan.account import format_bytes


def text(day: dict[str, Any]) -> str:
    """Tables of the jobs, the notebooks and the faults, and then the verdict."""
    parts = [_heading(day), _jobs(day), _notebooks(day), _faults(day)] if day["plan"] else []
    return "\n\n".join("\n".join(lines) for lines in [*parts, _verdict(day)])


def complaints(day: dict[str, Any]) -> list[str]:
    """Why the day failed, the worst first."""
    wrong = [f"wrong answer: {each}" for each in day["wrong_answers"]]
    return wrong + [f"failed job: {each}" for each in day["failed_jobs"]] + list(day["problems"])


def _heading(day: dict[str, Any]) -> list[str]:
    plan, rates = day["plan"], day["jobs_per_hour"]
    return [
        f"{plan['users']} users on {plan['nodes']} nodes. A job has {plan['ranks']} ranks, and "
        f"makes {plan['sweeps']} passes over {format_bytes(4 * plan['side'] ** 2)}.",
        f"Jobs finished an hour: {_shown(rates['quiet'], ',.0f')} when quiet, "
        f"{_shown(rates['faults'], ',.0f')} through the faults.",
        f"The faults cost {_shown(day['fault_cost'], '.1%')} of the work while they lasted.",
    ]


def _jobs(day: dict[str, Any]) -> list[str]:
    rows = [["A job's seconds", "alone", "quiet", "x alone", "faults", "x alone", "longest"]]
    for kind, times in day["job_seconds"].items():
        alone, figures = times["alone"], []
        for mean in (times["quiet"], times["faults"]):
            figures += [mean, mean and alone and mean / alone]
        rows.append([kind, *(_shown(each) for each in (alone, *figures, times["longest"]))])
    return _table(rows)


def _notebooks(day: dict[str, Any]) -> list[str]:
    rows = [["A notebook's cell, ms", "cells", "median", "99th percentile", "longest"]]
    for period in ("alone", "quiet", "faults"):
        count, *times = day["notebooks"][period].values()
        rows.append([period, str(count), *map(_shown, times)])
    return _table(rows)


def _faults(day: dict[str, Any]) -> list[str]:
    rows = [["Fault", "nodes", "under-protected", "over after, s", "cost", "cells' 99th, ms"]]
    rows += [
        [
            fault["name"] + (" (from outside)" if fault["from_outside"] else ""),
            ",".join(map(str, fault["nodes"])) or "-",
            format_bytes(most) if (most := fault["under_protected_bytes"]) else "-",
            _shown(fault["protected_after_s"]),
            _shown(fault["cost"], ".0%"),
            _shown(fault["notebooks"]["p99_ms"]),
        ]
        for fault in day["faults"]
    ]
    missing = day["faults_not_made"].items()
    return _table(rows) + [f"The {name} was NOT made: {why}." for name, why in missing]


def _verdict(day: dict[str, Any]) -> list[str]:
    return [
        *(f"note: {each}" for each in day["notes"]),
        *complaints(day)[:20],
        f"Imports requeued on another node: {day['imports_requeued']}. "
        f"Cells run again after an error: {sum(day['notebooks']['retried'].values())}.",
        f"{'PASSED' if day['passed'] else 'FAILED'}: {day['jobs_finished']} jobs finished, "
        f"{len(day['failed_jobs'])} failed, {len(day['wrong_answers'])} wrong answers, "
        f"{format_bytes(day['archive']['checked_bytes'])} of archive checked.",
    ]


def _shown(figure: float | None, form: str = ",.1f") -> str:
    return "-" if figure is None else format(figure, form)


def _table(rows: list[list[str]]) -> list[str]:
    first, *widths = (max(map(len, column)) for column in zip(*rows, strict=True))
    return ["  ".join([name.ljust(first), *map(str.rjust, rest, widths)]) for name, *rest in rows]
