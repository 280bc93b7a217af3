"""Each exchange must do to a view, or to a spilled array, just what it does to ordinary memory.

usage: mpiexec -n 3 python exchanges.py view|spill mpi-first|pool-first [EXCHANGE...]

It needs receive.c, compiled to ./receive.so, unless RECEIVE_THROUGH is `ctypes`.
"""

import contextlib
import ctypes
import mmap
import os
import sys

import numpy as np

import saltpan

memory, order, *chosen = sys.argv[1:]
if order == "pool-first":
    saltpan.connect(os.environ["SALTPAN_POOL"], node=0)

from mpi4py import MPI  # noqa: E402

sys.excepthook = lambda *error: (sys.__excepthook__(*error), world.Abort(1))
world = MPI.COMM_WORLD
line = world.Create_cart([world.size], periods=[False])
above, below = line.Shift(0, 1)
after, before = (world.rank + 1) % world.size, (world.rank - 1) % world.size
ROWS, COLUMNS = SHAPE = (96, 16384)
EXCHANGES = {}


def exchange(function):
    EXCHANGES[function.__name__] = function


@contextlib.contextmanager
def columns(width):
    """The type of that many columns, which is freed while its messages are under way."""
    datatype = MPI.LONG.Create_vector(ROWS, width, COLUMNS).Commit()
    yield lambda x, first: [x.reshape(-1)[first:], 1, datatype]
    datatype.Free()


def receive(row, source):
    """`MPI_Irecv` as C calls it. mpi4py would leave the buffer out if the source is a wall."""
    if in_c is None:
        request = ctypes.c_size_t()
        words = [row.ctypes.data, len(row), MPI.LONG.handle, source, 0, world.handle]
        ctypes.CDLL(None).MPI_Irecv(*map(ctypes.c_ssize_t, words), ctypes.byref(request))
        return MPI.Request.fromhandle(request.value)
    return MPI.Request.f2py(in_c.receive(ctypes.c_void_p(row.ctypes.data), len(row), source))


@exchange
def walls(x):
    first, last = receive(x[0], MPI.PROC_NULL), receive(x[-1], MPI.PROC_NULL)
    last.Wait()
    x[-1] = 7
    first.Wait()
    x[0] = 8


@exchange
def walls_set_while_waiting(x):
    requests = [receive(x[0], above), receive(x[-1], below)]
    requests += [world.Isend(x[1], above), world.Isend(x[-2], below)]
    for row, neighbour in ((0, above), (-1, below)):
        if neighbour == MPI.PROC_NULL:
            x[row] = 7
    MPI.Request.Waitall(requests)


@exchange
def counts_that_are_upper_bounds(x):
    requests = [world.Irecv(x[row:], before, row) for row in (10, 11, 12)]
    for row in (12, 11, 10):
        world.Send(x[row - 10], after, row)
    while not MPI.Request.Testall(requests):
        pass


@exchange
def persistent(x):
    requests = [line.Recv_init(x[0], above), line.Recv_init(x[-1], below)]
    requests += [line.Send_init(x[1], above), line.Ssend_init(x[-2], below)]
    for step in range(4):
        MPI.Prequest.Startall(requests)
        if step % 2:
            MPI.Request.Waitall(requests)
        else:
            # Each is reported once, unless MPI has ended it early because it faces a wall.
            done = set(iter(lambda: MPI.Request.Waitany(requests), MPI.UNDEFINED))
            assert done >= {nth for nth in range(4) if (above, below)[nth % 2] != MPI.PROC_NULL}
        x[1] += x[0]
        x[-2] += x[-1]
    for request in requests:
        request.Free()


@exchange
def vectors(x):
    with columns(64) as at:
        line.Sendrecv(at(x, 200), above, recvbuf=at(x, 300), source=below)
        requests = [line.Irecv(at(x, 0), above), line.Irecv(at(x, COLUMNS - 64), below)]
        requests += [line.Isend(at(x, 64), above), line.Isend(at(x, COLUMNS - 128), below)]
    MPI.Request.Waitall(requests)


@exchange
def persistent_vectors(x):
    with columns(32) as at:
        requests = [world.Recv_init(at(x, 0), before), world.Send_init(at(x, 32), after)]
    for _ in range(3):
        MPI.Prequest.Startall(requests)
        MPI.Request.Waitall(requests)
        x[:, 32:64] += x[:, :32]
    for request in requests:
        request.Free()


@exchange
def absolute_addresses(x):
    extra = np.full(5, world.rank)

    def parts(row):
        addresses = [MPI.Get_address(each) for each in (x[row], extra, x[row + 40])]
        return MPI.LONG.Create_hindexed([COLUMNS, 5, COLUMNS], addresses).Commit()

    world.Sendrecv_replace([MPI.BOTTOM, 1, parts(3)], after, source=before)
    x[0, :5] = extra


@exchange
def neighbours(x):
    line.Neighbor_alltoall(x[10:12], x[:2])
    line.Ineighbor_allgather(x[20], x[30:32]).Wait()
    halos = ([COLUMNS] * 2, [0, 40 * COLUMNS])
    line.Neighbor_alltoallv([x[41:], halos], [x[40:], halos])


