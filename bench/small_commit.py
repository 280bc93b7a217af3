"""Where a 4 KiB commit's time goes on an idle pool, beside a synced write to the same disk."""

import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from statistics import fmean, median

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from baselines import disk

from standins import noise, running

COMMITS, PAGE = 2000, 4096


def time_us(call: Callable[[int], object], rounds: int = COMMITS) -> list[float]:
    times = []
    for number in range(rounds):
        started = time.perf_counter()
        call(number)
        times.append((time.perf_counter() - started) * 1e6)
    return times


def main() -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as dir:
        file = disk.SmallTransfers(Path(dir))
        synced = median(time_us(lambda _: file.synced_write()))
    with running(8) as stand_ins:
        array, pages = stand_ins.connect(7).create("a", (COMMITS, PAGE), "u1"), noise(0, 2 * PAGE)
        commits = time_us(lambda row: array.__setitem__(row, pages[row : row + PAGE]))
        assert all((array[row] == pages[row : row + PAGE]).all() for row in range(COMMITS))
        placed, put, stored = (
            stand_ins.total(total) / stand_ins.total(count)
            for total, count in [
                ("extent_place_us", "extents_placed"),
                ("shard_put_us", "shards_sent"),
                ("shard_store_us", "shards_sent"),
            ]
        )
    print(
        f"median µs: synced write {synced:.0f}, commit {median(commits):.0f} "
        f"({median(commits) / synced:.1f} times); mean µs: commit {fmean(commits):.0f}, "
        f"all three copies {placed:.0f}, one copy {put:.0f}, its flash {stored:.0f}"
    )


if __name__ == "__main__":
    main()
