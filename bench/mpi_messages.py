"""What an MPI exchange costs from a view, beside the same from ordinary memory.

    mpiexec -n 2 saltpan exec -- python bench/mpi_messages.py

Without `SALTPAN_POOL` it times ordinary memory only: the baseline, if run without `saltpan exec`.
Each figure is the median of five batches, in microseconds for one exchange in both directions.
"""

import contextlib
import os
import statistics

import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
peer = 1 - world.rank
ROWS, COLUMNS = SHAPE = (1024, 4096)
COLUMN = MPI.DOUBLE.Create_vector(ROWS, 2, COLUMNS).Commit()


def microseconds(sent, received, repeats):
    def batch():
        world.Barrier()
        start = MPI.Wtime()
        for _ in range(repeats):
            sent[0][0] += 1
            MPI.Request.Waitall([world.Irecv(received, peer), world.Isend(sent, peer)])
        return (MPI.Wtime() - start) / repeats * 1e6

    return statistics.median(batch() for _ in range(5))


def report(name, x):
    x = x.reshape(-1)
    x[:] = np.random.default_rng(world.rank).random(len(x))
    figures = {
        f"{size >> 10} KiB": microseconds(
            [x[: size // 8], MPI.DOUBLE],
            [x[-size // 8 :], MPI.DOUBLE],
            max(10, (20 << 20) // size // 4),
        )
        for size in (1 << 10, 1 << 15, 1 << 20, 1 << 23)
    }
    figures["column"] = microseconds([x, 1, COLUMN], [x[8:], 1, COLUMN], 200)
    if world.rank == 0:
        print(f"{name:5}", *(f"{what}: {time:.1f}" for what, time in figures.items()), sep="  ")


report("heap", np.empty(SHAPE))
if "SALTPAN_POOL" in os.environ:
    import saltpan

    pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=world.rank)
    with contextlib.suppress(saltpan.NotFound):
        pool.delete(f"messages/{world.rank}")
    with pool.create(f"messages/{world.rank}", SHAPE, "f8", scratch=True).write() as view:
        report("view", view)
