"""The stencil on 4 x 4 horizontal tiles with halos, against the same on 16 slabs.

    python bench/tiles.py [--sweeps N] [--rows N] [--depth first|last] [--set SETTING=VALUE ...]

The campaign's field and pool: 4 GiB, eight stand-ins of 256 MiB, two ranks on each. Its axes are in
the campaign's order, with depth last, or in netCDF's, with depth first. Slabs cut the first axis.
Every answer is checked against the same sweeps in plain memory.
"""

import argparse
import ctypes
import json
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

TREE = Path(__file__).parents[1]
NODES, RANKS, LEVELS, COLUMNS, VARIABLES = 8, 16, 256, 512, 2
COUNTERS = ("cpu_us", "directory_cpu_us", "data_sent_bytes", "flash_read_bytes")

Block = list[tuple[int, int]]


class Kernels:
    def __init__(self, library: str, rows: int, depth: str) -> None:
        self.c = ctypes.CDLL(library)
        self.c.digest_block.restype = ctypes.c_uint64
        self.rows, self.latitude = rows, int(depth == "first")
        self.shape = (LEVELS, rows, COLUMNS) if self.latitude else (rows, COLUMNS, LEVELS)

    def _call(self, name: str, *arguments: object) -> int:
        arrays = [np.array(it, "i8") if isinstance(it, list) else it for it in arguments]
        as_c = [ctypes.c_int64(it) if isinstance(it, int) else it.ctypes for it in arrays]
        return getattr(self.c, name)(*as_c)

    def generate(
        self, variable: int, start: int, stop: int
    ) -> tuple[tuple[slice, ...], np.ndarray]:
        """Some latitudes of the starting field, and their index."""
        out = np.empty((stop - start, COLUMNS, LEVELS), "f4")
        self._call("generate", [self.rows, COLUMNS, 1], variable, start, stop, out)
        if self.latitude:
            return np.s_[:, start:stop], out.transpose(2, 0, 1)
        return (np.s_[start:stop],), out

    def block(self, split: str, rank: int) -> Block:
        counts = {0: RANKS} if split == "slabs" else {self.latitude: 4, self.latitude + 1: 4}
        block = [(0, length) for length in self.shape]
        for axis, count in counts.items():
            rank, place = divmod(rank, count)
            block[axis] = (
                self.shape[axis] * place // count,
                self.shape[axis] * (place + 1) // count,
            )
        return block

    def with_halo(self, block: Block) -> Block:
        return [(max(a - 1, 0), min(b + 1, n)) for (a, b), n in zip(block, self.shape, strict=True)]

    def diffuse(self, block: Block, before: np.ndarray, after: np.ndarray) -> None:
        self._call("diffuse_block", block, self.with_halo(block), before, after)

    def digest(self, block: Block, cells: np.ndarray) -> int:
        return self._call("digest_block", block, cells)


def index(block: Block) -> tuple[slice, ...]:
    return tuple(slice(*stretch) for stretch in block)


def rank_main(
    pool, library: str, rows: str, depth: str, split: str, rank: str, sweeps: str
) -> None:
    """Loads, sweeps and digests, and waits for a line before each."""
    kernels = Kernels(library, int(rows), depth)
    fields = [[pool.open(f"{turn}/{v}") for v in range(VARIABLES)] for turn in range(2)]
    share = kernels.rows // RANKS
    for variable, array in enumerate(fields[0]):
        for start in range(int(rank) * share, (int(rank) + 1) * share, 16):
            where, values = kernels.generate(variable, start, start + min(share, 16))
            array[where] = values
    del values
    own = kernels.block(split, int(rank))
    for sweep in range(int(sweeps)):
        input("\n")
        reads = [array.read(index(kernels.with_halo(own))) for array in fields[sweep % 2]]
        writes = [array.write(index(own)) for array in fields[1 - sweep % 2]]
        with pool.transaction(*reads, *writes) as views:
            for variable in range(VARIABLES):
                kernels.diffuse(own, views[variable], views[VARIABLES + variable])
        del views
    input("\n")
    with pool.transaction(*(it.read(index(own)) for it in fields[int(sweeps) % 2])) as views:
        print(sum(kernels.digest(own, view) for view in views))


