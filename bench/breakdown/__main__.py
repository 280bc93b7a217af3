"""Runs the campaign on stand-ins, checks its answers, and says where its time went.

python -m bench.breakdown [--memory SIZE] [--set KEY=VALUE] [OPTION of a rank...]
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from .table import show


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", default="8")
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options, workload = parser.parse_known_args()
    os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    with tempfile.TemporaryDirectory(prefix="saltpan-", dir="/var/tmp") as folder:
        os.environ["SALTPAN_POOL"] = f"{folder}/pool"
        up = ["saltpan", "up", "--nodes", options.nodes, "--memory", options.memory]
        subprocess.run([*up, *(f"--set={it}" for it in options.set)], check=True, stdout=sys.stderr)
        try:
            recorders = []
            for node in json.loads(subprocess.check_output(["saltpan", "status", "--json"]))[
                "nodes"
            ]:
                number = node["id"]
                command = [sys.executable, "-m", "bench.breakdown.record", *workload]
                command += [f"--node={number}", f"--nodes={options.nodes}", f"--pid={node['pid']}"]
                command += [
                    f"--launcher=saltpan exec --node {number} --",
                    f"--out={folder}/{number}.gz",
                ]
                recorders.append(
                    subprocess.Popen(command, env=os.environ | {"SALTPAN_NODE": str(number)})
                )
            for recorder in recorders:
                recorder.wait()
        finally:
            subprocess.run(["saltpan", "down"], check=True, stdout=sys.stderr)
        show(Path(folder).glob("*.gz"))


if __name__ == "__main__":
    main()
