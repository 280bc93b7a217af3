"""The results as a table. `python -m bench.programs.report FILE` prints it from raw results."""

import json
import sys

HEADING = f"{'program':26}{'T, s':>6}{'memmap':>10}{'views':>10}{'÷ T':>7}{'read ÷ input':>14}"


def _time(result: dict | None) -> str:
    if result is None:
        return "-"
    return f"{result['seconds']:.1f}" if result["outcome"] == "right" else result["outcome"]


def line(row: dict) -> str:
    views, (steps, depths, lats, lons) = row.get("views", {}), row["shape"]
    ratio = f"{views['seconds'] / row['T']:.1f}" if views.get("outcome") == "right" else ""
    hits = [count for name, count in views.get("account", {}).items() if name.startswith("hit_")]
    read = f"{sum(hits) / (4 * steps * depths * lats * lons):.1f}" if hits else ""
    note = views.get("error", "")[:100] + " (its node died)" * views.get("node_died", False)
    times = f"{_time(row.get('memmap')):>10}{_time(row.get('views')):>10}"
    return f"{row['program']:26}{row['T']:6.1f}{times}{ratio:>7}{read:>14}  {note}".rstrip()


def summary(rows: list[dict]) -> str:
    def seconds(row: dict, mode: str) -> float:
        result = row.get(mode, {})
        return result["seconds"] if result.get("outcome") == "right" else float("inf")

    ratios = [seconds(row, "views") / row["T"] for row in rows]
    rivals = [row for row in rows if seconds(row, "memmap") < float("inf")]
    behind = [row for row in rivals if seconds(row, "views") > 1.25 * seconds(row, "memmap")]
    return (
        f"Of {len(rows)} programs on views, {sum(ratio < float('inf') for ratio in ratios)} were "
        f"right in time, {sum(ratio <= 5 for ratio in ratios)} within 5 T. On numpy.memmap "
        f"{len(rivals)} were right in time, and {len(behind)} of those were over a quarter slower "
        f"on views: {', '.join(row['program'] for row in behind) or 'none'}."
    )


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        results = [json.loads(each) for each in file]
    print(HEADING, *map(line, results), summary(results), sep="\n")
