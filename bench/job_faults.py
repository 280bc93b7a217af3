"""What a drain, two crashes and a rolling restart cost the campaign's stencil as one job.

Each is compared with an undisturbed job on the nodes that remain. Options that are not known here
go to `saltpan bench campaign`.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

COMMAND = Path(sys.executable).with_name("saltpan")
RUNS = {
    "8": "--team",
    "restart-all": "--team --restart-all",
    "7": "--team --nodes 7",
    "drain-one": "--drain-one",
    "6": "--team --nodes 6",
    "kill-two": "--team --kill-two",
}
BASELINES = {"restart-all": "8", "drain-one": "7", "kill-two": "6"}


def main() -> None:
    """Run each in turn, and print a line for each run."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=list(RUNS))
    parser.add_argument("--field", default="4GiB")
    parser.add_argument("--each-sweep", action="store_true", help="print the time of each sweep")
    args, rest = parser.parse_known_args()
    seconds: dict[str, tuple[float, float]] = {}
    for run in args.runs:
        options = [*RUNS[run].split(), "--field", args.field, "--json", *rest]
        report = json.loads(subprocess.check_output([COMMAND, "bench", "campaign", *options]))
        assert report["correct"]
        stencil_s, wall_s = seconds[run] = report["phases_s"]["stencil"], report["wall_s"]
        line = f"{run}: stencil {stencil_s:.1f} s, campaign {wall_s:.1f} s"
        if calm := seconds.get(BASELINES.get(run, "")):
            line += f", ratios {stencil_s / calm[0]:.2f} and {wall_s / calm[1]:.2f}"
        sweeps_s = [sweep["seconds"] for sweep in report["stencil_sweeps"]]
        print(f"{line}, outside the sweeps {stencil_s - sum(sweeps_s):.1f} s", flush=True)
        if args.each_sweep:
            print(*(f"{it:.1f}" for it in sweeps_s), flush=True)


if __name__ == "__main__":
    main()
