"""Record a job under `saltpan run` while nodes fail, and compare it with a calm run, bit for bit.

    python -m tests.record.jobs --seed 1 --seconds 120 [--save-every 4] [--keep] [--faults ...]
    python -m tests.record.jobs --judge DIR

Meanwhile others read the job's arrays with `vindex`, and through mounts. It needs FUSE. The nodes,
the faults and the exit status are those of `python -m tests.record`.
"""

import argparse
import sys

from ..log import Record
from ..session import add_options, record_and_judge
from .judge import report
from .run import JobFaults, record


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add_options(parser, JobFaults.EPISODES)
    parser.add_argument("--ranks", type=int, default=7)
    parser.add_argument("--save-every", type=int, default=1, help="the calm run saves every step")
    parser.add_argument("--mpi", action="store_true", help="the ranks are an MPICH world too")
    args = parser.parse_args()
    if args.judge:
        return report(Record(args.judge), {"record": args.judge})
    return record_and_judge(args, record, report)


if __name__ == "__main__":
    sys.exit(main())
