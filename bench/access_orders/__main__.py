"""What a view costs in each order of access. Every answer is checked.

    python bench/access_orders --orders read,write --steps 10,365,40000
    python bench/access_orders --orders copy,transpose,random --mib 1024
    python bench/access_orders --orders cached --mib 8192 --memory 14GiB --threads 16

`read`, `write`, `update` and `temporary` walk down one column at a time, as routines along time do.
`cached` fills an array with many threads, and sums it from the node's memory.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parents[1] / "tests"))
from standins import COMMAND, running  # noqa: E402


def numbers(text: str) -> list[int]:
    return [int(word) for word in text.split(",")]


def run_case(options: argparse.Namespace, library: Path, case: dict[str, Any]) -> dict[str, Any]:
    with running(options.nodes, memory=options.memory) as stand_ins:
        program = [sys.executable, HERE / "case.py", library, *case.values()]
        command = [str(word) for word in (COMMAND, "exec", "--node", 0, "--", *program)]
        env = stand_ins.env | {"OPENBLAS_NUM_THREADS": "1"}
        try:
            done = subprocess.run(
                command, env=env, capture_output=True, text=True, timeout=options.limit
            )
        except subprocess.TimeoutExpired:
            return {"failure": f"stopped after {options.limit} s"}
    if done.returncode != 0:
        return {"failure": f"ended with {done.returncode}: {done.stderr[-300:]}"}
    return dict(json.loads(done.stdout))


def describe(case: dict[str, Any], figures: dict[str, Any]) -> str:
    label = "{order} {steps} steps {threads} threads {noise_bits} bits".format(**case)
    if "failure" in figures:
        return f"{label}: {figures['failure']}"
    seconds, elements = figures["seconds"], figures["elements"]
    if case["order"] == "cached":
        plain, first = figures["plain_seconds"], figures["just_written_seconds"]
        rate = figures["fill_flash_written_bytes"] / figures["fill_seconds"] / 1e9
        return (
            f"{label}: plain {plain:.3f} s, just written {first:.3f} s, later {seconds:.3f} s "
            f"({figures['faults']} faults, {figures['stalled_us'] / 1e6:.2f} s stalled); "
            f"filled in {figures['fill_seconds']:.1f} s, flash {rate:.2f} GB/s"
        )
    flows = "fetched_bytes", "flash_read_bytes", "flash_written_bytes"
    ratios = "/".join(f"{figures[name] / elements / 4:.1f}" for name in flows)
    return (
        f"{label}: {seconds:.1f} s, {seconds / elements * 1e9:.1f} ns, "
        f"{figures['faults']} faults, fetched/read/written {ratios}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orders", default="read,write,update,temporary")
    parser.add_argument("--steps", type=numbers, default=[365])
    parser.add_argument("--threads", type=numbers, default=[1])
    parser.add_argument("--noise-bits", type=numbers, default=[12], help="32 does not compress")
    parser.add_argument("--mib", type=int, default=1024)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--limit", type=int, default=120, help="seconds for each case")
    parser.add_argument("--output", type=Path, help="a file to add lines of JSON to")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        library = Path(scratch, "kernels.so")
        flags = ["-O3", "-march=native", "-fopenmp", "-shared", "-fPIC"]
        subprocess.run(["cc", *flags, HERE / "kernels.c", "-o", library], check=True)
        axes = options.orders.split(","), [options.mib], options.steps, options.threads
        for values in itertools.product(*axes, options.noise_bits):
            case = dict(
                zip(("order", "mib", "steps", "threads", "noise_bits"), values, strict=True)
            )
            figures = run_case(options, library, case)
            print(describe(case, figures), flush=True)
            if options.output:
                with options.output.open("a") as output:
                    print(json.dumps(case | {"memory": options.memory} | figures), file=output)


if __name__ == "__main__":
    main()
