"""An MPI job: each rank sends rows of a view to its neighbours, into a view that it commits.

Its arguments are the pool's directory, an array's name, "ctypes" or "mpi4py", and each rank's node.
"""

import ctypes
import os
import sys

from mpi4py import MPI

import saltpan

dir, name, way, *nodes = sys.argv[1:]
ring = MPI.COMM_WORLD.Create_cart([len(nodes)], periods=[True])
library = ctypes.CDLL(os.environ["MPI4PY_LIBMPI"])
with saltpan.connect(dir, node=int(nodes[ring.rank])).open(name).update(ring.rank) as x:
    count, long = x.shape[1], MPI.LONG.handle
    if way == "ctypes":
        words = [x[0].ctypes.data, count, long, x[4].ctypes.data, count, long, ring.handle]
        assert library.MPI_Neighbor_alltoall(*map(ctypes.c_ssize_t, words)) == 0
    else:
        ring.Neighbor_alltoall(x[:2], x[4:])
