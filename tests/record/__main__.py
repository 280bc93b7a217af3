"""Record what clients send and get back while nodes fail, and check it against promises.toml.

    python -m tests.record --seed 1 --seconds 120 --nodes 8 [--keep] [--roles ...] [--faults ...]
    python -m tests.record --judge DIR [--mutate]      # a kept record; --mutate spoils it in turn

Every node is its own process, in its own network namespace (root, iproute2 and nftables; without
them there are no partitions and no second user). Only the public Python API and the `saltpan`
command are used. The exit status is 1 if a promise was broken, and 2 if the run proved nothing.
In both cases the record and the logs are kept.
The last line is a JSON summary; "checked" says how many observations bore on each promise.

Each 8-byte element names the call that wrote it, its array and its place. Each commit has a range
of versions in which it took effect: one version if the end call said so, else what the clock and
the reads allow. An element read at version v is right if its writer may have committed by v, and
no commit that is surely later, and surely in v, covers it. The seed fixes the load and the order
of the faults, but not their timing.
"""

import argparse
import ctypes
import faulthandler
import signal
import sys

import numpy as np

from . import roles
from .judge.report import report
from .log import Record
from .mutations import mutate
from .resumption import Resumption
from .run import record
from .session import add_options, record_and_judge


def main():
    if sys.argv[1:2] == ["--client"]:
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # Dies with the thread that started it.
        faulthandler.register(signal.SIGUSR1)
        np.unique(np.arange(3))  # Its imports may be out of the next user's reach.
        return roles.play(sys.argv[2], sys.argv[3], *map(int, sys.argv[4:]))
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add_options(parser, Resumption.EPISODES + Resumption.ON_REQUEST + Resumption.SINGLE)
    option = parser.add_argument
    option(
        "--roles", help=f"only these clients, such as tiler,reader=6; of {', '.join(roles.ROLES)}"
    )
    option(
        "--first",
        metavar="FAULT",
        help="one more fault, before the others and their time; "
        "also batch-pause, worker-kill, old-release, rolling or rebuild",
    )
    option(
        "--datasets",
        default="days,casts",
        help="appends to days grow it; those to casts rewrite it",
    )
    option(
        "--ballast", type=int, default=128, help="MiB of data that only repair and drain work on"
    )
    option(
        "--login",
        action="store_true",
        help="add a programs_only node, which clients use too, and which fails besides the others; "
        "it leaves out the faults that give the pool new addresses",
    )
    option(
        "--s3",
        action="store_true",
        help="start two MinIO servers as archives, for the grazer, porter, librarian and freezer; "
        "one is killed and paused besides the nodes, or alone by `--first outage`",
    )
    option("--known", nargs="*", default=(), help="kinds of violation that are not to fail the run")
    option("--mutate", action="store_true", help="with --judge: show that the check can fail")
    args = parser.parse_args()
    if args.judge:
        return (
            mutate(Record(args.judge))
            if args.mutate
            else report(Record(args.judge), {"record": args.judge}, args.known)
        )
    return record_and_judge(args, record, lambda *made: report(*made, args.known))


if __name__ == "__main__":
    sys.exit(main())