@exchange
def neighbours_with_subarrays(x):
    def faces(*firsts):
        types = [MPI.LONG.Create_subarray(SHAPE, (ROWS, 64), (0, at)).Commit() for at in firsts]
        return [x, [1, 1], [0, 0], types]

    line.Neighbor_alltoallw(faces(64, COLUMNS - 128), faces(0, COLUMNS - 64))
    line.Ineighbor_alltoallw(faces(500, 600), faces(700, 800)).Wait()


@exchange
def reductions(x):
    world.Iallreduce(MPI.IN_PLACE, x).Wait()
    world.Allreduce(x[:48], x[48:], MPI.BXOR)
    world.Exscan(x[0], x[1] if world.rank else np.empty_like(x[1]))
    world.Reduce_scatter_block(x[3 : 3 + world.size], x[2])


@exchange
def reduction_of_columns(x):
    def add(given, total, _):
        for start in range(0, ROWS * COLUMNS, COLUMNS):
            at = slice(start * 8, (start + 16) * 8)
            np.frombuffer(total[at], "i8")[:] += np.frombuffer(given[at], "i8")

    with columns(16) as at:
        world.Allreduce(at(x, 0), at(x, 100), MPI.Op.Create(add, commute=True))


@exchange
def transpose(x):
    block = MPI.LONG.Create_vector(48, 1000, COLUMNS).Create_resized(0, 8000).Commit()
    world.Alltoall([x[:48], 1, block], [x[48:], 1, block])


@exchange
def window_with_fences(x):
    window = MPI.Win.Create(x, x[0].nbytes, comm=world)
    window.Fence()
    window.Get(x[0], before, (ROWS - 2, COLUMNS, MPI.LONG))
    window.Put(x[1], before, (ROWS - 1, COLUMNS, MPI.LONG))
    window.Fence()
    window.Get(x[50], after, (0, COLUMNS, MPI.LONG))
    window.Accumulate(x[2], after, (60, COLUMNS, MPI.LONG))
    window.Fence()
    window.Free()


@exchange
def window_with_locks(x):
    window = MPI.Win.Allocate(x[:4].nbytes, x[0].nbytes, comm=world)
    with columns(64) as at:
        window.Lock(after)
        window.Put(x[:4], after)
        window.Flush(after)
        window.Put(at(x, 64), after, (3, 64 * ROWS, MPI.LONG))
        window.Unlock(after)
        world.Barrier()
        window.Lock_all()
        window.Get(x[10], before, (1, COLUMNS, MPI.LONG))
        window.Flush_local(before)
        x[11] = x[10]
        window.Rget(x[12], before, (2, COLUMNS, MPI.LONG)).Wait()
        x[12] += 1
        window.Get(at(x, 0), after, (3, 64 * ROWS, MPI.LONG))
        window.Unlock_all()
    window.Free()


@exchange
def files(x):
    file = MPI.File.Open(world, "file", MPI.MODE_CREATE | MPI.MODE_RDWR)
    rows = MPI.LONG.Create_vector(ROWS, COLUMNS, COLUMNS * world.size).Commit()
    file.Set_view(x[0].nbytes * world.rank, MPI.LONG, rows)
    file.Write_all(x)
    file.Sync()
    world.Barrier()
    file.Set_view(x[0].nbytes * after, MPI.LONG, rows)
    file.Read_all(x)
    file.Iread_at(COLUMNS, x[50]).Wait()
    with columns(64) as at:
        file.Read_at_all_begin(0, at(x, 1000))
        file.Read_at_all_end(x.reshape(-1)[1000:])
    file.Close()


@exchange
def buffered_and_forgotten_sends(x):
    MPI.Attach_buffer(x[60:70].reshape(-1).view("u1"))
    world.Bsend(x[0], after, 1)
    world.Isend(x[1], after, 2).Free()
    world.Recv(x[2], before, 1)
    world.Recv(x[3], before, 2)
    assert MPI.Detach_buffer().ctypes.data == x[60:].ctypes.data
    world.Barrier()
    x[60:70] = 0


def start_values():
    """In memory that cannot spill."""
    x = np.frombuffer(mmap.mmap(-1, 8 * ROWS * COLUMNS), "i8").reshape(SHAPE)
    for row in range(ROWS):
        x[row] = np.arange(COLUMNS) + ((world.rank + 1) << 32 | row << 16)
    return x


if sys.argv[1] == "spill":
    os.environ["SALTPAN_HEAP"] = "0"
pool = saltpan.connect(os.environ["SALTPAN_POOL"], node=world.rank)
# As a module that is imported after the program has connected.
in_c = None if os.environ.get("RECEIVE_THROUGH") == "ctypes" else ctypes.CDLL("./receive.so")
array = pool.create(f"rank/{os.getpid()}", SHAPE, "i8")
wrong = []
for name in chosen or EXCHANGES:
    expected = start_values()
    array[:] = expected
    with array.update() as x:
        if memory == "view":
            EXCHANGES[name](x)
        else:
            spilled = np.empty(SHAPE, "i8")
            assert saltpan.views.view_behind(spilled) is not None
            spilled[:] = x
            EXCHANGES[name](spilled)
            x[:] = spilled
    EXCHANGES[name](expected)
    wrong += [name] * (not np.array_equal(array[:], expected))
if (wrong := world.reduce(wrong)) is not None:
    print("wrong:", *sorted(set(wrong)))
