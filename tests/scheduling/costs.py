"""What each test costs, as recorded in costs.tsv.

`python -m scheduling.costs RECORD` renews that file from the record of a run.
"""

import statistics
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

RECORDED = Path(__file__).with_name("costs.tsv")
# Shorter tests are not worth ordering, and too short for the meter.
SHORT_S = 3
_HEADER = "# Seconds, CPU seconds, MiB written, test. `make test-costs` renews this file.\n"


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float
    mib_written: float

    @property
    def is_short(self) -> bool:
        return self.seconds < SHORT_S


# Of a test that has no record. It starts early, since it may be long.
UNKNOWN = Cost(seconds=20, cpu_seconds=20, mib_written=0)


def line(test: str, cost: Cost) -> str:
    return f"{cost.seconds:.1f}\t{cost.cpu_seconds:.1f}\t{cost.mib_written:.0f}\t{test}\n"


def read(path: Path = RECORDED) -> dict[str, Cost]:
    rows = (row.split("\t", 3) for row in path.read_text().splitlines() if row[0] != "#")
    return {test: Cost(*map(float, numbers)) for *numbers, test in rows}


def _function(test: str) -> str:
    return test.partition("[")[0]


def estimate(test: str, recorded: dict[str, Cost]) -> Cost:
    return recorded.get(test) or recorded.get(_function(test), UNKNOWN)


def _mean(costs: Iterable[Cost]) -> Cost:
    return Cost(*map(statistics.fmean, zip(*costs, strict=True)))


def condensed(measured: dict[str, Cost]) -> dict[str, Cost]:
    """Each long case, and for each function the mean of its short ones."""
    short = defaultdict(list)
    for test, cost in measured.items():
        if cost.is_short:
            short[_function(test)].append(cost)
    long = {test: cost for test, cost in measured.items() if not cost.is_short}
    return long | {function: _mean(cases) for function, cases in short.items()}


if __name__ == "__main__":
    renewed = sorted(condensed(read(Path(sys.argv[1]))).items())
    RECORDED.write_text(_HEADER + "".join(line(*row) for row in renewed))