def right_digest(kernels: Kernels, sweeps: int) -> int:
    total, slabs = 0, [kernels.block("slabs", rank) for rank in range(RANKS)]
    for variable in range(VARIABLES):
        fields = [np.empty(kernels.shape, "f4") for _ in range(2)]

        def load(start: int, variable=variable, field=fields[0]) -> None:
            where, values = kernels.generate(variable, start, start + 16)
            field[where] = values

        def sweep(own: Block, fields=fields) -> None:
            kernels.diffuse(own, fields[0][index(kernels.with_halo(own))], fields[1][index(own)])

        with ThreadPoolExecutor(RANKS) as threads:
            list(threads.map(load, range(0, kernels.rows, 16)))
            for _ in range(sweeps):
                list(threads.map(sweep, slabs))
                fields.reverse()
        total += sum(kernels.digest(own, fields[0][index(own)]) for own in slabs)
    return total % (1 << 64)


def run(library: str, split: str, args: argparse.Namespace) -> dict[str, object]:
    sys.path.insert(0, str(TREE / "tests"))
    from standins import running

    kernels = Kernels(library, args.rows, args.depth)
    code = f"sys.path.insert(0, {str(TREE / 'bench')!r}); import tiles\n"
    code += "tiles.rank_main(pool, *sys.argv[1:])"
    with running(NODES, *(word for setting in args.set for word in ("--set", setting))) as pool:
        for name in (f"{turn}/{v}" for turn in range(2) for v in range(VARIABLES)):
            pool.connect().create(name, kernels.shape, "f4")
        # The first sweep reads the field as it was loaded, and is not timed.
        shared = (library, args.rows, args.depth, split)
        ranks = [pool.start(n // 2, code, *shared, n, args.sweeps + 1) for n in range(RANKS)]

        def step() -> tuple[float, list[str]]:
            started = time.monotonic()
            for rank in ranks:
                rank.tell()
            lines = [rank.hear() for rank in ranks]
            return time.monotonic() - started, lines

        for rank in ranks:
            rank.hear()
        step()
        before = [pool.total(name) for name in COUNTERS]
        seconds = [step()[0] for _ in range(args.sweeps)]
        added = [
            (pool.total(name) - old) // args.sweeps
            for name, old in zip(COUNTERS, before, strict=True)
        ]
        return {
            "median_sweep_s": round(statistics.median(seconds), 3),
            "sweeps_s": [round(took, 2) for took in seconds],
            "each_sweep": dict(zip(COUNTERS, added, strict=True)),
            "map_entries": pool.status()["map_entries"],
            "digest": sum(map(int, step()[1])) % (1 << 64),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sweeps", type=int, default=10)
    parser.add_argument("--rows", type=int, default=4096, help="latitudes: 1 MiB each")
    parser.add_argument("--depth", choices=["first", "last"], default="last")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        library = f"{scratch}/kernels.so"
        sources = [TREE / "bench/tiles.c", TREE / "bench/saltpan-bench/c/kernels.c"]
        flags = ["-O3", "-march=native", "-ffp-contract=off", "-shared", "-fPIC"]
        subprocess.run(["cc", *flags, *sources, "-o", library], check=True)
        right = right_digest(Kernels(library, args.rows, args.depth), args.sweeps + 1)
        results = {split: run(library, split, args) for split in ("slabs", "tiles")}
    for split, result in results.items():
        assert result.pop("digest") == right, f"the answer on {split} is wrong"
        print(split, json.dumps(result))
    seconds = [results[split]["median_sweep_s"] for split in ("tiles", "slabs")]
    print(f"depth {args.depth} {args.set}: tiles / slabs = {seconds[0] / seconds[1]:.2f}")


if __name__ == "__main__":
    main()
