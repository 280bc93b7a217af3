"""Attack a pool of stand-ins with valid but costly calls, and check that a second user is unharmed.

Run it as root, because it acts as two other users. It exits with 1 if any check fails.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from . import attacks, plan
from .run import Run

_TREE = Path(__file__).parents[2]


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.hostile", description=__doc__)
    option = parser.add_argument
    option("dir", type=Path, metavar="DIR", help="a new directory, for the pool and the record")
    option("--seed", type=int, default=1)
    option("--seconds", type=float, default=180)
    option(
        "--only", type=lambda text: text.split(","), help="these attacks, such as tiles,raw-pins"
    )
    option("--without", type=lambda text: text.split(","), default=[], help="all attacks but these")
    option("--episodes", metavar="A[-B]", help="replay only these of the seed's episodes")
    option("--quota", choices=plan.QUOTAS, help="of the hostile user; by default it varies")
    option("--nodes", type=int, default=6)
    option("--memory-mib", type=int, default=256, help="of each node")
    option("--raw", type=Path, help="the saltpan-hostile program; by default cargo builds it")
    option("--keep", action="store_true", help="the pool's data, and not only its logs")
    return parser.parse_args()


def _build_raw() -> Path:
    build = ["cargo", "build", "--quiet", "--locked", "--release", "-p", "saltpan-hostile"]
    subprocess.run(build, cwd=_TREE, check=True)
    return _TREE / os.environ.get("CARGO_TARGET_DIR", "target") / "release" / "saltpan-hostile"


def _episodes(args: argparse.Namespace, raw: Path):
    listed = subprocess.run([raw], capture_output=True, text=True, check=True).stdout
    names = [*attacks.ALL, *(f"raw-{name}" for name in listed.split())]
    if {*(args.only or ()), *args.without} - set(names):
        sys.exit(f"the attacks are {', '.join(names)}")
    names = [name for name in names if name not in args.without]
    episodes = plan.episodes(args.seed, args.only or names, args.nodes, args.quota)
    if args.episodes:
        first, _, last = args.episodes.partition("-")
        return itertools.islice(episodes, int(first), int(last or first) + 1)
    return episodes


def main() -> int:
    args = _arguments()
    command = shutil.which("saltpan", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    if os.geteuid() != 0 or not command:
        sys.exit("this needs root, and the saltpan command beside Python or in PATH")
    raw = (args.raw or _build_raw()).resolve()
    episodes, dir = _episodes(args, raw), args.dir.resolve()
    os.umask(0o022)
    dir.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run = Run(dir, args.nodes, args.memory_mib, command, raw)
    try:
        run.run(episodes, args.seconds)
    finally:
        for data in [] if args.keep else dir.glob("pool/node-*"):
            shutil.rmtree(data, ignore_errors=True)
    summary = {"arguments": sys.argv[1:], "cores": os.cpu_count()} | run.record.summary()
    (dir / "summary.json").write_text(json.dumps(summary, indent=1) + "\n")
    for gap in summary.pop("longest_gaps"):
        print(gap)
    summary["hostile_calls"] = sum(summary["hostile_calls"].values())
    failed = bool(summary.pop("violations"))
    print(json.dumps(summary))
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
