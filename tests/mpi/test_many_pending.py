"""The copies of many pending messages stay within the memory cap."""

import subprocess

import pytest

from mpi_jobs import MPICH
from standins import COMMAND

_PROGRAM = r"""
#include <assert.h>
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int argc, char **argv) {
    saltpan_pool *pool; saltpan_array *a; saltpan_txn *txn; void *x;
    long n = atol(argv[1]) << 10, rows = (200 << 20) / n;
    MPI_Request requests[rows];
    char *row = memset(malloc(n), 7, n);
    MPI_Init(&argc, &argv);
    assert(!saltpan_connect(&pool) && !saltpan_open(pool, "a", &a));
    saltpan_range range = saltpan_write(a, 0, SALTPAN_END);
    assert(!saltpan_begin(pool, &range, 1, NULL, &txn) && !saltpan_view(txn, 0, &x, NULL));
    for (int i = 0; i < rows; i++)
        MPI_Irecv((char *)x + i * n, n, MPI_BYTE, 0, i, MPI_COMM_WORLD, &requests[i]);
    for (int i = 0; i < rows; i++) MPI_Send(row, n, MPI_BYTE, 0, i, MPI_COMM_WORLD);
    for (int i = 0; i < rows; i++) MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    if (saltpan_end(txn)) return fputs(saltpan_last_error(), stderr), 1;
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize("row_kib", [256, 1024, 4096], ids=["256KiB", "1MiB", "control"])
def test_pending_messages_may_exceed_memory(start_pool, public_dir, row_kib):
    stand_ins = start_pool(3)
    if "saltpan" not in stand_ins.run(0, "print(open('/proc/self/cgroup').read())"):
        pytest.skip("the kernel does not cap these stand-ins")
    array = stand_ins.connect(1).create("a", 200 << 20, "u1")
    (public_dir / "job.c").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run([MPICH.cc, "job.c", *flags, "-o", "job"], cwd=public_dir, check=True)
    job = stand_ins.command("exec", "--node", 0, "--", public_dir / "job", row_kib, check=False)
    assert job.returncode == 0, job.stderr
    assert (array[:] == 7).all()
