"""Traffic that is not one forward sweep, written as users would. Every answer is checked.

    python bench/mixed.py [--cases jobs,updates] [--noise-bits 12,32] [--seed N]

Eight stand-ins of 256 MiB. It uses only the public interface, so any release can run it.

jobs     Three programs on every node, all at once. One reads rows of 3 MB of a field of 1.5 GB out
         of order, as copies, as small views, or through one large view. One writes rows of its own.
         One reads single points, whose popularity follows Zipf's law.
updates  Two programs on every node make thousands of small updates that overlap, at places that
         follow Zipf's law, and now and then read a part of the result.
"""

import argparse
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

import saltpan

HERE = Path(__file__).parent
NODES = 8
ROWS, COLUMNS = 512, 750_000
ROW_READS, ROW_WRITES, POINTS = 600, 60, 3000
GRID, UPDATERS, UPDATES = (2048, 2048), 2 * NODES, 500
COUNTERS = ("cpu_us", "flash_read_bytes", "flash_written_bytes", "data_sent_bytes")


def zipf(dice: np.random.Generator, items: int, count: int) -> np.ndarray:
    """Draws with exponent 1. The popular items are scattered, and the same for every program."""
    weights = 1 / np.arange(1, items + 1)
    return np.random.default_rng(0).permutation(items)[
        dice.choice(items, count, p=weights / weights.sum())
    ]


class Program:
    """One user's program. Row `r` of every field is `self.first_row + r`."""

    def __init__(self, pool: saltpan.Pool, number: int, noise_bits: int, seed: int) -> None:
        self.pool, self.number, self.seed = pool, number, seed
        self.dice = np.random.default_rng([seed, number])
        self.first_row = np.random.default_rng(seed).integers(
            1 << noise_bits, size=COLUMNS, dtype="u4"
        )
        self.first_sum = int(self.first_row.sum(dtype="u4"))

    def _check_row(self, row: int, values: np.ndarray) -> None:
        assert values.sum(dtype="u4") == (self.first_sum + int(row) * COLUMNS) % (1 << 32)

    def load(self) -> None:
        rows = range(ROWS * self.number // NODES, ROWS * (self.number + 1) // NODES)
        with self.pool.open("field").write(np.s_[rows.start : rows.stop]) as y:
            for row, values in zip(rows, y, strict=True):
                np.add(self.first_row, row, out=values)

    def read_rows(self) -> None:
        """Even nodes shuffle a quarter of the rows, epoch after epoch. Odd ones have favourites."""
        field = self.pool.open("field")
        if self.number % 2:
            rows = zipf(self.dice, ROWS, ROW_READS)
        else:
            own = np.arange(self.number // 2, ROWS, 4)
            epochs = [self.dice.permutation(own) for _ in range(ROW_READS // len(own) + 1)]
            rows = np.concatenate(epochs)[:ROW_READS]
        if self.number % 3 == 0:
            for row in rows:
                self._check_row(row, field[row])
        elif self.number % 3 == 1:
            for row in rows:
                with field.read(row) as x:
                    self._check_row(row, x)
        else:
            with field.read() as x:
                for row in rows:
                    self._check_row(row, x[row])

    def write_rows(self) -> None:
        output = self.pool.create(f"output/{self.number}", (ROW_WRITES // 2, COLUMNS), "u4")
        rows = self.dice.integers(len(output), size=ROW_WRITES)
        for row in rows:
            with output.write(row) as y:
                np.add(self.first_row, np.uint32(row), out=y)
        for row in set(rows):
            self._check_row(row, output[row])

    def read_points(self) -> None:
        field, stations = self.pool.open("field"), 100_000
        places = np.random.default_rng(self.seed).integers(ROWS * COLUMNS, size=stations)
        points = [divmod(int(it), COLUMNS) for it in places[zipf(self.dice, stations, POINTS)]]
        with field.read(pattern="random") as x:
            for row, column in points:
                source = field if self.number % 2 else x
                assert source[row, column] == (int(self.first_row[column]) + row) % (1 << 32)

    def update(self) -> None:
        grid = self.pool.open("grid")
        for turn, patch in enumerate(patches(self.seed, self.number)):
            with grid.update(patch) as y:
                y += 1
            if turn % 10 == 0:
                assert grid[patch].min() >= 1


def patches(seed: int, number: int) -> Iterator[tuple[slice, slice]]:
    """Stretches of one row, and small boxes, around popular cells."""
    dice = np.random.default_rng([seed, number, 1])
    for cell in zipf(dice, 1 << 16, UPDATES):
        y, x = (8 * it + int(dice.integers(8)) for it in divmod(int(cell), 256))
        height, width = (
            (1, dice.integers(1, 1024)) if dice.random() < 0.7 else dice.integers(2, 17, 2)
        )
        yield np.s_[y : y + height, x : x + width]


def serve(pool: saltpan.Pool, job: str, *numbers: str) -> None:
    work = getattr(Program(pool, *map(int, numbers)), job)
    input("ready\n")
    started = time.monotonic()
    work()
    print(time.monotonic() - started)


def run(case: str, noise_bits: int, seed: int) -> float:
    sys.path.insert(0, str(HERE.parent / "tests"))
    from standins import running

    code = f"sys.path.insert(0, {str(HERE)!r}); import mixed; mixed.serve(pool, *sys.argv[1:])"
    with running(NODES) as stand_ins:
        pool = stand_ins.connect()

        def together(jobs: list[str], count: int) -> tuple[float, str]:
            programs = {
                job: [
                    stand_ins.start(n % NODES, code, job, n, noise_bits, seed) for n in range(count)
                ]
                for job in jobs
            }
            everyone = [program for some in programs.values() for program in some]
            for program in everyone:
                program.hear()
            before, started = [stand_ins.total(name) for name in COUNTERS], time.monotonic()
            for program in everyone:
                program.tell()
            times = {job: [float(it.hear()) for it in some] for job, some in programs.items()}
            seconds = time.monotonic() - started
            cpu, *moved = (
                stand_ins.total(n) - old for n, old in zip(COUNTERS, before, strict=True)
            )
            notes = [
                f"{job} " + " ".join(f"{it:.1f}" for it in took[:NODES])
                for job, took in times.items()
            ]
            notes.append(f"nodes' CPU {cpu / 1e6:.1f} s")
            notes.append("MiB read/written/sent " + "/".join(str(it >> 20) for it in moved))
            return seconds, "; ".join(notes)

        if case == "jobs":
            pool.create("field", (ROWS, COLUMNS), "u4")
            together(["load"], NODES)
            seconds, notes = together(["read_rows", "write_rows", "read_points"], NODES)
        else:
            grid = pool.create("grid", GRID, "u4")
            expected = np.random.default_rng(seed).integers(
                1 << min(noise_bits, 31), size=GRID, dtype="u4"
            )
            grid[:] = expected
            seconds, notes = together(["update"], UPDATERS)
            for number in range(UPDATERS):
                for patch in patches(seed, number):
                    expected[patch] += 1
            assert np.array_equal(grid[:], expected)
    print(f"{case}, {noise_bits} bits: {seconds:.2f} s; {notes}", flush=True)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", default="jobs,updates")
    parser.add_argument("--noise-bits", default="12,32", help="32 does not compress")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    cases = [
        (case, int(bits)) for case in args.cases.split(",") for bits in args.noise_bits.split(",")
    ]
    print(f"in all: {sum(run(*case, args.seed) for case in cases):.2f} s")


if __name__ == "__main__":
    main()
