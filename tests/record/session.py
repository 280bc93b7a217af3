"""What the commands that make a record share: their options, and the folder of a run."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..history.network import isolating_command
from .log import Record
from .nemesis import Nemesis
from .slowness import HARMS


def add_options(parser: argparse.ArgumentParser, episodes: tuple[str, ...]) -> None:
    option = parser.add_argument
    option("--seed", type=int, default=1)
    option("--seconds", type=float, default=120, help="of faults; the ending takes a minute more")
    option("--nodes", type=int, default=8)
    option("--keep", action="store_true", help="keep the record and the logs of a clean run too")
    option("--dir", default="/var/tmp", help="where the pool's own directory is made")
    faults = dict.fromkeys((*episodes, *Nemesis.SINGLE, *Nemesis.OF_DRIVES, *HARMS))
    option("--faults", help=f"none, or only these: {', '.join(faults)}")
    option("--memory", default="512MiB,1GiB,384MiB", help="of each node in turn")
    option("--flash", default="1GiB")
    option("--flash-cache", default="32MiB", help="of every second node")
    option("--drives", type=int, default=1, help="of each node")
    option("--set", action="append", default=[], help="of each node, such as wide_stripes=false")
    option("--layout", default="auto")
    option("--command", help="the saltpan binary that the nodes run")
    option("--next-command", help="for `--first rolling`: the binary of `make build-planted`")
    option("--judge", metavar="DIR", help="only check a kept record")
    option("--isolated", action="store_true", help=argparse.SUPPRESS)


def record_and_judge(
    args: argparse.Namespace,
    record: Callable[[argparse.Namespace, Path], None],
    report: Callable[[Record, dict[str, Any]], int],
) -> int:
    """Returns the exit status. As root, it first starts the command again in its own network."""
    if os.geteuid():
        os.environ["RECORD_CHECK_ONE_USER"] = "1"
    elif not args.isolated and isolating_command():
        os.execvp("unshare", ["unshare", "--net", *sys.orig_argv, "--isolated"])
    dir = Path(tempfile.mkdtemp(prefix=f"record-{args.seed}-", dir=args.dir))
    dir.chmod(0o755)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    status = 2
    try:
        try:
            record(args, dir)
        finally:
            for flash in (*dir.glob("node-*"), *dir.glob("s3-*")):
                shutil.rmtree(flash, ignore_errors=True)
        about = {"seed": args.seed, "nodes": args.nodes, "partitions": args.isolated}
        return (status := report(Record(dir), about | {"record": str(dir)}))
    finally:
        if status == 0 and not args.keep:
            shutil.rmtree(dir, ignore_errors=True)
