"""Only rank 0 is given `out`, and its answer counts."""

import numpy as np

from . import program


def _world():
    from mpi4py import MPI  # Importing it starts MPI, which listing the programs must not.

    return MPI.COMM_WORLD


@program(ranks=2)
def send_recv(temp, out):
    comm = _world()
    if comm.rank == 1:
        comm.Send(temp, dest=0)
    else:
        comm.Recv(out, source=1)


@program(ranks=2)
def gather_steps(temp, out):
    """Each rank has half of the depths, and rank 0 collects them at each time step."""
    comm = _world()
    share = temp.shape[1] // comm.size
    for t, step in enumerate(temp):
        mine = step[comm.rank * share : (comm.rank + 1) * share]
        comm.Gather(mine, out[t] if comm.rank == 0 else None)


@program(ranks=2)
def allreduce(temp):
    comm = _world()
    mine = np.array_split(temp, comm.size)[comm.rank].sum(axis=0)
    total = np.empty_like(mine)
    comm.Allreduce(mine, total)
    return total / len(temp)
